package video

import (
	"cmp"
	"fmt"
	"image"
	"math"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	// maxCueAge is how long after its end a cue still describes a frame.
	maxCueAge = 100 * time.Millisecond
	// A cue is parsed for each sample, so its lines beyond maxCueBytes are ignored. DJI's cues have less than 1 KiB.
	maxCueBytes = 4 << 10
	// maxCueCount is more than a file of MaxSidecarBytes has of DJI's cues. Later cues are ignored.
	maxCueCount = 1 << 20
)

var (
	timingPattern = regexp.MustCompile(`(\d+:\d+:[\d,.]+)\s*-->\s*(\d+:\d+:[\d,.]+)`)
	valuePattern  = regexp.MustCompile(`([a-z_]+) ?: ?([-+]?\d+(?:[.,]\d+)?)[\s,\]]`)
	clockPattern  = regexp.MustCompile(`(\d{4})[-.](\d\d?)[-.](\d\d?) (\d\d:\d\d:\d\d)`)
	// The Matrice series writes GPS(latitude,longitude,0.0M). Other models omit the unit and start with the longitude.
	tuplePattern = regexp.MustCompile(`(?:GPS|RTK) ?\((-?[\d.]+), ?(-?[\d.]+), ?-?[\d.]+(M?)\)`)
	// The subtitle track of the Phantom 4 RTK has "H 85.80m", and the gimbal's pitch, roll and yaw.
	gimbalPattern = regexp.MustCompile(`\bH (-?[\d.]+)m.*G\.PRY \((-?[\d.]+)[^,]*, (-?[\d.]+)[^,]*, (-?[\d.]+)[^,]*\)`)
	// The aircraft's heading is in "[drone_yaw: 1.9", or is the last value of "F.PRY (2.7°, -7.0°, 110.1°)".
	headingPattern = regexp.MustCompile(`(?:drone_yaw ?: ?|F\.PRY \([^,]*, [^,]*, )([-+]?\d+(?:\.\d+)?)`)
)

// cue is one subtitle. Its text is parsed only if a sampled frame needs it.
type cue struct {
	start, end time.Duration
	text       string
}

// telemetry holds a clip's cues in ascending order of start.
type telemetry []cue

// parseTimecode returns zero unless text is like "01:02:03,456" or "01:02:03.456".
func parseTimecode(text string) time.Duration {
	text = strings.Replace(strings.Replace(text, ":", "h", 1), ":", "m", 1)
	parsed, _ := time.ParseDuration(strings.Replace(text, ",", ".", 1) + "s")
	return parsed
}

// parseSubtitles splits SubRip text at its timing lines, because DJI's cues may contain blank lines.
func parseSubtitles(content []byte) (cues telemetry) {
	text, textStart, lineEnd := input.DecodeText(content), 0, 0
	for line := range strings.Lines(text) {
		lineEnd += len(line)
		var timing []string
		if strings.Contains(line, "-->") {
			timing = timingPattern.FindStringSubmatch(line)
		}
		if timing != nil && len(cues) == maxCueCount {
			break
		}
		if timing != nil {
			cues, textStart = append(cues, cue{start: parseTimecode(timing[1]), end: parseTimecode(timing[2])}), lineEnd
		} else if len(cues) > 0 && lineEnd-textStart <= maxCueBytes {
			cues[len(cues)-1].text = text[textStart:lineEnd]
		}
	}
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.start, b.start) })
	return cues
}

// isLongerThan reports whether the cues span more than a clip's duration, beyond what the drift of two clocks explains.
func (t telemetry) isLongerThan(duration time.Duration) bool {
	return len(t) > 0 && exceedsDuration(t[len(t)-1].start-t[0].start, duration)
}

// exceedsDuration reports whether span is longer than duration by more than the tolerance for clock drift.
func exceedsDuration(span, duration time.Duration) bool {
	return span > duration+duration/20+maxFrameInterval
}

// capture is what a cue says about a frame.
type capture struct {
	camera                        *thermal.Camera // nil without a position; it has no FocalLength
	equivalentFocalLengthMM, zoom float64
	cameraTime                    string
	heading                       string // the aircraft's, in degrees, or empty
	// isUnverified is set if nothing shows that the cue is of the frame's recording.
	isUnverified bool
}

// findCapture interpolates between cues that last longer than maxCueAge. A cue describes its start.
func (t telemetry) findCapture(offset time.Duration) capture {
	index := sort.Search(len(t), func(index int) bool { return t[index].start > offset }) - 1
	if index < 0 || offset > t[index].end+maxCueAge {
		return capture{}
	}
	captured, other := parseCapture(t[index].text), index+1
	if other == len(t) || t[other].start > t[index].end+maxCueAge {
		other = index - 1
	}
	if elapsed := offset - t[index].start; elapsed > maxCueAge && other >= 0 && t[other].start != t[index].start {
		captured.camera = interpolateCamera(captured.camera, parseCapture(t[other].text).camera, float64(elapsed)/float64(t[other].start-t[index].start))
	}
	return captured
}

