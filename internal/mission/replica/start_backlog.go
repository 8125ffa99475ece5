package replica

import "time"

// backlogTimeout bounds how long a stalled disk delays the first comparison after a start.
const backlogTimeout = 10 * time.Second

// writeStartBacklog writes the events that the previous run has left in the inbox, because a set has only written events.
// A comparison without them would end a peer's catch-up too early, and the next one is a round later.
func (r *Replica) writeStartBacklog() {
	finish := func() { r.sets.hasStartBacklog = false }
	r.sets.hasStartBacklog = true
	r.config.After(0, func() { // the inbox has been replayed
		r.enqueue(input{done: func() { r.Flush(func(error) { finish() }) }}) // after a failed write, the log works from memory
	})
	r.config.After(backlogTimeout, finish)
}
