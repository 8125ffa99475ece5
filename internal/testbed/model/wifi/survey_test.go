package wifi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestSurveyShowsTheAirtimeOfUnicastsOnTheirChannelOnly(t *testing.T) {
	// Both rates are the slowest: 6.5 Mbit/s for 1,200 bytes and 100 of headers, and 6 Mbit/s for the acknowledgement.
	const interval, frameTime, acknowledgementTime = 4 * time.Millisecond, (40 + 1600) * time.Microsecond, 68 * time.Microsecond
	for _, duration := range []time.Duration{time.Second, 10 * time.Second} {
		f := newLineFixture(t, []float64{0, 100, 200}, nil, "")
		f.configure(radio.Settings{Channel: 149, WidthMHz: 20, PowerDBm: 27, CoverageClass: 8, RateMask: 1}, d(0), d(1), d(2))
		f.configure(radio.Settings{Channel: 36, WidthMHz: 20, PowerDBm: 20}, d(0))
		frameCount := duration / interval
		for range frameCount {
			f.send(d(0), meshAddress(d(1)), 1, 1200, radio.Marking{})
			f.advanceTime(interval)
			require.Len(t, f.receive(d(1)), 1)
		}
		readSurvey := func(id mesh.NodeID, peer radio.Address) mesh.Channel {
			f.getPort(id).SurveyChannel(peer)
			f.advanceTime(time.Millisecond)
			return f.getPort(id).SurveyChannel(peer)
		}
		sender, bystander, access := readSurvey(d(0), meshAddress(d(1))), readSurvey(d(2), meshAddress(d(1))), readSurvey(d(0), accessAddress(h(0)))
		require.InEpsilon(t, frameCount*frameTime, sender.TransmitTime, 0.02)
		require.InEpsilon(t, frameCount*(frameTime+acknowledgementTime), bystander.BusyTime, 0.02)
		require.Zero(t, bystander.TransmitTime)
		require.Equal(t, sender.ID, bystander.ID)
		require.NotContains(t, []uint16{0, sender.ID}, access.ID)
		require.Zero(t, access.BusyTime)
	}
}
