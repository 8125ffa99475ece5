package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	readInterval = 100 * time.Millisecond
	// A ferry stays ferryContact on each side. After its last fault it gets maxCrossingCount crossings.
	ferryContact     = 15 * time.Second
	maxCrossingCount = 6
)

// offerBacklog sends many messages at once, of any size, to one or several recipients, and often a mayday
// behind them.
func (t *trial) offerBacklog() {
	sender := t.drawHandheld()
	if !t.IsRunning(sender) {
		return
	}
	audiences := [][]mesh.NodeID{{t.drawHandheld()}, {t.drawHandheld()}, {t.drawHandheld(), t.drawHandheld()}}
	audiences = audiences[:1+t.random.IntN(len(audiences))]
	maxBytes := drawChoice(t.random, 100, 3000, message.MaxBodyBytes)
	for index := range 2 + t.random.IntN(min(60, 400_000/maxBytes)) {
		body := fmt.Appendf(nil, "%0*d", 1+t.random.IntN(maxBytes), index)
		t.SendMessage(sender, message.Request{Recipients: drawChoice(t.random, audiences...), Content: message.Content{Body: body}})
	}
	t.SendMessage(sender, message.Request{Recipients: audiences[0], Content: message.Content{Urgent: t.random.IntN(2) == 0}})
}

// offerAllHandsBurst interleaves direct and all-hands messages of every priority from one or several senders.
func (t *trial) offerAllHandsBurst() {
	senders := []mesh.NodeID{t.drawHandheld(), t.drawHandheld()}
	for index := range 2 + t.random.IntN(20) {
		body := fmt.Appendf(nil, "%0*d", 1+t.random.IntN(drawChoice(t.random, 100, message.MaxAllHandsBodyBytes)), index)
		request := message.Request{Content: message.Content{Channel: message.AllHands, Body: body, Urgent: t.random.IntN(3) == 0}}
		if t.random.IntN(3) == 0 {
			request.Channel, request.Recipients = "", []mesh.NodeID{t.drawHandheld()}
		}
		if sender := drawChoice(t.random, senders...); t.IsRunning(sender) {
			t.SendMessage(sender, request)
		}
	}
}

// switchHandheldOff keeps a handheld absent until the end of the last episode.
func (t *trial) switchHandheldOff() {
	t.setOffline(t.drawHandheld(), episodeCount*(maxFaultPeriod+RepairLimit))
}

// stallReader lets an inbox fill up, if it has a limit. It may outlast the episode.
func (t *trial) stallReader() {
	t.unreadUntil[t.drawHandheld()] = t.Now() + t.drawDuration(time.Second, 20*time.Second)
}

// readInboxes marks every inbox read, except those of stalled readers, and requires that nothing else is deleted.
func (t *trial) readInboxes() {
	for _, current := range t.handhelds {
		inbox := current.handheld.Messages
		evicted, last := inbox.GetInboxRange()
		if evicted > max(t.readCursors[current.id], inbox.GetReadCursor("")) {
			t.addError("%s deleted its inbox up to cursor %d, but only %d was read", current.id, evicted, inbox.GetReadCursor(""))
		}
		if t.IsRunning(current.id) && t.Now() >= t.unreadUntil[current.id] {
			t.readCursors[current.id] = max(t.readCursors[current.id], last)
			inbox.Acknowledge("", last)
		}
	}
	t.After(readInterval, t.readInboxes)
}

// ferryNavigator files a plan that leaves the swarm while its drone is the trial's ferry.
type ferryNavigator struct {
	geo.Navigator
	isFerry func() bool
}

func (n ferryNavigator) AppendPlan(waypoints []geo.Waypoint, horizon time.Duration) []geo.Waypoint {
	if !n.isFerry() || horizon < ferryContact {
		return n.Navigator.AppendPlan(waypoints, horizon)
	}
	return append(waypoints, geo.Waypoint{Position: geo.Point{X: 20_000}, DueIn: ferryContact})
}

func (t *trial) wrapNavigator(id mesh.NodeID, navigator geo.Navigator) geo.Navigator {
	return ferryNavigator{displacedNavigator{navigator, func() geo.Point { return t.positionErrors[id] }}, func() bool { return id == t.ferry }}
}

// runPermanentPartition splits the ladder at its second column for good. One drone of that column is in
// contact with either side in turn, and every message and receipt must cross on it.
func (t *trial) runPermanentPartition() []string {
	// A delayed datagram may revive the copy of a job, which no ferry would release.
	t.Run(maxDisorderDelay)
	if violations := t.CheckCompletion(); len(violations) > 0 {
		return violations
	}
	t.ferry, t.isDataLossDroneDown = mesh.DroneID(2), false
	isWest := func(id mesh.NodeID) bool {
		return id.IsDrone() && id < t.ferry || id.IsHandheld() && t.ladder.HandheldCells[id.Index()] == 0
	}
	t.logLine("the swarm is split for good, and %s is the ferry", t.ferry)
	t.counters["trial_fault_permanent_partition"]++
	isFerryWest := true
	nodes := slices.Concat(t.drones, t.handhelds)
	for crossing := 0; crossing < 2+maxCrossingCount; crossing, isFerryWest = crossing+1, !isFerryWest {
		isOnWestSide := func(id mesh.NodeID) bool { return isWest(id) || id == t.ferry && isFerryWest }
		clear(t.network.cutUntil)
		for _, a := range nodes {
			for _, b := range nodes {
				// The ferry is out of contact with both sides for a while, or routes would join them.
				if isOnWestSide(a.id) != isOnWestSide(b.id) {
					t.cutLink(a.id, b.id, time.Hour)
				} else if a.id == t.ferry || b.id == t.ferry {
					t.cutLink(a.id, b.id, 2*time.Second)
				}
			}
		}
		if crossing < 2 {
			t.disturbCrossing()
		} else if t.Settle(ferryContact) {
			return t.CheckCompletion()
		}
	}
	t.reportOpenWork()
	return t.CheckSafety()
}

// disturbCrossing offers messages for one contact of the ferry, under faults that lose no disk.
func (t *trial) disturbCrossing() {
	for t.faultsEndAt = t.Now() + ferryContact; t.Now() < t.faultsEndAt; {
		switch t.random.IntN(6) {
		case 0:
			t.crashNode(t.drawNode(), scenario.DiskSame)
		case 1:
			t.network.datagramDisorder = t.drawDisorder()
		default:
			sender := t.drawHandheld()
			if t.IsRunning(sender) {
				request := message.Request{Recipients: []mesh.NodeID{t.drawHandheld(), t.drawHandheld()}, Content: message.Content{Urgent: t.random.IntN(4) == 0}}
				if t.random.IntN(4) == 0 {
					request.Channel, request.Recipients = message.AllHands, nil
				}
				t.SendMessage(sender, request)
			}
		}
		t.Run(min(t.drawDuration(0, 2*time.Second), t.faultsEndAt-t.Now()))
	}
	t.Run(2 * mesh.TickInterval) // The last faults end.
}
