package tak

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// shortLivedPosition is stale after 1 s by a clock that is decades ahead.
const shortLivedPosition = `<event uid="first" type="a-f-G-U-C" time="2090-01-01T00:00:00Z" stale="2090-01-01T00:00:01Z"><point lat="10.5" lon="20.25"/>` +
	`<detail><contact callsign="first" endpoint="*:-1:stcp"/></detail></event>`

type navigatorWithoutFix struct{ geo.Navigator }

func (navigatorWithoutFix) GetFix() geo.Fix { return geo.Fix{} }

func TestHandheldWithoutAFixPublishesAStalePositionWithItsAge(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Navigator = navigatorWithoutFix{member.Navigator} }})
	connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first").sendText(shortLivedPosition)
	teamMate := swarm.Connect(inprocess.Alpha2)
	require.Eventually(t, func() bool {
		reports, err := teamMate.ListPositions(t.Context())
		return err == nil && slices.ContainsFunc(reports, func(report client.PositionReport) bool {
			return report.Callsign == inprocess.Alpha1 && report.Position != nil && report.AgeMS > 21_000 // a handheld publishes every 15 s
		})
	}, time.Minute, 100*time.Millisecond)
}

func TestPositionOfASilentDeviceIsNotPublishedBeyondItsStaleTime(t *testing.T) {
	swarm, first, _ := startPair(t)
	teamMate := swarm.Connect(inprocess.Alpha2)
	waitForPosition := func(isFromDevice bool) {
		require.Eventually(t, func() bool {
			reports, err := teamMate.ListPositions(t.Context())
			return err == nil && slices.ContainsFunc(reports, func(report client.PositionReport) bool {
				return report.Callsign == inprocess.Alpha1 && isFromDevice == (report.Position != nil && math.Abs(report.Position.Latitude-10.5) < 0.001)
			})
		}, time.Minute, 100*time.Millisecond)
	}
	waitForPosition(true)
	first.sendText(shortLivedPosition)
	waitForPosition(false)
}
