package access

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The assumed propagation only ranks the drones. What it gets wrong for all of them is measured as excess loss.
const (
	flightHeightM, pathLossExponent, antennaGainDB = 120, 2.2, 9
	// defaultSeparationM is the assumed distance between two neighboring drones of which one has no position.
	defaultSeparationM = 1000
	// maxUsefulSNRDB is that of the fastest rate, with a margin for fading. Below minUsableSNRDB no rate works.
	maxUsefulSNRDB, minUsableSNRDB = 26, 2
	// referenceSNRAt1MDB is that of a 5 GHz channel at 23 dBm. A channel with more earns no better score, because the interference
	// of its other cells is stronger by as much.
	referenceSNRAt1MDB = 79.2
	// predictionHorizon is how far ahead positions are predicted. Signals are compared at half of it, where a weak link has not yet failed.
	predictionHorizon = 5 * time.Second
)

const (
	// candidateLifetime is how long a drone that is neither heard nor advertised stays a candidate.
	candidateLifetime = 20 * time.Second
	// maxCandidateCount bounds the table, of which unauthenticated beacons can fill half.
	maxCandidateCount = 96
	// A beacon has signalWeight in the averages of its drone, and commonLossWeight in that of all drones.
	signalWeight, commonLossWeight = 0.15, 0.005
	// Below fadingSNRDB, the beacons that arrive are those with a favorable fade, and their mean hides a failing link. Each of up to
	// maxMissedBeaconCount consecutive missed ones therefore counts as missedBeaconSNRDB, the mean of the levels that no rate decodes.
	fadingSNRDB, missedBeaconSNRDB, maxMissedBeaconCount = 6.5, 1.5, 3
	// beaconInterval is that of a drone's access beacons.
	beaconInterval = 250 * time.Millisecond
	// minRetryDelay doubles with each consecutive failure of a drone.
	minRetryDelay = 1500 * time.Millisecond
	// halfRateClientCount is the number of clients that costs a cell 3 dB. Each one beyond twice that costs only crowdCostDB, because
	// a crowd needs more airtime on any more distant drone. Each one beyond fullClientCount adds fullCostDB, because a radio has only about 128 peers.
	halfRateClientCount, crowdCostDB, fullClientCount, fullCostDB = 20, 0.12, 90, 0.45
	// unknownLoadDB is assumed for a drone that was heard and never advertised. Its measurement loses signalDecayDB a second.
	unknownLoadDB, signalDecayDB = 3, 0.2
	// guessedSNRDB is assumed for an advertised drone without a position or a measurement.
	guessedSNRDB = 16
	// Below weakSNRDB, the interference of other cells makes frames fail at any rate, so each decibel costs weakSlope more.
	// Below marginalSNRDB it costs that again.
	weakSNRDB, marginalSNRDB, weakSlope = 14, 11, 1
	// Below noiseLimitedSNRDB, fading alone defeats the slowest rate, and a decibel outweighs any other term.
	noiseLimitedSNRDB, noiseSlope = 8, 4
	// A busy channel costs busySlopeDB for each tenfold fall of its idle share, because uploads both wait and collide on it.
	// Up to ordinaryBusyPercent, the share shows only the chance of the latest uploads.
	busySlopeDB, ordinaryBusyPercent = 20, 25
	// maxFadeGainDB bounds the trust in a signal that is stronger than predicted. Such a fade lasts only seconds.
	maxFadeGainDB = 1.5
	// Long copies take most of the airtime between drones, so a drone loses isolationSlopeDB for each tenfold of the distance to
	// its nearest drone, within these bounds. See journal/copy-slots.md.
	isolationSlopeDB, minIsolationM, maxIsolationM = 15, 500, 1500
	// From minRemoteM to maxRemoteM, it loses up to remotePenaltyDB more, because such a link starves on a busy channel.
	remotePenaltyDB, minRemoteM, maxRemoteM = 8, 750, 1100
	// isolationWeight discounts both, because a more distant drone costs the access channel airtime.
	isolationWeight = 0.5
	// islandPenaltyDB applies to a drone that refuses new work, or that reaches no other, or less than half as many as another candidate. The present drone
	// gets islandDelay to find its routes.
	islandPenaltyDB, islandDelay = 60, 2 * time.Second
)

