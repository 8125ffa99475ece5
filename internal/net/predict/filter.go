package predict

import (
	"math"
	"time"
)

const (
	// edgeDeviationCount is the margin, in standard deviations of the predicted level, below which a link
	// may fade out before its next update. Its samples are then a biased selection.
	edgeDeviationCount = 3.0
	// unconfirmedMarginDB is the assumed margin of the floor until a break has shown the failure level.
	unconfirmedMarginDB = 7.0
	// settlingTime is the age from which a link's innovations no longer depend on its initial state.
	settlingTime = 4 * time.Second
	// outageSeconds is the assumed mean length of a sudden outage.
	outageSeconds = 1.5
	// trendTime is the time constant of the slope in ModeTrend.
	trendTime = 5.0
)

// getFailureLevel returns the level, in dBm, at which links break.
func (p *Predictor) getFailureLevel() float64 {
	if !p.hasEvidence(failureLevel) {
		return p.floor - unconfirmedMarginDB
	}
	return min(p.getValue(failureLevel), p.floor)
}

func (p *Predictor) updateFloor(link *Link, now time.Duration) {
	const riseDBPerSecond = 0.02
	p.floor = min(p.floor+riseDBPerSecond*max(now-p.floorTime, 0).Seconds(), link.level+edgeDeviationCount*math.Sqrt(link.variance))
	p.floorTime = now
}

// getShadowing returns by how many dB link exceeds the mean level at its distance, or 0 if that is unknown.
func (p *Predictor) getShadowing(link *Link) float64 {
	if link.distanceDB == 0 || !p.hasEvidence(meanLevel) || !p.hasEvidence(meanDistance) {
		return 0
	}
	return link.level - p.getValue(meanLevel) + p.getValue(lossExponent)*(link.distanceDB-p.getValue(meanDistance))
}

// getLevelChange returns the expected change of link's level, in dB, after seconds and at distanceDB, and
// the factor by which its shadowing decays meanwhile.
func (p *Predictor) getLevelChange(link *Link, seconds, distanceDB float64) (change, decay float64) {
	if link.distanceDB == 0 || distanceDB == 0 {
		return 0, 1
	}
	rate := p.getValue(reversionRate)
	exponent := rate * seconds
	decay = 1 / (1 + exponent*(1+exponent*(0.5+exponent/6))) // exp(-exponent), within 2% up to 1
	change = (p.getValue(levelDrift)/rate - p.getShadowing(link)) * (1 - decay)
	return change - p.getValue(lossExponent)*(distanceDB-link.distanceDB), decay
}

// getShadowingVariance returns the variance, in dB², that shadowing adds in seconds.
func (p *Predictor) getShadowingVariance(seconds, decay float64) float64 {
	if decay == 1 {
		return p.getValue(diffusionRate) * seconds
	}
	return p.getValue(diffusionRate) * (1 - decay*decay) / (2 * p.getValue(reversionRate))
}

// startFilter combines the first sample of link with the levels at which links usually come up, unless the
// sample is an outlier, as it is when a nearby node has just started.
func (p *Predictor) startFilter(link *Link, sample, noise float64) {
	link.hasSignal, link.sample, link.level, link.variance = true, sample, sample, noise
	if !p.hasEvidence(entryLevel) {
		p.addSample(entryLevel, sample, 1)
		return
	}
	const minVariance = 0.3
	variance, innovation := max(p.getValue(entryVariance), minVariance), sample-p.getValue(entryLevel)
	limit := edgeDeviationCount * math.Sqrt(variance+noise)
	if math.Abs(innovation) < limit {
		gain := variance / (variance + noise)
		link.level, link.variance = p.getValue(entryLevel)+gain*innovation, variance*(1-gain)
	}
	innovation = min(max(innovation, -limit), limit)
	p.applyGradient(entryLevel, innovation, 1)
	p.addSample(entryVariance, innovation*innovation-noise, 1)
}

