// Package executor implements the job kinds: how a handheld prepares an input, how a drone's runner
// executes it, and how the parts of a split scan become one result.
package executor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/compute/hotspot"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// The built-in job kinds.
const (
	KindPerson  = "person"
	KindHotspot = "hotspot"
	DefaultKind = KindPerson
)

// Detector is a built-in job kind.
type Detector struct {
	// MinConfidence is the threshold of a reported detection. GetDetector sets the kind's default.
	MinConfidence float64

	kind string
	// isIncremental reports that the kind works on rows as they come, and that a part costs less than the whole.
	isIncremental bool
	// prepare completes info and returns the frame to scan, which may be a reduction of frame.
	prepare    func(frame *thermal.Frame, info *frameInfo) *thermal.Frame
	newScanner func(info frameInfo, part job.Part, minConfidence float64) (frameScanner, error)
	// merge returns the detections of one frame from the outputs of its parts.
	merge func(parts [][]byte) ([]thermal.Detection, error)
}

// frameScanner scans one part of one frame.
type frameScanner interface {
	AddRows(ctx context.Context, pixels []uint16) error
	getOutput(ctx context.Context) ([]byte, error)
}

var detectors = map[string]Detector{
	KindPerson:  {person.DefaultMinConfidence, KindPerson, true, preparePersonFrame, newPersonScanner, mergePersonParts},
	KindHotspot: {hotspot.DefaultMinConfidence, KindHotspot, false, prepareHotspotFrame, newHotspotScanner, hotspot.Merge},
}

// GetBuiltInKinds returns the sorted names of the built-in job kinds.
func GetBuiltInKinds() []string { return slices.Sorted(maps.Keys(detectors)) }

// GetDetector returns the built-in job kind with the given name.
func GetDetector(kind string) (Detector, error) {
	detector, found := detectors[kind]
	if !found {
		return Detector{}, fmt.Errorf("unknown job kind %q: the built-in kinds are %s", kind, strings.Join(GetBuiltInKinds(), ", "))
	}
	return detector, nil
}

// preparePersonFrame reduces an enlarged picture to the resolution that the network scans, before its upload.
func preparePersonFrame(frame *thermal.Frame, info *frameInfo) *thermal.Frame {
	normalization := person.ComputeNormalization(frame)
	info.Normalization = &normalization
	if frame.HasClippedRegion() {
		info.MissWarnings = append(info.MissWarnings, thermal.ClippedWarning)
	}
	if width, height := int(normalization.ScanWidth), int(normalization.ScanHeight); 2*width*height <= len(frame.Pixels) {
		return frame.Resize(width, height)
	}
	return frame
}

type personScanner struct{ *person.Scanner }

func newPersonScanner(info frameInfo, part job.Part, minConfidence float64) (frameScanner, error) {
	task := person.Task{Width: info.Width, Height: info.Height, PartIndex: part.Index, PartCount: part.Count, PartShift: float64(part.Shift) / job.StripCount}
	if info.Normalization != nil { // NewScanner refuses the zero value
		task.Normalization = *info.Normalization
	}
	scanner, err := person.NewScanner(task, minConfidence)
	return personScanner{scanner}, err
}

func (s personScanner) getOutput(ctx context.Context) ([]byte, error) {
	part, err := s.Finish(ctx)
	if err != nil {
		return nil, err
	}
	return part.MarshalBinary()
}

func mergePersonParts(encodedParts [][]byte) ([]thermal.Detection, error) {
	parts := make([]person.Part, len(encodedParts))
	for index, encoded := range encodedParts {
		if err := parts[index].UnmarshalBinary(encoded); err != nil {
			return nil, err
		}
	}
	return person.Merge(parts)
}

func prepareHotspotFrame(frame *thermal.Frame, info *frameInfo) *thermal.Frame {
	if !frame.IsRaw {
		info.MissWarnings = append(info.MissWarnings, "not a raw 16-bit image: the hotspot kind assumes white-hot and misses people in a black-hot image; use the person kind")
	}
	return frame
}

type hotspotScanner struct {
	frame         thermal.Frame
	part          job.Part
	minConfidence float64
}

func newHotspotScanner(info frameInfo, part job.Part, minConfidence float64) (frameScanner, error) {
	frame := thermal.Frame{Width: info.Width, Height: info.Height, IsRaw: info.IsRaw, Pixels: make([]uint16, 0, info.Width*info.Height)}
	return &hotspotScanner{frame, part, minConfidence}, nil
}

func (s *hotspotScanner) AddRows(_ context.Context, pixels []uint16) error {
	s.frame.Pixels = append(s.frame.Pixels, pixels...)
	return nil
}

// getOutput ignores Part.Shift, because every part searches the whole frame and so has the same cost.
func (s *hotspotScanner) getOutput(ctx context.Context) ([]byte, error) {
	return hotspot.ScanPart(ctx, &s.frame, s.minConfidence, s.part.Index, s.part.Count)
}
