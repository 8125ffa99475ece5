package predict

// Radios choose a slower modulation for a weaker signal, so a link's rate can be predicted before its
// first use. The mean measured rate is learned for buckets of the margin above the failure level.
const (
	marginBucketCount, marginBucketDB = 5, 1.75
	// A ratio above maxEdgeRateShare is taken for noise, and none is below minEdgeRateShare.
	minEdgeRateShare, maxEdgeRateShare = 0.2, 0.9
)

func (p *Predictor) getThroughputIndex(link *Link) int {
	return firstThroughput + int(min(max((link.level-p.getFailureLevel())/marginBucketDB, 0), marginBucketCount-1))
}

// RecordThroughput tells the predictor the measured capacity of link, in Mbit/s.
func (p *Predictor) RecordThroughput(link *Link, mbit float64) {
	if link.hasSignal && p.hasEvidence(failureLevel) {
		p.addSample(p.getThroughputIndex(link), mbit, 1)
	}
}

// PredictRateShare returns the expected capacity of link relative to that of a strong link.
func (p *Predictor) PredictRateShare(link *Link) float64 {
	const strongIndex = firstThroughput + marginBucketCount - 1
	if !link.hasSignal || !p.hasEvidence(strongIndex) {
		return 1
	}
	index := p.getThroughputIndex(link)
	for !p.hasEvidence(index) {
		index++
	}
	if share := p.getValue(index) / p.getValue(strongIndex); share < maxEdgeRateShare {
		return max(share, minEdgeRateShare)
	}
	return 1
}
