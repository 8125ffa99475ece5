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
	maxWaveClockError, maxSeenWaves = 30 * time.Second, 1024
	waveNonceBytes                  = 12
	// waveDomain separates the signatures of waves from the others of a device.
	waveDomain = "swarmnet wave 1\n"
)

// A drone broadcasts to its handhelds once in each of the windows that end at cellWindowEnds after its first reception. They outlast
// the 250 ms in which a handheld changes its channel. All but the first have the full power, for weak and searching handhelds.
var cellWindowEnds = [...]time.Duration{30 * time.Millisecond, 110 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 390 * time.Millisecond}

// waveNonce is the start of the signature, and names a wave.
type waveNonce [waveNonceBytes]byte

// wave is a datagram that this drone has yet to relay.
type wave struct {
	packet   []byte // the nonce, and the sealed origin, sequence number, time, protocol, payload and signature
	coverage float64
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
// false unless this is a drone on a shared channel and payload fits into one packet. The caller must limit its rate, and repair losses.
func (b *broadcaster) Broadcast(protocol mesh.Protocol, payload []byte) bool {
	if b.drone == nil || !b.forwarder.neighbors.isShared {
		return false
	}
	b.sequence++
	environment := b.forwarder.environment
	signed := append(wire.Buffer(waveDomain).Peer(environment.Self).Uint(b.sequence).Int(environment.Clock.WallTime().Unix()).Byte(byte(protocol)), payload...)
	content := signed[len(waveDomain):]
	if waveNonceBytes+len(content)+ed25519.SignatureSize+b.getCipher().Overhead() > link.MaxBroadcastBytes {
		return false
	}
	signature := b.forwarder.sealer.keyring.Sign(signed)
	nonce := signature[:waveNonceBytes]
	packet := b.cipher.Seal(slices.Clone(nonce), nonce, append(content, signature...), nil)
	b.addWave(packet, 0) // it is repeated if too few others relay it
	b.transmitPacket(link.InterfaceMesh, packet)
	return true
}

func (b *broadcaster) addWave(packet []byte, coverage float64) {
	b.seen.Set(waveNonce(packet), struct{}{})
	b.seen.Trim(maxSeenWaves, nil)
	if b.drone == nil {
		return
	}
	environment := b.forwarder.environment
	drawTime := func(start, end time.Duration) time.Duration {
		return environment.Clock.Now() + start + time.Duration(environment.Random.Int64N(int64(end-start)))
	}
	window := max(minRelayWindow, relayDelayPerDrone*time.Duration(b.drone.topology.heardCount))
	added, start := &wave{packet: slices.Clone(packet), coverage: coverage, relayTime: drawTime(0, window)}, time.Duration(0)
	for _, end := range cellWindowEnds {
		added.cellTimes, start = append(added.cellTimes, drawTime(start, end)), end
	}
	b.waiting = append(b.waiting, added)
	environment.WakeBy(environment.Clock.Now())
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
	origin, _, sendTime, protocol, payload := reader.Peer(), reader.Uint(), time.Unix(reader.Int(), 0), mesh.Protocol(reader.Byte()), reader.Rest()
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
			if w.relayTime = mesh.Never; w.coverage < minCoverage {
				b.transmitPacket(link.InterfaceMesh, w.packet)
			}
		}
		if len(w.cellTimes) > 0 && now >= w.cellTimes[0] {
			if b.server != nil && len(w.cellTimes) < len(cellWindowEnds) {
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
