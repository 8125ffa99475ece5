package tak

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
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

// switchedNavigator has a fix eastM east of the mission's origin, or none if eastM is negative.
type switchedNavigator struct {
	geo.Navigator
	eastM *atomic.Int64
}

func (n switchedNavigator) GetFix() geo.Fix {
	return geo.Fix{Valid: n.eastM.Load() >= 0, Position: geo.Point{X: float64(n.eastM.Load())}}
}

func TestLostConnectionDoesNotMoveAMaydayToTheHandheld(t *testing.T) {
	t.Parallel()
	var eastM atomic.Int64
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Navigator = switchedNavigator{member.Navigator, &eastM} }})
	first, teamMate := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first"), swarm.GetHandheld(inprocess.Alpha2)
	waitForReport := func(deviceCallsign string, minAge time.Duration) {
		require.Eventually(t, func() bool {
			reports, err := teamMate.Positions.ListPositions(t.Context())
			return err == nil && slices.ContainsFunc(reports, func(report service.PositionReport) bool {
				return report.Callsign == inprocess.Alpha1 && report.DeviceCallsign == deviceCallsign && report.Age >= minAge &&
					(deviceCallsign != "") == (math.Abs(report.Position.Latitude-10.5) < 0.001)
			})
		}, time.Minute, 100*time.Millisecond)
	}
	first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	require.Len(t, listOwnMaydays(t, swarm, first), 1)
	waitForReport("first", 0)
	require.NoError(t, first.connection.Close())
	waitForReport("first", 21*time.Second) // a handheld publishes every 15 s
	eastM.Store(100)
	waitForReport("", 0)
}

func TestCancellationRepeatsNoPositionThatTheRescuerHasLeft(t *testing.T) {
	for deviceLatitude, expectedLatitude := range map[string]float64{"10.5": 11, "10.6": 10.6} {
		t.Run(deviceLatitude, func(t *testing.T) {
			swarm, first, _ := startPair(t)
			first.awaitPong()
			content, err := client.NewContent(client.Mayday{Position: &client.Position{Latitude: 11, Longitude: 20.25}})
			require.NoError(t, err)
			_, err = swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
			require.NoError(t, err)
			first.sendText(strings.NewReplacer("10.5", deviceLatitude, "00:00:01Z", "00:05:00Z").Replace(shortLivedPosition))
			first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
			first.sendEvent("first-9-1-1", typeEmergencyCancel, cancellationDetail)
			require.InDelta(t, expectedLatitude, listOwnMaydays(t, swarm, first)[0].Position.Latitude, 0.001)
		})
	}
}

// positionFixture has handhelds whose fix is eastM east of the origin. They have none while eastM is negative.
type positionFixture struct {
	t     *testing.T
	swarm *inprocess.Swarm
	eastM atomic.Int64
}

func newPositionFixture(t *testing.T, eastM int64) *positionFixture {
	f := &positionFixture{t: t}
	f.eastM.Store(eastM)
	f.swarm = inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Navigator = switchedNavigator{member.Navigator, &f.eastM} }})
	return f
}

func (f *positionFixture) reportDevice(callsign string) {
	report := service.PositionReport{Position: &client.Position{Latitude: 10.5, Longitude: 20.25}, DeviceCallsign: callsign}
	f.swarm.GetHandheld(inprocess.Alpha1).Positions.SetDeviceReport(report, 5*time.Minute)
	require.True(f.t, f.awaitReport(true))
}

func (f *positionFixture) disconnectDevice() {
	f.swarm.GetHandheld(inprocess.Alpha1).Positions.SetDeviceReport(service.PositionReport{}, 0)
}

func (f *positionFixture) sendMayday(mayday client.Mayday) {
	content, err := client.NewContent(mayday)
	require.NoError(f.t, err)
	sender := f.swarm.Connect(inprocess.Alpha1)
	sent, err := sender.SendMessage(f.t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(f.t, err)
	_, err = sender.AwaitMessage(inprocess.NewContext(f.t), sent.ID, client.MessageDelivered)
	require.NoError(f.t, err)
}

// awaitReport waits until a team mate has a report that matches hasCallsign, and reports whether that has the device's position.
func (f *positionFixture) awaitReport(hasCallsign bool) (hasDevicePosition bool) {
	require.Eventually(f.t, func() bool {
		reports, err := f.swarm.GetHandheld(inprocess.Alpha2).Positions.ListPositions(f.t.Context())
		return err == nil && slices.ContainsFunc(reports, func(report service.PositionReport) bool {
			hasDevicePosition = report.Position != nil && math.Abs(report.Position.Latitude-10.5) < 0.001
			return report.Callsign == inprocess.Alpha1 && hasCallsign == (report.DeviceCallsign != "")
		})
	}, time.Minute, 100*time.Millisecond)
	return hasDevicePosition
}

func TestPositionOfADeviceWithoutACallsignIsMarkedAsADevices(t *testing.T) {
	t.Parallel()
	newPositionFixture(t, 0).reportDevice("")
}

func TestHandheldWithoutAFixKeepsThePositionOfADisconnectedDevice(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, -1)
	f.reportDevice("first")
	f.disconnectDevice()
	require.True(t, f.awaitReport(false))
}

