package thermal

import (
	"bytes"
	"encoding/xml"
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	tagXMP           = 0x2bc
	tagEXIFDirectory = 0x8769
	tagGPSDirectory  = 0x8825

	tagGPSLatitude  = 2 // the preceding tag is its hemisphere
	tagGPSLongitude = 4
	tagGPSTime      = 7
	tagGPSStatus    = 9
	tagGPSDate      = 29

	rdfNamespace = "http://www.w3.org/1999/02/22-rdf-syntax-ns#"
	maxXMPBytes  = 1 << 16
	maxXMPDepth  = 16

	// A camera whose clock was never set counts from 1970 or 2000.
	minCaptureYear, maxCaptureYear = 2001, 2200
	cameraTimeLayout               = "2006-01-02T15:04:05"
	exifTimeLayout                 = "2006:01:02 15:04:05"
)

var exifTagNames = map[uint16]string{
	0x10f: "Make", 0x110: "Model", 0x9003: "DateTimeOriginal", 0x9011: "OffsetTimeOriginal", 0x920a: "FocalLength",
	0xa404: "DigitalZoomRatio", 0xa405: "FocalLengthIn35mmFormat",
}

// CaptureTime is when a frame was taken. At most one of its fields is set.
type CaptureTime struct {
	// CapturedAt is in UTC.
	CapturedAt time.Time `json:"captured_at,omitzero"`
	// CameraTime is the camera's clock, as in 2006-01-02T15:04:05, if the file does not name its time zone.
	CameraTime string `json:"camera_time,omitempty"`
}

// NewCaptureTime returns the zero value for an implausible instant.
func NewCaptureTime(instant time.Time) CaptureTime {
	if instant.Year() < minCaptureYear || instant.Year() > maxCaptureYear {
		return CaptureTime{}
	}
	return CaptureTime{CapturedAt: instant.UTC()}
}

// metadata holds a frame's EXIF tags and XMP properties.
type metadata struct {
	// values is keyed by names without a namespace, since vendors copy each other's properties into their own.
	// The key of a field of an XMP structure is "Structure/Field".
	values   map[string]string
	position *Position
	gpsTime  time.Time
	// lacksHemisphere is set if an EXIF coordinate is ignored for that reason.
	lacksHemisphere bool
}

// readMetadata never fails, because corrupt metadata must not fail a scan. Either argument may be nil.
func readMetadata(exif *tiffDirectory, xmp []byte) *metadata {
	m := &metadata{values: map[string]string{}}
	if exif != nil {
		m.readEXIF(exif)
	}
	m.readXMP(xmp)
	if m.position == nil {
		m.position = newPosition(m.getNumber("GpsLatitude"), m.getNumber("GpsLongitude", "GpsLongtitude"))
	}
	// A camera without a fix writes zeros or a void status.
	if m.values["GPSStatus"] == "V" || m.values["GpsStatus"] == "Invalid" {
		m.position = nil
	}
	return m
}

func (m *metadata) readEXIF(root *tiffDirectory) {
	for _, directory := range []*tiffDirectory{root, root.getSubdirectory(tagEXIFDirectory)} {
		for tag, name := range exifTagNames {
			if text := directory.getText(tag); text != "" {
				m.values[name] = text
			}
		}
	}
	gps := root.getSubdirectory(tagGPSDirectory)
	// Without its hemisphere a coordinate is ambiguous, unless it has a sign of its own.
	getCoordinate := func(tag uint16, positiveHemisphere, negativeHemisphere string) float64 {
		switch degrees, hemisphere := gps.getSexagesimal(tag), strings.ToUpper(gps.getText(tag-1)); {
		case strings.HasPrefix(hemisphere, negativeHemisphere), degrees < 0:
			return -math.Abs(degrees)
		case strings.HasPrefix(hemisphere, positiveHemisphere):
			return degrees
		case degrees > 0:
			m.lacksHemisphere = true
		}
		return math.NaN()
	}
	m.position, m.values["GPSStatus"] = newPosition(getCoordinate(tagGPSLatitude, "N", "S"), getCoordinate(tagGPSLongitude, "E", "W")), gps.getText(tagGPSStatus)
	date, err := time.Parse("2006:01:02", gps.getText(tagGPSDate))
	if hours := gps.getSexagesimal(tagGPSTime); err == nil && hours >= 0 && hours < 24 {
		m.gpsTime = date.Add(time.Duration(hours * float64(time.Hour))).Round(time.Millisecond)
	}
}

