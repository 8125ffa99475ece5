package access

import (
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestRateMaskHasOnlyRatesThatTheSignalBearsAndFallsBackToTheSlowest(t *testing.T) {
	for snrDB := -5.0; snrDB < 60; snrDB += 0.25 {
		mask, fallback := getRateMask(snrDB, false), getRateMask(snrDB, true)
		require.NotZero(t, mask, snrDB)
		fastest := bits.Len8(mask) - 1
		require.True(t, fastest == 0 || requiredSINRsDB[fastest]+fastMarginDB <= snrDB, snrDB)
		require.EqualValues(t, 2<<fastest-1, fallback, snrDB)
	}
	assert.EqualValues(t, 0b1100, getRateMask(20, false))
	assert.EqualValues(t, 0b1000_0000, getRateMask(40, false))
}

func TestDroneThatSendsMuchReducesItsPowerLess(t *testing.T) {
	assert.EqualValues(t, 10, getBackoffDB(16, freeTransmitFraction))
	assert.EqualValues(t, 5, getBackoffDB(20, 0.2))
	assert.Zero(t, getBackoffDB(20, 1))
	assert.Zero(t, getBackoffDB(targetSNRDB-1, 0))
	assert.EqualValues(t, maxBackoffDB, getBackoffDB(60, 0))
}

func TestTimeoutsGrowOnlyTowardASaturatedDrone(t *testing.T) {
	for busyPercent, expected := range map[uint8]float64{0: 1, 60: 1, 75: 2.5, 90: 4, 100: 4} {
		assert.Equal(t, expected, (&candidate{Cell: Cell{Status: Status{BusyPercent: busyPercent}}}).getSlowdown(), busyPercent)
	}
}

func TestDroneThatFliesAwayFromASilentClientAddsTheLoss(t *testing.T) {
	handheld := newMotion(0, geo.Point{}, geo.Point{})
	getLossDB := func(speed float64, silence time.Duration) float64 {
		drone := newMotion(0, geo.Point{X: 1000}, geo.Point{X: speed})
		return getAddedLossDB(&drone, &Client{HeardTime: -silence, Motion: &handheld}, 0)
	}
	assert.InDelta(t, 2.1, getLossDB(20, 5*time.Second), 0.1)
	assert.Zero(t, getLossDB(20, 0))
	assert.Zero(t, getLossDB(-20, 5*time.Second))
}

func TestMissedBeaconsLowerOnlyTheEstimateOfAWeakLink(t *testing.T) {
	channel := &radio.ChannelInfo{FrequencyMHz: 5200, MaxPowerDBm: 23}
	measureSNR := func(meanSNRDB, collisionShare float64) (estimateDB float64) {
		const beaconCount, fadingSigmaDB = 4000, 2
		random, c := rand.New(rand.NewPCG(1, 2)), &candidate{channel: channel}
		table := candidateTable{getMotion: func() *predict.Motion { return &predict.Motion{} }}
		for index := range time.Duration(beaconCount) {
			if snrDB := meanSNRDB + fadingSigmaDB*random.NormFloat64(); snrDB >= requiredSINRsDB[0] && random.Float64() >= collisionShare {
				c.recordBeacon(snrDB+getNoiseDBm(channel), index*beaconInterval)
				table.measureUplink(c, channel, channel.MaxPowerDBm, index*beaconInterval)
			}
			estimateDB += c.snrDB / beaconCount
		}
		return estimateDB
	}
	for _, snrDB := range []float64{2, 3, 5, 8} {
		assert.InDelta(t, snrDB, measureSNR(snrDB, 0), 1)
	}
	assert.InDelta(t, 15, measureSNR(15, 0.5), 0.3)
}

func TestBulkWindowIsNarrowOnlyOnAWeakLinkToAQuietCell(t *testing.T) {
	assert.NotZero(t, getMaxBulkWindow(6, 25))
	assert.Zero(t, getMaxBulkWindow(6, 80))
	assert.Zero(t, getMaxBulkWindow(20, 25))
}

func TestOnlyAWeakCellLimitsItsDroneAndToleratesLongerSilence(t *testing.T) {
	assert.EqualValues(t, 0b11, getDroneRateMask(10))
	assert.Zero(t, getDroneRateMask(20))
	assert.Zero(t, getDroneRateMask(0))
	for snrDB, expected := range map[float64]float64{20: 1, fadingSNRDB: 1, 3: 2.5, 0: 2.5} {
		assert.Equal(t, expected, (&candidate{snrDB: snrDB}).getSilenceFactor(), snrDB)
	}
}
