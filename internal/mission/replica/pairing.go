package replica

import (
	"time"

	"github.com/vuhara/swarmnet/internal/mission/event"
)

// AddPairing stores the event.KindPairing of a phone of this handheld, unless the replica has it.
func (r *Replica) AddPairing(callsign string, pairedAt time.Time) {
	pairing := event.NewPairing(r.config.GetRoster().GetContact(r.self), callsign, pairedAt)
	r.Import([]*event.Record{{Event: pairing, ReceivedAt: r.getWallTime()}}, nil)
}

// ObservePairings calls observer with each stored or later pairing of this handheld, including those of a lost disk.
func (r *Replica) ObservePairings(observer func(*event.Record)) {
	r.onPairing = observer
	template := event.Event{Kind: event.KindPairing, Key: r.self.String()}
	var pairings []*storedEvent
	r.enqueue(input{
		apply: func(t *transaction) { pairings = t.listLinked(template.GetTopic()) },
		done: func() {
			for _, stored := range pairings {
				if stored.GetAuthor() == r.self {
					observer(stored.Record)
				}
			}
		},
	})
}

// handlePairing takes each new event. The command posts get a new pairing after its write, instead of in the next round.
func (r *Replica) handlePairing(step *input) {
	if step.record.Kind != event.KindPairing || step.record.GetAuthor() != r.self {
		return
	}
	if step.peer == 0 {
		for _, post := range r.config.GetRoster().ListCommandPosts() {
			r.schedule(post, idleInterval)
		}
	}
	if r.onPairing != nil {
		r.onPairing(step.record)
	}
}
