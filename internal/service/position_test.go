package service_test

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

type navigatorWithoutFix struct{ geo.Navigator }

func (navigatorWithoutFix) GetFix() geo.Fix { return geo.Fix{} }

func TestReportAfterAMaydayRepeatsNoExpiredPosition(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Navigator = navigatorWithoutFix{member.Navigator} }})
	sender, expired := swarm.GetHandheld(inprocess.Alpha1), client.Position{Latitude: 10.5, Longitude: 20.25}
	waitForReport := func(latitude float64) {
		require.Eventually(t, func() bool {
			reports, err := swarm.GetHandheld(inprocess.Alpha2).Positions.ListPositions(t.Context())
			return err == nil && slices.ContainsFunc(reports, func(report service.PositionReport) bool {
				return report.Callsign == inprocess.Alpha1 && report.Position != nil && math.Abs(report.Position.Latitude-latitude) < 0.001
			})
		}, time.Minute, 100*time.Millisecond)
	}
	sender.Positions.SetDeviceReport(service.PositionReport{Position: &expired}, 0)
	waitForReport(expired.Latitude)
	_, err := sender.Outbox.SendMessage(t.Context(), message.Request{Content: message.Content{
		ContentType: client.ContentTypeMayday, Channel: message.AllHands, Urgent: true, Body: []byte(`{"position":{"latitude":10.6,"longitude":20.25}}`),
	}})
	require.NoError(t, err)
	sender.Positions.SetDeviceReport(service.PositionReport{}, 0) // publishes a report
	waitForReport(10.6)
}

// interruptedNavigator has a fix at the mission's origin while hasFix is set.
type interruptedNavigator struct {
	geo.Navigator
	hasFix *atomic.Bool
}

func (n interruptedNavigator) GetFix() geo.Fix { return geo.Fix{Valid: n.hasFix.Load()} }

func TestGPSOutageKeepsTheLastKnownPosition(t *testing.T) {
	var hasFix atomic.Bool
	hasFix.Store(true)
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Navigator = interruptedNavigator{member.Navigator, &hasFix} }})
	sender := swarm.GetHandheld(inprocess.Alpha1)
	publishReport := func(deviceCallsign string) (received service.PositionReport) {
		sender.Positions.SetDeviceReport(service.PositionReport{DeviceCallsign: deviceCallsign}, 0)
		require.Eventually(t, func() bool {
			reports, _ := swarm.GetHandheld(inprocess.Alpha2).Positions.ListPositions(t.Context())
			index := slices.IndexFunc(reports, func(report service.PositionReport) bool { return report.DeviceCallsign == deviceCallsign })
			if index >= 0 {
				received = reports[index]
			}
			return index >= 0
		}, time.Minute, 100*time.Millisecond)
		return received
	}
	lastFix := publishReport("before").Position
	require.NotNil(t, lastFix)
	hasFix.Store(false)
	require.Equal(t, lastFix, publishReport("during").Position) // the fixture fills a report that has no position from its own navigator
}
