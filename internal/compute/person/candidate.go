package person

import (
	"cmp"
	"image"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const coordinateScale = 4 // units of a candidate's coordinates per frame pixel

// journal/verifier.md and journal/joint-training.md have the measurements behind these. Logits are in units of 1/logitScale.
const (
	// minVerifiedLogit is the first network's logit below which a box is not worth the verifier's time.
	minVerifiedLogit = -16
	// unverifiedRating stands in for the rating of such a box.
	unverifiedRating = neutralRating - 2*ratingScale
	// maxVerifiedLevel excludes the levels at which a patch is mostly padding. The first network decides alone there.
	maxVerifiedLevel = 2
	// A detection's logit is a weighted mean of both networks' logits.
	proposerWeight, verifierWeight = 4, 1
	// coarseLogitPenalty applies above the finest level, where people are rarer and easier to recognize.
	coarseLogitPenalty = 1

	// Boxes of one level whose IoU exceeds duplicatePercent describe the same object.
	duplicatePercent = 65
	// votingLogitRange is how far below the best box a duplicate still counts towards their mean.
	votingLogitRange = 32
)

// The probability of a person is the logistic function of calibrationSlope times a detection's logit, plus calibrationOffset.
const (
	calibrationSlope, calibrationOffset = 2.35, 0.01
	minProbability, maxProbability      = 0.01, 0.99
)

// candidate is the box that one output cell predicts. Its fields are integers, so that every
// processor computes the same ones.
type candidate struct {
	Logit                  int16
	XMin, YMin, XMax, YMax uint16
	Level                  uint8
	// Rating is the verifier's output, or zero if it did not run.
	Rating uint8
	// Cell holds the low bytes of the cell's row and column. It orders cells that predict the same box from different patches.
	Cell uint16
}

// compareCandidates is a total order of the first network's outputs, with the most confident first. The
// first n candidates of a scan are therefore among the first n of its parts.
func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.Logit, a.Logit), cmp.Compare(a.YMin, b.YMin), cmp.Compare(a.XMin, b.XMin),
		cmp.Compare(a.YMax, b.YMax), cmp.Compare(a.XMax, b.XMax), cmp.Compare(a.Level, b.Level), cmp.Compare(a.Cell, b.Cell))
}

func selectBestCandidates(candidates []candidate) []candidate {
	slices.SortFunc(candidates, compareCandidates)
	return candidates[:min(len(candidates), maxCandidateCount)]
}

func (c candidate) isDuplicateOf(other candidate) bool {
	if c.Level != other.Level || c.XMin >= other.XMax || other.XMin >= c.XMax {
		return false
	}
	getBox := func(c candidate) image.Rectangle {
		return image.Rect(int(c.XMin), int(c.YMin), int(c.XMax), int(c.YMax))
	}
	getArea := func(box image.Rectangle) int64 { return int64(box.Dx()) * int64(box.Dy()) }
	intersection := getArea(getBox(c).Intersect(getBox(other)))
	return 100*intersection > duplicatePercent*(getArea(getBox(c))+getArea(getBox(other))-intersection)
}

// isDominatedBy reports whether other is a more confident duplicate. Only a candidate that no other
// dominates needs a rating. A part knows only some of the others, so it rates at least those that Merge needs.
func (c candidate) isDominatedBy(other candidate) bool {
	return c.isDuplicateOf(other) && compareCandidates(other, c) < 0
}

// combineLogits returns the logit of both networks together.
func (c candidate) combineLogits() float64 {
	verifierLogit := (cmp.Or(int(c.Rating), unverifiedRating) - neutralRating) * logitScale / ratingScale
	if c.Level > maxVerifiedLevel {
		verifierLogit = int(c.Logit)
	}
	mean := float64(proposerWeight*int(c.Logit)+verifierWeight*verifierLogit) / (proposerWeight + verifierWeight)
	return (mean - float64(coarseLogitPenalty*min(c.Level, 1))) / logitScale
}

// getDetection returns the mean of c and its duplicates among candidates, which must include c.
func (c candidate) getDetection(candidates []candidate) thermal.Detection {
	var sums [4]int
	divisor := 0.0
	for _, other := range candidates {
		if other == c || int(c.Logit-other.Logit) <= votingLogitRange && c.isDuplicateOf(other) {
			for index, coordinate := range [4]uint16{other.XMin, other.YMin, other.XMax, other.YMax} {
				sums[index] += int(coordinate)
			}
			divisor += coordinateScale
		}
	}
	logit := c.combineLogits()
	return thermal.Detection{
		XMin: float64(sums[0]) / divisor, YMin: float64(sums[1]) / divisor, XMax: float64(sums[2]) / divisor, YMax: float64(sums[3]) / divisor,
		Confidence:  applyLogistic(logit),
		Probability: min(max(applyLogistic(calibrationSlope*logit+calibrationOffset), minProbability), maxProbability),
	}
}

func applyLogistic(logit float64) float64 { return 1 / (1 + math.Exp(-logit)) }
