package service

import (
	"iter"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

// recordingLoop only collects the posted functions.
type recordingLoop struct {
	Loop
	posted []func()
}

func (l *recordingLoop) Post(function func()) { l.posted = append(l.posted, function) }

// oneKeyLedger has the key "stored", after which ReadKeys yields err unless that is nil.
type oneKeyLedger struct {
	Jobs
	err error
}

func (l oneKeyLedger) ReadKeys() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if yield("stored", nil) && l.err != nil {
			yield("", l.err)
		}
	}
}

func TestOnlyTheRefusalOfAPossiblyKnownKeyWaitsForTheLoop(t *testing.T) {
	for _, readErr := range []error{nil, store.ErrUnreadable} {
		synctest.Test(t, func(t *testing.T) {
			loop := &recordingLoop{}
			handheld := &Handheld{}
			handheld.service, handheld.member = &Service{config: Config{Loop: loop}}, Member{Jobs: oneKeyLedger{err: readErr}}
			handheld.Submitter = &Submitter{component: component{handheld, handheld.service, &handheld.member}}
			needsLoop := func(key string) bool {
				postedCount := len(loop.posted)
				User{Handheld: handheld}.isKeyKnown(JobRequest{Request: job.Request{IdempotencyKey: key}})
				return len(loop.posted) > postedCount
			}
			handheld.Submitter.loadKeys()
			assert.True(t, needsLoop("new"), "before the keys are loaded")
			loop.posted[0]()
			synctest.Wait()
			assert.True(t, needsLoop("stored"))
			assert.Equal(t, readErr != nil, needsLoop("new"))
		})
	}
}
