package link

import (
	"crypto/cipher"
	"encoding/binary"
	"io"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// beaconJitter desynchronizes the nodes: an interval varies by this share in either direction.
	beaconJitter = 0.1
	// maxBeaconShare is the part of a link's control budget that beacons may use. Larger beacons are sent less often.
	maxBeaconShare = 0.6
	// A drone that has carried no data for idleTimeout sends its mesh beacons idleBeaconFactor times less
	// often. So do drones and handhelds on a shared channel, where a broadcast is slow. Access beacons are
	// already as rare as link prediction allows.
	idleTimeout, idleBeaconFactor = 10 * time.Second, 3
	// A handheld that hears more than denseDroneCount drones does so too, because each of them hears hundreds like it.
	denseDroneCount = 10
	// lateAnswerMemory is the time constant with which radioInterface.lateAnswerMargin decays.
	lateAnswerMemory   = 2 * time.Second
	enrollmentInterval = time.Second
	// linkedEnrollmentInterval applies on a shared mesh once a drone has a neighbor, which spreads the enrollment as a bulletin.
	linkedEnrollmentInterval = 10 * time.Second
	beaconCounterBytes       = 4
	// A beacon's status is the grant for a new flow (2), the sender's longest (1) and typical (1) stall,
	// and the time until its next beacon (1).
	beaconStatusBytes = 5
	// beaconIntervalUnit is the resolution of the interval that a beacon announces.
	beaconIntervalUnit = 25 * time.Millisecond
	maxBeaconInterval  = math.MaxUint8 * beaconIntervalUnit
)

// beaconWriter seals one radio's beacons under a random key that each handshake passes to the
// neighbor. The key changes at each start, and when one of those neighbors is revoked.
type beaconWriter struct {
	key                     [32]byte
	keyID                   uint32
	counter                 uint32 // of the latest beacon
	sealer                  cipher.AEAD
	recipients              map[mesh.NodeID]struct{} // of key
	latest                  []byte                   // counter, status and payload
	interval                time.Duration            // as configured
	bytesPerSecond          float64                  // airtime
	dueTime, enrollmentTime time.Duration
}

// beaconReader opens a neighbor's beacons, and accepts only increasing counters.
type beaconReader struct {
	opener      cipher.AEAD
	keyID       uint32
	counter     uint32        // highest seen
	delivered   uint32        // counter of the latest payload given to the Handler
	receiveTime time.Duration // of the latest broadcast
}

// needsNewKey is false while only members have the key, because a new one costs a handshake with every neighbor.
func (b *beaconWriter) needsNewKey(keyring *identity.Keyring) bool {
	for id := range b.recipients {
		if keyring.IsRevoked(id) {
			return true
		}
	}
	return b.sealer == nil
}

func (l *localNode) rotateBeaconKeys() error {
	for _, r := range l.interfaces {
		if r == nil || !r.beacon.needsNewKey(l.keyring) {
			continue
		}
		var random [36]byte
		if _, err := io.ReadFull(l.environment.Entropy, random[:]); err != nil {
			return err
		}
		r.beacon.key, r.beacon.keyID = [32]byte(random[:]), binary.LittleEndian.Uint32(random[32:])
		r.beacon.sealer, r.beacon.recipients = identity.NewPortableCipher(r.beacon.key), map[mesh.NodeID]struct{}{}
	}
	return nil
}

