package route

import (
	"crypto/cipher"
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/access"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// On a shared channel, a flood over the links takes ten or more hops that each wait for a frame, but one broadcast is decoded by
// dozens of drones. A *wave* passes a datagram to all nodes by broadcasts. Each drone that receives it waits for a random time, and
// then repeats it on the mesh unless the copies that it has heard show that its surroundings have it. It also repeats it a few
// times to its handhelds. That needs neither links nor positions. The receivers have no session with the origin, so it signs the
// datagram. See journal/mayday-broadcast.md.
const (
	// The wait is up to relayDelayPerDrone for each drone that is heard, so few drones transmit before they hear the first of them.
	relayDelayPerDrone, minRelayWindow = time.Millisecond, 10 * time.Millisecond
	// A copy adds 1 to the coverage if it is at most strongMarginDB below the signal of a typical link and at least minStrongDBm,
	// and half as much for each halvingDB less. A drone repeats a wave unless its coverage has reached minCoverage.
	strongMarginDB, minStrongDBm, halvingDB, minCoverage = 4, -82, 6, 1.5
	// A node ignores a wave whose time differs from its wall clock by more than maxWaveClockError. The duplicate filter of
	// maxSeenWaves outlasts that, so only a node that has just restarted accepts a replay.
	maxWaveClockError, maxSeenWaves = 30 * time.Second, 4096
	// The waves of all origins together may have the rate at which a flood of waveCostBytes could, after a burst of maxWaveBurst.
	waveCostBytes, maxWaveBurst = 800, 12
	// After frugalWaveCount waves that come faster than one a second, a drone repeats a wave only below frugalCoverage, and twice to its cell.
	// It also waits frugalWindowFactor times as long, because its radio is then slow to transmit.
	frugalWaveCount, frugalCoverage, frugalWindowFactor = 4, 0.5, 4
	waveNonceBytes                                      = 12
	// waveDomain separates the signatures of waves from the others of a device.
	waveDomain = "swarmnet wave 1\n"
)

// A drone broadcasts to its handhelds once in each of the windows that end at cellWindowEnds after its first reception. They outlast
// the 250 ms in which a handheld changes its channel. All but the first have the full power, for weak and searching handhelds.
var cellWindowEnds = [...]time.Duration{30 * time.Millisecond, 110 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 390 * time.Millisecond}

var frugalWindowEnds = [...]time.Duration{100 * time.Millisecond, 400 * time.Millisecond}

// waveNonce is the start of the signature, and names a wave.
type waveNonce [waveNonceBytes]byte

// wave is a datagram that this drone has yet to relay.
type wave struct {
	packet   []byte // the nonce, and the sealed origin, sequence number, time, isLocal, protocol, payload and signature
	coverage float64
	isFrugal bool
	// relayTime is when the drone decides on its broadcast on the mesh, and then mesh.Never. cellTimes holds those to its handhelds.
	relayTime time.Duration
	cellTimes []time.Duration
}

// broadcaster receives waves. On a drone it also originates and relays them.
type broadcaster struct {
	forwarder *forwarder
	drone     *droneRole     // nil on a handheld
	server    *access.Server // nil unless a drone configures its access radio
	cipher    cipher.AEAD
	sequence  uint64
	seen      ordered.Map[waveNonce, struct{}]
	waiting   []*wave
	// The waves that this drone has seen are paid for until these times, at the highest rate and at one a second.
	paidTime, frugalTime time.Duration
}

func newBroadcaster(forwarder *forwarder, drone *droneRole, server *access.Server) *broadcaster {
	b := &broadcaster{forwarder: forwarder, drone: drone, server: server}
	forwarder.neighbors.layer.SetBroadcastHandler(b.handleBroadcast)
	return b
}

// getCipher spares the nodes that never see a wave its memory.
func (b *broadcaster) getCipher() cipher.AEAD {
	if b.cipher == nil {
		b.cipher = b.forwarder.sealer.keyring.NewRosterCipher()
	}
	return b.cipher
}

// Broadcast sends payload to nearly every other drone within about 100 ms, and to most handhelds, with or without a link. It returns
// false unless this is a drone on a shared channel, payload fits into one packet, and the swarm's waves are within their rate.
// The caller must repair losses.
func (b *broadcaster) Broadcast(protocol mesh.Protocol, payload []byte) bool {
	if b.drone == nil || b.paidTime-b.forwarder.environment.Clock.Now() > maxWaveBurst*b.getWaveInterval() {
		return false
	}
	packet := b.sealPacket(protocol, payload, false)
	if packet != nil {
		b.addWave(packet, 0) // it is repeated if too few others relay it
		b.transmitPacket(link.InterfaceMesh, packet)
	}
	return packet != nil
}

// BroadcastToCell is Broadcast for only the handhelds that have a link to this drone, most of which receive one of two transmissions.
func (b *broadcaster) BroadcastToCell(protocol mesh.Protocol, payload []byte) bool {
	packet := b.sealPacket(protocol, payload, true)
	if packet != nil {
		b.scheduleWave(&wave{packet: packet, isFrugal: true, relayTime: mesh.Never})
	}
	return packet != nil
}

// IsInCell reports whether the handheld id has a link of its own to this drone. A relayed one hears none of its broadcasts.
func (b *broadcaster) IsInCell(id mesh.NodeID) bool {
	return b.forwarder.neighbors.layer.GetNeighbor(id) != nil
}

// sealPacket returns nil unless this is a drone on a shared channel and payload fits into one packet.
func (b *broadcaster) sealPacket(protocol mesh.Protocol, payload []byte, isLocal bool) []byte {
	if b.drone == nil || !b.forwarder.neighbors.isShared {
		return nil
	}
	b.sequence++
	environment := b.forwarder.environment
	header := wire.Buffer(waveDomain).Peer(environment.Self).Uint(b.sequence).Int(environment.Clock.WallTime().Unix()).Bool(isLocal).Byte(byte(protocol))
	signed := append(header, payload...)
	content := signed[len(waveDomain):]
	if waveNonceBytes+len(content)+ed25519.SignatureSize+b.getCipher().Overhead() > link.MaxBroadcastBytes {
		return nil
	}
	signature := b.forwarder.sealer.keyring.Sign(signed)
	nonce := signature[:waveNonceBytes]
	return b.cipher.Seal(slices.Clone(nonce), nonce, append(content, signature...), nil)
}

// drawTime returns a random time between start and end from now.
func (b *broadcaster) drawTime(start, end time.Duration) time.Duration {
	environment := b.forwarder.environment
	return environment.Clock.Now() + start + time.Duration(environment.Random.Int64N(int64(end-start)))
}

func (b *broadcaster) addWave(packet []byte, coverage float64) {
	b.seen.Set(waveNonce(packet), struct{}{})
	b.seen.Trim(maxSeenWaves, nil)
	if b.drone == nil {
		return
	}
	now, window := b.forwarder.environment.Clock.Now(), max(minRelayWindow, relayDelayPerDrone*time.Duration(b.drone.topology.heardCount))
	isFrugal := b.frugalTime-now >= frugalWaveCount*time.Second-time.Second/2
	if isFrugal {
		window *= frugalWindowFactor
	}
	b.paidTime = max(b.paidTime, now) + b.getWaveInterval()
	b.frugalTime = min(max(b.frugalTime, now)+time.Second, now+(frugalWaveCount+1)*time.Second)
	b.scheduleWave(&wave{packet: slices.Clone(packet), coverage: coverage, isFrugal: isFrugal, relayTime: b.drawTime(0, window)})
}

func (b *broadcaster) getWaveInterval() time.Duration {
	return time.Duration(waveCostBytes / max(b.forwarder.neighbors.getFloodBytesPerSecond(), waveCostBytes) * float64(time.Second))
}

// scheduleWave draws the times of w's broadcasts to the cell.
func (b *broadcaster) scheduleWave(w *wave) {
	ends, start := cellWindowEnds[:], time.Duration(0)
	if w.isFrugal {
		ends = frugalWindowEnds[:]
	}
	for _, end := range ends {
		w.cellTimes, start = append(w.cellTimes, b.drawTime(start, end)), end
	}
	b.waiting = append(b.waiting, w)
	b.forwarder.environment.WakeBy(min(w.relayTime, w.cellTimes[0]))
}

func (b *broadcaster) transmitPacket(kind link.Interface, packet []byte) {
	b.forwarder.countEvent([...]string{link.InterfaceMesh: "route_mesh_broadcasts", link.InterfaceAccess: "route_cell_broadcasts"}[kind])
	b.forwarder.neighbors.layer.Broadcast(kind, packet)
}

// handleBroadcast implements link.BroadcastHandler.
func (b *broadcaster) handleBroadcast(kind link.Interface, data []byte, signalDBm float64) bool {
	if len(data) < waveNonceBytes {
		return false
	}
	nonce, coverage := waveNonce(data), 0.0
	if b.drone != nil && kind == link.InterfaceMesh {
		coverage = math.Exp2(min(signalDBm-max(b.drone.topology.twoHopDBm-strongMarginDB, minStrongDBm), 0) / halvingDB)
	}
	if b.seen.Has(nonce) {
		if index := slices.IndexFunc(b.waiting, func(w *wave) bool { return slices.Equal(w.packet, data) }); index >= 0 {
			b.waiting[index].coverage += coverage
		}
		return true
	}
	opened, err := b.getCipher().Open([]byte(waveDomain), nonce[:], data[waveNonceBytes:], nil)
	if err != nil || len(opened) < len(waveDomain)+ed25519.SignatureSize {
		return false
	}
	signed, signature := opened[:len(opened)-ed25519.SignatureSize], opened[len(opened)-ed25519.SignatureSize:]
	reader, keyring := wire.NewReader(signed[len(waveDomain):]), b.forwarder.sealer.keyring
	origin, _, sendTime, isLocal, protocol, payload := reader.Peer(), reader.Uint(), time.Unix(reader.Int(), 0), reader.Bool(), mesh.Protocol(reader.Byte()), reader.Rest()
	if isLocal && (b.drone != nil || b.forwarder.neighbors.getNeighbor(origin.ID) == nil) {
		return true
	}
	if b.forwarder.environment.Clock.WallTime().Sub(sendTime).Abs() > maxWaveClockError {
		b.forwarder.countEvent("route_dropped_wave_time")
		return true
	}
	if reader.Err() != nil || waveNonce(signature) != nonce || !origin.ID.IsDrone() || origin.ID == b.forwarder.environment.Self.ID ||
		!keyring.IsMember(origin.ID) || !keyring.Verify(origin.ID, signed, signature) {
		return false
	}
	b.addWave(data, coverage)
	b.forwarder.deliverPayload(origin, protocol, payload)
	return true
}

// relayWaves makes the broadcasts that are due.
func (b *broadcaster) relayWaves() {
	now := b.forwarder.environment.Clock.Now()
	b.waiting = slices.DeleteFunc(b.waiting, func(w *wave) bool {
		if now >= w.relayTime {
			if w.relayTime = mesh.Never; w.coverage < frugalCoverage || w.coverage < minCoverage && !w.isFrugal {
				b.transmitPacket(link.InterfaceMesh, w.packet)
			}
		}
		if len(w.cellTimes) > 0 && now >= w.cellTimes[0] {
			if b.server != nil && !w.isFrugal && len(w.cellTimes) < len(cellWindowEnds) {
				b.server.BoostPower()
			}
			b.transmitPacket(link.InterfaceAccess, w.packet)
			w.cellTimes = w.cellTimes[1:]
		}
		dueTime := w.relayTime
		if len(w.cellTimes) > 0 {
			dueTime = min(dueTime, w.cellTimes[0])
		}
		b.forwarder.environment.WakeBy(dueTime)
		return dueTime == mesh.Never
	})
}
