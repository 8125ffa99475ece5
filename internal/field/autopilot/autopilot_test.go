package autopilot

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialect"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/bluenviron/gomavlib/v3/pkg/tlog"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field/flight"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

var testOrigin = geo.Origin{Latitude: -6.16, Longitude: 35.75}

type fixture struct {
	*Vehicle
	now time.Duration
}

func (f *fixture) Now() time.Duration  { return f.now }
func (f *fixture) WallTime() time.Time { return time.Time{} }

func newFixture(origin geo.Origin) *fixture {
	f := &fixture{}
	f.Vehicle = NewVehicle(f, Config{Origin: origin, LowBatteryPercent: 25})
	return f
}

func (f *fixture) receiveMessages(messages ...message.Message) {
	for _, received := range messages {
		f.HandleMessage(1, 1, received)
	}
}

// startMission reports items as the mission of a copter that flies north from the origin at 10 m/s.
func (f *fixture) startMission(items []*common.MessageMissionItemInt) {
	position := &common.MessageGlobalPositionInt{Vx: 1000}
	position.Lat, position.Lon = encodePoint(geo.Point{})
	f.receiveMessages(makeCopterHeartbeat(3), position, &common.MessageMissionCount{Count: uint16(len(items))})
	for index, item := range items {
		item.Seq = uint16(index)
		f.receiveMessages(item)
	}
}

func makeCopterHeartbeat(mode uint32) *common.MessageHeartbeat {
	return &common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_ARDUPILOTMEGA, CustomMode: mode, BaseMode: common.MAV_MODE_FLAG_SAFETY_ARMED}
}

func encodePoint(point geo.Point) (latitude, longitude int32) {
	north, east := testOrigin.Unproject(point)
	return int32(math.Round(north * 1e7)), int32(math.Round(east * 1e7))
}

func makeWaypoint(point geo.Point) *common.MessageMissionItemInt {
	item := &common.MessageMissionItemInt{Command: common.MAV_CMD_NAV_WAYPOINT, Frame: common.MAV_FRAME_GLOBAL_RELATIVE_ALT}
	item.X, item.Y = encodePoint(point)
	return item
}

func TestFixFollowsOnlyTheAutopilotAndExpires(t *testing.T) {
	f := newFixture(testOrigin)
	position := &common.MessageGlobalPositionInt{Vx: 300, Vy: -400}
	position.Lat, position.Lon = encodePoint(geo.Point{X: 100, Y: 200})
	f.HandleMessage(255, 190, &common.MessageHeartbeat{Type: common.MAV_TYPE_GCS})
	f.receiveMessages(makeCopterHeartbeat(5), &common.MessageGlobalPositionInt{})
	f.config.SystemID = 1
	f.HandleMessage(2, 1, makeCopterHeartbeat(6))
	f.HandleMessage(2, 1, position)
	require.False(t, f.GetFix().Valid)
	require.Empty(t, f.GetHandOverReason())

	f.receiveMessages(position)
	f.now += time.Second
	require.Equal(t, geo.Point{X: -4, Y: 3}, f.GetFix().Velocity)
	require.InDelta(t, 0, f.GetFix().Position.Distance(geo.Point{X: 96, Y: 203}), 0.05)
	f.now += staleTimeout
	require.False(t, f.GetFix().Valid)
	f.receiveMessages(position, &common.MessageGpsRawInt{FixType: common.GPS_FIX_TYPE_NO_FIX})
	require.False(t, f.GetFix().Valid)
}

func TestMissionIsDownloadedOverALossyLinkAndBecomesThePlan(t *testing.T) {
	f := newFixture(testOrigin)
	items := []*common.MessageMissionItemInt{
		makeWaypoint(geo.Point{}), makeWaypoint(geo.Point{Y: 100}), {Command: common.MAV_CMD_DO_SET_CAM_TRIGG_DIST},
		makeWaypoint(geo.Point{X: 200, Y: 100}), {Command: common.MAV_CMD_DO_JUMP, Param1: 1, Param2: -1}, {Command: common.MAV_CMD_NAV_RETURN_TO_LAUNCH},
	}
	position := &common.MessageGlobalPositionInt{Vx: 1000}
	position.Lat, position.Lon = encodePoint(geo.Point{})
	requestCount, ackCount := 0, 0
	for ; f.now < 30*time.Second; f.now += 100 * time.Millisecond {
		f.receiveMessages(makeCopterHeartbeat(3), &common.MessageMissionCurrent{Seq: 1}, position)
		request := f.takeMissionRequest()
		if request != nil {
			requestCount++
		}
		switch request := request.(type) {
		case *common.MessageMissionAck:
			ackCount++
		case *common.MessageMissionRequestList:
			if requestCount > 1 {
				f.receiveMessages(&common.MessageMissionCount{Count: uint16(len(items))})
			}
		case *common.MessageMissionRequestInt:
			items[request.Seq].Seq = request.Seq
			if requestCount%3 != 0 {
				f.receiveMessages(items[request.Seq])
			}
		}
	}
	require.Equal(t, 1, ackCount)
	f.receiveMessages(position, &common.MessageMissionCount{MissionType: common.MAV_MISSION_TYPE_FENCE})
	plan := f.AppendPlan(nil, 40*time.Second)
	require.Len(t, plan, 3)
	for index, expected := range []geo.Point{{Y: 100}, {X: 200, Y: 100}, {Y: 100}} {
		require.InDelta(t, 0, plan[index].Position.Distance(expected), 0.05)
		require.InDelta(t, 10+20*index, plan[index].DueIn.Seconds(), 0.02)
	}

	f.receiveMessages(makeCopterHeartbeat(5))
	require.Empty(t, f.AppendPlan(nil, time.Minute), "a loitering drone has no plan")
	f.receiveMessages(makeCopterHeartbeat(3), &common.MessageMissionCurrent{Seq: 5})
	require.Contains(t, f.GetHandOverReason(), "item of the mission")
	f.receiveMessages(&common.MessageMissionCurrent{Seq: 1, MissionId: 7})
	require.IsType(t, &common.MessageMissionRequestList{}, f.takeMissionRequest(), "a new mission ID starts a download")
}

