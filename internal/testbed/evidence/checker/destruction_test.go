package checker_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

func TestLostMessageIsExcusedOnlyIfAllItsCopiesWereDestroyedYoung(t *testing.T) {
	const acknowledgedAt = 2*history.Second + 20*millisecond // of m2
	const young, old = acknowledgedAt + 3*history.Second, acknowledgedAt + 3*history.Second + 1
	type destruction struct {
		senderAt, holderAt, standbyAt history.Micros
		modify                        func(*run)
		isExcused                     bool
	}
	killDrone := func(r *run, drone mesh.NodeID, at history.Micros) {
		r.events = append(r.events, history.Event{Kind: history.Fault, FaultKind: history.FaultKill, Time: at, Drones: []mesh.NodeID{drone}})
	}
	addThirdCopy := func(r *run) { r.addRecord(otherDrone, 3*history.Second, audit.Event{Kind: audit.Synced, Item: "m2"}) }
	for name, c := range map[string]destruction{
		"all within 3 s":     {young, young, young, func(*run) {}, true},
		"sender after 3 s":   {old, young, young, func(*run) {}, false},
		"a holder after 3 s": {young, young, old, func(*run) {}, false},
		"empty disks": {young, young, young, func(r *run) {
			r.restartDrone(holder, 9*history.Second, history.DiskEmpty)
			r.crashHandheld(sender, 9*history.Second, history.DiskEmpty)
		}, true},
		"a holder keeps its disk":     {young, young, young, func(r *run) { r.restartDrone(holder, 9*history.Second, history.DiskSame) }, false},
		"the sender keeps its disk":   {young, young, young, func(r *run) { r.crashHandheld(sender, 9*history.Second, history.DiskSame) }, false},
		"a holder has a stale disk":   {young, young, young, func(r *run) { r.restartDrone(holder, 9*history.Second, history.DiskStale) }, false},
		"the sender has a stale disk": {young, young, young, func(r *run) { r.crashHandheld(sender, 9*history.Second, history.DiskStale) }, false},
		"a stale disk is emptied later": {young, young, young, func(r *run) {
			r.restartDrone(holder, 9*history.Second, history.DiskStale)
			killDrone(r, holder, 10*history.Second)
			r.restartDrone(holder, 11*history.Second, history.DiskEmpty)
		}, false},
		"a third holder survives": {young, young, young, addThirdCopy, false},
		"a surplus copy was deleted": {young, young, young, func(r *run) {
			addThirdCopy(r)
			r.addRecord(otherDrone, 4*history.Second, audit.Event{Kind: audit.Released, Item: "m2"})
		}, true},
		"one of two copies was deleted": {young, young, young, func(r *run) {
			r.addRecord(holder, 4*history.Second, audit.Event{Kind: audit.Released, Item: "m2"})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCorrectRun()
			r.removeEvents("m2", history.MessageDelivered)
			r.crashHandheld(sender, c.senderAt, "")
			killDrone(r, holder, c.holderAt)
			killDrone(r, standby, c.standbyAt)
			c.modify(r)
			counts, total := checker.CountViolations(r.checkHistory())
			assert.Equal(t, c.isExcused, total == 0)
			assert.Equal(t, total, counts[checker.P3])
		})
	}
}
