// Package executor implements the job kinds: how a handheld prepares an input, how a drone's runner
// executes it, and how the parts of a split scan become one result.
package executor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/hotspot"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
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
	// defect is zero outside the testbed.
	defect       workmodel.Defect
	observeFrame frameObserver // may be nil
	// isIncremental reports that the kind works on rows as they come, and that a part costs less than the whole.
	isIncremental bool
	// prepare completes info and returns the frame to scan, which may be a reduction of frame.
	prepare    func(frame *thermal.Frame, info *frameInfo) *thermal.Frame
	newScanner func(d Detector, info frameInfo, part job.Part) (frameScanner, error)
	// merge returns the detections of one frame from the outputs of its parts.
	merge func(info frameInfo, parts [][]byte) ([]thermal.Detection, error)
}

// frameScanner scans one part of one frame.
type frameScanner interface {
	AddRows(ctx context.Context, pixels []uint16) error
	getOutput(ctx context.Context) ([]byte, error)
}

var detectors = map[string]Detector{
	KindPerson:  {person.DefaultMinConfidence, KindPerson, workmodel.Defect{}, nil, true, preparePersonFrame, newPersonScanner, mergePersonParts},
	KindHotspot: {hotspot.DefaultMinConfidence, KindHotspot, workmodel.Defect{}, nil, false, prepareHotspotFrame, newHotspotScanner, mergeHotspotParts},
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
	normalizations := person.ListNormalizations(frame)
	normalization := normalizations[0]
	info.Normalization, info.ExtraNormalizations = &normalization, normalizations[1:]
	if frame.HasClippedRegion() {
		info.MissWarnings = append(info.MissWarnings, thermal.ClippedWarning)
	}
	if frame.HasUnevenSurface() || frame.HasSpotOnStrip() {
		info.MissWarnings = append(info.MissWarnings, thermal.StripWarning)
	}
	if width, height := int(normalization.ScanWidth), int(normalization.ScanHeight); 2*width*height <= len(frame.Pixels) {
		return frame.Resize(width, height)
	}
	return frame
}

// personScanner has one scanner for each of frameInfo.listNormalizations.
type personScanner []*person.Scanner

func newPersonScanner(d Detector, info frameInfo, part job.Part) (frameScanner, error) {
	task := person.Task{
		Width: info.Width, Height: info.Height, PartIndex: part.Index, PartCount: part.Count, PartShift: float64(part.Shift) / job.StripCount,
		SubpartIndex: part.SubpartIndex, SubpartCount: part.SubpartCount, BitFlips: d.defect.BitFlips,
	}
	var scanners personScanner
	for _, task.Normalization = range info.listNormalizations() {
		scanner, err := person.NewScanner(task, d.MinConfidence)
		if err != nil {
			return nil, err
		}
		scanners = append(scanners, scanner)
	}
	return scanners, nil
}

func (s personScanner) AddRows(ctx context.Context, pixels []uint16) error {
	for _, scanner := range s {
		if err := scanner.AddRows(ctx, pixels); err != nil {
			return err
		}
	}
	return nil
}

func (s personScanner) getOutput(ctx context.Context) (_ []byte, err error) {
	parts := make([]person.Part, len(s))
	for index, scanner := range s {
		parts[index], err = scanner.Finish(ctx)
		if err != nil {
			return nil, err
		}
	}
	return encodePersonParts(parts)
}

// encodePersonParts concatenates the parts of a frame's intensity ranges. Each but the last has a length prefix.
func encodePersonParts(parts []person.Part) (_ []byte, err error) {
	var prefixed wire.Buffer
	var encoded []byte
	for index, part := range parts {
		if index > 0 {
			prefixed = prefixed.Bytes(encoded)
		}
		encoded, err = part.MarshalBinary()
		if err != nil {
			return nil, err
		}
	}
	return append(prefixed, encoded...), nil
}

// decodePersonParts returns the parts that outputs have for each intensity range of a frame.
func decodePersonParts(info frameInfo, outputs [][]byte) ([][]person.Part, error) {
	partsByRange := make([][]person.Part, len(info.listNormalizations()))
	for _, output := range outputs {
		reader := wire.NewReader(output)
		for index := range partsByRange {
			readEncoded := reader.Bytes
			if index == len(partsByRange)-1 {
				readEncoded = reader.Rest
			}
			var part person.Part
			if err := part.UnmarshalBinary(readEncoded()); err != nil {
				return nil, err
			}
			partsByRange[index] = append(partsByRange[index], part)
		}
	}
	return partsByRange, nil
}

// joinPersonSubparts returns the output of one part of a frame from those of its subparts.
func joinPersonSubparts(info frameInfo, outputs [][]byte) ([]byte, error) {
	subpartsByRange, err := decodePersonParts(info, outputs)
	if err != nil {
		return nil, err
	}
	parts := make([]person.Part, len(subpartsByRange))
	for index, subparts := range subpartsByRange {
		parts[index], err = person.JoinSubparts(subparts)
		if err != nil {
			return nil, err
		}
	}
	return encodePersonParts(parts)
}

func mergePersonParts(info frameInfo, outputs [][]byte) (detections []thermal.Detection, _ error) {
	partsByRange, err := decodePersonParts(info, outputs)
	if err != nil {
		return nil, err
	}
	for _, parts := range partsByRange {
		found, err := person.Merge(parts)
		if err != nil {
			return nil, err
		}
		detections = person.JoinDetections(detections, found)
	}
	return detections, nil
}

func mergeHotspotParts(_ frameInfo, outputs [][]byte) ([]thermal.Detection, error) {
	return hotspot.Merge(outputs)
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

func newHotspotScanner(d Detector, info frameInfo, part job.Part) (frameScanner, error) {
	if info.IsQuantized {
		return nil, fmt.Errorf("the input is quantized for the kind %q, and %q needs every count", KindPerson, KindHotspot)
	}
	frame := thermal.Frame{Width: info.Width, Height: info.Height, IsRaw: info.IsRaw, Pixels: make([]uint16, 0, info.Width*info.Height)}
	return &hotspotScanner{frame, part, d.MinConfidence}, nil
}

func (s *hotspotScanner) AddRows(_ context.Context, pixels []uint16) error {
	s.frame.Pixels = append(s.frame.Pixels, pixels...)
	return nil
}

// getOutput ignores Part.Shift, because every part searches the whole frame and so has the same cost.
func (s *hotspotScanner) getOutput(ctx context.Context) ([]byte, error) {
	return hotspot.ScanPart(ctx, &s.frame, s.minConfidence, s.part.Index, s.part.Count)
}
