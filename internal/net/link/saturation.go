package link

import (
	"time"
)

// Handhelds are hidden from each other, and their drone defers to all of them. On a saturated access channel it therefore
// answers late, and the probes and retries that follow would keep the channel saturated. See journal/access-airtime.md.
var (
	saturationHold    = wait{0.7, 0.9, 1500 * time.Millisecond}
	saturationTimeout = wait{0.6, 0.9, 700 * time.Millisecond}
)

// uploadBusyShare is the part of an access channel that uploads may fill without delaying messages.
const uploadBusyShare = 0.2

// getMessageBusyShare returns mesh.Link.BusyShare.
func (b *burstTransport) getMessageBusyShare() float64 {
	if b.radio.kind != InterfaceAccess {
		return b.radio.contention.busyShare
	}
	return max(b.radio.contention.busyShare-uploadBusyShare, 0)
}

// getSaturationWait returns the present value of w on an access link, and otherwise 0.
func (b *burstTransport) getSaturationWait(w wait) time.Duration {
	if b.radio.kind != InterfaceAccess {
		return 0
	}
	return b.radio.contention.getWait(w)
}

// getHold returns for how long the link holds an ordinary datagram.
func (b *burstTransport) getHold() time.Duration {
	return b.radio.contention.getWait(b.policy.hold) + b.getSaturationWait(saturationHold)
}
