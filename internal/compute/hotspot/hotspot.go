// Package hotspot finds compact regions that are warmer than their surroundings.
//
// It subtracts a local median background, measures the residual's robust standard deviation (sigma),
// and reports each connected region above it. It cannot tell a person from any other warm object.
package hotspot

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// DefaultMinConfidence selects the regions whose peak is at least halfConfidenceSigmas above the background.
const DefaultMinConfidence = 0.5

const (
	regionSigmas         = 4 // a pixel this far above the background belongs to a region
	halfConfidenceSigmas = 6
	minRegionPixelCount  = 4 // smaller regions are noise or defective pixels
	// maxSpotCount bounds a part's output.
	maxSpotCount = 2000
)

// spot is a detection in a form that encodes to 12 bytes.
type spot struct {
	Confidence             float32
	XMin, YMin, XMax, YMax uint16
}

// selectBestSpots applies a total order, so the best spots of a frame are among the best of its parts.
func selectBestSpots(spots []spot) []spot {
	slices.SortFunc(spots, func(a, b spot) int {
		return cmp.Or(cmp.Compare(b.Confidence, a.Confidence), cmp.Compare(a.YMin, b.YMin), cmp.Compare(a.XMin, b.XMin), cmp.Compare(a.YMax, b.YMax), cmp.Compare(a.XMax, b.XMax))
	})
	return spots[:min(len(spots), maxSpotCount)]
}

// ScanPart returns, for Merge, the hot spots with at least minConfidence that begin in one of
// partCount vertical strips. It examines the whole frame, on which the threshold depends.
func ScanPart(ctx context.Context, frame *thermal.Frame, minConfidence float64, partIndex, partCount int) ([]byte, error) {
	s := search{background: newBackground(frame), visited: make([]uint64, len(frame.Pixels)/64+1)}
	quantizationStep := float32(257)
	if frame.IsRaw {
		quantizationStep = 1
	}
	s.sigma = max(s.estimateSigma(), quantizationStep)
	var spots []spot
	bounds := make([]uint16, frame.Width)
	for y := range frame.Height {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		// Most pixels are below their bound, and need no interpolation.
		if y == 0 || s.vertical[y].first != s.vertical[y-1].first {
			s.fillBounds(bounds, y, regionSigmas*s.sigma-1)
		}
		row := frame.Pixels[y*frame.Width:][:frame.Width]
		for x := findSample(row, bounds, 0); x < len(row); x = findSample(row, bounds, x+1) {
			if !s.visitPixel(x, y) {
				continue
			}
			found, isRegion := s.extractSpot(x, y)
			if isRegion && float64(found.Confidence) >= minConfidence && int(found.XMin)*partCount/frame.Width == partIndex {
				spots = append(spots, found)
			}
		}
		if len(spots) > 2*maxSpotCount {
			spots = selectBestSpots(spots)
		}
	}
	return binary.Append(nil, binary.LittleEndian, selectBestSpots(spots))
}

// findSample returns the first index from start on whose sample is at least its bound, or len(row).
func findSample(row, bounds []uint16, start int) int {
	for ; start+4 <= len(row); start += 4 {
		if r, b := (*[4]uint16)(row[start:start+4]), (*[4]uint16)(bounds[start:start+4]); r[0] >= b[0] || r[1] >= b[1] || r[2] >= b[2] || r[3] >= b[3] {
			break
		}
	}
	for start < len(row) && row[start] < bounds[start] {
		start++
	}
	return start
}

// Merge returns the detections of a frame from the outputs of all its parts, the most confident first.
func Merge(parts [][]byte) ([]thermal.Detection, error) {
	encoded := slices.Concat(parts...)
	spots := make([]spot, len(encoded)/binary.Size(spot{}))
	if byteCount, err := binary.Decode(encoded, binary.LittleEndian, spots); err != nil || byteCount != len(encoded) {
		return nil, errors.New("the parts of a hotspot scan do not hold whole detections")
	}
	var detections []thermal.Detection
	for _, s := range selectBestSpots(spots) {
		detections = append(detections, thermal.Detection{XMin: float64(s.XMin), YMin: float64(s.YMin), XMax: float64(s.XMax), YMax: float64(s.YMax), Confidence: float64(s.Confidence)})
	}
	return detections, nil
}

type regionPixel struct{ x, y uint16 }

type search struct {
	*background
	sigma   float32
	visited []uint64 // one bit per pixel
	region  []regionPixel
}

// visitPixel reports whether the pixel belongs to a region and has not been visited before.
func (s *search) visitPixel(x, y int) bool {
	index := y*s.frame.Width + x
	if s.visited[index/64]>>(index%64)&1 != 0 || s.getResidual(x, y) < regionSigmas*s.sigma {
		return false
	}
	s.visited[index/64] |= 1 << (index % 64)
	return true
}

// extractSpot visits the 8-connected region of a pixel that was just visited, and bounds the pixels that reach a third of its peak.
func (s *search) extractSpot(startX, startY int) (found spot, isRegion bool) {
	var peak float32
	s.region = append(s.region[:0], regionPixel{uint16(startX), uint16(startY)})
	for next := 0; next < len(s.region); next++ {
		centerX, centerY := int(s.region[next].x), int(s.region[next].y)
		peak = max(peak, s.getResidual(centerX, centerY))
		for y := max(centerY-1, 0); y < min(centerY+2, s.frame.Height); y++ {
			for x := max(centerX-1, 0); x < min(centerX+2, s.frame.Width); x++ {
				if s.visitPixel(x, y) {
					s.region = append(s.region, regionPixel{uint16(x), uint16(y)})
				}
			}
		}
	}
	found = spot{XMin: thermal.MaxSide, YMin: thermal.MaxSide, Confidence: peak / (peak + float32(halfConfidenceSigmas*s.sigma))}
	for _, pixel := range s.region {
		if s.getResidual(int(pixel.x), int(pixel.y)) >= peak/3 {
			found.XMin, found.XMax = min(found.XMin, pixel.x), max(found.XMax, pixel.x+1)
			found.YMin, found.YMax = min(found.YMin, pixel.y), max(found.YMax, pixel.y+1)
		}
	}
	return found, len(s.region) >= minRegionPixelCount
}
