package mesh

import "cmp"

// Run identifies one start of a handheld, and orders it among the other starts of that handheld without a clock.
//
// Counter is kept on the disk and rises at each start. A restored or empty disk repeats a counter, so Nonce tells such
// runs apart, and Environment.RaiseRun moves the counter past any that a peer still has. The zero Run precedes all others.
type Run struct {
	Counter uint64
	Nonce   uint64 // random
}

// Compare orders runs by Counter, and then by Nonce.
func (r Run) Compare(other Run) int {
	return cmp.Or(cmp.Compare(r.Counter, other.Counter), cmp.Compare(r.Nonce, other.Nonce))
}

// MaxRunCounter is the highest Run.Counter that a peer may show. It leaves the counter room to rise without overflow.
const MaxRunCounter = 1 << 62

// RaiseRun takes a run of this node that a peer has shown. If shown is another run whose counter is not below that of e.Run,
// it raises e.Run past shown and returns true. The caller then publishes again whatever it has stamped with the earlier e.Run.
func (e *Environment) RaiseRun(shown Run) bool {
	if shown == e.Run || shown.Counter < e.Run.Counter || shown.Counter > MaxRunCounter {
		return false
	}
	e.Run.Counter = shown.Counter + 1
	if e.SaveRun != nil {
		e.SaveRun()
	}
	return true
}
