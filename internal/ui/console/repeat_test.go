package console

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// The sender raises a mayday, cancels it and raises another. Any last ones of these have a repeat, any last originals
// are lost with the sender, and it may restart before the second mayday. Whenever that has arrived, it stays open.
func TestLateOriginalsAndRepeatsDoNotEndALaterMayday(t *testing.T) {
	maydays := []client.Mayday{{Text: "first"}, {Cancel: true}, {Text: "second"}}
	for _, lastIncarnation := range []mesh.Incarnation{0, 1} {
		var originals, repeats []message.Delivery
		for index, mayday := range maydays {
			original := newDelivery(t, 1, uint64(2*index+1), mayday)
			original.SentAt = testTime.Add(time.Duration(index) * time.Minute)
			if index == len(maydays)-1 {
				original.ID.Sender.Incarnation = lastIncarnation
			}
			mayday.RepeatOf = original.ID.String()
			repeat := newDelivery(t, 1, original.ID.Sequence+1, mayday)
			repeat.ID.Sender.Incarnation, repeat.SentAt = 7, original.SentAt
			originals, repeats = append(originals, original), append(repeats, repeat)
		}
		orders := [][]message.Delivery{slices.Concat(originals, repeats[:1]), slices.Concat(originals, repeats[:2])}
		for firstRepeated := range maydays {
			for originalCount := range len(maydays) + 1 {
				for earlyCount := range min(firstRepeated, originalCount) + 1 {
					orders = append(orders, slices.Concat(originals[:earlyCount], repeats[firstRepeated:], originals[earlyCount:originalCount]))
				}
			}
		}
		for index, order := range orders {
			open := newThirdPost(t, order...).listIncidents("status=open")
			require.Len(t, open, 1, "order %d, incarnation %d", index, lastIncarnation)
			require.Contains(t, open[0].Text, "second", "order %d, incarnation %d", index, lastIncarnation)
		}
	}
}

func TestLateOriginalDoesNotReopenACancelledMayday(t *testing.T) {
	original := newDelivery(t, 1, 1, client.Mayday{})
	cancellation := newDelivery(t, 1, 3, client.Mayday{Cancel: true})
	repeats := []message.Delivery{
		newDelivery(t, 1, 2, client.Mayday{RepeatOf: original.ID.String()}), newDelivery(t, 1, 4, client.Mayday{Cancel: true, RepeatOf: cancellation.ID.String()}),
	}
	require.Equal(t, []string{"mayday h1 cancelled new"}, summarizeIncidents(newThirdPost(t, append(repeats, original)...).listIncidents("")))
}