// candidate is what a handheld knows of one drone.
type candidate struct {
	Cell
	channel        *radio.ChannelInfo
	updateTime     time.Duration
	address        radio.Address // 0 until it is heard
	reachableCount int           // of drones; 0 if unknown

	// The averages of the uplink's SNR, as its beacons show it, and of the amount by which that was below the prediction.
	snrDB, excessLossDB     float64
	isHeard, hasExcessLoss  bool
	heardTime, measuredTime time.Duration // of the latest beacon, and of the latest whose power is known
	measuredCount           int           // of those, since the latest gap of predictionHorizon
	beaconSNRDB             float64       // of the latest beacon

	failureCount int
	retryTime    time.Duration
	wasSilent    bool // at its latest failure, so that its next beacon ends the delay
}

// getSlowdown returns the factor on the timeouts toward c. A drone on a saturated channel sends late, and the probes and
// solicitations of all its handhelds would keep that channel saturated.
func (c *candidate) getSlowdown() float64 {
	const minBusyPercent, maxBusyPercent, maxSlowdown = 60, 90, 4
	return 1 + (maxSlowdown-1)*float64(min(max(c.BusyPercent, minBusyPercent), maxBusyPercent)-minBusyPercent)/(maxBusyPercent-minBusyPercent)
}

// getSilenceFactor returns the factor on the silence after which c is probed or given up. Fading often takes several consecutive
// beacons of a weak link, whose probes need many attempts.
func (c *candidate) getSilenceFactor() float64 {
	const maxFadingFactor = 2.5
	return max(c.getSlowdown(), 1+(maxFadingFactor-1)*getRampShare(c.snrDB, fadingSNRDB, requiredSINRsDB[0]))
}

// getRampShare rises linearly from 0 where value is start to 1 where it is end. start may exceed end.
func getRampShare(value, start, end float64) float64 {
	return min(max((value-start)/(end-start), 0), 1)
}

func (c *candidate) isAdvertised() bool { return c.Channel != 0 }

// candidateTable ranks the drones that a handheld has heard, or that its drones have advertised.
type candidateTable struct {
	radio      *Radio
	random     *rand.Rand
	getMotion  func() *predict.Motion
	candidates []*candidate
	// commonLossDB is the excess loss toward all drones, such as that of a ruin.
	commonLossDB    float64
	lossSampleCount int
	// connectedTime is when the present drone was last not on an island.
	connectedTime time.Duration
}

func (t *candidateTable) findCandidate(drone mesh.NodeID) *candidate {
	if index := slices.IndexFunc(t.candidates, func(c *candidate) bool { return c.Drone == drone }); index >= 0 {
		return t.candidates[index]
	}
	return nil
}

// updateCandidate returns the entry of drone on channel, or nil if it is new and the table has maxCount entries.
func (t *candidateTable) updateCandidate(drone mesh.NodeID, channel *radio.ChannelInfo, maxCount int, now time.Duration) *candidate {
	c := t.findCandidate(drone)
	if c == nil {
		if len(t.candidates) >= maxCount {
			return nil
		}
		c = &candidate{Cell: Cell{Drone: drone}, retryTime: now}
		t.candidates = append(t.candidates, c)
	}
	c.channel, c.updateTime = channel, now
	return c
}

func (t *candidateTable) recordCell(cell *Cell, reachableCount int, now time.Duration) {
	if known := t.findCandidate(cell.Drone); known != nil && known.isAdvertised() && cell.Time < known.Time {
		return
	}
	if channel := t.radio.findChannel(cell.Channel); channel != nil && cell.Drone.IsDrone() {
		if c := t.updateCandidate(cell.Drone, channel, maxCandidateCount, now); c != nil {
			c.Cell, c.reachableCount = *cell, cmp.Or(reachableCount, c.reachableCount)
		}
	}
}

// recordBeacon takes the signal of a beacon, whose power only its advertisement reveals. Without that, it gives a lower bound.
func (c *candidate) recordBeacon(signalDBm float64, now time.Duration) {
	if now-c.measuredTime > predictionHorizon {
		c.measuredCount = 0
	}
	c.beaconSNRDB = signalDBm - getNoiseDBm(c.channel)
	if c.measuredCount == 0 {
		weight := signalWeight
		if !c.isHeard || now-c.heardTime > predictionHorizon {
			weight = 1
		}
		c.snrDB += weight * (c.beaconSNRDB - c.snrDB)
	}
	if c.wasSilent {
		c.retryTime, c.wasSilent = now, false
	}
	c.isHeard, c.heardTime = true, now
}