func TestLowBatteryNeedsThreeSecondsAndEndsWithANewBattery(t *testing.T) {
	f := newFixture(testOrigin)
	f.receiveMessages(makeCopterHeartbeat(5))
	for _, step := range []struct {
		percent int8
		isLow   bool
	}{{-1, false}, {-1, false}, {20, false}, {30, false}, {25, false}, {24, true}, {-1, true}, {30, true}, {95, false}} {
		f.receiveMessages(&common.MessageSysStatus{BatteryRemaining: step.percent})
		f.now += 2 * time.Second
		require.Equal(t, step.isLow, f.GetHandOverReason() == "low battery", "%+v at %v", step, f.now)
	}
}

func TestPlanFollowsAJumpToATag(t *testing.T) {
	f := newFixture(testOrigin)
	items := []*common.MessageMissionItemInt{
		{Command: common.MAV_CMD_JUMP_TAG, Param1: 7}, makeWaypoint(geo.Point{Y: 100}), makeWaypoint(geo.Point{Y: 200}),
		{Command: common.MAV_CMD_DO_JUMP_TAG, Param1: 7, Param2: -1}, makeWaypoint(geo.Point{Y: 900}),
	}
	f.startMission(items)
	plan := f.AppendPlan(nil, 25*time.Second)
	require.Len(t, plan, 3)
	require.InDelta(t, 100, plan[2].Position.Y, 1)
}

func TestFlightModeDependsOnFirmwareAndAirframe(t *testing.T) {
	const ardupilot, px4 = common.MAV_AUTOPILOT_ARDUPILOTMEGA, common.MAV_AUTOPILOT_PX4
	for heartbeat, expected := range map[common.MessageHeartbeat]flightMode{
		{Autopilot: ardupilot, Type: common.MAV_TYPE_HEXAROTOR, CustomMode: 6}:       modeReturn,
		{Autopilot: ardupilot, Type: common.MAV_TYPE_FIXED_WING, CustomMode: 6}:      modeOther,
		{Autopilot: ardupilot, Type: common.MAV_TYPE_VTOL_TILTROTOR, CustomMode: 10}: modeMission,
		{Autopilot: ardupilot, Type: common.MAV_TYPE_VTOL_GYRODYNE, CustomMode: 6}:   modeOther,
		{Autopilot: px4, CustomMode: 5<<24 | 4<<16}:                                  modeReturn,
		{Autopilot: px4, CustomMode: 4<<24 | 4<<16}:                                  modeMission,
		{Autopilot: px4, CustomMode: 6 << 16}:                                        modeOther,
	} {
		require.Equal(t, expected, decodeFlightMode(&heartbeat), "%+v", heartbeat)
	}
}

func TestParseEndpoint(t *testing.T) {
	endpoint, err := ParseEndpoint("serial:/dev/serial/by-path/pci-0:14:921600")
	require.NoError(t, err)
	require.Equal(t, gomavlib.EndpointSerial{Device: "/dev/serial/by-path/pci-0:14", Baud: 921600}, endpoint)
	for _, text := range []string{"", "/dev/ttyAMA0", "serial:/dev/ttyAMA0", "udp:127.0.0.1:14550", "tcp:5760"} {
		_, err := ParseEndpoint(text)
		require.ErrorContains(t, err, "expected serial:DEVICE:BAUD")
	}
}

