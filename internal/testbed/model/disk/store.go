package disk

import (
	"time"

	"github.com/vuhara/swarmnet/internal/store"
)

// Timeline is the event loop of a wrapped store.
type Timeline struct {
	// GetNow returns the time on the model's clock.
	GetNow func() time.Duration
	After  func(delay time.Duration, callback func())
}

// WrapStore gives a handheld that shares its store with others the timing of a disk of its own. A write is
// reported when both base and a group commit on model have synced it. The model is charged whole blocks
// for each commit, but no compaction.
func WrapStore(base store.Store, model *Model, timeline Timeline) store.Store {
	return &delayedStore{Store: base, model: model, timeline: timeline}
}

type delayedStore struct {
	store.Store
	model    *Model
	timeline Timeline
	// unreported holds the writes with a callback in order, and uncommitted those that wait for the next commit.
	unreported, uncommitted []*delayedWrite
	uncommittedBytes        int64
	isCommitting            bool
}

type delayedWrite struct {
	done                        func(error)
	err                         error
	isBaseSynced, isModelSynced bool
}

func (s *delayedStore) Write(done func(error), operations ...store.Operation) {
	write, startsSync := &delayedWrite{done: done}, done != nil
	for _, operation := range operations {
		s.uncommittedBytes += int64(len(operation.Key) + len(operation.Value))
		startsSync = startsSync || operation.StartsSync || operation.SyncNow
	}
	if done == nil {
		s.Store.Write(nil, operations...)
	} else {
		s.unreported = append(s.unreported, write)
		s.Store.Write(func(err error) {
			write.err, write.isBaseSynced = err, true
			s.reportWrites()
		}, operations...)
	}
	if !startsSync {
		return
	}
	s.uncommitted = append(s.uncommitted, write)
	if !s.isCommitting {
		s.isCommitting = true
		s.timeline.After(0, s.startCommit)
	}
}

func (s *delayedStore) startCommit() {
	s.isCommitting = len(s.uncommitted) > 0
	if !s.isCommitting {
		return
	}
	writes, now := s.uncommitted, s.timeline.GetNow()
	end := s.model.ScheduleSync(now, (s.uncommittedBytes/store.DefaultBlockBytes+1)*store.DefaultBlockBytes)
	s.uncommitted, s.uncommittedBytes = nil, 0
	s.timeline.After(end-now, func() {
		for _, write := range writes {
			write.isModelSynced = true
		}
		s.reportWrites()
		s.startCommit()
	})
}

func (s *delayedStore) reportWrites() {
	for len(s.unreported) > 0 && s.unreported[0].isBaseSynced && s.unreported[0].isModelSynced {
		write := s.unreported[0]
		s.unreported = s.unreported[1:]
		write.done(write.err)
	}
}
