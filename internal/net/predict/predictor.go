// Package predict estimates the probability that a radio link survives a time horizon.
//
// A link's signal level is modelled as log-distance path loss plus mean-reverting shadowing. A Kalman
// filter tracks the level, both ends' trajectories give its drift, and the link fails when the level
// first reaches a failure level. All parameters of the model are learned online and pooled between
// neighbors. docs/prediction.md describes the model and its calibration.
package predict

import (
	"math"
	"time"
)

// Observation is what a node currently knows about a link.
type Observation struct {
	Loss          float64 // estimated packet loss, 0 to 1
	Local, Remote *Motion
	// SignalDBm is the mean of the SignalCount signal samples since the previous Update.
	SignalDBm   float64
	SignalCount int
	// MissedCount is the number of beacons or probes in a row that have failed to arrive.
	MissedCount int
}

// Link is the filter state of one link. The zero value is a link without observations.
type Link struct {
	isTracked, hasSignal bool
	upTime, updateTime   time.Duration
	distanceDB           float64 // 10 log10 of the distance in metres at updateTime; 0 if unknown
	loss                 float64

	sample, sampleDifference float64 // the last SignalDBm, and its change from the one before
	sampleCount              int

	level, variance float64 // in dBm and dB²
	fadeOdds        float64 // predicted odds that the link fades out within one update interval; 0 for a strong link
	intervalSeconds float64 // that interval
	slope           float64 // in dB per second; only in ModeTrend
	// levelSensitivity and varianceSensitivity are the derivatives of level and variance with respect to
	// the logarithm of the diffusion rate.
	levelSensitivity, varianceSensitivity float64
	// exponentSensitivity is the derivative of level with respect to the path-loss exponent.
	exponentSensitivity float64
}

// Predictor predicts the links of one radio channel of one node.
type Predictor struct {
	parameters
	mode Mode
	// floor is the lowest level, in dBm, at which a link has certainly worked. It rises slowly, so that an
	// outlier is forgotten.
	floor     float64
	floorTime time.Duration
}

// New returns a Predictor that has only its priors.
func New(tuning Tuning) (*Predictor, error) {
	mode, err := tuning.resolveMode()
	if err != nil {
		return nil, err
	}
	return &Predictor{parameters: newParameters(), mode: mode, floor: math.Inf(1)}, nil
}

// getDistanceDB returns 10 log10 of the expected distance in metres at a local time. It returns 0 if the
// distance is unknown or the mode ignores it.
func (p *Predictor) getDistanceDB(observation *Observation, at time.Duration) float64 {
	local, remote := observation.Local, observation.Remote
	if !local.Valid || !remote.Valid || p.mode != ModeFused && p.mode != ModeGeometry {
		return 0
	}
	const minDistance = 50 // positions omit altitude
	return 10 / math.Ln10 * math.Log(max(local.GetPosition(at).Distance(remote.GetPosition(at)), minDistance))
}

// Update folds observation into link, which last carried a packet at heardTime. Call it at most a few
// times a second, and only if a packet has arrived since the previous call.
func (p *Predictor) Update(link *Link, heardTime time.Duration, observation Observation) {
	p.decayWeights(heardTime)
	if !link.isTracked {
		link.isTracked, link.upTime, link.updateTime = true, heardTime, heardTime
	}
	seconds, distanceDB := max(heardTime-link.updateTime, 0).Seconds(), p.getDistanceDB(&observation, heardTime)
	switch {
	case observation.SignalCount > 0 && (p.mode == ModeFused || p.mode == ModeTrend):
		p.filterSignal(link, seconds, distanceDB, &observation)
		p.updateFloor(link, heardTime)
	case link.hasSignal:
		return
	default:
		p.addExposure(p.getRateIndex(link.updateTime-link.upTime, link.distanceDB), 0, seconds)
	}
	link.updateTime, link.distanceDB, link.loss = heardTime, distanceDB, observation.Loss
}

// RecordBeacon tells the predictor that a beacon has arrived on link after lostCount lost ones, which were
// interval apart. Call it before the Update that includes the beacon.
func (p *Predictor) RecordBeacon(link *Link, lostCount int, interval time.Duration) {
	if link.hasSignal && p.isStrong(link) {
		p.learnOutages(link, lostCount, interval.Seconds())
	}
	const maxLostCount = 8 // a longer gap is an outage
	if link.fadeOdds > 0 && lostCount <= maxLostCount {
		// A loss is observed only if the link survives until the next beacon, hence 1 + fadeOdds.
		p.addSample(edgeLoss, float64(min(lostCount, 1))*(1+link.fadeOdds), link.fadeOdds/(1+link.fadeOdds))
	}
}

// RecordBreak tells the predictor that link has broken.
func (p *Predictor) RecordBreak(link *Link) {
	if link.hasSignal {
		p.learnFromBreak(link)
	} else if link.isTracked {
		p.addExposure(p.getRateIndex(link.updateTime-link.upTime, link.distanceDB), 1, 0)
	}
}

// PredictSurvival returns the probability that link works now and throughout the next horizon. It ignores
// the signal fields of observation.
func (p *Predictor) PredictSurvival(link *Link, now, horizon time.Duration, observation Observation) float64 {
	if !link.isTracked {
		link = &Link{upTime: now, updateTime: now}
	}
	return p.predictDespiteSilence(link, max(now-link.updateTime, 0), max(horizon, 0), &observation)
}

// predictDespiteSilence is PredictSurvival for a link whose last update was silence ago.
func (p *Predictor) predictDespiteSilence(link *Link, silence, horizon time.Duration, observation *Observation) float64 {
	survival := p.predictSpan(link, silence+horizon, observation)
	if observation.MissedCount == 0 || p.mode == ModeNone {
		return survival
	}
	// Bayes' rule: the silence is either a run of losses or a break that is not yet detected. A break
	// before any one of the missed packets is taken to be equally likely.
	const minLoss, maxLoss, minSilence = 0.03, 0.9, 100 * time.Millisecond
	loss, missedCount := min(max(observation.Loss, minLoss), maxLoss), float64(observation.MissedCount)
	const maxEdgeMissedCount = 3
	if link.hasSignal && !p.isStrong(link) && observation.MissedCount <= maxEdgeMissedCount {
		// While the parameters are uncertain, the link may be nearer to the edge than it seems. That explains a
		// short run of losses; after a longer one, such a link has more likely faded out.
		const uncertainEdgeFactor = 1.2
		loss = max(loss, min(uncertainEdgeFactor*p.getValue(edgeLoss)*p.getUncertainty(), maxLoss))
	}
	if link.fadeOdds > 0 {
		// A link's own loss estimate lags its fading by tens of beacons.
		loss = max(loss, p.getValue(edgeLoss))
	}
	prior := p.predictSpan(link, max(silence, minSilence), observation)
	workingLikelihood := math.Pow(loss, missedCount)
	brokenLikelihood := (1 - workingLikelihood) / (1 - loss) / missedCount
	return min(survival, prior) * workingLikelihood / (prior*workingLikelihood + (1-prior)*brokenLikelihood)
}

// predictSpan returns the probability that link lasts for span after its last update.
func (p *Predictor) predictSpan(link *Link, span time.Duration, observation *Observation) float64 {
	if link.hasSignal {
		return p.predictFromSignal(link, span, observation)
	}
	return p.predictFromRates(link, span, observation)
}