func TestFiledPlanAppliesUntilAutopilotReportsMission(t *testing.T) {
	f := newFixture(testOrigin)
	item := flight.Item{Command: common.MAV_CMD_NAV_WAYPOINT, HasPosition: true}
	item.Latitude, item.Longitude = testOrigin.Unproject(geo.Point{Y: 100})
	f.SetFiledPlan(&flight.Plan{Items: []flight.Item{{}, item}})
	position := &common.MessageGlobalPositionInt{Vx: 1000}
	position.Lat, position.Lon = encodePoint(geo.Point{})
	f.receiveMessages(makeCopterHeartbeat(3), &common.MessageMissionCurrent{Seq: 1, Total: 2}, position)
	plan := f.AppendPlan(nil, time.Minute)
	require.Len(t, plan, 1)
	require.InDelta(t, 10, plan[0].DueIn.Seconds(), 0.01)
	f.receiveMessages(&common.MessageMissionCount{})
	require.Empty(t, f.AppendPlan(nil, time.Minute))
}

// replayLog calls visit after each message of a telemetry log.
func (f *fixture) replayLog(t *testing.T, name string, visit func(message.Message)) {
	codec := &dialect.ReadWriter{Dialect: usedMessages}
	reader := &tlog.Reader{ByteReader: bytes.NewReader(sampledata.ReadFile(t, "flight/tlog/"+name)), DialectRW: codec}
	require.NoError(t, errors.Join(codec.Initialize(), reader.Initialize()))
	var start time.Time
	for {
		entry, err := reader.Read()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return
		} else if err != nil {
			continue // a corrupt frame
		}
		if start.IsZero() {
			start = entry.Time
		}
		f.now = entry.Time.Sub(start)
		f.HandleMessage(entry.Frame.GetSystemID(), entry.Frame.GetComponentID(), entry.Frame.GetMessage())
		visit(entry.Frame.GetMessage())
	}
}

func TestRecordedFlights(t *testing.T) {
	// No heartbeat of olivieri-2021 has the armed flag. The autopilot of dronekit-2015 falls silent once before its first arming.
	const landed, unarmed = "landed and disarmed", "not yet armed"
	omaha, canberra := geo.Origin{Latitude: 41.1857, Longitude: -96.0105}, geo.Origin{Latitude: -35.363, Longitude: 149.165}
	for name, flight := range map[string]struct {
		origin    geo.Origin
		itemCount int
		reasons   []string
	}{
		"apm-2013-a.tlog":          {origin: omaha, reasons: []string{unarmed, "", landed}},
		"apm-2013-b.tlog":          {origin: omaha, reasons: []string{landed}},
		"cuav-2016-quadplane.tlog": {origin: canberra, reasons: []string{unarmed, ""}},
		"dronekit-2015.tlog":       {origin: canberra, reasons: slices.Concat([]string{unarmed, "", unarmed, "", landed, "", "return or landing mode", ""}, slices.Repeat([]string{landed, ""}, 5), []string{"low battery"})},
		"olivieri-2021.tlog":       {origin: geo.Origin{Latitude: -15.8403, Longitude: -47.9262}, itemCount: 37, reasons: []string{unarmed}},
		"vtol-simulated.tlog":      {origin: canberra, itemCount: 14, reasons: []string{"return or landing mode"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, reasons := newFixture(flight.origin), []string{""}
			var previous geo.Fix
			var previousTime time.Duration
			var errorsWithVelocity, errorsWithout []float64
			f.replayLog(t, name, func(received message.Message) {
				reasons = slices.Compact(append(reasons, f.GetHandOverReason()))
				if heartbeat, isHeartbeat := received.(*common.MessageHeartbeat); isHeartbeat && heartbeat.BaseMode&common.MAV_MODE_FLAG_SAFETY_ARMED != 0 {
					require.NotEqual(t, unarmed, f.GetHandOverReason())
				}
				fix, elapsed := f.GetFix(), (f.now - previousTime).Seconds()
				if _, isPosition := received.(*common.MessageGlobalPositionInt); !isPosition || !fix.Valid || elapsed < 1 {
					return
				}
				require.Less(t, fix.Position.Length(), 5000.0)
				if previous.Velocity.Length() > 1.5 && elapsed < 3 {
					errorsWithVelocity = append(errorsWithVelocity, fix.Position.Distance(previous.Position.Add(previous.Velocity.Scale(elapsed))))
					errorsWithout = append(errorsWithout, fix.Position.Distance(previous.Position))
				}
				previous, previousTime = fix, f.now
			})
			require.True(t, previous.Valid)
			require.Equal(t, append([]string{""}, flight.reasons...), reasons)
			require.Len(t, f.mission.items, flight.itemCount)
			// Swapped axes or wrong units would make extrapolation no better than standing still.
			if middle := len(errorsWithout) / 2; middle > 5 {
				slices.Sort(errorsWithVelocity)
				slices.Sort(errorsWithout)
				t.Logf("median error after 1 s: %.2f m with velocity, %.2f m without", errorsWithVelocity[middle], errorsWithout[middle])
				require.Less(t, errorsWithVelocity[middle], errorsWithout[middle]*0.6)
			}
		})
	}
}