// filterSignal runs one step of the Kalman filter and learns from its innovation.
func (p *Predictor) filterSignal(link *Link, seconds, distanceDB float64, observation *Observation) {
	noise := p.getValue(noiseVariance) / float64(observation.SignalCount)
	if !link.hasSignal {
		p.startFilter(link, observation.SignalDBm, noise)
		return
	}
	change, decay := p.getLevelChange(link, seconds, distanceDB)
	addedVariance := p.getShadowingVariance(seconds, decay)
	variance := link.variance*decay*decay + addedVariance
	link.varianceSensitivity = link.varianceSensitivity*decay*decay + addedVariance
	link.levelSensitivity *= decay
	if decay < 1 && p.hasEvidence(meanDistance) {
		link.exponentSensitivity = link.exponentSensitivity*decay - (distanceDB - link.distanceDB) - (1-decay)*(link.distanceDB-p.getValue(meanDistance))
	}
	innovation, innovationVariance := observation.SignalDBm-link.level-change, variance+noise
	gain := variance / innovationVariance

	p.learnNoise(link, observation, addedVariance*(1-decay)/(1+decay))
	link.fadeOdds, link.intervalSeconds = 0, seconds
	if link.level+change-p.getFailureLevel() < edgeDeviationCount*math.Sqrt(variance) {
		p.learnFromSurvival(link, seconds, change, decay, addedVariance)
	} else if seconds > 0 && link.updateTime-link.upTime > settlingTime {
		p.learnDiffusion(link, innovation, innovationVariance)
		p.learnDrift(link, gain, innovation, seconds)
	}

	link.level += change + gain*innovation
	link.variance = variance * (1 - gain)
	link.levelSensitivity = (1 - gain) * (link.levelSensitivity + link.varianceSensitivity*innovation/innovationVariance)
	link.exponentSensitivity *= 1 - gain
	link.varianceSensitivity *= (1 - gain) * (1 - gain)
	if p.mode == ModeTrend {
		link.slope += (gain*innovation - link.slope*seconds) / (trendTime + seconds)
	}
}

// learnNoise estimates the noise variance from consecutive differences of the raw samples, whose product
// has the mean of minus the variance of the sample that they share. Mean reversion adds the small
// reversionTerm. It is bounded, or noise could be mistaken for rapid shadowing and stay so.
func (p *Predictor) learnNoise(link *Link, observation *Observation, reversionTerm float64) {
	difference := observation.SignalDBm - link.sample
	if link.sampleDifference != 0 {
		count := float64(link.sampleCount)
		const maxReversionShare = 0.25
		reversionTerm = min(reversionTerm, maxReversionShare*p.getValue(noiseVariance))
		p.addSample(noiseVariance, (-difference*link.sampleDifference-reversionTerm)*count, 1/(count*count))
	}
	link.sample, link.sampleDifference, link.sampleCount = observation.SignalDBm, difference, observation.SignalCount
}

// getOverrelaxation returns the factor that lengthens the steps of the filter's parameters. They are correlated,
// so plain steps in each one alone need many minutes to converge. Long steps also amplify noise, so the factor
// falls to 1 as the memory grows.
func (p *Predictor) getOverrelaxation() float64 {
	const initialFactor = 3
	shortfall := 1 - float64(p.getMemory())/float64(memoryTime)
	return 1 + (initialFactor-1)*shortfall*shortfall
}

// learnDiffusion is recursive maximum likelihood for the diffusion rate, which shows in the size and the
// autocorrelation of the innovations.
func (p *Predictor) learnDiffusion(link *Link, innovation, innovationVariance float64) {
	const maxExcess = 15 // an innovation of four standard deviations
	excess := min(innovation*innovation/innovationVariance-1, maxExcess) / 2
	share, sensitivity := link.varianceSensitivity/innovationVariance, link.levelSensitivity/innovationVariance
	p.applyGradient(diffusionRate, p.getOverrelaxation()*p.getValue(diffusionRate)*(innovation*sensitivity+excess*share),
		sensitivity*link.levelSensitivity+share*share/2)
}

// learnDrift regresses the filter's correction, which is the change of level that the model did not
// predict, on shadowing and distance.
func (p *Predictor) learnDrift(link *Link, gain, innovation, seconds float64) {
	if link.distanceDB == 0 {
		return
	}
	p.addSample(meanLevel, link.level, seconds)
	p.addSample(meanDistance, link.distanceDB, seconds)
	shadowing, correction := p.getShadowing(link), p.getOverrelaxation()*gain*innovation
	// One step's change of distance is mostly GPS noise, so the regressor is the filter's accumulated sensitivity.
	exponentDrift := link.exponentSensitivity * gain / seconds
	p.applyGradient(levelDrift, correction, seconds)
	p.applyGradient(reversionRate, -correction*shadowing, shadowing*shadowing*seconds)
	p.applyGradient(lossExponent, correction*exponentDrift, exponentDrift*exponentDrift*seconds)
}

