package allhands

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Every drone gets an entry, but its sender has the word of only two neighbors. So the drone that confirmed the entry asks a
// distant one whether it has synced it too, and passes the answer on. It repeats both steps until the sender returns the record.

// thirdCopyDelay spares the entries that are delivered soon. A mayday does not wait for it.
const thirdCopyDelay = time.Second

// thirdCopyHopCount is about the number of batches that the question, the answer and the echo wait for.
const thirdCopyHopCount = 10

// thirdCopyQuery is the state of those steps for one entry.
type thirdCopyQuery struct {
	partner   mesh.NodeID // that the confirmation named
	dueAt     time.Duration
	sentCount int
}

func (l *Log) startThirdCopyQuery(e *entry) {
	if l.findDistantDrone == nil {
		return
	}
	query := &thirdCopyQuery{partner: e.partner, dueAt: l.environment.Clock.Now()}
	if e.Priority != PriorityMayday {
		query.dueAt += thirdCopyDelay
	}
	l.thirdCopyQueries.Set(e.ID, query)
}

func (l *Log) sendThirdCopyQueries() {
	now := l.environment.Clock.Now()
	for id, query := range l.thirdCopyQueries.All() {
		if !l.entries.Has(id) {
			l.thirdCopyQueries.Delete(id)
		} else if now >= query.dueAt && l.hasSpareBudget() && !l.isWaveDeferred(l.entries.Get(id)) && l.network.IsReachable(id.Sender.ID) {
			if distant := l.findDistantDrone(query.partner); distant != 0 {
				l.sendRecord(distant, mesh.ClassMessage, &record{kind: kindThirdCopy, Entry: Entry{ID: id}})
				query.dueAt = now + l.environment.ComputeBackoff(minRetryInterval+thirdCopyHopCount*l.getHopDelay(), query.sentCount, maxPollInterval)
				query.sentCount++
			}
		}
	}
}

func (l *Log) handleThirdCopy(origin mesh.NodeID, r *record) {
	answer := &record{kind: kindThirdCopy, flags: flagConfirmation, Entry: Entry{ID: r.ID}}
	switch e := l.entries.Get(r.ID); {
	case origin == r.ID.Sender.ID:
		l.thirdCopyQueries.Delete(r.ID)
	case !origin.IsDrone() || e == nil || !e.isSynced:
	case !r.flags.has(flagConfirmation):
		l.sendRecord(origin, mesh.ClassMessage, answer)
	case l.thirdCopyQueries.Has(r.ID):
		l.sendRecord(r.ID.Sender.ID, mesh.ClassMessage, answer)
	}
}