func TestReplacedPositionOfADeviceDoesNotReturn(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, 0)
	f.reportDevice("first")
	f.disconnectDevice()
	require.False(t, f.awaitReport(false))
	f.sendMayday(client.Mayday{})
	f.eastM.Store(-1)
	f.swarm.GetHandheld(inprocess.Alpha1).Positions.SetDeviceReport(service.PositionReport{DeviceCallsign: "first"}, 0)
	require.False(t, f.awaitReport(true))
}

func TestPositionOfALostDeviceSurvivesARestartUntilTheCancellation(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, 0)
	f.reportDevice("first")
	f.sendMayday(client.Mayday{})
	f.disconnectDevice()
	f.swarm.Restart()
	require.True(t, f.awaitReport(true))
	f.sendMayday(client.Mayday{Cancel: true})
	f.swarm.Restart()
	require.False(t, f.awaitReport(false))
}

func TestPositionOfALostDeviceSurvivesAGPSOutageOfTheHandheld(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, 0)
	f.reportDevice("first")
	f.sendMayday(client.Mayday{})
	f.eastM.Store(-1)
	f.reportDevice("first")
	f.disconnectDevice()
	f.eastM.Store(0)
	f.swarm.Restart()
	require.True(t, f.awaitReport(true))
}

func TestClosedMaydayKeepsNoPositionOfALostDevice(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, 0)
	f.sendMayday(client.Mayday{})
	log := f.swarm.Server.GetIncidentLog(f.swarm.GetHandheld(inprocess.Alpha1))
	open, err := log.ListOwnMaydays(t.Context())
	require.NoError(t, err)
	closeMayday(t, f.swarm, open[0])
	require.NoError(t, log.Refresh(t.Context()))
	f.reportDevice("first")
	f.disconnectDevice()
	require.False(t, f.awaitReport(false))
}

func TestStatusOfTheOwnerHasThePositionOfItsDevice(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, 0)
	getLatitude := func() float64 {
		status, err := f.swarm.Connect(inprocess.Alpha1).GetStatus(t.Context())
		require.NoError(t, err)
		return status.Position.Latitude
	}
	handheldLatitude := getLatitude()
	f.reportDevice("first")
	require.InDelta(t, 10.5, getLatitude(), 1e-6)
	f.disconnectDevice()
	require.InDelta(t, handheldLatitude, getLatitude(), 1e-6)
}

func TestClosureKeepsThePositionOfADeviceThatWasLostBeforeIt(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, 0)
	f.reportDevice("first")
	f.sendMayday(client.Mayday{})
	f.disconnectDevice()
	log := f.swarm.Server.GetIncidentLog(f.swarm.GetHandheld(inprocess.Alpha1))
	open, err := log.ListOwnMaydays(t.Context())
	require.NoError(t, err)
	closeMayday(t, f.swarm, open[0])
	require.NoError(t, log.Refresh(t.Context()))
	f.disconnectDevice() // publishes at once
	position, err := f.swarm.GetHandheld(inprocess.Alpha1).Records.ReadRecords(t.Context(), []string{"service/remote-position"})
	require.NoError(t, err)
	require.NoError(t, position[0].Err)
	f.swarm.Restart()
	require.True(t, f.awaitReport(true))
}

func TestStatusFollowsAHandheldThatMovesAfterItsDevicesLastReport(t *testing.T) {
	t.Parallel()
	f := newPositionFixture(t, 0)
	f.reportDevice("first")
	f.eastM.Store(100)
	status, err := f.swarm.Connect(inprocess.Alpha1).GetStatus(t.Context())
	require.NoError(t, err)
	origin := f.swarm.GetHandheld(inprocess.Alpha1).GetRoster().Origin
	require.InDelta(t, 100, origin.Project(status.Position.Latitude, status.Position.Longitude).X, 1)
}
