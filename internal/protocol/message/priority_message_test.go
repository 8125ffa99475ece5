package message

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const priorityContentType = "application/finding"

func (s *swarm) sendFinding(senderIndex int, body string, recipientIndices ...int) ID {
	request := buildRequest(body, recipientIndices...)
	request.ContentType = priorityContentType
	return s.sendRequest(senderIndex, request)
}

func TestPriorityMessagePassesAClosedWindowInItsSendersOrder(t *testing.T) {
	s := newFloodedSwarm(t, congestedLoad)
	for index := range floodSenderCount {
		s.sendNumbered(index, floodSenderCount, 300)
	}
	s.Run(5 * time.Second)
	bodies, _ := s.sendNumbered(0, 1, 20)
	s.sendFinding(0, "finding", 1)
	s.Run(time.Second)
	require.Equal(t, append(bodies, "finding"), s.readBodies(1))
	require.Less(t, len(s.readBodies(floodSenderCount)), 1200, "the other streams still wait")
	s.pathLoad = 0
	s.waitUntilIdle()
	require.Zero(t, s.drones[0].queue.slots[slotPriority].usedCount+s.drones[0].queue.slots[slotPriority].waiting.Len()+s.drones[0].flow.usedCount)
}

func TestPriorityMessagePassesTheOrdinaryQueuesOfTheLinks(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.Filter = func(d harness.Datagram) bool { return d.Class == mesh.ClassUrgent }
	s.sendFinding(0, "finding", 1)
	s.Run(priorityBackupDelay / 2)
	require.Equal(t, []string{"finding"}, s.readBodies(1))
}

func TestFloodOfPriorityMessagesStarvesNeitherUrgentNorOrdinaryOnes(t *testing.T) {
	const duration = 10 * time.Second
	s, urgentBytes := newFloodedSwarm(t, congestedLoad), 0
	filter := s.Filter
	s.Filter = func(d harness.Datagram) bool {
		if d.Class == mesh.ClassUrgent && getKind(d) == kindDeliver {
			urgentBytes += len(d.Payload)
		}
		return filter(d)
	}
	for index := range 3000 {
		s.sendFinding(0, fmt.Sprint(index, strings.Repeat("x", 1000)), floodSenderCount)
	}
	s.Run(duration)
	require.LessOrEqual(t, float64(urgentBytes), 1.1*priorityBytesPerSecond*(duration+priorityBurstTime).Seconds())
	require.Less(t, len(s.readBodies(floodSenderCount)), 2000)
	s.sendText(1, "text", 2)
	s.Run(time.Second)
	require.Equal(t, []string{"text"}, s.readBodies(2))
}

func TestSenderDeliversAPriorityMessageToThePostWithoutItsDrone(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) {
		devices := identity.ListDevices(2, 3)
		devices[len(devices)-1].Role = identity.RoleCommandPost
		var err error
		s.mission, err = identity.GenerateMission(1, devices)
		require.NoError(t, err)
		s.Hold = testHold
	})
	s.waitForRun(0)
	flags, sender := byte(mesh.StatusIsCongested), s.handhelds[0].sender
	sender.network = advertisingNetwork{sender.network, &flags}
	var expected []string
	for _, delay := range []time.Duration{priorityBackupDelay, 3 * priorityBackupDelay} { // the second finding's first delivery is lost
		passedAt, finding := s.Now()+delay-time.Second/2, fmt.Sprint("finding ", delay)
		s.Filter = func(d harness.Datagram) bool { return getKind(d) != kindSubmit && s.Now() > passedAt }
		s.sendText(0, "text", 2)
		s.sendFinding(0, finding, 1, 2)
		s.RunUntil(delay+time.Second/2, func() bool { return slices.Contains(s.readBodies(2), finding) })
		expected = append(expected, "text", finding)
		require.Equal(t, expected, s.readBodies(2))
		s.Filter = nil
		s.waitUntilIdle()
	}
}
