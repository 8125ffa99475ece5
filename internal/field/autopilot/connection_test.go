package autopilot

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

func newPipeEndpoint(connection net.Conn) gomavlib.EndpointConf {
	return gomavlib.EndpointCustomClient{Connect: func(ctx context.Context) (net.Conn, error) { return connection, ctx.Err() }}
}

// runConnection runs a connection for duration, in the virtual time of a synctest bubble.
func (f *fixture) runConnection(t *testing.T, endpoint gomavlib.EndpointConf, key *frame.V2Key, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	startTime := time.Now()
	connection := Connection{Endpoint: endpoint, Vehicle: f.Vehicle, Call: func(_ context.Context, function func()) error {
		f.now = time.Since(startTime)
		function()
		return nil
	}}
	if key != nil {
		connection.SigningKeys = []*frame.V2Key{frame.NewV2Key([]byte("unused")), key}
	}
	require.NoError(t, connection.Run(ctx))
}

// mockAutopilot flies a mission, returns with a low battery, reboots after a minute, and then stops sending
// mission items. It streams its position unasked, and its battery only on request.
type mockAutopilot struct {
	node      *gomavlib.Node
	heartbeat common.MessageHeartbeat
	// returnMode replaces the heartbeat's custom mode after 30 s.
	returnMode uint32
	// timestamp is years ahead of the test's clock, as it is ahead of a computer that booted without one.
	timestamp uint64

	// groundStationLead, if not zero, is how far the timestamp of a ground station's one frame is ahead.
	groundStationLead uint64
	// resetsTimestamp makes the reboot lose the time.
	resetsTimestamp bool

	received      []*gomavlib.EventFrame
	rejectedCount int
}

func (m *mockAutopilot) sendMessage(sent message.Message) {
	built := &frame.V2Frame{SystemID: ownSystemID, ComponentID: 1, Message: sent}
	m.timestamp += 100_000
	if m.node.OutKey != nil {
		built.IncompatibilityFlag, built.SignatureTimestamp = frame.V2FlagSigned, m.timestamp
	}
	if m.node.FixFrame(built) == nil {
		_ = m.node.WriteFrameAll(built) // a lost frame fails the test's assertions
	}
}

func (m *mockAutopilot) sendTelemetry() {
	const minuteTimestamps = 6_000_000
	startTime, batteryPercent, isStreamingBattery := time.Now(), int8(90), false
	if m.groundStationLead > 0 {
		heartbeat := &frame.V2Frame{
			SystemID: 255, ComponentID: 190, IncompatibilityFlag: frame.V2FlagSigned, SignatureTimestamp: m.timestamp + m.groundStationLead,
			Message: &common.MessageHeartbeat{Type: common.MAV_TYPE_GCS, Autopilot: common.MAV_AUTOPILOT_INVALID},
		}
		time.Sleep(time.Millisecond) // the channel opens meanwhile
		if err := errors.Join(m.node.FixFrame(heartbeat), m.node.WriteFrameAll(heartbeat)); err != nil {
			panic(err)
		}
	}
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
			elapsed := time.Since(startTime)
			if elapsed > 30*time.Second {
				m.heartbeat.CustomMode = m.returnMode
			}
			if elapsed > time.Minute && elapsed < time.Minute+8*time.Second {
				batteryPercent, isStreamingBattery = 10, false
				if m.resetsTimestamp {
					m.timestamp = 0
				}
				continue
			}
			m.sendMessage(&m.heartbeat)
			m.sendMessage(&common.MessageGlobalPositionInt{Lat: 1, Lon: 1})
			if isStreamingBattery {
				m.sendMessage(&common.MessageSysStatus{BatteryRemaining: batteryPercent})
			}
		case event, isOpen := <-m.node.Events():
			if !isOpen {
				return
			}
			received, isFrame := event.(*gomavlib.EventFrame)
			if _, isError := event.(*gomavlib.EventParseError); isError || isFrame && m.node.InKey != nil && received.Frame.(*frame.V2Frame).SignatureTimestamp+minuteTimestamps < m.timestamp {
				m.rejectedCount++
				continue
			} else if !isFrame {
				continue
			}
			m.received = append(m.received, received)
			switch request := received.Message().(type) {
			case *common.MessageCommandLong:
				isStreamingBattery = isStreamingBattery || uint32(request.Param1) == (&common.MessageSysStatus{}).GetID()
			case *common.MessageMissionRequestList:
				m.sendMessage(&common.MessageMissionCount{TargetSystem: received.SystemID(), TargetComponent: received.ComponentID(), Count: 1})
			case *common.MessageMissionRequestInt:
				if time.Since(startTime) < time.Minute {
					m.sendMessage(makeWaypoint(geo.Point{Y: 100}))
				}
			}
		}
	}
}

// startFixture connects a vehicle with droneKey to the autopilot for three minutes.
func (m *mockAutopilot) startFixture(t *testing.T, autopilotKey, droneKey *frame.V2Key) *fixture {
	f := newFixture(testOrigin)
	synctest.Test(t, func(t *testing.T) {
		droneEnd, autopilotEnd := net.Pipe()
		m.timestamp, m.node = 1<<45, &gomavlib.Node{
			Endpoints: []gomavlib.EndpointConf{newPipeEndpoint(autopilotEnd)}, InKey: autopilotKey, OutKey: autopilotKey,
			Dialect: common.Dialect, OutVersion: gomavlib.V2, OutSystemID: ownSystemID, HeartbeatDisable: true,
		}
		require.NoError(t, m.node.Initialize())
		defer m.node.Close()
		go m.sendTelemetry()
		f.runConnection(t, newPipeEndpoint(droneEnd), droneKey, 3*time.Minute)
	})
	return f
}

