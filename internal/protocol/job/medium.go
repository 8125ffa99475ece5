package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// mediumProfile holds the classes and times that depend on the kind of medium. On a shared channel each frame takes
// airtime from all neighbors, and only ClassUrgent leaves at once. See journal/few-frames-per-job.md.
type mediumProfile struct {
	// awaitedClass is that of a control message without which a job cannot advance, and deferrableClass that of a report or
	// a receipt that delays no result.
	awaitedClass, deferrableClass mesh.Class
	// maxHold is how long the link layer may keep a datagram of deferrableClass for another frame.
	maxHold time.Duration
	// minTimeout and minRelayedTimeout are the least results of port.getTimeout for a neighbor and for any other peer.
	minTimeout, minRelayedTimeout       time.Duration
	minRenewalInterval, minQueryTimeout time.Duration
	// startWindow is how long after a renewal's answer a drone may start work.
	startWindow time.Duration
	// maxBeaconSilence is more than two beacon intervals, and maxPartnerSilence more than one or than a lease renewal.
	maxBeaconSilence, maxPartnerSilence time.Duration
	// sharingCost is charged for work on the drone that did not take the upload, which needs further frames and a link that stays up.
	sharingCost time.Duration
}

var (
	dedicatedLinkProfile = mediumProfile{
		awaitedClass: mesh.ClassControl, deferrableClass: mesh.ClassUrgent, minTimeout: minTimeout, minRelayedTimeout: minTimeout,
		minRenewalInterval: minRenewalInterval, minQueryTimeout: minQueryTimeout, startWindow: maxLeaseDuration,
		maxBeaconSilence: 230 * time.Millisecond, maxPartnerSilence: 150 * time.Millisecond,
	}
	// Most jobs end within its first renewal interval, and so need one lease, which travels with the custody offer.
	sharedChannelProfile = mediumProfile{
		awaitedClass: mesh.ClassUrgent, deferrableClass: mesh.ClassControl, maxHold: 250 * time.Millisecond,
		minTimeout: 250 * time.Millisecond, minRelayedTimeout: 400 * time.Millisecond,
		minRenewalInterval: 500 * time.Millisecond, minQueryTimeout: 500 * time.Millisecond, startWindow: 1250 * time.Millisecond,
		maxBeaconSilence: 2500 * time.Millisecond, maxPartnerSilence: 600 * time.Millisecond, sharingCost: 120 * time.Millisecond,
	}
)

// getProfile returns the profile of the medium toward peer.
func (p *port) getProfile(peer mesh.NodeID) *mediumProfile {
	if p.transfers.IsShared(peer) {
		return &sharedChannelProfile
	}
	return &dedicatedLinkProfile
}
