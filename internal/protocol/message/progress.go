package message

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/store"
)

// The protocol acts on a receipt or an acknowledgement at once. A status shows it only after its sync, so that no
// restart takes back what a client has seen.

// unsyncedProgress is the state of a message whose progress is ahead of the disk.
type unsyncedProgress struct {
	synced  progress
	isDirty bool // no write has the latest change
}

func (p *progress) cloneProgress() progress {
	cloned := *p
	cloned.delivered = slices.Clone(p.delivered)
	return cloned
}

// beginChange precedes each change to the progress of a message that is on the disk.
func (b *outbox) beginChange(m *outgoing) {
	if m.unsynced == nil {
		m.unsynced = &unsyncedProgress{synced: m.cloneProgress()}
	}
	m.unsynced.isDirty = true
	if index, isListed := slices.BinarySearch(b.unsaved, m.id.Sequence); !isListed && m.state == Queued {
		b.unsaved = slices.Insert(b.unsaved, index, m.id.Sequence)
	}
}

// saveEarlierProgress precedes each write of the progress of m, whose state may rest on the receipts of a Queued
// predecessor. The store syncs in order, so no status shows m as Stored before those receipts.
func (b *outbox) saveEarlierProgress(m *outgoing) {
	for len(b.unsaved) > 0 && b.unsaved[0] <= m.id.Sequence {
		earlier := b.open.Get(b.unsaved[0])
		b.unsaved = b.unsaved[1:]
		if earlier != nil && earlier != m {
			b.saveProgress(earlier)
		}
	}
}

func (m *outgoing) getSyncedProgress() *progress {
	if m.unsynced != nil {
		return &m.unsynced.synced
	}
	return &m.progress
}

// canDelaySync lets the progress of an ordinary message wait for another write's sync while the processor is congested.
func (b *outbox) canDelaySync(m *outgoing) bool { return !m.Urgent && b.GetSustainedLag() > maxLag/4 }

// saveProgress writes the changes to an open message.
func (b *outbox) saveProgress(m *outgoing) {
	if m.unsynced == nil || !m.unsynced.isDirty || m.state.IsFinal() {
		return
	}
	b.saveEarlierProgress(m)
	written := m.cloneProgress()
	m.hasProgressRecord, m.unsynced.isDirty = true, false
	m.progressWriteCount++
	b.store.Write(func(err error) {
		m.progressWriteCount--
		if err != nil {
			m.unsynced.isDirty = true
			b.scheduleRetry(func() { b.saveProgress(m) })
			return
		}
		isNewState := written.state != m.unsynced.synced.state
		m.unsynced.synced = written
		if !m.unsynced.isDirty && m.progressWriteCount == 0 {
			m.unsynced = nil
		}
		if isNewState {
			b.notifyObservers(m)
		}
	}, store.Operation{Key: formatKey(progressPrefix, m.id.Sequence), Value: m.encodeProgress(), IsUrgent: m.Urgent, UseReserve: m.isContentLost, IsLazy: b.canDelaySync(m)})
}

// scheduleRetry calls retry after a read or a write has failed.
func (b *outbox) scheduleRetry(retry func()) {
	b.timers.ScheduleAfter(&timer.Timer{Fire: retry}, storeRetryDelay)
}

// retireMessage takes a finished message out of the quotas. It leaves memory once the archive has it.
func (b *outbox) retireMessage(m *outgoing) {
	b.saveEarlierProgress(m)
	b.open.Delete(m.id.Sequence)
	b.chargeQuota(m, -1)
	b.finished.Set(m.id.Sequence, m)
	b.archiveMessage(m)
}

func (b *outbox) archiveMessage(m *outgoing) {
	operations := []store.Operation{{Key: formatKey(sentPrefix, m.id.Sequence), Value: m.encode(), Archive: true, UseReserve: true, IsLazy: b.canDelaySync(m)}}
	if m.hasProgressRecord {
		operations = append(operations, store.Operation{Key: formatKey(progressPrefix, m.id.Sequence), Delete: true})
	}
	b.store.Write(func(err error) {
		if err != nil {
			b.scheduleRetry(func() { b.archiveMessage(m) })
			return
		}
		b.finished.Delete(m.id.Sequence)
		if m.unsynced != nil {
			m.unsynced = nil
			b.notifyObservers(m)
		}
	}, operations...)
}

// notifyObservers reports the new state of m, unless deferred recipients or its repeat keep it Queued.
func (b *outbox) notifyObservers(m *outgoing) {
	if status := b.getStatus(m); status.State != Queued || m.getSyncedProgress().state == Queued {
		for _, observer := range b.observers {
			observer(status)
		}
	}
	b.notifyOriginal(m)
}
