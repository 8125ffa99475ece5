package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// startNarrowAllHandsFixture runs a ladder with a mesh of 500 kbit/s and one handheld at each end. absentCount more are switched off.
func startNarrowAllHandsFixture(t *testing.T, absentCount int) *fixture {
	layout := Ladder{ColumnCount: 3, SpacingM: 1000, HandheldCells: append([]int{0, 1}, make([]int, absentCount)...), ComputeFactor: 1}
	parsed, err := scenario.Parse(layout.FormatScenario())
	require.NoError(t, err)
	parsed.Radio.Drone.RateMbit = 0.5
	f := startFixture(t, Config{Scenario: parsed})
	for index := range absentCount {
		f.Kill(mesh.HandheldID(2 + index))
	}
	f.Run(5 * time.Second)
	return f
}

func (f *fixture) sendToAllHands(body string, isUrgent bool) *history.Message {
	return f.SendMessage(sender, message.Request{Content: message.Content{Channel: message.AllHands, Body: []byte(body), Urgent: isUrgent}})
}

func TestMaydayPassesABacklogOfAllHandsMessagesToANewDroneOnANarrowMesh(t *testing.T) {
	t.Parallel()
	f := startNarrowAllHandsFixture(t, 20)
	for number := range 300 {
		f.sendToAllHands(fmt.Sprintf("%02000d", number), false)
	}
	f.Run(2 * time.Minute)
	for _, drone := range f.drones[2:] {
		f.Restart(scenario.DiskEmpty, drone.id)
	}
	f.Run(3 * time.Second)
	require.Less(t, f.drones[5].drone.AllHands.GetEntryCount(), 300, "the catch-up has already ended")
	mayday := f.sendToAllHands("mayday", true)
	require.True(t, f.RunUntil(time.Second, func() bool {
		return mayday.AcknowledgedAt != history.Never && mayday.GetDeliveryTime(recipient) != history.Never
	}))
	start := f.Now()
	require.True(t, f.RunUntil(time.Minute, func() bool { return f.drones[5].drone.AllHands.GetEntryCount() == 301 }))
	counters := f.GetCounters()
	t.Log("caught up after", f.Now()-start, "with", counters["all_hands_forwards"], "forwards for", counters["all_hands_entries"], "entries")
}