// interpolateCamera moves from towards to by fraction, which may be negative. Either may be nil. The result has no
// Pose if the gimbal turned too far for a straight line to describe it.
func interpolateCamera(from, to *thermal.Camera, fraction float64) *thermal.Camera {
	const maxTurnDegrees = 20
	if from == nil || to == nil {
		return from
	}
	camera, turnDegrees := *from, 0.0
	interpolateAngle := func(start, end float64) float64 {
		difference := math.Remainder(end-start, 360)
		turnDegrees = max(turnDegrees, math.Abs(difference))
		return math.Remainder(start+fraction*difference, 360)
	}
	camera.Latitude, camera.Longitude = interpolateAngle(from.Latitude, to.Latitude), interpolateAngle(from.Longitude, to.Longitude)
	camera.HeightM += fraction * (to.HeightM - from.HeightM)
	if start, end := from.Pose, to.Pose; start != nil && end != nil {
		camera.Pose = &thermal.Pose{Yaw: interpolateAngle(start.Yaw, end.Yaw), Pitch: interpolateAngle(start.Pitch, end.Pitch), Roll: interpolateAngle(start.Roll, end.Roll)}
	}
	if turnDegrees > maxTurnDegrees {
		camera.Pose = nil
	}
	return &camera
}

func parseCapture(text string) (c capture) {
	text = strings.ReplaceAll(text, "\u00a0", " ")
	// Some models write these values as scaled integers.
	integerScales := map[string]float64{"focal_len": 10, "dzoom_ratio": 10_000}
	values := map[string]float64{}
	for _, match := range valuePattern.FindAllStringSubmatch(text, -1) {
		values[match[1]] = parseNumber(match[2])
		if scale := integerScales[match[1]]; scale != 0 && !strings.ContainsAny(match[2], ".,") && values[match[1]] >= 100 {
			values[match[1]] /= scale
		}
	}
	c.equivalentFocalLengthMM, c.zoom = values["focal_len"], max(values["dzoom_ratio"], values["dzoom"], 1)
	if match := clockPattern.FindStringSubmatch(text); match != nil {
		c.cameraTime = fmt.Sprintf("%s-%02s-%02sT%s", match[1], match[2], match[3], match[4])
	}
	position := thermal.Position{Latitude: values["latitude"], Longitude: cmp.Or(values["longitude"], values["longtitude"])}
	if match := tuplePattern.FindStringSubmatch(text); match != nil {
		position = thermal.Position{Latitude: parseNumber(match[2]), Longitude: parseNumber(match[1])}
		if match[3] != "" {
			position.Latitude, position.Longitude = position.Longitude, position.Latitude
		}
	}
	if match := gimbalPattern.FindStringSubmatch(text); match != nil {
		for index, name := range []string{"rel_alt", "gb_pitch", "gb_roll", "gb_yaw"} {
			values[name] = parseNumber(match[index+1])
		}
	}
	camera := &thermal.Camera{Position: position, HeightM: values["rel_alt"]}
	yaw, hasYaw := values["gb_yaw"]
	if pitch, hasPitch := values["gb_pitch"]; hasYaw && hasPitch {
		camera.Pose = thermal.NewPose(yaw, pitch, values["gb_roll"])
	}
	if match := headingPattern.FindStringSubmatch(text); match != nil {
		c.heading = match[1]
	}
	if position.Latitude != 0 && position.Longitude != 0 && camera.Validate() == nil {
		c.camera = camera
	}
	return c
}

// formatXMP returns the properties of a DJI photo, so that a frame is an ordinary image to every interface.
// Each of flagNames becomes a further property with the value 1.
func (c capture) formatXMP(flagNames ...string) string {
	properties := fmt.Sprintf(`d:DateTimeOriginal="%s" d:FocalLengthIn35mmFormat="%v" d:DigitalZoomRatio="%v"`, c.cameraTime, c.equivalentFocalLengthMM, c.zoom)
	if camera := c.camera; camera != nil {
		properties += fmt.Sprintf(` d:GpsLatitude="%v" d:GpsLongitude="%v" d:RelativeAltitude="%v"`, camera.Latitude, camera.Longitude, camera.HeightM)
		if pose := camera.Pose; pose != nil {
			properties += fmt.Sprintf(` d:GimbalYawDegree="%v" d:GimbalPitchDegree="%v" d:GimbalRollDegree="%v"`, pose.Yaw, pose.Pitch, pose.Roll)
		}
		if c.heading != "" {
			properties += fmt.Sprintf(` d:FlightYawDegree="%s"`, c.heading)
		}
		if camera.PositionErrorM > 0 { // no cue states one
			properties += fmt.Sprintf(` d:%s="%v"`, thermal.StaleViewProperty, camera.PositionErrorM)
		}
		if c.isUnverified {
			properties += ` d:` + thermal.UnverifiedSubtitlesProperty + `="1"`
		}
	}
	for _, name := range flagNames {
		properties += ` d:` + name + `="1"`
	}
	return `<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#"><rdf:Description xmlns:d="http://www.dji.com/drone-dji/1.0/" ` + properties + `/></rdf:RDF>`
}

// getCamera returns the camera with its focal length for a frame of the given bounds, or nil.
func (c capture) getCamera(bounds image.Rectangle) *thermal.Camera {
	if c.camera == nil {
		return nil
	}
	camera := *c.camera
	camera.FocalLength = thermal.ConvertEquivalentFocalLength(c.zoom*c.equivalentFocalLengthMM, bounds.Dx(), bounds.Dy())
	return &camera
}

// parseNumber returns zero, which stands for an unknown value, if text is no finite number.
func parseNumber(text string) float64 {
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil {
		return 0
	}
	return value
}
