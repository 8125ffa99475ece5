package console

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// receiveCycles gives the replica of p, in one turn of its loop, cycleCount maydays of h1 with their cancellations, and then one of h2.
func (p *commandPost) receiveCycles(cycleCount int) (otherID message.ID) {
	defer p.lockState()()
	for index := range 2*cycleCount + 1 {
		e := event.Event{
			ID:   message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(1 + index/(2*cycleCount))}, Sequence: uint64(index + 1)},
			Kind: event.KindMayday, Clock: uint64(index + 1), Scopes: []event.Scope{event.All}, SentAt: testTime,
		}
		body, _ := json.Marshal(client.Mayday{Text: fmt.Sprint(index)})
		if otherID = e.ID; index%2 == 1 {
			e.Kind, e.Traits, e.Names, body = event.KindCancellation, event.Status, []message.ID{{Sender: e.ID.Sender, Sequence: uint64(index)}}, nil
		}
		content := message.Content{Body: body, Event: event.AppendRecord(nil, event.Sign(e, body, p.process), false)}
		p.inbox = append(p.inbox, message.Delivery{ID: e.ID, Content: content, Cursor: uint64(len(p.inbox) + 1), ReceivedAt: testTime})
		p.process.replica.Receive(getLastItem(p.inbox))
	}
	return otherID
}

func TestMaydayOvertakesTheBacklogOfALongHistory(t *testing.T) {
	const cycleCount = 700
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		var appliedIDs []message.ID
		post.applyChange(func() {
			post.process.replica.Subscribe(func(change replica.Change) { appliedIDs = append(appliedIDs, change.ID) })
		})
		otherID := post.receiveCycles(cycleCount)
		require.Len(m.t, appliedIDs, 2*cycleCount+1)
		require.Less(m.t, slices.Index(appliedIDs, otherID), 3*cycleCount/2)
		waitUntilIdle()
		m.restart(post)
		require.Len(m.t, post.listIncidents("status=open"), 1)
	})
}

func TestSightingsWithoutAJobAreFoldedApart(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		var id string
		for index := range 200 {
			id = post.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, ""))
		}
		related, err := post.ReadEvents(m.t.Context(), event.ParseIDs(id))
		require.NoError(m.t, err)
		require.Len(m.t, related, 1)
		post.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{IsWithdrawn: true})
		time.Sleep(time.Second)
		require.Zero(m.t, post.getAlerts("").OpenSurvivorCount)
	})
}

// BenchmarkCancelledMaydays measures a post that returns to 1,000 cancelled maydays of one person.
func BenchmarkCancelledMaydays(b *testing.B) {
	for b.Loop() {
		p := newHandheld(b, 0, newRoster())
		p.receiveCycles(1000)
		p.awaitWritten()
	}
}

// BenchmarkMaydayAfterCancelledOnes measures one further mayday at a post that has cycleCount cancelled ones of that person.
func BenchmarkMaydayAfterCancelledOnes(b *testing.B) {
	for _, cycleCount := range []int{1, 100, 1000} {
		b.Run(fmt.Sprint(cycleCount), func(b *testing.B) {
			p := newHandheld(b, 0, newRoster())
			p.receiveCycles(cycleCount)
			p.awaitWritten()
			for b.Loop() {
				p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
				require.NoError(b, p.log.Refresh(b.Context()))
			}
		})
	}
}
