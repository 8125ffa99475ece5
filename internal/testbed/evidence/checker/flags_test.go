package checker_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// moveDelivery replaces the delivery of the message id with one at the time seconds.
func moveDelivery(r *run, id string, seconds history.Micros, flag string, mayBeRepeat bool) {
	moved := r.repeatEvent(history.MessageDelivered, id, seconds*history.Second)
	moved.Flag, moved.MayBeRepeat = flag, mayBeRepeat
	r.removeEvents(id, history.MessageDelivered)
}

// The recipient loses its disk at 40 s.
func TestLostDiskAloneExcusesNoFlagAndNoOrder(t *testing.T) {
	for name, test := range map[string]struct {
		detail string // empty for permitted behavior
		modify func(*run)
	}{
		"flagged repeat":                 {"", func(r *run) { r.repeatEvent(history.MessageDelivered, "m2", 41*history.Second).Flag = "maybe_repeat" }},
		"first delivery as maybe_repeat": {"no cause", func(r *run) { moveDelivery(r, "m2", 41, "maybe_repeat", false) }},
		"overtaken message as late":      {"", func(r *run) { moveDelivery(r, "m1", 41, "late", false) }},
		"latest message as late":         {"no cause", func(r *run) { moveDelivery(r, "m2", 41, "late", false) }},
		"early behind a lost entry":      {"", func(r *run) { moveDelivery(r, "m2", 80, "early", false) }},
		"early behind a listed entry": {"no cause", func(r *run) {
			moveDelivery(r, "m1", 41, "", false)
			moveDelivery(r, "m2", 80, "early", false)
		}},
		"was_early without an early entry":  {"without an early entry", func(r *run) { r.repeatEvent(history.MessageDelivered, "m2", 41*history.Second).WasEarly = true }},
		"labelled behind the lost list":     {"", func(r *run) { moveDelivery(r, "m1", 41, "", true) }},
		"not labelled behind the lost list": {"after the later message", func(r *run) { moveDelivery(r, "m1", 41, "", false) }},
		"labelled repeats in reverse": {"after the later message", func(r *run) {
			r.repeatEvent(history.MessageDelivered, "m2", 41*history.Second).MayBeRepeat = true
			r.repeatEvent(history.MessageDelivered, "m1", 42*history.Second).MayBeRepeat = true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCorrectRun()
			r.crashHandheld(r.getEvent(history.MessageDelivered, "m2").Handheld, 40*history.Second, history.DiskEmpty)
			test.modify(r)
			violations := r.checkHistory()
			if test.detail == "" {
				assert.Empty(t, violations)
				return
			}
			require.Len(t, violations, 1)
			assert.Contains(t, violations[0].Detail, test.detail)
		})
	}
}
