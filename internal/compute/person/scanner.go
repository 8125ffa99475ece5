package person

import (
	"context"
	"errors"
	"fmt"
	"image"
	"math"
	"runtime"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// minCoarseLength is the least length of a box, in pixels of its level, on every level but the finest.
// The next finer level sees a shorter one in more detail.
const minCoarseLength = 18

// maxAreaPercent limits a box's share of the frame. At the coarsest level, the frame itself resembles a warm object within the padding.
const maxAreaPercent = 66

// Task describes one part of the scan of one frame. The parts are vertical strips.
type Task struct {
	Width, Height int
	Normalization Normalization
	// PartIndex is in [0, PartCount). A whole scan has a PartCount of 1.
	PartIndex, PartCount int
	// PartShift moves the edges between the parts to the right, by that share of the width. All parts need the same.
	PartShift float64
	// SubpartIndex selects one of SubpartCount equal strips of the part, which JoinSubparts combines. Zero means 1.
	SubpartIndex, SubpartCount int
	// BitFlips is zero outside the testbed.
	BitFlips BitFlips
}

func (t Task) validate() error {
	if t.PartIndex < 0 || t.PartIndex >= t.PartCount || t.PartCount > MaxPartCount {
		return fmt.Errorf("PartIndex %d and PartCount %d are out of range; the limit is %d parts", t.PartIndex, t.PartCount, MaxPartCount)
	}
	if t.SubpartIndex < 0 || t.SubpartIndex >= max(t.SubpartCount, 1) || t.SubpartCount > MaxPartCount {
		return fmt.Errorf("SubpartIndex %d and SubpartCount %d are out of range; the limit is %d subparts", t.SubpartIndex, t.SubpartCount, MaxPartCount)
	}
	if !(math.Abs(t.PartShift)*float64(t.PartCount) < 1) {
		return fmt.Errorf("PartShift %v moves an edge of %d parts out of the frame", t.PartShift, t.PartCount)
	}
	return t.Normalization.Validate(t.Width, t.Height)
}

// getPartEdge returns the first column of the part with that index, in a map of that width.
func (t Task) getPartEdge(index, width int) int {
	edge := width * index / t.PartCount
	if index > 0 && index < t.PartCount {
		edge = min(max(edge+int(t.PartShift*float64(width)), 0), width)
	}
	return edge
}

// getColumns returns the task's columns [start, end) in a map of that width.
func (t Task) getColumns(width int) (start, end int) {
	start, end = t.getPartEdge(t.PartIndex, width), t.getPartEdge(t.PartIndex+1, width)
	count := max(t.SubpartCount, 1)
	return start + (end-start)*t.SubpartIndex/count, start + (end-start)*(t.SubpartIndex+1)/count
}

// Scanner scans the rows of a frame as they arrive. It holds a few rows of each layer, whatever the
// frame's height. It is not safe for concurrent use.
type Scanner struct {
	task      Task
	network   *network
	resampler *resampler
	stream    *convnet.Stream
	verifier  *verifier
	levels    []pyramidLevel
	// recentRows holds the proposals of the last three output rows of each level, the newest last.
	recentRows   [][3][]proposal
	minKeptLogit int16
	rowCount     int
	part         Part
}

// proposal is a candidate with the arguments of verifier.rateBox.
type proposal struct {
	candidate
	center, size image.Point
}

// NewScanner returns a scanner that keeps the boxes with at least minConfidence. All parts of a scan
// must use the same minConfidence.
func NewScanner(task Task, minConfidence float64) (*Scanner, error) {
	if err := task.validate(); err != nil {
		return nil, err
	}
	network, err := loadNetwork()
	if err != nil {
		return nil, err
	}
	network = task.BitFlips.corruptWeights(network)
	graph, levels := network.buildGraph(task)
	scanner := &Scanner{
		task: task, network: network, verifier: newVerifier(network.verifier), levels: levels, recentRows: make([][3][]proposal, len(levels)),
		minKeptLogit: findMinKeptLogit(minConfidence),
		part:         Part{header: partHeader{network.checksum, uint8(task.PartIndex), uint8(task.PartCount), minConfidence}},
	}
	scanner.stream = convnet.NewStream(graph, scanner.addOutputRow)
	task.BitFlips.corruptActivations(scanner.stream)
	input := graph.GetInput()
	scanner.resampler = newResampler(task, input.Start, input.End, scanner.stream.AddRow)
	return scanner, nil
}

// AddRows takes the frame's next whole rows at their full width, and does the work that they make
// possible. It does not retain pixels. After an error the scanner must be discarded.
func (s *Scanner) AddRows(ctx context.Context, pixels []uint16) error {
	if len(pixels)%s.task.Width != 0 || s.rowCount+len(pixels)/s.task.Width > s.task.Height {
		return fmt.Errorf("%d pixels are not whole rows of width %d, or exceed the height %d", len(pixels), s.task.Width, s.task.Height)
	}
	for row := range slices.Chunk(pixels, s.task.Width) {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.resampler.addRow(row)
		s.rowCount++
		if s.rowCount%(2*cellSide) == 0 {
			runtime.Gosched() // an event loop may be waiting for this processor
		}
	}
	return nil
}

// ErrCorruptWeights reports that the weights in memory have changed since the process decoded them.
var ErrCorruptWeights = errors.New("the network's weights have changed in memory")

// Finish returns the result after the last row, or ErrCorruptWeights.
func (s *Scanner) Finish(ctx context.Context) (Part, error) {
	if s.rowCount != s.task.Height {
		return Part{}, fmt.Errorf("scanner received %d of %d rows", s.rowCount, s.task.Height)
	}
	if s.network.computeMemoryChecksum() != s.network.memoryChecksum {
		return Part{}, ErrCorruptWeights
	}
	s.part.candidates = selectBestCandidates(s.part.candidates)
	return s.part, ctx.Err()
}

func (s *Scanner) addOutputRow(output *convnet.Map, y int, row []byte) {
	level := slices.IndexFunc(s.levels, func(level pyramidLevel) bool { return level.output == output })
	s.addProposals(level, s.decodeRow(level, y, row))
	if y == output.Height-1 {
		s.addProposals(level, nil)
	}
	if len(s.part.candidates) > 2*maxCandidateCount {
		s.part.candidates = selectBestCandidates(s.part.candidates)
	}
}

// addProposals takes the next output row of a level, and rates the row before it, whose neighbors are now known.
func (s *Scanner) addProposals(level int, proposals []proposal) {
	rows := &s.recentRows[level]
	*rows = [3][]proposal{rows[1], rows[2], proposals}
	neighbors := slices.Concat(rows[:]...)
	for _, p := range rows[1] {
		if p.Logit >= minVerifiedLogit && p.Level <= maxVerifiedLevel && !slices.ContainsFunc(neighbors, func(other proposal) bool { return p.isDominatedBy(other.candidate) }) {
			p.Rating = s.verifier.rateBox(s.stream, s.levels[level], p.center, p.size)
		}
		s.part.candidates = append(s.part.candidates, p.candidate)
	}
}

// findMinKeptLogit returns the first network's least logit with which a box can reach minConfidence.
func findMinKeptLogit(minConfidence float64) int16 {
	logit := int16(minLogit + 1) // minLogit also stands for every lower one
	for logit < minVerifiedLogit && applyLogistic(candidate{Logit: logit}.combineLogits()) < minConfidence {
		logit++
	}
	return logit
}

// decodeRow returns the proposals in row y of the output of one pyramid level.
func (s *Scanner) decodeRow(level, y int, row []byte) (proposals []proposal) {
	output := s.levels[level].output
	getCenter := func(cellIndex, before, after int) int {
		const limit = 2 * distanceScale * maxCenterOffset
		return max((2*cellIndex+1)*cellSide*distanceScale+min(max(after-before, -limit), limit)+distanceScale, 0) / (2 * distanceScale)
	}
	// convert maps a cell's center plus a distance to a candidate's coordinate.
	convert := func(cellIndex, distance, side int, scanSide uint16) uint16 {
		coordinate := int64((cellIndex*cellSide+cellSide/2)*distanceScale+distance) << level * int64(side) * coordinateScale
		return uint16(min(max(coordinate/(distanceScale*int64(scanSide)), 0), int64(side)*coordinateScale))
	}
	width, height, normalization := s.task.Width, s.task.Height, s.task.Normalization
	for x := output.Start; x < output.End; x++ {
		pixel := row[(x-output.Start)*output.Channels:]
		for cell, value := range pixel[:cellsPerPixel] {
			logit := int16(value) + minLogit
			if logit < s.minKeptLogit {
				continue
			}
			left, top := int(pixel[cellsPerPixel+cell]), int(pixel[2*cellsPerPixel+cell])
			right, bottom := int(pixel[3*cellsPerPixel+cell]), int(pixel[4*cellsPerPixel+cell])
			cellX, cellY := 2*x+cell%2, 2*y+cell/2
			box := candidate{
				Logit: logit, Level: uint8(level), Cell: uint16(cellY<<8 | cellX&0xff),
				XMin: convert(cellX, -left, width, normalization.ScanWidth), XMax: convert(cellX, right, width, normalization.ScanWidth),
				YMin: convert(cellY, -top, height, normalization.ScanHeight), YMax: convert(cellY, bottom, height, normalization.ScanHeight),
			}
			area := int64(box.XMax-box.XMin) * int64(box.YMax-box.YMin)
			if area > 0 && 100*area < maxAreaPercent*int64(width*height)*coordinateScale*coordinateScale &&
				(level == 0 || max(left+right, top+bottom) >= minCoarseLength*distanceScale) {
				proposals = append(proposals, proposal{box, image.Pt(getCenter(cellX, left, right), getCenter(cellY, top, bottom)), image.Pt(left+right, top+bottom)})
			}
		}
	}
	return proposals
}
