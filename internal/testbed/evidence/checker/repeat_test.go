package checker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

func TestRepeatMustNameAMaydayOfItsSenderAndRecipient(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		modify         func(r *run, repeat *history.Event)
	}{
		{"valid", "", func(*run, *history.Event) {}},
		{"unknown original", "is no mayday", func(_ *run, repeat *history.Event) { repeat.RepeatOf = "m9" }},
		{"ordinary original", "is no mayday", func(_ *run, repeat *history.Event) { repeat.RepeatOf = "m1" }},
		{"other sender", "is no mayday", func(_ *run, repeat *history.Event) { repeat.Sender = thirdHandheld }},
		{"other recipient", "is no mayday", func(_ *run, repeat *history.Event) { repeat.Handheld = thirdHandheld }},
		{"lost original", "never delivered", func(r *run, _ *history.Event) { r.removeEvents("m2", history.MessageDelivered) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newCorrectRun()
			r.getEvent(history.MessageSubmitted, "m2").Mayday = true
			repeat := history.Event{Kind: history.MessageDelivered, Handheld: recipient, Time: 3 * history.Second, Message: "repeat", Sender: sender, RepeatOf: "m2"}
			test.modify(r, &repeat)
			r.events = append(r.events, repeat)
			violations := r.checkHistory()
			if test.expected == "" {
				require.Empty(t, violations)
				return
			}
			require.Len(t, violations, 1)
			require.Contains(t, violations[0].Detail, test.expected)
		})
	}
}
