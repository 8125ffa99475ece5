package access

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
)

// A handheld's rate control follows the acknowledgements of its own drone, so a more distant drone on that channel decodes
// little. The drone therefore limits the rate where the slower upload costs less than the repairs. See journal/overhearing.md.
const (
	// interferenceDB is by how much the SINR of a frame is typically below its SNR.
	interferenceDB = 2
	// The standard deviations of that SINR at the handheld's drone, and at a drone that has not measured the signal.
	measuredSigmaDB, predictedSigmaDB = 2.0, 3.0
	// maxShadowingDB is the part of a measured excess loss that is not expected toward other drones.
	maxShadowingDB = 3.0
	// minOverheardShare is worth the report of the missing chunks.
	minOverheardShare = 0.15
)

// accessRates lists the rates of one stream in 20 MHz by MCS, with the SINR that each is assumed to need.
var accessRates = [...]struct{ mbit, sinrDB float64 }{{6.5, 3}, {13, 6}, {19.5, 8.5}, {26, 12}, {39, 15}, {52, 19}, {58.5, 20.5}, {65, 22}}

// predictDelivery returns the share of packets that arrive at the rate of mcs.
func predictDelivery(mcs int, snrDB, sigmaDB float64) float64 {
	return math.Erfc((accessRates[mcs].sinrDB+interferenceDB-snrDB)/sigmaDB/math.Sqrt2) / 2
}

// selectOverhearing returns the cheapest rate limit for an upload with snrDB at its drone and listenerSNRDB at another.
func selectOverhearing(snrDB, listenerSNRDB, repairSecondsPerByte float64) (best mesh.Overhearing) {
	var secondsPerByte [len(accessRates)]float64
	unlimited := 0
	for mcs, rate := range accessRates {
		if secondsPerByte[mcs] = 8e-6 / rate.mbit / predictDelivery(mcs, snrDB, measuredSigmaDB); secondsPerByte[mcs] < secondsPerByte[unlimited] {
			unlimited = mcs
		}
	}
	bestGain := 0.0
	for mcs := unlimited; mcs >= 0; mcs-- {
		share, extra := predictDelivery(mcs, listenerSNRDB, predictedSigmaDB), secondsPerByte[mcs]-secondsPerByte[unlimited]
		if gain := (share-minOverheardShare)*repairSecondsPerByte - extra; gain > bestGain {
			best, bestGain = mesh.Overhearing{Share: share, RateCount: uint8(mcs + 1), ExtraSecondsPerByte: extra}, gain
		}
	}
	return best
}

// PredictOverhearing is mesh.Monitor's, for the client with signalDBm and motion. It needs the positions of all three nodes.
func (s *Server) PredictOverhearing(signalDBm float64, client *predict.Motion, listener mesh.NodeID, repairSecondsPerByte float64) mesh.Overhearing {
	now, own := s.environment.Clock.Now(), s.neighborhood.GetMotion()
	index := slices.IndexFunc(s.cells, func(cell Cell) bool { return cell.Drone == listener && int(cell.Channel) == s.channel.Number })
	if index < 0 || !s.cells[index].Motion.Valid || !own.Valid || !client.Valid {
		return mesh.Overhearing{}
	}
	snrDB := signalDBm - getNoiseDBm(s.channel)
	excessLossDB := predictSNR(s.channel, getSeparation(own, client, now)) - snrDB
	listenerSNRDB := predictSNR(s.channel, getSeparation(&s.cells[index].Motion, client, now)) - max(excessLossDB-maxShadowingDB, 0)
	return selectOverhearing(snrDB, listenerSNRDB, repairSecondsPerByte)
}

// LimitRates implements mesh.Monitor.
func (r *Roamer) LimitRates(rateCount uint8) {
	if rateCount != r.radio.rateCount {
		r.radio.rateCount = rateCount
		r.configureRadio()
	}
}

// limitRateMask returns the rates of mask among the rateCount slowest, or else its slowest. A zero rateCount is no limit.
func limitRateMask(mask, rateCount uint8) uint8 {
	if rateCount == 0 || int(rateCount) >= len(accessRates) {
		return mask
	}
	allowed := uint8(1)<<rateCount - 1
	if mask == 0 {
		return allowed
	}
	return mask&allowed | mask&-mask
}
