package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// measureThrottledRates returns the submissions per second that a drone takes from each sender.
func measureThrottledRates(offeredRates []float64, lag time.Duration, link mesh.Link) []float64 {
	const warmUp, duration, sizeBytes = 10 * time.Second, 20 * time.Second, 300
	var control throttle
	pacers, sentCounts, rates := make([]pacer, len(offeredRates)), make([]float64, len(offeredRates)), make([]float64, len(offeredRates))
	for now := time.Duration(0); now < warmUp+duration; now += time.Millisecond {
		for index, offeredRate := range offeredRates {
			if sentCounts[index] >= offeredRate*now.Seconds() || pacers[index].acquireToken(now) > 0 {
				continue
			}
			control.recordSubmission(now, sizeBytes, lag, &link)
			pacers[index].setInterval(now, control.getInterval(now))
			sentCounts[index]++
			if now >= warmUp {
				rates[index] += 1 / duration.Seconds()
			}
		}
	}
	return rates
}

func TestCongestedDroneGivesMessagesTheirShareAndSlowsOnlyTheFastestSenders(t *testing.T) {
	const radioBytesPerSecond = 1e6
	saturatedLink := mesh.Link{BytesPerSecond: radioBytesPerSecond, RadioBytesPerSecond: radioBytesPerSecond}
	for name, test := range map[string]struct {
		lag               time.Duration
		link              mesh.Link
		offered, expected []float64
	}{
		"no congestion":   {maxLag, mesh.Link{}, []float64{5, 400, 400}, []float64{5, 400, 400}},
		"within share":    {10 * maxLag, mesh.Link{}, []float64{5, 10, 30}, []float64{5, 10, 30}},
		"lag":             {10 * maxLag, mesh.Link{}, []float64{10, 400, 400}, []float64{10, 20, 20}},
		"saturated radio": {0, saturatedLink, []float64{10, 400, 400}, []float64{10, 78, 78}},
	} {
		require.InEpsilonSlice(t, test.expected, measureThrottledRates(test.offered, test.lag, test.link), 0.1, name)
	}
}
