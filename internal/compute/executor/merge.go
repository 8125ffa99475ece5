package executor

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// findings is the output of one part. It holds all that a result needs, so a merge needs no input.
type findings struct {
	part         job.Part
	image        imageInfo
	frameOutputs [][]byte
}

func (f findings) encode() ([]byte, error) {
	image, err := json.Marshal(f.image)
	encoded := appendPart(nil, f.part).Bytes(image)
	for _, output := range f.frameOutputs {
		encoded = encoded.Bytes(output)
	}
	return encoded, err
}

func decodeFindings(encoded []byte) (f findings, err error) {
	reader := wire.NewReader(encoded)
	f.part = readPart(reader)
	err = json.Unmarshal(reader.Bytes(), &f.image)
	for range f.image.Frames {
		f.frameOutputs = append(f.frameOutputs, reader.Bytes())
	}
	return f, errors.Join(reader.Err(), err)
}

// Merge is the job.MergeFunc of the built-in kinds.
func Merge(kind string, partialOutputs [][]byte) (output []byte, err error) {
	defer recoverPanic(&err)
	detector, err := GetDetector(kind)
	if err != nil {
		return nil, err
	}
	parts, err := decodeParts(partialOutputs, func(index int, first job.Part) job.Part {
		return job.Part{Index: index, Count: len(partialOutputs), Shift: first.Shift}
	})
	if err != nil {
		return nil, err
	}
	return detector.encodeResult(parts)
}

// joinSubparts returns the output of part of a job of KindPerson from those of its subparts.
func joinSubparts(part job.Part, outputs [][]byte) (output []byte, err error) {
	defer recoverPanic(&err)
	part.Count = max(part.Count, 1)
	subparts, err := decodeParts(outputs, func(int, job.Part) job.Part { return part })
	if err != nil {
		return nil, err
	}
	joined := subparts[0]
	for index, frame := range joined.image.Frames {
		if frame.Skipped == "" {
			joined.frameOutputs[index], err = joinPersonSubparts(frame, listFrameOutputs(subparts, index))
		}
		if err != nil {
			return nil, err
		}
	}
	if !part.IsWhole() {
		return joined.encode()
	}
	return detectors[KindPerson].encodeResult([]findings{joined})
}

// decodeParts requires that all outputs describe one image, and that each has the part that getExpected returns for its index.
func decodeParts(outputs [][]byte, getExpected func(index int, first job.Part) job.Part) (parts []findings, err error) {
	parts = make([]findings, len(outputs))
	for index, encoded := range outputs {
		parts[index], err = decodeFindings(encoded)
		if err != nil {
			return nil, fmt.Errorf("partial output %d: %w", index, err)
		}
		if parts[index].part != getExpected(index, parts[0].part) || !reflect.DeepEqual(parts[index].image, parts[0].image) {
			return nil, fmt.Errorf("partial output %d of %d belongs to another part or image", index, len(parts))
		}
	}
	if len(parts) == 0 || !parts[0].image.isValid() {
		return nil, errors.New("the partial outputs describe no image")
	}
	return parts, nil
}

func listFrameOutputs(parts []findings, frameIndex int) [][]byte {
	outputs := make([][]byte, len(parts))
	for index, part := range parts {
		outputs[index] = part.frameOutputs[frameIndex]
	}
	return outputs
}

func (d Detector) buildResult(parts []findings) (Result, error) {
	image := parts[0].image
	result := Result{Width: image.Width, Height: image.Height, Detections: []thermal.Detection{}}
	if len(image.Frames) > 1 {
		result.FrameCount = len(image.Frames)
	}
	for index, frame := range image.Frames {
		if frame.Skipped != "" {
			continue
		}
		detections, err := d.merge(frame, listFrameOutputs(parts, index))
		if err != nil {
			return Result{}, err
		}
		for _, detection := range detections[:min(len(detections), MaxDetectionCount+1)] {
			result.Detections = append(result.Detections, image.scaleDetection(detection, index))
		}
	}
	thermal.SortByConfidence(result.Detections)
	result.Footprints, result.ResolutionM = listFootprints(image.Frames), getCoarsestResolution(image.Frames)
	image.Frames = addResolutionWarnings(image.Frames)
	result.Warnings = image.listWarnings()
	result.Verdict = image.decideVerdict(d.kind, len(result.Detections))
	result.RequireKnownResolution()
	result.locateDetections(func(index int) frameInfo { return image.Frames[index] })
	if d.kind == KindPerson {
		result.markRepeats()
	}
	shownFrame := image.Frames[0]
	if len(result.Detections) > 0 {
		shownFrame = image.Frames[result.Detections[0].Frame]
	}
	result.CaptureTime = shownFrame.CaptureTime
	if shownFrame.Camera != nil {
		result.Position = &shownFrame.Camera.Position
	}
	return result, result.truncateDetections()
}

// scaleDetection converts a detection of a frame to the image's coordinates. It drops
// insignificant digits, which would cost airtime.
func (i imageInfo) scaleDetection(d thermal.Detection, frameIndex int) thermal.Detection {
	frame := i.Frames[frameIndex]
	width, height := float64(frame.Width), float64(frame.Height)
	scale := func(coordinate, frameSide float64, side int) float64 {
		return math.Round(coordinate/frameSide*float64(side)*10) / 10
	}
	return thermal.Detection{
		XMin: scale(d.XMin, width, i.Width), YMin: scale(d.YMin, height, i.Height), XMax: scale(d.XMax, width, i.Width), YMax: scale(d.YMax, height, i.Height),
		Confidence:  math.Round(d.Confidence*1e4) / 1e4,
		Probability: math.Round(d.Probability*100) / 100,
		Frame:       frameIndex,
	}
}

func (i imageInfo) decideVerdict(kind string, detectionCount int) Verdict {
	first := i.Frames[0].Skipped
	if first != "" && !slices.ContainsFunc(i.Frames, func(frame frameInfo) bool { return frame.Skipped != first }) {
		return first
	}
	return getVerdict(kind, detectionCount, slices.ContainsFunc(i.Frames, func(frame frameInfo) bool { return len(frame.MissWarnings) > 0 }))
}

// listWarnings returns each warning once, with the indexes of its frames unless it applies to all.
func (i imageInfo) listWarnings() (warnings []string) {
	const maxWarningCount = 8
	frameNumbers := map[string][]string{}
	for index, frame := range i.Frames {
		for _, warning := range slices.Concat(frame.MissWarnings, frame.Notes) {
			if frameNumbers[warning] == nil && len(warnings) < maxWarningCount {
				warnings = append(warnings, warning)
			}
			frameNumbers[warning] = append(frameNumbers[warning], strconv.Itoa(index+1))
		}
	}
	for index, warning := range warnings {
		if numbers := frameNumbers[warning]; len(numbers) < len(i.Frames) {
			warnings[index] = "frame " + strings.Join(numbers, ", ") + ": " + warning
		}
	}
	return warnings
}
