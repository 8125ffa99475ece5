// Package person finds people in aerial thermal images with two small convolutional networks. The first
// proposes boxes in the whole frame, and the second, the verifier, rates each from the patch around it.
package person

import (
	"context"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// DefaultMinConfidence was chosen on the validation images, by the number of images with people that it clears; see
// journal/bugs/bug-138-operating-point.md.
const DefaultMinConfidence = 0.37

// Detect returns the people in frame that have at least minConfidence, the most confident first. It
// accepts white-hot and black-hot images.
func Detect(ctx context.Context, frame *thermal.Frame, minConfidence float64) ([]thermal.Detection, error) {
	var detections []thermal.Detection
	for _, normalization := range ListNormalizations(frame) {
		found, err := detectInRange(ctx, frame, normalization, minConfidence)
		if err != nil {
			return nil, err
		}
		detections = JoinDetections(detections, found)
	}
	return detections, nil
}

// JoinDetections combines the results of two scans of one frame in different intensity ranges.
func JoinDetections(first, second []thermal.Detection) []thermal.Detection {
	joined := slices.Concat(first, second)
	thermal.SortByConfidence(joined)
	return suppressOverlaps(joined)
}

func detectInRange(ctx context.Context, frame *thermal.Frame, normalization Normalization, minConfidence float64) ([]thermal.Detection, error) {
	scanner, err := NewScanner(Task{Width: frame.Width, Height: frame.Height, Normalization: normalization, PartCount: 1}, minConfidence)
	if err != nil {
		return nil, err
	}
	if err := scanner.AddRows(ctx, frame.Pixels); err != nil {
		return nil, err
	}
	part, err := scanner.Finish(ctx)
	if err != nil {
		return nil, err
	}
	return Merge([]Part{part})
}
