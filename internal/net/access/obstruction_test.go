package access

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestOnlyAnObstructedHandheldTradesSignalForAQuietChannel(t *testing.T) {
	channel := &radio.ChannelInfo{FrequencyMHz: 5200, MaxPowerDBm: 23}
	for lossDB, expected := range map[float64]string{0: "strong", 10: "quiet"} {
		newCandidate := func(snrDB float64, busyPercent uint8) *candidate {
			return &candidate{Cell: Cell{Status: Status{Channel: 40, BusyPercent: busyPercent}}, channel: channel, snrDB: snrDB, isHeard: true}
		}
		candidates := map[string]*candidate{"strong": newCandidate(10, ordinaryBusyPercent), "quiet": newCandidate(9, 10)}
		table := candidateTable{
			candidates: []*candidate{candidates["strong"], candidates["quiet"]}, commonLossDB: lossDB,
			getMotion: func() *predict.Motion { return &predict.Motion{} },
		}
		best, _ := table.selectBest(nil, 0, 0, func(*candidate) bool { return true })
		assert.Same(t, candidates[expected], best, "commonLossDB %v", lossDB)
	}
}

func TestOnlyAWeakAndObstructedLinkPermitsFasterRates(t *testing.T) {
	open, obstructed := &candidateTable{}, &candidateTable{commonLossDB: 10}
	for snrDB, expected := range map[float64]uint8{-5: 0b1, 7: 0b1, 8: 0b11, 11: 0b111, 15: 0b110, 20: 0b1100, 40: 0b1000_0000} {
		assert.Zero(t, open.getAddedRateMask(snrDB), snrDB)
		assert.Equal(t, expected, getRateMask(snrDB, false)|obstructed.getAddedRateMask(snrDB), snrDB)
	}
}

func TestHandoverFromAWeakLinkNeedsADecibelOfSNR(t *testing.T) {
	for snrDB, expected := range map[float64]float64{4: 7, 9: 3, 12: hysteresisDB, 20: hysteresisDB} {
		assert.Equal(t, expected, getHysteresisDB(snrDB), snrDB)
	}
}
