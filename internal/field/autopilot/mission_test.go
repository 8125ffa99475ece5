package autopilot

import (
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// collectRequests runs f for duration with a connected autopilot that answers nothing.
func (f *fixture) collectRequests(duration time.Duration) (requests []message.Message) {
	for end := f.now + duration; f.now < end; f.now += 100 * time.Millisecond {
		f.receiveMessages(makeCopterHeartbeat(3))
		request := f.takeMissionRequest()
		if request != nil {
			requests = append(requests, request)
		}
	}
	return requests
}

// PX4 answers a request from outside the transfer with a critical warning to the pilot.
func TestDownloadOfAGroundStationIsOnlyObserved(t *testing.T) {
	f := newFixture(testOrigin)
	f.collectRequests(20 * time.Second)
	f.receiveMessages(&common.MessageMissionCount{TargetSystem: 255, TargetComponent: 190, Count: 1})
	require.Empty(t, f.collectRequests(5*time.Second))
	f.receiveMessages(makeWaypoint(geo.Point{Y: 100}))
	require.Empty(t, f.collectRequests(5*time.Second))
	require.True(t, f.mission.items[0].hasPosition)
}

// PX4 ignores the pilot's mission commands during a download.
func TestOnlyAMissionWithoutAnIDIsDownloadedAgain(t *testing.T) {
	for missionID, isRepeated := range map[uint32]bool{0: true, 7: false} {
		f := newFixture(testOrigin)
		f.receiveMessages(makeCopterHeartbeat(3), &common.MessageMissionCurrent{MissionId: missionID},
			&common.MessageMissionCount{TargetSystem: 1, Count: 1}, makeWaypoint(geo.Point{Y: 100}))
		require.IsType(t, &common.MessageMissionAck{}, f.takeMissionRequest())
		require.Equal(t, isRepeated, len(f.collectRequests(2*missionRefreshInterval)) > 0, "mission ID %d", missionID)
	}
}

func TestAbandonedDownloadIsCancelledAndRepeatedLater(t *testing.T) {
	f := newFixture(testOrigin)
	f.receiveMessages(makeCopterHeartbeat(3), &common.MessageMissionCurrent{MissionId: 7}, &common.MessageMissionCount{TargetSystem: 1, Count: 1})
	requests := f.collectRequests(missionRefreshInterval)
	require.Len(t, requests, maxRequestCount+1)
	require.Equal(t, &common.MessageMissionAck{TargetSystem: 1, TargetComponent: 1, Type: common.MAV_MISSION_OPERATION_CANCELLED}, requests[maxRequestCount])
	require.IsType(t, &common.MessageMissionRequestList{}, f.collectRequests(missionRefreshInterval)[0])
}

func TestPlanSkipsARegionOfInterestAndEndsAtAScriptedManeuver(t *testing.T) {
	f := newFixture(testOrigin)
	items := []*common.MessageMissionItemInt{
		makeWaypoint(geo.Point{X: 900}), makeWaypoint(geo.Point{Y: 100}), {Command: commandScriptTime}, makeWaypoint(geo.Point{Y: 200}),
	}
	items[0].Command = common.MAV_CMD_NAV_ROI
	f.startMission(items)
	plan := f.AppendPlan(nil, time.Minute)
	require.Len(t, plan, 1)
	require.InDelta(t, 100, plan[0].Position.Y, 1)
}
