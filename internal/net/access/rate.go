package access

import "time"

// A driver's rate control knows only which packets were acknowledged. It starts each new peer at the slowest rate, and takes
// the collisions with other cells for a weak signal. A handheld sends too little to correct either, so it limits the rates to those
// that suit its measured SNR. See journal/access-airtime.md.
const (
	// The fastest permitted rate has fastMarginDB above the SINR that it needs, and the slowest has slowMarginDB.
	fastMarginDB, slowMarginDB = 6, 9
	// fallbackTime is for how long the slower rates are permitted after the link has left a probe unanswered.
	fallbackTime = 2 * time.Second
)

// requiredSINRsDB holds the typical need of each MCS of 802.11ac.
var requiredSINRsDB = [...]float64{3, 6, 8.5, 12, 15, 19, 20.5, 22}

// findFastestMCS returns the fastest MCS that works at sinrDB, or else the slowest.
func findFastestMCS(sinrDB float64) (mcs int) {
	for mcs+1 < len(requiredSINRsDB) && requiredSINRsDB[mcs+1] <= sinrDB {
		mcs++
	}
	return mcs
}

// getRateMask returns the radio.Settings.RateMask for a link with snrDB. With isFallback it has all slower rates too.
func getRateMask(snrDB float64, isFallback bool) uint8 {
	mask := uint8(int(2)<<findFastestMCS(snrDB-fastMarginDB) - 1)
	if isFallback {
		return mask
	}
	return mask &^ (1<<findFastestMCS(snrDB-slowMarginDB) - 1)
}

// getDroneRateMask returns the mask of a drone whose clients have meanSNRDB at its full power, or 0 for all rates. Rate control
// accepts a loss of half the frames for twice the rate, which in a weak cell only adds retries of short frames.
func getDroneRateMask(meanSNRDB float64) uint8 {
	const maxMeanSNRDB, slowRates = 16, 0b11
	if meanSNRDB > 0 && meanSNRDB < maxMeanSNRDB {
		return slowRates
	}
	return 0
}

// getMaxBulkWindow returns reach.maxBulkWindowSlots. On a weak link most failures are due to the short frames of distant drones, and a
// doubled window only leaves the gaps between them unused. On a busy channel they are due to other uploads, which need it. See journal/ruins.md.
func getMaxBulkWindow(snrDB float64, busyPercent uint8) uint16 {
	const maxBusyPercent, windowSlots = 45, 127
	if snrDB < weakSNRDB && busyPercent < maxBusyPercent {
		return windowSlots
	}
	return 0
}
