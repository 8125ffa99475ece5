package executor

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// MaxDetectionCount bounds Result.Detections.
const MaxDetectionCount = 500

// AlarmProbability is the suggested least Detection.Probability of a finding that sounds an alarm.
const AlarmProbability = 0.8

// Verdict is the conclusion of a scan.
type Verdict string

// The verdicts. Only VerdictPeopleFound warrants a survivor report. None says that nobody is there.
const (
	VerdictPeopleFound Verdict = "people_found"
	VerdictNobodyFound Verdict = "nobody_found"
	// VerdictHotSpotsFound and VerdictNoHotSpots are those of KindHotspot, which cannot recognize people.
	VerdictHotSpotsFound Verdict = "hot_spots_found"
	VerdictNoHotSpots    Verdict = "no_hot_spots"
	// VerdictNotThermal means a visible-light photo or a document. It has no detections.
	VerdictNotThermal Verdict = "not_thermal"
	// VerdictBlank means an image without contrast, as from a closed shutter. It has no detections.
	VerdictBlank Verdict = "blank"
	// VerdictInconclusive means that nothing was detected, but a warning says why people may have been missed.
	VerdictInconclusive Verdict = "inconclusive"
)

// Result is the output of a built-in job kind.
type Result struct {
	Verdict Verdict `json:"verdict"`
	// Width and Height are those of the image that previews show and that the detections refer to.
	Width  int `json:"width"`
	Height int `json:"height"`
	// FrameCount is zero for a file with one frame.
	FrameCount int `json:"frame_count,omitempty"`
	// Detections is never null and has the most confident first.
	Detections []thermal.Detection `json:"detections"`
	// Position is the camera's, not that of a detection.
	Position *thermal.Position `json:"position,omitempty"`
	// CaptureTime and Position are those of the frame with the most confident detection, or else of the first.
	thermal.CaptureTime
	// ResolutionM is the meters per pixel at the farthest ground in view. It is zero if that is unknown, or the horizon is in view.
	ResolutionM float64 `json:"resolution_m,omitempty"`
	// Footprints has the scanned frames whose camera has a known pose, height and focal length.
	Footprints []Footprint `json:"footprints,omitempty"`
	// Warnings names reasons why people may have been missed or misplaced. Clients must display them.
	Warnings []string `json:"warnings,omitempty"`
}

// ParseResult decodes a scan. The output of an external kind is one only if it states a verdict, because the detections of a
// boat counter say nothing about people. ParseResult supplies the verdict of a built-in kind's stored result that has none,
// and the quality of footprints that cannot count as searched.
func ParseResult(kind string, output []byte) (Result, error) {
	var result Result
	if err := json.Unmarshal(output, &result); err != nil {
		return Result{}, fmt.Errorf("job output is not a scan result: %w", err)
	}
	if result.Detections == nil {
		return Result{}, fmt.Errorf("job output is not a scan result: the field %q is missing", "detections")
	}
	if _, isBuiltIn := detectors[kind]; !isBuiltIn {
		if err := result.validateExternal(); err != nil {
			return Result{}, fmt.Errorf("job output is not a scan result: %w", err)
		}
	} else if result.Verdict == "" {
		result.Verdict = getVerdict(kind, len(result.Detections), len(result.Warnings) > 0)
		if slices.ContainsFunc(result.Warnings, func(warning string) bool { return strings.HasPrefix(warning, "blank image") }) {
			result.Verdict = VerdictBlank
		}
	}
	for index, footprint := range result.Footprints {
		if footprint.Quality == "" && result.Verdict != VerdictPeopleFound && result.Verdict != VerdictNobodyFound {
			result.Footprints[index].Quality = QualityInconclusive
		}
	}
	result.RequireKnownResolution()
	return result, nil
}

// RequireKnownResolution replaces a VerdictNobodyFound without a ResolutionM, because the camera may have been too high.
func (r *Result) RequireKnownResolution() {
	if r.Verdict == VerdictNobodyFound && r.ResolutionM <= 0 {
		r.Verdict = VerdictInconclusive
		r.AddWarning(UnknownResolutionText)
	}
}

// OmitUnknownResolution returns a copy of warnings without UnknownResolutionText, for a scan that has another cause for doubt.
func OmitUnknownResolution(warnings []string) []string {
	return slices.DeleteFunc(slices.Clone(warnings), func(warning string) bool { return warning == UnknownResolutionText })
}

// GetVerdictIgnoringResolution returns the verdict from before RequireKnownResolution.
func (r Result) GetVerdictIgnoringResolution() Verdict {
	if r.Verdict == VerdictInconclusive && slices.Contains(r.Warnings, UnknownResolutionText) {
		return VerdictNobodyFound
	}
	return r.Verdict
}

// validateExternal requires a known verdict, and makes r claim no more than a built-in kind would.
func (r *Result) validateExternal() error {
	switch r.Verdict {
	case VerdictPeopleFound, VerdictNobodyFound:
		if isEmpty := len(r.Detections) == 0; isEmpty != (r.Verdict == VerdictNobodyFound) {
			r.AddWarning(fmt.Sprintf("the job kind gave the verdict %s with %d detections", r.Verdict, len(r.Detections)))
			r.Verdict, r.Footprints = getVerdict(KindPerson, len(r.Detections), true), nil
		} else if isEmpty && r.ResolutionM <= 0 {
			r.Footprints = nil // RequireKnownResolution makes it inconclusive
		}
	case VerdictHotSpotsFound, VerdictNoHotSpots, VerdictNotThermal, VerdictBlank, VerdictInconclusive:
		r.Footprints = nil
	default:
		return fmt.Errorf("the field %q is %q, expected a value such as %q", "verdict", r.Verdict, VerdictPeopleFound)
	}
	if len(r.Detections) > 0 {
		r.Detections[0].IsRepeat = false // a report needs a person
	}
	if len(r.Detections) > MaxDetectionCount {
		return r.truncateDetections()
	}
	return nil
}

// getVerdict returns the verdict of an image that was scanned.
func getVerdict(kind string, detectionCount int, mayHaveMissed bool) Verdict {
	switch {
	case detectionCount > 0 && kind == KindHotspot:
		return VerdictHotSpotsFound
	case detectionCount > 0:
		return VerdictPeopleFound
	case mayHaveMissed:
		return VerdictInconclusive
	case kind == KindHotspot:
		return VerdictNoHotSpots
	}
	return VerdictNobodyFound
}

// MayRepeatPeople reports whether ListPeople may have one person several times, because a frame gives no ground position.
func (r Result) MayRepeatPeople() bool {
	return r.FrameCount > 1 && slices.ContainsFunc(r.Detections, func(detection thermal.Detection) bool { return detection.Position == nil })
}

// GetSummary returns the verdict as a phrase for a rescuer.
func (r Result) GetSummary() string {
	countNoun := func(noun string) string {
		count := len(r.ListPeople())
		if count != 1 {
			noun += "s"
		}
		return fmt.Sprintf("%d %s", count, noun)
	}
	switch r.Verdict {
	case VerdictPeopleFound:
		if r.MayRepeatPeople() {
			return countNoun("sighting") + " of possible survivors"
		}
		return countNoun("possible survivor")
	case VerdictNobodyFound:
		return "no person detected"
	case VerdictHotSpotsFound:
		return countNoun("hot spot") + ", not checked for people"
	case VerdictNoHotSpots:
		return "no hot spots, not checked for people"
	case VerdictNotThermal:
		return "not a thermal image, not checked for people"
	case VerdictBlank:
		return "blank image, not checked for people"
	}
	return "inconclusive, people may have been missed"
}