func (r *radioInterface) sendBeacon() {
	l, b := r.local, &r.beacon
	address := broadcastAddresses[r.kind]
	if l.now >= b.enrollmentTime && l.selector == nil {
		b.enrollmentTime = l.now + enrollmentInterval
		if r.kind == InterfaceMesh && r.hasCarrierSense && len(l.table.up) > 0 && l.table.up[0].Peer.ID.IsDrone() {
			b.enrollmentTime = l.now + linkedEnrollmentInterval
		}
		l.handshaker.sendBulletin(address, l.keyring.GetEnrollment(l.self))
	}
	b.counter++
	r.peakDelay.addSample(l.now, 0, peakDelayHalfLife)
	r.accessDelay.addSample(l.now, 0, accessDelayHalfLife)
	r.lateAnswerMargin -= time.Duration(float64(r.lateAnswerMargin) * min(1, b.interval.Seconds()/lateAnswerMemory.Seconds()))
	b.latest = append(appendRate(binary.LittleEndian.AppendUint32(b.latest[:0], b.counter), r.getSpareRate()), byte(r.getStall()/stallUnit),
		byte(min(l.environment.GetLag(), maxStall)/stallUnit), 0)
	headerLength := len(b.latest)
	b.latest = l.handler.AppendBeacon(b.latest, r.kind)
	if len(b.latest) > headerLength+MaxBeaconBytes {
		panic("link: AppendBeacon exceeded MaxBeaconBytes")
	}
	if l.selector != nil {
		r.sendUnicastBeacon(headerLength - 1)
		return
	}
	airBytes := beaconHeaderBytes + 2 + len(b.latest) - beaconCounterBytes + tagBytes + radio.PacketOverheadBytes
	interval := b.interval
	isIdle := l.now-l.dataTime > idleTimeout && !l.tuning.DisableIdleBeacons
	if r.kind == InterfaceMesh && l.isMeshFiltered {
		interval *= sharedMeshBeaconFactor
	} else if r.kind == InterfaceMesh && (isIdle || r.hasCarrierSense) || l.self.IsHandheld() && (r.hasCarrierSense || len(l.table.up) > denseDroneCount) {
		interval *= idleBeaconFactor
	}
	interval = min(max(interval, getAirtime(float64(airBytes), r.typicalLinkRate*linkControlShare*maxBeaconShare)), maxBeaconInterval)
	b.latest[headerLength-1] = byte((interval + beaconIntervalUnit - 1) / beaconIntervalUnit)

	packet := appendSenderHeader(l.packet[:0], packetMeshBeacon+byte(r.kind), l.self)
	packet = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(packet, b.keyID), b.counter)
	packet = append(binary.LittleEndian.AppendUint16(packet, encodeTimestamp(l.now)), b.latest[beaconCounterBytes:]...)
	packet = b.sealer.Seal(packet[:beaconHeaderBytes], l.makeNonce(b.counter), packet[beaconHeaderBytes:], packet[:beaconHeaderBytes])
	category := l.getDiscoveryCategory(r.kind)
	if r.kind == InterfaceMesh && l.isMeshFiltered {
		category = radio.CategoryVideo // behind the batches it would be late by seconds, and idle links would expire
	}
	l.radio.Send(address, packet, radio.Marking{Category: category, Kind: radio.KindBeacon, ControlBytes: len(packet)})
	r.chargeTransmission(airBytes, airBytes)
	r.otherRate.addBytes(l.now, airBytes)
	r.sampler.servedBytes += float64(airBytes)
	b.bytesPerSecond = float64(airBytes) / interval.Seconds()

	scale := 1 + beaconJitter*(2*l.environment.Random.Float64()-1)
	if b.counter == 1 {
		scale = l.environment.Random.Float64() // nodes that start together get independent phases
	}
	b.dueTime = l.now + time.Duration(float64(interval)*scale)
}

// recordData notes a datagram of class that was sent or received, and ends a long pause between beacons.
func (l *localNode) recordData(class mesh.Class) {
	if class == mesh.ClassControl {
		return
	}
	if r := l.interfaces[InterfaceMesh]; r != nil && l.now-l.dataTime > idleTimeout && !l.isMeshFiltered {
		r.beacon.dueTime = min(r.beacon.dueTime, l.now+r.beacon.interval)
	}
	l.dataTime = l.now
}