// readXMP reads the first XMP packet in data. Properties may be attributes or elements.
func (m *metadata) readXMP(data []byte) {
	start := bytes.Index(data, []byte("<rdf:RDF"))
	if start < 0 {
		return
	}
	decoder := xml.NewDecoder(bytes.NewReader(data[start:min(start+maxXMPBytes, len(data))]))
	keys := []string{""} // of the open elements
	getKey := func(name xml.Name) string {
		if name.Space == rdfNamespace || name.Space == "rdf" {
			return keys[len(keys)-1]
		}
		return strings.TrimPrefix(keys[len(keys)-1]+"/"+name.Local, "/")
	}
	setValue := func(key, value string) {
		value = strings.TrimSpace(value)
		if value != "" {
			m.values[key] = value
		}
	}
	for token, err := decoder.Token(); err == nil && len(keys) < maxXMPDepth; token, err = decoder.Token() {
		switch token := token.(type) {
		case xml.StartElement:
			keys = append(keys, getKey(token.Name))
			for _, attribute := range token.Attr {
				setValue(getKey(attribute.Name), attribute.Value)
			}
		case xml.CharData:
			setValue(keys[len(keys)-1], string(token))
		case xml.EndElement:
			keys = keys[:len(keys)-1]
			if len(keys) == 1 {
				return
			}
		}
	}
}

// getNumber returns the first of names that is a decimal or a fraction small enough for an angle or a length, or else NaN.
func (m *metadata) getNumber(names ...string) float64 {
	for _, name := range names {
		numerator, denominator, isFraction := strings.Cut(m.values[name], "/")
		value, err := strconv.ParseFloat(numerator, 64)
		if isFraction {
			divisor, _ := strconv.ParseFloat(denominator, 64) // zero on an error, which makes value infinite or NaN
			value /= divisor
		}
		if err == nil && math.Abs(value) < 1e6 {
			return value
		}
	}
	return math.NaN()
}

// getCaptureTime prefers a time with a zone. It never guesses the zone of a camera's clock.
func (m *metadata) getCaptureTime() CaptureTime {
	var cameraTime string
	instants := []time.Time{}
	for _, source := range [][2]string{{"UTCAtExposure", "Z"}, {"DateTimeOriginal", m.values["OffsetTimeOriginal"]}, {"CreateDate", ""}} {
		text, zone := m.values[source[0]], source[1]
		for _, layout := range []string{cameraTimeLayout, time.DateTime, exifTimeLayout} {
			// Parse returns the zero time on an error, which is implausible.
			withOwnZone, _ := time.Parse(layout+"Z07:00", text)
			withSeparateZone, _ := time.Parse(layout+"Z07:00", text+zone)
			withoutZone, _ := time.Parse(layout, text)
			instants = append(instants, withOwnZone, withSeparateZone)
			if cameraTime == "" && NewCaptureTime(withoutZone) != (CaptureTime{}) {
				cameraTime = withoutZone.Format(cameraTimeLayout)
			}
		}
	}
	for _, instant := range append(instants, m.gpsTime) {
		if captureTime := NewCaptureTime(instant); captureTime != (CaptureTime{}) {
			return captureTime
		}
	}
	return CaptureTime{CameraTime: cameraTime}
}

// describeFrame sets the frame's cameras and CaptureTime.
func (m *metadata) describeFrame(frame *Frame) {
	frame.CaptureTime, frame.HasAmbiguousPosition = m.getCaptureTime(), m.position == nil && m.lacksHemisphere
	if m.values[VideoGapProperty] != "" {
		frame.MissWarning = "a frame lies in a gap of its video, so its picture may not show the ground"
	}
	switch camera := m.getCamera(frame); {
	case m.position != nil:
		camera.Position, frame.Camera = *m.position, camera
		exposureTime, _ := time.Parse(exifTimeLayout, m.values["DateTimeOriginal"]) // an error gives the zero time
		camera.checkFixTime(m.gpsTime, exposureTime)
		camera.checkTarget()
	case camera.Pose != nil || camera.HeightM > 0:
		frame.UnlocatedCamera = camera
	}
}
