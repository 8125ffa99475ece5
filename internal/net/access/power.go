package access

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Drones hear each other in free space and with two good antennas, so one at full power drowns the handhelds of every
// cell on its channel within several kilometers. It therefore sends only as loudly as its weakest client needs.
// See journal/access-power.md.
const (
	// targetSNRDB is what the weakest client gets, within maxBackoffDB of the full power.
	targetSNRDB, maxBackoffDB = 6, 12
	// That allows only the slowest rate, at which a crowd's messages would fill the channel. So the target rises by
	// transmitSlopeDB times the share of the time, beyond freeTransmitFraction, in which the drone sends.
	freeTransmitFraction, transmitSlopeDB = 0.06, 60
	// A handheld that asks for a link counts as a client for callerLifetime.
	callerLifetime = 700 * time.Millisecond
	// maxFadingGainDB is by how much a signal may exceed the prediction, also because the law allows its sender more power.
	maxFadingGainDB = 8
	// boostTime covers the wait of a beacon for the channel, and the solicitation that answers it.
	boostTime = 16 * time.Millisecond
	// fullPowerTime after the start lets the handhelds that start at the same time find the drone.
	fullPowerTime = 4 * time.Second
)

// getBackoffDB returns the reduction of the power of a drone whose weakest client has snrDB at the full power.
func getBackoffDB(snrDB, transmitFraction float64) uint8 {
	return uint8(min(max(snrDB-targetSNRDB-transmitSlopeDB*max(transmitFraction-freeTransmitFraction, 0), 0), maxBackoffDB))
}

// getCoverageClass returns the class that covers distanceM. Each class lengthens the slot, and so every back-off, by 3 µs.
func getCoverageClass(distanceM float64) uint8 {
	return uint8(min(max(math.Ceil(distanceM/radio.CoverageClassM), 1), math.MaxUint8))
}

// getMaxDistance returns the longest distance at which a link on channel plausibly has snrDB.
func getMaxDistance(channel *radio.ChannelInfo, snrDB float64) float64 {
	return math.Pow(10, (getSNRAt1M(channel)-snrDB+maxFadingGainDB)/(10*pathLossExponent))
}

// getCoveredDistance returns the distance that the coverage class must cover between two nodes whose link has snrDB.
func getCoveredDistance(a, b *predict.Motion, channel *radio.ChannelInfo, snrDB float64, now time.Duration) float64 {
	const marginM, positionTrustDB = 100, 4
	if !a.Valid || !b.Valid {
		return getMaxDistance(channel, snrDB)
	}
	// A wrong position must not leave the frames of a weak link unanswered.
	distanceM := math.Hypot(getSeparation(a, b, now), flightHeightM) + marginM
	if getMaxDistance(channel, snrDB+maxFadingGainDB+positionTrustDB) > distanceM {
		return getMaxDistance(channel, snrDB)
	}
	return max(distanceM, getMaxDistance(channel, snrDB+positionTrustDB))
}

// getDownlinkSNR returns the SNR at full power toward a handheld with signalDBm. The path loss is the same in both directions.
func (s *Server) getDownlinkSNR(signalDBm float64) float64 {
	return signalDBm - s.uplinkGainDB - getNoiseDBm(s.channel)
}

// getAddedLossDB returns the path loss that a drone with motion has added since it measured the signal of client. An idle
// handheld sends only every few seconds, and its mean is then older than its latest packet by about as much.
func getAddedLossDB(motion *predict.Motion, client *Client, now time.Duration) float64 {
	if !motion.Valid || !client.Motion.Valid {
		return 0
	}
	position := client.Motion.GetPosition(now)
	offset := motion.GetPosition(now).Sub(position)
	earlierOffset := offset.Sub(motion.Velocity.Scale(2 * (now - client.HeardTime).Seconds()))
	return 10 * pathLossExponent * math.Log10(max(1, math.Hypot(offset.Length(), flightHeightM)/math.Hypot(earlierOffset.Length(), flightHeightM)))
}