// measureUplink takes the power of the beacon that c.recordBeacon has just received.
func (t *candidateTable) measureUplink(c *candidate, channel *radio.ChannelInfo, powerDBm float64, now time.Duration) {
	backoffDB := channel.MaxPowerDBm - powerDBm
	if c.measuredCount > 0 && c.snrDB-backoffDB < fadingSNRDB {
		for range min((now-c.measuredTime-beaconInterval/2)/beaconInterval, maxMissedBeaconCount) {
			t.addUplinkSample(c, channel, missedBeaconSNRDB+backoffDB, now)
		}
	}
	t.addUplinkSample(c, channel, c.beaconSNRDB+backoffDB, now)
}

func (t *candidateTable) addUplinkSample(c *candidate, channel *radio.ChannelInfo, snrDB float64, now time.Duration) {
	c.measuredCount, c.measuredTime = c.measuredCount+1, now
	c.snrDB += max(signalWeight, 1/float64(c.measuredCount)) * (snrDB - c.snrDB)
	if own := t.getMotion(); own.Valid && c.Motion.Valid {
		lossDB := predictSNR(channel, getSeparation(own, &c.Motion, now)) - snrDB
		t.lossSampleCount++
		// At the limit of the range only the beacons with a favorable fade arrive, which would suggest a gain.
		t.commonLossDB = max(t.commonLossDB+max(commonLossWeight, 1/float64(t.lossSampleCount))*(lossDB-t.commonLossDB), -1)
		if !c.hasExcessLoss || c.measuredCount == 1 {
			c.excessLossDB, c.hasExcessLoss = t.commonLossDB, true
		}
		c.excessLossDB += signalWeight * (lossDB - c.excessLossDB)
	}
}

func (c *candidate) recordFailure(now time.Duration) {
	c.retryTime = now + minRetryDelay<<min(c.failureCount, 2)
	c.failureCount++
	c.wasSilent = !c.isHeard || now-c.heardTime >= joinTimeout
}

// removeExpired keeps current, which may be nil.
func (t *candidateTable) removeExpired(current *candidate, now time.Duration) {
	t.candidates = slices.DeleteFunc(t.candidates, func(c *candidate) bool { return c != current && now-c.updateTime > candidateLifetime })
}

// getNoiseDBm returns the assumed noise in 20 MHz. The 2.4 GHz band has more.
func getNoiseDBm(channel *radio.ChannelInfo) float64 {
	if channel.FrequencyMHz < 3000 {
		return -91
	}
	return -94
}

func getSeparation(a, b *predict.Motion, at time.Duration) float64 {
	if !a.Valid || !b.Valid {
		return defaultSeparationM
	}
	return a.GetPosition(at).Distance(b.GetPosition(at))
}

// getSNRAt1M returns the SNR of a drone at full power and at a distance of 1 m, by the free-space formula.
func getSNRAt1M(channel *radio.ChannelInfo) float64 {
	return channel.MaxPowerDBm + antennaGainDB - (20*math.Log10(float64(channel.FrequencyMHz)) - 27.55) - getNoiseDBm(channel)
}

func predictSNR(channel *radio.ChannelInfo, mapDistanceM float64) float64 {
	return getSNRAt1M(channel) - 10*pathLossExponent*math.Log10(math.Hypot(mapDistanceM, flightHeightM))
}

// estimateSNR returns the SNR of c at half of predictionHorizon.
func (t *candidateTable) estimateSNR(c *candidate, now time.Duration) float64 {
	own, isMeasured := t.getMotion(), c.isHeard && now-c.heardTime < candidateLifetime
	switch {
	case own.Valid && c.Motion.Valid:
		lossDB := t.commonLossDB
		if c.hasExcessLoss && now-c.measuredTime < candidateLifetime {
			lossDB = max(c.excessLossDB, lossDB-maxFadeGainDB)
		}
		return predictSNR(c.channel, getSeparation(own, &c.Motion, now+predictionHorizon/2)) - lossDB
	case isMeasured:
		return c.snrDB - signalDecayDB*(now-c.heardTime).Seconds()
	}
	// The guess is high enough for a weak link to lead to a measurement. An old cell has come over many hops.
	return guessedSNRDB - (c.updateTime - c.Time).Seconds()
}

