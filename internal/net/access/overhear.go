package access

import (
	"cmp"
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
	// sinrSigmaDB is the standard deviation of that SINR at a drone that has not measured the signal.
	sinrSigmaDB = 3.0
	// maxShadowingDB is the part of a measured excess loss that is not expected toward other drones.
	maxShadowingDB = 3.0
	// Below minLimitedMCS a packet lasts so long that the short frames of other nodes hit most of them.
	minLimitedMCS = 1
	// A listener loses hiddenLossFactor times the busy share of its channel to the frames of other nodes, whatever its signal.
	hiddenLossFactor = 0.7
	// minOverheardShare is worth the report of the missing chunks.
	minOverheardShare = 0.15
)

// ratesMbit holds the rate of each MCS with one stream in 20 MHz.
var ratesMbit = [len(requiredSINRsDB)]float64{6.5, 13, 19.5, 26, 39, 52, 58.5, 65}

// predictShare returns the part of an upload at mcs that a drone with the predicted snrDB decodes.
func predictShare(mcs int, snrDB float64) float64 {
	return math.Erfc((requiredSINRsDB[mcs]+interferenceDB-snrDB)/sinrSigmaDB/math.Sqrt2) / 2
}

// selectOverhearing returns the cheapest rate limit for an upload with snrDB at its drone and listenerSNRDB at another.
func selectOverhearing(snrDB, listenerSNRDB, busyShare, repairSecondsPerByte float64) (best mesh.Overhearing) {
	unlimited, bestGain := findFastestMCS(snrDB-fastMarginDB), 0.0
	for mcs := unlimited; mcs >= min(unlimited, minLimitedMCS); mcs-- {
		share, extra := (1-hiddenLossFactor*busyShare)*predictShare(mcs, listenerSNRDB), 8e-6/ratesMbit[mcs]-8e-6/ratesMbit[unlimited]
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
	return selectOverhearing(snrDB, listenerSNRDB, s.busyFraction, repairSecondsPerByte)
}

// LimitRates implements mesh.Monitor.
func (r *Roamer) LimitRates(rateCount uint8) {
	if rateCount != r.radio.rateCount {
		r.radio.rateCount = rateCount
		r.configureRadio()
	}
}

// limitRateMask returns the rates of mask among the rateCount slowest, or else the fastest of those. A zero rateCount is no limit.
func limitRateMask(mask, rateCount uint8) uint8 {
	if rateCount == 0 || int(rateCount) >= len(ratesMbit) {
		return mask
	}
	return cmp.Or(cmp.Or(mask, math.MaxUint8)&(1<<rateCount-1), 1<<(rateCount-1))
}
