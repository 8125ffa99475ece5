package person

import (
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

	partHeaderBytes   = 14
	candidateBytes    = 14
	maxCandidateCount = 4000

	suppressionIoU = 0.45
	// maxContainment separates a person from a box around their legs, which a finer level can add.
	maxContainment = 0.9
)

type partHeader struct {
	// NetworkChecksum identifies the weights, which differ between versions of the program.
	NetworkChecksum uint32
	Index, Count    uint8
	MinConfidence   float64
}

// Part is the result of one Scanner. Its encoding takes about 100 bytes per person.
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

// JoinSubparts takes every subpart of one part. Merge gives the same detections for its result as for the undivided part.
func JoinSubparts(subparts []Part) (joined Part, _ error) {
	for _, subpart := range subparts {
		if subpart.header != subparts[0].header {
			return Part{}, fmt.Errorf("subparts belong to different parts, with headers %+v and %+v", subparts[0].header, subpart.header)
		}
		joined = Part{subpart.header, append(joined.candidates, subpart.candidates...)}
	}
	joined.candidates = selectBestCandidates(joined.candidates)
	return joined, nil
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
	return suppressOverlaps(listDetections(selectBestCandidates(candidates), parts[0].header.MinConfidence)), nil
}

// listDetections returns a detection for each of the sorted candidates that no other dominates, the most confident first.
func listDetections(candidates []candidate, minConfidence float64) (detections []thermal.Detection) {
	for index, c := range candidates {
		if applyLogistic(c.combineLogits()) >= minConfidence && !slices.ContainsFunc(candidates[:index], c.isDominatedBy) {
			detections = append(detections, c.getDetection(candidates[index:]))
		}
	}
	thermal.SortByConfidence(detections)
	return detections
}

// suppressOverlaps applies greedy non-maximum suppression to sorted detections.
func suppressOverlaps(detections []thermal.Detection) (kept []thermal.Detection) {
	for _, detection := range detections {
		if !slices.ContainsFunc(kept, func(better thermal.Detection) bool {
			return better.GetIoU(detection) > suppressionIoU || computeContainment(better, detection) > maxContainment
		}) {
			kept = append(kept, detection)
		}
	}
	return kept
}

// computeContainment returns the area of the intersection of a and b, divided by that of the smaller box.
func computeContainment(a, b thermal.Detection) float64 {
	width, height := min(a.XMax, b.XMax)-max(a.XMin, b.XMin), min(a.YMax, b.YMax)-max(a.YMin, b.YMin)
	return max(width, 0) * max(height, 0) / min((a.XMax-a.XMin)*(a.YMax-a.YMin), (b.XMax-b.XMin)*(b.YMax-b.YMin))
}