func (s *Server) measureClients(now time.Duration) {
	s.clientSNRDB, s.clientDistanceM = math.Inf(1), 0
	s.measurePaths(now)
	sumDB, clientCount := 0.0, 0.0
	s.neighborhood.ListClients(func(client Client) {
		if client.PowerDBm != 0 { // a limit of the radiated power allows more to the smaller antenna
			s.uplinkGainDB = float64(client.PowerDBm) - s.radio.getPowerDBm(s.channel, reach{})
		}
		snrDB := s.getDownlinkSNR(client.SignalDBm) - getAddedLossDB(s.neighborhood.GetMotion(), &client, now)
		s.clientSNRDB, sumDB, clientCount = min(s.clientSNRDB, snrDB), sumDB+snrDB, clientCount+1
		s.clientDistanceM = max(s.clientDistanceM, getCoveredDistance(s.neighborhood.GetMotion(), client.Motion, s.channel, snrDB, now))
	})
	s.meanClientSNRDB = sumDB / max(clientCount, 1)
}

// ObserveCaller takes the signal level of a handheld's unauthenticated request for a link, and extends the reach if that needs it.
func (s *Server) ObserveCaller(signalDBm float64) {
	now, snrDB := s.environment.Clock.Now(), s.getDownlinkSNR(signalDBm)
	if now >= s.callerEndTime || snrDB < s.callerSNRDB {
		s.callerSNRDB, s.callerEndTime = snrDB, max(s.callerEndTime, now+callerLifetime)
	}
	s.updateReach(now)
}

// PrepareAccessBeacon sends the next beacon at full power on a channel with radar detection. A handheld may send there only
// while it hears a drone, and so could not ask a quiet one for more power.
func (s *Server) PrepareAccessBeacon() {
	if s.channel.HasRadarDetection {
		s.BoostPower()
	}
}

// BoostPower sends the next frames at full power, for boostTime.
func (s *Server) BoostPower() {
	if s.reach.backoffDB > 0 || s.boostEndTime != mesh.Never {
		now := s.environment.Clock.Now()
		s.boostEndTime = now + boostTime
		s.updateReach(now)
		s.environment.WakeBy(s.boostEndTime)
	}
}

// updateReach does nothing while a change of channel is announced, because s.channel is then the future one.
func (s *Server) updateReach(now time.Duration) {
	snrDB, distanceM := s.clientSNRDB, s.clientDistanceM
	if now < s.callerEndTime {
		snrDB, distanceM = min(snrDB, s.callerSNRDB), max(distanceM, getMaxDistance(s.channel, s.callerSNRDB))
	}
	selected := reach{backoffDB: getBackoffDB(snrDB, s.transmitFraction), coverageClass: getCoverageClass(distanceM)}
	if !s.radio.IsMonitoring || s.radio.HasThirdRadio { // otherwise the paths to other drones need the fast rates
		selected.rateMask = getDroneRateMask(s.meanClientSNRDB)
	}
	if s.boostEndTime != mesh.Never {
		selected.backoffDB = 0
	}
	if selected != s.reach && s.switchTime == mesh.Never {
		s.reach = selected
		s.configureRadio()
	}
}

// selectReach keeps the full power, because a quieter handheld loses more to other cells than it spares them.
func (r *Roamer) selectReach(now time.Duration) reach {
	selected := reach{coverageClass: getCoverageClass(getCoveredDistance(r.table.getMotion(), &r.selected.Motion, r.channel, r.selected.snrDB, now))}
	if r.selected.measuredCount > 0 {
		snrDB := r.selected.snrDB + r.radio.getPowerDBm(r.channel, selected) - r.channel.MaxPowerDBm
		selected.rateMask = getRateMask(snrDB, now < r.fallbackEndTime) | r.table.getAddedRateMask(snrDB)
	}
	selected.maxBulkWindowSlots = getMaxBulkWindow(r.selected.snrDB, r.selected.BusyPercent)
	return selected
}

// GetPowerDBm returns the handheld's conducted power.
func (r *Roamer) GetPowerDBm() uint8 {
	return uint8(math.Round(r.radio.getPowerDBm(r.channel, r.reach)))
}

func (r *Roamer) setReach(selected reach) {
	if selected != r.reach {
		r.reach = selected
		r.configureRadio()
	}
}
