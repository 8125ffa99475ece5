package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// A driver starts a new peer at its slowest rate, and needs two frames for each step upward. Frames of 4 ms would spend
// several times a copy's airtime on that, so the links that will carry bulk first send small packets.
const (
	trainingPacketCount = 16
	// trainedLinkCount is the number of a drone's strongest links that are trained.
	trainedLinkCount = 4
	trainingInterval = time.Second
)

// trainRates trains each radio of a link between drones once, when the link is among the strongest.
func (b *burstTransport) trainRates() {
	b.trainingTime = b.local.now + trainingInterval
	if b.radio.kind != InterfaceMesh || !b.isUp || b.meter.signalRate == 0 || b.local.now-b.upTime < trainingInterval || b.countStrongerLinks() >= trainedLinkCount {
		return
	}
	b.discoverThird()
	for role, selected := range [...]lane{radio.RoleMesh: laneVoice, radio.RoleThird: laneThirdVoice} {
		if role == int(radio.RoleAccess) || b.isTrained[role] || selected.isThird() && !b.third.isUsable {
			continue
		}
		b.isTrained[role] = true
		b.local.countEvent("link_trainings")
		for range trainingPacketCount {
			b.sendBarePacket(0, selected)
		}
	}
}

func (b *burstTransport) countStrongerLinks() (count int) {
	for _, n := range b.local.table.up {
		if other, isShared := n.transport.(*burstTransport); isShared && n.radio == b.radio && other.meter.signalDBm > b.meter.signalDBm {
			count++
		}
	}
	return count
}