// isGuessed reports whether neither positions nor a measurement show the SNR of c.
func (t *candidateTable) isGuessed(c *candidate, now time.Duration) bool {
	return (!t.getMotion().Valid || !c.Motion.Valid) && (!c.isHeard || now-c.heardTime >= candidateLifetime)
}

// score rates a drone in decibels. 6 dB are about twice the throughput.
type score struct{ signalDB, loadDB float64 }

func (s score) getTotal() float64 { return s.signalDB - s.loadDB }

// getScore rates c for this handheld, which counts among its clients if isJoined is set. reference is
// its present or latest drone, or nil.
func (t *candidateTable) getScore(c, reference *candidate, isJoined bool, now time.Duration) score {
	clientCount := float64(c.ClientCount)
	if !isJoined {
		clientCount++
	}
	s := score{
		signalDB: min(t.estimateSNR(c, now), maxUsefulSNRDB),
		loadDB:   getClientCostDB(clientCount) + getBusyCostDB(c.BusyPercent),
	}
	if !c.isAdvertised() {
		s.loadDB = unknownLoadDB
	}
	s.signalDB -= getWeakSignalCostDB(s.signalDB) + t.getBandCostDB(c.channel)
	s.loadDB += t.getInterferenceCostDB(c)
	s.signalDB -= isolationWeight * t.getIsolationDB(c, now)
	if c.IsRefusing || t.isOnIsland(c) && (now-t.connectedTime >= islandDelay || reference == nil || c.reachableCount != reference.reachableCount) {
		s.signalDB -= islandPenaltyDB
	}
	return s
}

func getWeakSignalCostDB(snrDB float64) float64 {
	return weakSlope * (max(weakSNRDB-snrDB, 0) + max(marginalSNRDB-snrDB, 0) + noiseSlope*max(noiseLimitedSNRDB-snrDB, 0))
}

func getClientCostDB(clientCount float64) float64 {
	share := min(clientCount/halfRateClientCount, 2)
	return 10*math.Log10(1+share*share) + crowdCostDB*max(clientCount-2*halfRateClientCount, 0) + fullCostDB*max(clientCount-fullClientCount, 0)
}

func getBusyCostDB(busyPercent uint8) float64 {
	const minIdleShare = 0.1
	getIdleShare := func(percent uint8) float64 { return 1 - (1-minIdleShare)*float64(percent)/100 }
	return busySlopeDB * math.Log10(getIdleShare(ordinaryBusyPercent)/getIdleShare(max(busyPercent, ordinaryBusyPercent)))
}

// getIsolationDB returns the cost of the second copies of c, which go to its nearest drone. It is zero if that distance is unknown.
func (t *candidateTable) getIsolationDB(c *candidate, now time.Duration) float64 {
	nearestM := math.Inf(1)
	for _, other := range t.candidates {
		if other != c && c.Motion.Valid && other.Motion.Valid {
			nearestM = min(nearestM, getSeparation(&c.Motion, &other.Motion, now+predictionHorizon))
		}
	}
	if math.IsInf(nearestM, 1) {
		return 0
	}
	return remotePenaltyDB*getRampShare(nearestM, minRemoteM, maxRemoteM) + isolationSlopeDB*math.Log10(min(max(nearestM, minIsolationM), maxIsolationM)/minIsolationM)
}

func (t *candidateTable) isOnIsland(c *candidate) bool {
	return c.reachableCount == 1 || c.reachableCount > 0 && slices.ContainsFunc(t.candidates, func(other *candidate) bool { return 2*c.reachableCount < other.reachableCount })
}

// selectBest returns the best candidate that isEligible admits, or nil. Each score gets a random addition of up to jitterDB.
func (t *candidateTable) selectBest(reference *candidate, jitterDB float64, now time.Duration, isEligible func(*candidate) bool) (best *candidate, bestScore score) {
	for _, c := range t.candidates {
		if now < c.retryTime || !isEligible(c) {
			continue
		}
		s := t.getScore(c, reference, false, now)
		if jitterDB > 0 {
			s.loadDB -= jitterDB * t.random.Float64()
		}
		if best == nil || s.getTotal() > bestScore.getTotal() {
			best, bestScore = c, s
		}
	}
	return best, bestScore
}