func (l *localNode) receiveBeacon(packet *radio.Packet) bool {
	data := packet.Data
	if len(data) < beaconHeaderBytes+2+tagBytes {
		return false
	}
	id := readSender(data)
	if r := l.getInterface(id); r == nil || data[0] != packetMeshBeacon+byte(r.kind) {
		return true // for another interface on a shared radio
	}
	if l.selector != nil {
		if l.selector.ObserveBeacon(id, packet.Source, packet.SignalDBm); !l.selector.IsSelected(id) {
			return true
		}
	}
	keyID, counter := binary.LittleEndian.Uint32(data[senderHeaderBytes:]), binary.LittleEndian.Uint32(data[senderHeaderBytes+4:])
	n := l.table.neighbors[id]
	if n == nil || n.session == nil || n.session.beacon.keyID != keyID {
		if l.admitMeshBeacon(id, packet) {
			l.handshaker.requestHandshake(id, packet.Source)
		}
		return true
	}
	n.addresses.recordAddress(l.now, packet.Source) // the copy from a second radio counts as a replay below
	b := &n.session.beacon
	if counter <= b.counter {
		return false
	}
	content, err := b.opener.Open(data[beaconHeaderBytes:beaconHeaderBytes], l.makeNonce(counter), data[beaconHeaderBytes:], data[:beaconHeaderBytes])
	if err != nil {
		return false
	}
	if !l.admitMeshBeacon(id, packet) {
		b.counter = counter
		return true
	}
	canRevive := n.isExpired && l.now-n.heardTime < revivalWindow
	n.recordPacket(packet, binary.LittleEndian.Uint16(content))
	if n.isUp && b.receiveTime >= n.upTime {
		n.recordLoss(counter-b.counter-1, beaconLossWeight)
	}
	b.counter, b.receiveTime = counter, l.now
	n.radio.otherRate.addBytes(l.now, getAirBytes(data))
	if !n.isUp {
		if canRevive || !n.isProbing { // a series of probes must pass through all addresses
			n.address = packet.Source
		}
		n.isExpired = false
		if !canRevive {
			n.startResuming()
			return true
		}
		l.table.setLinkUp(n)
	}
	n.deliverBeacon(counter, content[2:])
	return true
}

func (n *Neighbor) deliverBeacon(counter uint32, content []byte) {
	if b := &n.session.beacon; counter > b.delivered && len(content) >= beaconStatusBytes {
		b.delivered, n.beaconRenewalTime = counter, n.local.now
		reader := wire.NewReader(content)
		n.announcedGrant, n.stall, n.lag = readRate(reader), time.Duration(reader.Byte())*stallUnit, time.Duration(reader.Byte())*stallUnit
		n.beaconInterval = time.Duration(max(reader.Byte(), 1)) * beaconIntervalUnit
		n.local.handler.HandleBeacon(n, reader.Rest())
	}
}

// takeBeaconRequest reports whether the next packet must request a beacon. Unicasts alone keep a link up, and
// the position, status and routes of the neighbor's last broadcast would otherwise count as current for ever.
func (n *Neighbor) takeBeaconRequest() bool {
	now := n.local.now
	// The comparison with beaconInterval spares most packets the logarithms of getSilenceTimeout.
	if age := now - n.beaconRenewalTime; !n.isUp || age < 2*n.beaconInterval || age < n.getSilenceTimeout() {
		return false
	}
	n.beaconRenewalTime = now
	return true
}

// queueLatestBeacon spares a new neighbor the wait for the next broadcast.
func (n *Neighbor) queueLatestBeacon() {
	if latest := n.radio.beacon.latest; latest != nil && (n.local.selector == nil || n.local.now < n.radio.beacon.dueTime) { // or else a newer one follows
		d := newDatagram(mesh.ClassControl, nil, latest)
		d.isBeacon = true
		n.queues[mesh.ClassControl].pushDatagram(d)
		n.serveBy(n.local.now)
	}
}
