package access

import "github.com/vuhara/swarmnet/internal/net/radio"

// Ruins or a forest weaken a handheld's links, but not the paths between drones. Any frame of any drone on the channel then destroys a
// packet of an upload, so the load of a channel matters from its first percent. See journal/ruins.md.
const (
	// These rules begin at a candidateTable.commonLossDB of minObstructionDB, and apply fully from maxObstructionDB.
	minObstructionDB, maxObstructionDB = 3, 7
	// interferenceCostDB applies for each percent of Status.BusyPercent.
	interferenceCostDB = 0.3
	// obstructedBandWeight adds to the cost of a channel with more SNR, whose gain the slopes of a weak signal multiply.
	obstructedBandWeight = 0.7
	// Such a frame defeats every rate, and a slow upload keeps all drones from sending. fastMarginDB therefore falls by up to
	// marginReductionDB between an SNR of strongLinkSNRDB and weakLinkSNRDB.
	marginReductionDB, strongLinkSNRDB, weakLinkSNRDB = 4, 20, 12
)

// getObstructionShare returns 0 on open ground, and up to 1 where all drones are weaker than predicted.
func (t *candidateTable) getObstructionShare() float64 {
	return getRampShare(t.commonLossDB, minObstructionDB, maxObstructionDB)
}

// getInterferenceCostDB returns the part of score.loadDB that the other drones on the channel of c cause.
func (t *candidateTable) getInterferenceCostDB(c *candidate) float64 {
	return t.getObstructionShare() * interferenceCostDB * float64(c.BusyPercent)
}

// getBandCostDB returns what a score loses on channel; see referenceSNRAt1MDB.
func (t *candidateTable) getBandCostDB(channel *radio.ChannelInfo) float64 {
	return (1 + obstructedBandWeight*t.getObstructionShare()) * (getSNRAt1M(channel) - referenceSNRAt1MDB)
}

// getAddedRateMask returns the rates that a link with snrDB may use besides the slower ones of getRateMask.
func (t *candidateTable) getAddedRateMask(snrDB float64) uint8 {
	marginDB := fastMarginDB - marginReductionDB*t.getObstructionShare()*getRampShare(snrDB, strongLinkSNRDB, weakLinkSNRDB)
	return uint8(int(2)<<findFastestMCS(snrDB-marginDB) - int(2)<<findFastestMCS(snrDB-fastMarginDB))
}
