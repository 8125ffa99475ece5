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
	waveCostBytes, maxWaveBurst = 1400, 12
	// From a busy share of slowWaveShare the rate falls, by maxWaveSlowdown at slowestWaveShare. Waves that collide take twice the frames.
	slowWaveShare, slowestWaveShare, maxWaveSlowdown = 0.5, 0.7, 4
	// On a narrow mesh of narrowDroneCount drones, a wave takes four times the broadcasts, and reaches the other roots late. The waves
	// are then at least narrowWaveInterval apart, after a burst of narrowWaveBurst.
	narrowDroneCount, narrowWaveInterval, narrowWaveBurst = 50, 700 * time.Millisecond, 2
	// maxWaveDebt bounds how long a drone on a busy channel stays silent after the waves of those on a quiet one.
	maxWaveDebt = 3 * maxWaveBurst
	// In a burst, the ordinary messages leave burstReserveShare more of the mesh channel idle, for the urgent ones to the command posts.
	burstReserveShare = 0.1
	// A wave adds up to waveHeaderBytes, a signature and a tag to its payload.
	waveHeaderBytes, waveTagBytes = waveNonceBytes + 32, 16
	maxWavePayloadBytes           = link.MaxBroadcastBytes - waveHeaderBytes - ed25519.SignatureSize - waveTagBytes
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
	// waveDebt counts the waves that this drone has seen beyond their rate, as of debtTime.
	waveDebt float64
	debtTime time.Duration
}

func newBroadcaster(forwarder *forwarder, drone *droneRole, server *access.Server) *broadcaster {
	b := &broadcaster{forwarder: forwarder, drone: drone, server: server}
	forwarder.frugalTime = forwarder.environment.Clock.Now()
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
// false unless GetWaveDelay is 0. The caller must repair losses.
func (b *broadcaster) Broadcast(protocol mesh.Protocol, payload []byte) bool {
	if b.GetWaveDelay(len(payload)) > 0 {
		return false
	}
	packet := b.sealPacket(protocol, payload, false)
	b.addWave(packet, 0) // it is repeated if too few others relay it
	b.transmitPacket(link.InterfaceMesh, packet)
	return true
}

// GetWaveDelay returns the time until the swarm's waves are within their rate, if no other one starts meanwhile. It returns
// mesh.Never unless this is a drone on a shared channel, and payloadBytes fit into one packet.
func (b *broadcaster) GetWaveDelay(payloadBytes int) time.Duration {
	if !b.canBroadcast(payloadBytes) {
		return mesh.Never
	}
	burstCount := float64(maxWaveBurst)
	if b.forwarder.isLargeAndNarrow() {
		burstCount = narrowWaveBurst
	}
	return time.Duration(max(0, b.updateWaveDebt()-burstCount) * float64(b.getWaveInterval()))
}

func (f *forwarder) isLargeAndNarrow() bool {
	return f.neighbors.layer.HasNarrowMesh() && f.directory.routes.reachableCount >= narrowDroneCount
}

func (b *broadcaster) canBroadcast(payloadBytes int) bool {
	return b.drone != nil && b.forwarder.neighbors.isShared && payloadBytes <= maxWavePayloadBytes
}

// BroadcastToCell is Broadcast for only the handhelds that have a link to this drone, most of which receive one of two transmissions.
func (b *broadcaster) BroadcastToCell(protocol mesh.Protocol, payload []byte) bool {
	if !b.canBroadcast(len(payload)) {
		return false
	}
	b.scheduleWave(&wave{packet: b.sealPacket(protocol, payload, true), isFrugal: true, relayTime: mesh.Never})
	return true
}

// IsInCell reports whether the handheld id has a link of its own to this drone. A relayed one hears none of its broadcasts.
func (b *broadcaster) IsInCell(id mesh.NodeID) bool {
	return b.forwarder.neighbors.layer.GetNeighbor(id) != nil
}

// IsAtCellEdge reports whether the link to the handheld id is among the weakest 4% in open terrain, which lose up to 60% of the broadcasts.
func (b *broadcaster) IsAtCellEdge(id mesh.NodeID) bool {
	const maxEdgeBytesPerSecond = 2.75e6
	n := b.forwarder.neighbors.layer.GetNeighbor(id)
	return n != nil && n.GetBytesPerSecond() < maxEdgeBytesPerSecond
}

func (b *broadcaster) sealPacket(protocol mesh.Protocol, payload []byte, isLocal bool) []byte {
	b.sequence++
	environment := b.forwarder.environment
	header := wire.Buffer(waveDomain).Peer(environment.Self).Uint(b.sequence).Int(environment.Clock.WallTime().Unix()).Bool(isLocal).Byte(byte(protocol))
	signed := append(header, payload...)
	content := signed[len(waveDomain):]
	signature := b.forwarder.sealer.keyring.Sign(signed)
	nonce := signature[:waveNonceBytes]
	return b.getCipher().Seal(slices.Clone(nonce), nonce, append(content, signature...), nil)
}

// drawTime returns a random time between start and end from now.
func (b *broadcaster) drawTime(start, end time.Duration) time.Duration {
	environment := b.forwarder.environment
	return environment.Clock.Now() + start + time.Duration(environment.Random.Int64N(int64(end-start)))
}

func (b *broadcaster) addWave(packet []byte, coverage float64) {
	b.seen.Set(waveNonce(packet), struct{}{})
	b.seen.Trim(maxSeenWaves, nil)
	now, isFrugal := b.forwarder.environment.Clock.Now(), b.forwarder.IsInBroadcastBurst()
	b.forwarder.frugalTime = min(max(b.forwarder.frugalTime, now)+time.Second, now+2*frugalWaveCount*time.Second)
	if b.drone == nil {
		return
	}
	window := max(minRelayWindow, relayDelayPerDrone*time.Duration(b.drone.topology.heardCount))
	if isFrugal {
		window *= frugalWindowFactor
	}
	b.waveDebt = min(b.updateWaveDebt()+1, maxWaveDebt)
	b.scheduleWave(&wave{packet: slices.Clone(packet), coverage: coverage, isFrugal: isFrugal, relayTime: b.drawTime(0, window)})
}

// IsInBroadcastBurst implements mesh.Network.
func (f *forwarder) IsInBroadcastBurst() bool {
	return f.frugalTime-f.environment.Clock.Now() >= frugalWaveCount*time.Second-time.Second/2
}

func (b *broadcaster) getWaveInterval() time.Duration {
	if b.forwarder.isLargeAndNarrow() {
		return narrowWaveInterval
	}
	fullness := min(max((b.forwarder.neighbors.layer.GetBroadcastBusyShare()-slowWaveShare)/(slowestWaveShare-slowWaveShare), 0), 1)
	return time.Duration((1 + fullness*(maxWaveSlowdown-1)) * waveCostBytes / max(b.forwarder.getFloodBytesPerSecond(), waveCostBytes) * float64(time.Second))
}

func (b *broadcaster) updateWaveDebt() float64 {
	now := b.forwarder.environment.Clock.Now()
	if b.waveDebt > 0 {
		b.waveDebt = max(0, b.waveDebt-float64(now-b.debtTime)/float64(b.getWaveInterval()))
	}
	b.debtTime = now
	return b.waveDebt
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
	if len(b.waiting) == 0 {
		return
	}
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