func TestDroneIsAComponentOfItsVehicleAndOnlyRequestsMissingOrSlowMessages(t *testing.T) {
	for name, autopilot := range map[string]*mockAutopilot{
		"ArduPlane": {heartbeat: common.MessageHeartbeat{Type: common.MAV_TYPE_FIXED_WING, Autopilot: common.MAV_AUTOPILOT_ARDUPILOTMEGA, CustomMode: 10}, returnMode: 11},
		"PX4":       {heartbeat: common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_PX4, CustomMode: 4<<24 | 4<<16}, returnMode: 5<<24 | 4<<16},
	} {
		t.Run(name, func(t *testing.T) {
			f := autopilot.startFixture(t, nil, nil)
			require.Equal(t, "low battery", f.GetHandOverReason(), "requested again after the reboot")
			require.Empty(t, f.GetFault())
			receivedTypes, requestCounts := map[string]bool{}, map[uint32]int{}
			for _, received := range autopilot.received {
				require.Equal(t, []byte{ownSystemID, 191}, []byte{received.SystemID(), received.ComponentID()})
				receivedTypes[fmt.Sprintf("%T", received.Message())] = true
				if command, isCommand := received.Message().(*common.MessageCommandLong); isCommand {
					require.Equal(t, common.MAV_CMD_SET_MESSAGE_INTERVAL, command.Command)
					requestCounts[uint32(command.Param1)]++
				}
			}
			require.ElementsMatch(t, []string{
				"*minimal.MessageHeartbeat", "*common.MessageCommandLong", "*common.MessageTimesync",
				"*common.MessageMissionRequestList", "*common.MessageMissionRequestInt", "*common.MessageMissionAck",
			}, slices.Collect(maps.Keys(receivedTypes)))
			require.InDelta(t, 10, requestCounts[(&common.MessageGlobalPositionInt{}).GetID()], 5, "it stays at 1 Hz, and the requests back off")
			require.LessOrEqual(t, requestCounts[(&common.MessageSysStatus{}).GetID()], 4, "only at the start and while the autopilot reboots")
			require.Less(t, requestCounts[(&common.MessageGpsRawInt{}).GetID()], 15, "unanswered requests back off")
		})
	}
}

func TestSigningWorksWithoutAClockAndRejectsOtherKeys(t *testing.T) {
	key := frame.NewV2Key([]byte("key"))
	autopilot := &mockAutopilot{heartbeat: *makeCopterHeartbeat(3)}
	require.Equal(t, "low battery", autopilot.startFixture(t, key, key).GetHandOverReason())
	require.Zero(t, autopilot.rejectedCount)

	for _, otherKey := range []*frame.V2Key{nil, frame.NewV2Key([]byte("other"))} {
		f := (&mockAutopilot{heartbeat: *makeCopterHeartbeat(3)}).startFixture(t, otherKey, key)
		require.False(t, f.GetFix().Valid)
		require.Regexp(t, "no heartbeat.*signature.*signing_key_file", f.GetFault())
	}
}

func TestReplayedFrameIsRejected(t *testing.T) {
	var s signer
	require.True(t, s.acceptTimestamp(&frame.V2Frame{SystemID: 1, SignatureTimestamp: 9}))
	require.False(t, s.acceptTimestamp(&frame.V2Frame{SystemID: 1, SignatureTimestamp: 9}))
	require.True(t, s.acceptTimestamp(&frame.V2Frame{SystemID: 2, SignatureTimestamp: 5}))
	require.EqualValues(t, 10, s.takeTimestamp())
}

func TestSigningKeyFileHoldsAPassphraseOrAKey(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "key"), sha256.Sum256([]byte("secret words"))
	for _, content := range []string{"secret words\r\n", hex.EncodeToString(expected[:]) + "\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		keys, err := ReadSigningKeys(path)
		require.NoError(t, err)
		require.EqualValues(t, expected, *keys[0])
	}
	require.NoError(t, os.WriteFile(path, []byte("\n"), 0o600))
	_, err := ReadSigningKeys(path)
	require.ErrorContains(t, err, "is empty")
}

func TestMissingSerialDeviceIsAFault(t *testing.T) {
	path := filepath.Join(t.TempDir(), "absent")
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(testOrigin)
		f.runConnection(t, gomavlib.EndpointSerial{Device: path, Baud: 57600}, nil, 2*staleTimeout)
		require.Contains(t, f.GetFault(), path+": no such file")
	})
}

func TestGroundStationWithALaterClockDoesNotSilenceTheAutopilot(t *testing.T) {
	key := frame.NewV2Key([]byte("key"))
	autopilot := &mockAutopilot{heartbeat: *makeCopterHeartbeat(3), groundStationLead: 1 << 30}
	require.Equal(t, "low battery", autopilot.startFixture(t, key, key).GetHandOverReason())
}

func TestPassphraseAlsoGivesTheKeyOfQGroundControl(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte("secret words\n"), 0o600))
	keys, err := ReadSigningKeys(path)
	require.NoError(t, err)
	require.Equal(t, "a691d12a1899f742fee26bcb0156b6de684b383cd5ae5f55308b5ad61471dadc", hex.EncodeToString(keys[1][:]))
}

func TestFaultNamesATimestampThatWentBack(t *testing.T) {
	key := frame.NewV2Key([]byte("key"))
	autopilot := &mockAutopilot{heartbeat: *makeCopterHeartbeat(3), resetsTimestamp: true}
	require.Regexp(t, "timestamp.*restart this service", autopilot.startFixture(t, key, key).GetFault())
}
