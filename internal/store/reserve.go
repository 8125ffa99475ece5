package store

// reserves divides the bytes that are stored beyond one limit between the completion reserve and the urgent reserve.
//
// Invariant: a write of one kind never takes the bytes of the other kind's reserve.
type reserves struct {
	sizeBytes int64 // of each reserve
	// excessBytes are stored beyond the limit; the value is negative below it. completionBytes of them are in the completion
	// reserve, and the others in the urgent reserve.
	excessBytes, completionBytes int64
}

// setLevel precedes each admission. Freed bytes return to the urgent reserve first, unless chargeWrite has assigned them.
func (r *reserves) setLevel(limitBytes, usedBytes, sizeBytes int64) {
	r.excessBytes = usedBytes - limitBytes
	if r.sizeBytes == 0 { // no record says how an earlier run divided them, so maydays keep their half of the urgent reserve
		r.sizeBytes, r.completionBytes = sizeBytes, min(r.excessBytes-sizeBytes/2, sizeBytes)
	}
	r.completionBytes = max(0, min(r.completionBytes, r.excessBytes))
}

// admitsWrite reports whether next fits below the limit, or into a reserve that it may use.
func (r *reserves) admitsWrite(next *write) bool {
	excessBytes := r.excessBytes + next.growthBytes
	return next.growthBytes <= 0 || excessBytes <= 0 || r.fitsUrgentReserve(next) ||
		next.usesReserve && r.getCompletionBytes(next) <= r.sizeBytes && excessBytes <= 2*r.sizeBytes
}

// chargeWrite follows the admission of next.
func (r *reserves) chargeWrite(next *write) {
	if next.usesReserve && !r.fitsUrgentReserve(next) {
		r.completionBytes = r.getCompletionBytes(next)
	}
}

// getCompletionBytes returns the value of completionBytes after next, if that uses the completion reserve.
func (r *reserves) getCompletionBytes(next *write) int64 {
	return r.completionBytes + next.growthBytes + min(0, r.excessBytes)
}

func (r *reserves) fitsUrgentReserve(next *write) bool {
	usableBytes := r.sizeBytes
	switch {
	case next.urgentCount == 0 || next.growthBytes > next.urgentCount*(MaxUrgentBytes+urgentOverheadBytes):
		return false
	case next.leavesMaydayReserve:
		usableBytes -= r.sizeBytes / 2
	case next.isOwnText:
		usableBytes -= 3 * r.sizeBytes / 8
	case next.isIncoming:
		usableBytes -= r.sizeBytes / 4
	}
	return r.excessBytes-r.completionBytes+next.growthBytes <= usableBytes
}
