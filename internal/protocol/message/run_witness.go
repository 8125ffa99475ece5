package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// A handheld cannot tell an empty disk from its first start, or an old image from a crash. So it shows each run to the drones
// that it first meets, and they show it any other run whose counter is not lower. That orders the handheld's new messages after
// those of the lost disk, and tells its inbox that it may have had a message before. No delivery depends on an answer.
const (
	// witnessedRunPrefix precedes a handheld's ID on a drone. The value is the highest run that it has shown.
	witnessedRunPrefix = "m/j/"
	// runSyncKey has no content. Its sync follows that of the run's counter.
	runSyncKey = "m/v"
	// maxWitnessCount bounds the datagrams that one run costs.
	maxWitnessCount = 6
)

// runAnnouncer is the handheld's side.
type runAnnouncer struct {
	*port
	store      store.Store
	isSyncing  bool
	synced     mesh.Run
	witnesses  []mesh.NodeID // that have been shown synced
	answeredAt time.Duration // when the answers to the first announcement are due; mesh.Never before that
}

// announceRun is called in every tick. It shows only a synced counter, because a crash would otherwise look like a lost disk.
func (a *runAnnouncer) announceRun() {
	switch run := a.Run; {
	case a.isSyncing:
	case run != a.synced:
		a.isSyncing = true
		a.store.Write(func(err error) {
			a.isSyncing, a.synced, a.witnesses = false, run, nil
			if err != nil { // this run goes without witnesses
				a.witnesses, a.answeredAt = make([]mesh.NodeID, maxWitnessCount), a.Clock.Now()
			}
		}, store.Operation{Key: runSyncKey, Value: beginRecord(), UseReserve: true, SyncNow: true})
	case len(a.witnesses) < maxWitnessCount && run != mesh.Run{}:
		for _, drone := range a.network.ListLinkedDrones() {
			if len(a.witnesses) < maxWitnessCount && !slices.Contains(a.witnesses, drone) {
				link, _ := a.network.GetLink(drone)
				a.witnesses, a.answeredAt = append(a.witnesses, drone), min(a.answeredAt, a.Clock.Now()+link.Timeout)
				a.sendDatagram(drone, false, a.beginDatagram(kindRun).Run(run))
			}
		}
	}
}

// isRunSettled reports whether a message that is sealed now has the counter to which the nearby drones raise it.
func (a *runAnnouncer) isRunSettled() bool {
	return a.Run == mesh.Run{} || a.Clock.Now() >= a.answeredAt
}

// handleRun records the run of a handheld, unless this drone knows of another that it does not follow.
func (c *Custodian) handleRun(origin mesh.Peer, reader *wire.Reader) {
	shown := reader.Run()
	switch {
	case reader.Err() != nil || !origin.ID.IsHandheld():
	case shown.Counter > c.getWitnessedRun(origin.ID).Counter:
		c.marks.store.Write(nil, store.Operation{Key: formatKey(witnessedRunPrefix, uint64(origin.ID)), Value: beginRecord().Run(shown)})
	default:
		c.showWitnessedRun(origin)
	}
}

// getWitnessedRun returns the zero run if there is no readable record.
func (c *Custodian) getWitnessedRun(handheld mesh.NodeID) mesh.Run {
	value, _ := c.marks.store.Get(formatKey(witnessedRunPrefix, uint64(handheld)))
	return openRecord(value).Run()
}

// showWitnessedRun tells handheld of the run that this drone has recorded, unless that is its present one.
func (c *Custodian) showWitnessedRun(handheld mesh.Peer) {
	if run := c.getWitnessedRun(handheld.ID); run.Counter > 0 && run.Nonce != uint64(handheld.Incarnation) {
		c.sendDatagram(handheld.ID, true, c.beginDatagram(kindRun).Run(run))
	}
}
