package service_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

type navigatorWithoutFix struct{ geo.Navigator }

func (navigatorWithoutFix) GetFix() geo.Fix { return geo.Fix{} }

func TestReportAfterAMaydayRepeatsNoExpiredPosition(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Navigator = navigatorWithoutFix{member.Navigator} }})
	sender, expired := swarm.GetHandheld(inprocess.Alpha1), client.Position{Latitude: 10.5, Longitude: 20.25}
	waitForReport := func(hasExpiredPosition bool) {
		require.Eventually(t, func() bool {
			reports, err := swarm.GetHandheld(inprocess.Alpha2).Positions.ListPositions(t.Context())
			return err == nil && slices.ContainsFunc(reports, func(report service.PositionReport) bool {
				return report.Callsign == inprocess.Alpha1 && hasExpiredPosition == (report.Position != nil && math.Abs(report.Position.Latitude-expired.Latitude) < 0.001)
			})
		}, time.Minute, 100*time.Millisecond)
	}
	sender.Positions.SetDeviceReport(service.PositionReport{Position: &expired}, 0)
	waitForReport(true)
	_, err := sender.Outbox.SendMessage(t.Context(), message.Request{Content: message.Content{
		ContentType: client.ContentTypeMayday, Channel: message.AllHands, Urgent: true, Body: []byte(`{"position":{"latitude":10.6,"longitude":20.25}}`),
	}})
	require.NoError(t, err)
	sender.Positions.SetDeviceReport(service.PositionReport{}, 0) // publishes a report
	waitForReport(false)
}
