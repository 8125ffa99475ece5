package person

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	// MaxPartCount is the largest number of parts into which a scan can be split.
	MaxPartCount = 64
	// MaxPartBytes bounds an encoded Part.
	MaxPartBytes = partHeaderBytes + maxCandidateCount*candidateBytes

	partHeaderBytes   = 6
	candidateBytes    = 10
	maxCandidateCount = 4000

	coordinateScale = 4 // units of a candidate's coordinates per frame pixel

	suppressionIoU = 0.4
	votingIoU      = 0.6
	// maxContainment separates a person from a box around their legs, which a finer level can add.
	maxContainment = 0.85
)

// candidate is the box that one output cell predicts. Its fields are integers, so that every
// processor computes the same ones.
type candidate struct {
	Logit                  int16
	XMin, YMin, XMax, YMax uint16
}

// compareCandidates is a total order with the most confident first. The first n candidates of a scan
// are therefore among the first n of its parts.
func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.Logit, a.Logit), cmp.Compare(a.YMin, b.YMin), cmp.Compare(a.XMin, b.XMin),
		cmp.Compare(a.YMax, b.YMax), cmp.Compare(a.XMax, b.XMax))
}

func selectBestCandidates(candidates []candidate) []candidate {
	slices.SortFunc(candidates, compareCandidates)
	return candidates[:min(len(candidates), maxCandidateCount)]
}

func (c candidate) getDetection() thermal.Detection {
	return thermal.Detection{
		XMin: float64(c.XMin) / coordinateScale, YMin: float64(c.YMin) / coordinateScale,
		XMax: float64(c.XMax) / coordinateScale, YMax: float64(c.YMax) / coordinateScale,
		Confidence: 1 / (1 + math.Exp(-float64(c.Logit)/logitScale)),
	}
}

type partHeader struct {
	// NetworkChecksum identifies the weights, which differ between versions of the program.
	NetworkChecksum uint32
	Index, Count    uint8
}

// Part is the result of one Scanner. Its encoding takes about 50 bytes per person.
type Part struct {
	header     partHeader
	candidates []candidate
}

// MarshalBinary returns at most MaxPartBytes bytes. It never fails.
func (p Part) MarshalBinary() ([]byte, error) {
	encoded, err := binary.Append(nil, binary.BigEndian, p.header)
	if err != nil {
		return nil, err
	}
	return binary.Append(encoded, binary.BigEndian, p.candidates)
}

// UnmarshalBinary decodes the output of MarshalBinary.
func (p *Part) UnmarshalBinary(encoded []byte) error {
	if len(encoded) < partHeaderBytes || len(encoded) > MaxPartBytes || (len(encoded)-partHeaderBytes)%candidateBytes != 0 {
		return fmt.Errorf("encoded scan part has an invalid length of %d bytes", len(encoded))
	}
	if _, err := binary.Decode(encoded, binary.BigEndian, &p.header); err != nil {
		return err
	}
	p.candidates = make([]candidate, (len(encoded)-partHeaderBytes)/candidateBytes)
	_, err := binary.Decode(encoded[partHeaderBytes:], binary.BigEndian, p.candidates)
	return err
}

// Merge takes every part of one scan, in any order, and returns its detections, the most confident
// first. The result does not depend on the number of parts.
func Merge(parts []Part) ([]thermal.Detection, error) {
	var candidates []candidate
	var isPresent [math.MaxUint8 + 1]bool
	for _, part := range parts {
		header := part.header
		if header.NetworkChecksum != parts[0].header.NetworkChecksum {
			return nil, fmt.Errorf("scan parts come from different networks, with checksums %08x and %08x", parts[0].header.NetworkChecksum, header.NetworkChecksum)
		}
		if int(header.Count) != len(parts) || header.Index >= header.Count || isPresent[header.Index] {
			return nil, fmt.Errorf("scan part with index %d and count %d is duplicated or does not belong to a set of %d parts", header.Index, header.Count, len(parts))
		}
		isPresent[header.Index] = true
		candidates = append(candidates, part.candidates...)
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("scan has 0 parts, expected 1 to %d", MaxPartCount)
	}
	return suppressDuplicates(selectBestCandidates(candidates)), nil
}

// suppressDuplicates applies greedy non-maximum suppression to sorted candidates. Each remaining box is
// the mean of the candidates that nearly coincide with it.
func suppressDuplicates(candidates []candidate) []thermal.Detection {
	boxes := make([]thermal.Detection, len(candidates))
	for index, candidate := range candidates {
		boxes[index] = candidate.getDetection()
	}
	var detections []thermal.Detection
	for len(boxes) > 0 {
		best, sum, voteCount := boxes[0], boxes[0], 1.0
		remaining := boxes[:0]
		for _, box := range boxes[1:] {
			if iou := best.GetIoU(box); iou > votingIoU {
				sum.XMin, sum.YMin, sum.XMax, sum.YMax = sum.XMin+box.XMin, sum.YMin+box.YMin, sum.XMax+box.XMax, sum.YMax+box.YMax
				voteCount++
			} else if iou <= suppressionIoU && computeContainment(best, box) <= maxContainment {
				remaining = append(remaining, box)
			}
		}
		sum.XMin, sum.YMin, sum.XMax, sum.YMax = sum.XMin/voteCount, sum.YMin/voteCount, sum.XMax/voteCount, sum.YMax/voteCount
		sum.Probability = calibrateConfidence(sum.Confidence)
		detections, boxes = append(detections, sum), remaining
	}
	return detections
}

// calibrateConfidence returns the fraction of the detections with this confidence that are people.
func calibrateConfidence(confidence float64) float64 {
	const slope, offset = 4.0, 0.2
	return min(max(1/(1+math.Exp(-slope*math.Log(confidence/(1-confidence))-offset)), 0.01), 0.99)
}

// computeContainment returns the area of the intersection of a and b, divided by that of the smaller box.
func computeContainment(a, b thermal.Detection) float64 {
	width, height := min(a.XMax, b.XMax)-max(a.XMin, b.XMin), min(a.YMax, b.YMax)-max(a.YMin, b.YMin)
	return max(width, 0) * max(height, 0) / min((a.XMax-a.XMin)*(a.YMax-a.YMin), (b.XMax-b.XMin)*(b.YMax-b.YMin))
}
