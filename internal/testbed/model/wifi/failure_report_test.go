package wifi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestRadioReportsAFailureOnlyOnRequestAndAfterTheLastAttempt(t *testing.T) {
	f, settings := newLineFixture(t, []float64{0, 500, 30000}, nil, ""), meshSettings
	f.configure(settings, d(0), d(1), d(2))
	f.send(d(0), meshAddress(d(2)), 1, 100, radio.Marking{})
	f.advanceTime(time.Second)
	require.Empty(t, f.receive(d(0)))

	settings.ReportsFailures = true
	f.configure(settings, d(0))
	f.send(d(0), meshAddress(d(1)), 3, 100, radio.Marking{})
	f.send(d(0), meshAddress(d(2)), 3, 100, radio.Marking{})
	var reports []radio.Packet
	for deadline := f.now + time.Second; len(reports) == 0 && f.now < deadline; reports = f.receive(d(0)) {
		f.advanceTime(time.Millisecond)
	}
	require.Equal(t, []radio.Packet{{Source: meshAddress(d(2)), Role: radio.RoleMesh, IsFailureReport: true}}, reports)
	require.EqualValues(t, 1+3, f.getMedium(149).GetStatistics().Drones[radio.Marking{}.Kind].RetryDrops)
	f.advanceTime(time.Second)
	require.Empty(t, f.receive(d(0)))
}
