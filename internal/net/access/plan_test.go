package access

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestRegionsOfOneChannelAreTheReuseDistanceApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawPoint := func() geo.Point { return geo.Point{X: random.Float64() - 0.5, Y: random.Float64() - 0.5}.Scale(30_000) }
	for channelCount := 1; channelCount <= 13; channelCount++ {
		m, indexes := newChannelMap(channelCount), map[int]bool{}
		for range 2000 {
			position := drawPoint()
			own, other := m.findRegion(position), m.findRegion(position.Add(drawPoint().Scale(0.4)))
			indexes[m.getChannelIndex(own)] = true
			require.LessOrEqual(t, position.Distance(m.getCenter(own)), position.Distance(m.getCenter(other)))
			if own != other && m.getChannelIndex(own) == m.getChannelIndex(other) {
				require.Greater(t, m.getCenter(own).Distance(m.getCenter(other)), reuseDistanceM-1.0)
			}
		}
		require.Len(t, indexes, channelCount)
	}
}

func newTestRadio(channelCount int) *Radio {
	r := &Radio{IsMonitoring: true}
	for number := range channelCount {
		r.Channels = append(r.Channels, radio.ChannelInfo{Number: number + 1})
	}
	return r
}

// countChanges returns how often a drone changes its channel in ten minutes, after its first choice.
func countChanges(r *Radio, getFix func(now time.Duration) geo.Fix) (count int) {
	plan, present := newChannelPlan(r, 0), &r.Channels[1]
	for now := time.Duration(0); now < 10*time.Minute; now += surveyInterval {
		selected := plan.selectChannel(present, &predict.Motion{Fix: getFix(now), Time: now}, now)
		if selected != present && now > 0 {
			count++
		}
		present = selected
	}
	return count
}

func TestDroneChangesItsChannelOnlyForAnotherRegion(t *testing.T) {
	r, random := newTestRadio(7), rand.New(rand.NewPCG(1, 2))
	spacingM := newChannelMap(7).spacingM
	flyEast := func(now time.Duration) geo.Fix {
		return geo.Fix{Valid: true, Position: geo.Point{X: 20 * now.Seconds()}, Velocity: geo.Point{X: 20}}
	}
	require.Equal(t, int(12_000/spacingM+0.5), countChanges(r, flyEast))
	require.Zero(t, countChanges(r, func(time.Duration) geo.Fix {
		return geo.Fix{Valid: true, Position: geo.Point{X: spacingM/2 + 300*(random.Float64()-0.5)}}
	}), "on a border")
	require.LessOrEqual(t, countChanges(r, func(time.Duration) geo.Fix {
		return geo.Fix{Valid: true, Position: geo.Point{X: 1e5 * random.Float64()}}
	}), int(10*time.Minute/minStayTime), "with a faulty position")
	require.Zero(t, countChanges(r, func(now time.Duration) geo.Fix { return geo.Fix{Position: flyEast(now).Position} }), "without a fix")
	r.IsMonitoring = false
	require.Zero(t, countChanges(r, flyEast), "without monitoring")
}

func TestRateIsLimitedOnlyWhereTheRepairsCostMore(t *testing.T) {
	const cheap, costly = 1e-8, 2e-6 // seconds for each byte
	equal := selectOverhearing(21, 21, costly)
	require.Greater(t, equal.Share, 0.85)
	weaker := selectOverhearing(21, 15, costly)
	require.Less(t, weaker.RateCount, equal.RateCount)
	require.Greater(t, weaker.Share, 0.85)
	require.Positive(t, weaker.ExtraSecondsPerByte)
	require.Equal(t, mesh.Overhearing{}, selectOverhearing(21, 11, cheap))
	require.Equal(t, mesh.Overhearing{}, selectOverhearing(21, -3, costly))
}

func TestRateLimitLeavesAtLeastOneRate(t *testing.T) {
	for _, c := range []struct{ mask, rateCount, expected uint8 }{{0, 0, 0}, {0, 3, 0b111}, {0, 200, 0}, {0b11110, 3, 0b110}, {0b11000, 2, 0b10}} {
		require.Equal(t, c.expected, limitRateMask(c.mask, c.rateCount), "%+v", c)
	}
}