// learnFromSurvival lowers the failure level by the breaks that were predicted and did not occur. With
// learnFromBreak, the failure level settles where predicted and observed breaks are equally frequent.
func (p *Predictor) learnFromSurvival(link *Link, seconds, change, decay, addedVariance float64) {
	if !p.hasEvidence(failureLevel) {
		return
	}
	const minSurvival = 0.2
	survival := max(getBarrierSurvival(link.level-p.getFailureLevel(), link.variance, change, decay, addedVariance), minSurvival)
	// The odds, summed over the intervals without a break, are an unbiased count of the predicted breaks.
	odds := (1 - survival) / survival
	link.fadeOdds = odds
	// An outage is not reported as a break if the level is back at the entry level before the link layer
	// gives up, which takes two to three update intervals.
	if hysteresis := p.getValue(entryLevel) - p.getFailureLevel(); hysteresis > 0 {
		odds *= math.Erf(hysteresis / math.Sqrt(6*addedVariance))
	}
	// The gains are fitted. The link layer reports some losses as breaks if updates are frequent, and misses
	// most outages if they are rare. See journal/prediction.md.
	survivalGain := 1.08
	switch {
	case seconds < 0.2:
		survivalGain = 1.65
	case seconds < 0.5:
		survivalGain = 1.25
	case seconds > 1.5:
		survivalGain = 0.65
	}
	p.applyGradient(failureLevel, -survivalGain*odds*math.Sqrt(link.variance), odds/2)
}

// isStrong reports whether link is too far above the failure level to fade out before its next update.
func (p *Predictor) isStrong(link *Link) bool {
	const minEdgeDB = 2.0
	deviation := math.Sqrt(link.variance)
	return link.level > max(p.getFailureLevel(), p.floor-2*deviation)+minEdgeDB+edgeDeviationCount*deviation
}

// learnOutages counts a gap in the beacons of a strong link as a sudden break if loss cannot explain it.
// The link layer reports no break for an outage that ends before an idle link expires.
func (p *Predictor) learnOutages(link *Link, lostCount int, intervalSeconds float64) {
	// Loss may cause maxFalseRate such gaps a second. An outage that is too short to cause one goes unseen, so the
	// time counts only by the share of outages that are long enough.
	const lossMargin, maxFalseRate = 0.03, 0.001
	loss, minLostCount := min(link.loss+lossMargin, 0.9), 1
	for probability := loss; probability > maxFalseRate*intervalSeconds; probability *= loss {
		minLostCount++
	}
	// An outage could also have begun in the intervals of the beacons that were merely lost.
	outageCount, exposedSeconds := 0.0, float64(1+lostCount)*intervalSeconds
	if lostCount >= minLostCount {
		outageCount, exposedSeconds = 1, intervalSeconds
	}
	p.addExposure(suddenRate, outageCount, exposedSeconds*math.Exp(-(float64(minLostCount)-0.5)*intervalSeconds/outageSeconds))
}

// learnFromBreak attributes a break to fading or, if the level was high, to a sudden cause.
func (p *Predictor) learnFromBreak(link *Link) {
	const fadingLoss, minFadeRate = 0.08, 0.002
	deviation := math.Sqrt(link.variance)
	switch {
	case p.isStrong(link):
		p.addExposure(suddenRate, 1, 0)
	case p.hasEvidence(failureLevel):
		// The two causes share the break by their rates. Fading gets minFadeRate more, since the failure level may
		// be too low. A sudden outage is reported only if it outlasts about three updates.
		fadeRate := link.fadeOdds/max(link.intervalSeconds, 1e-3) + minFadeRate
		share := fadeRate / (fadeRate + p.getValue(suddenRate)*math.Exp(-3*link.intervalSeconds/outageSeconds))
		// A break far above the failure level shows that the level is wrong, and by how much.
		excess := link.level - edgeDeviationCount*deviation - p.getFailureLevel()
		p.applyGradient(failureLevel, share*(deviation+max(excess, 0)/2), share/2)
	case link.loss > fadingLoss:
		p.addSample(failureLevel, link.level-deviation, 1)
	default:
		// The first break, without the loss that precedes fading out, may as well be a crash.
		p.addSample(failureLevel, link.level-unconfirmedMarginDB, 0.1)
	}
}
