package link

import (
	"bytes"
	"crypto/ecdh"
	"encoding/binary"
	"io"
	"time"

	"github.com/flynn/noise"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The handshake is Noise_NNpsk0_25519_ChaChaPoly_SHA256. The pre-shared key is derived from the
// certified static keys of the pair, so it authenticates both ends. Only the higher ID of a pair
// initiates (a handheld, if there is one); the other end sends an unauthenticated solicitation.
//
// An initiation can be replayed, and no clock can be trusted to detect that. The responder therefore
// keeps the new session as a candidate, and changes nothing until the initiator uses its keys.
const (
	handshakeRetryInterval = 25 * time.Millisecond
	handshakeAttemptCount  = 4
	// On a shared channel a hint causes one initiation, at most once per sharedInitiationInterval. The radio repeats
	// a lost frame itself, and a crowd's retries would take the airtime of the responses. See journal/mayday-on-one-channel.md.
	sharedInitiationInterval = time.Second
	// joinInitiationInterval applies instead to a handheld with a Selector, which calls one drone and gives it up within a second.
	// One upload of another handheld can take all attempts of a frame. See journal/ruins.md.
	joinInitiationInterval = 100 * time.Millisecond
	// handshakeLifetime is how long one ephemeral key is offered, or one candidate is retained.
	handshakeLifetime = 2 * time.Second
	// handshakeHoldoff is the minimum age of a session before an unauthenticated hint replaces it.
	handshakeHoldoff = 100 * time.Millisecond

	// The limits on work that unauthenticated packets can cause, with a burst of limiterBurst.
	handshakesPerSecond    = 1000
	solicitationsPerSecond = 200
	revocationsPerSecond   = 2
	limiterBurst           = 50 * time.Millisecond
)

// handshaker establishes a node's sessions and finds the session of each data packet.
type handshaker struct {
	*localNode
	sessions                           map[uint32]*session // by local index, confirmed or not
	handshakeLimit                     shaper              // charged one unit per public-key operation
	solicitationLimit, revocationLimit shaper
	hasFastAES                         bool
	bulletinObserver                   func(signed []byte, isNew bool) // may be nil
}

func newHandshaker(l *localNode) handshaker {
	return handshaker{l, map[uint32]*session{}, newShaper(l.now), newShaper(l.now), newShaper(l.now), identity.HasFastAES, nil}
}

// addSession reserves a random local index for a session with n.
func (h *handshaker) addSession(n *Neighbor) *session {
	s := &session{neighbor: n, startTime: h.now, usesAES: h.hasFastAES}
	for s.localIndex == 0 || h.sessions[s.localIndex] != nil {
		s.localIndex = h.environment.Random.Uint32() & maxSessionIndex
	}
	h.sessions[s.localIndex] = s
	h.table.expireBy(n, h.now+handshakeLifetime)
	return s
}

func (h *handshaker) removeSession(s *session) {
	if s != nil {
		delete(h.sessions, s.localIndex)
	}
}

// retireSession discards the keys of n.session and keeps its index. Its packets that are still in flight
// are thus not taken for those of a lost session, which would start another handshake.
func (h *handshaker) retireSession(n *Neighbor) {
	if n.session != nil {
		h.removeSession(n.retired)
		n.retired = &session{neighbor: n, localIndex: n.session.localIndex}
		h.sessions[n.retired.localIndex] = n.retired
	}
}

func (h *handshaker) receiveData(packet *radio.Packet) bool {
	if len(packet.Data) < dataHeaderBytes+tagBytes {
		return false
	}
	s := h.sessions[binary.LittleEndian.Uint32(packet.Data)>>8]
	if s == nil {
		if packet.Role != radio.RoleThird {
			h.sendSolicitation(packet.Source) // the sender holds a session that this node has lost
		}
		return false
	}
	return s.receivePacket(packet)
}

func (h *handshaker) receivePacket(packet *radio.Packet) bool {
	switch packet.Data[0] {
	case packetInitiation:
		return h.receiveInitiation(packet)
	case packetResponse:
		return h.receiveResponse(packet)
	case packetSolicitation:
		if readSender(packet.Data).IsDrone() && h.isDroneAccessPacket(packet) {
			return true // it answers a packet of a lost session, and the new one must begin on the mesh radio
		}
		return h.receiveSolicitation(packet)
	case packetBulletin:
		return h.receiveBulletin(packet)
	}
	return false
}

type initiation struct {
	state          *noise.HandshakeState
	session        *session
	packet         []byte
	address        radio.Address
	dueTime        time.Duration // of the next transmission
	remainingCount int           // transmissions until the next hint
}

// ephemeralKey implements noise.DHFunc for one handshake. Unlike noise.DH25519, it does not
// recompute the public key in each DH, which saves one scalar multiplication in three.
type ephemeralKey struct{ key *ecdh.PrivateKey }

func (e *ephemeralKey) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	scalar := make([]byte, e.DHLen())
	_, err := io.ReadFull(entropy, scalar)
	if err == nil {
		e.key, err = ecdh.X25519().NewPrivateKey(scalar)
	}
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: scalar, Public: e.key.PublicKey().Bytes()}, nil
}

func (e *ephemeralKey) DH(_, publicKey []byte) ([]byte, error) {
	return identity.ComputeSharedSecret(e.key, publicKey)
}

func (*ephemeralKey) DHLen() int     { return 32 }
func (*ephemeralKey) DHName() string { return "25519" }

func (h *handshaker) isInitiator(peer mesh.NodeID) bool { return h.self > peer }

func (h *handshaker) newHandshakeState(peer mesh.NodeID) (*noise.HandshakeState, error) {
	key, err := h.keyring.DeriveSharedKey(peer, identity.PurposeLink)
	if err != nil {
		return nil, err
	}
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:  noise.NewCipherSuite(&ephemeralKey{}, noise.CipherChaChaPoly, noise.HashSHA256),
		Random:       h.environment.Entropy,
		Pattern:      noise.HandshakeNN,
		Initiator:    h.isInitiator(peer),
		Prologue:     wire.Buffer("swarmnet link 4").Node(max(h.self, peer)).Node(min(h.self, peer)),
		PresharedKey: key[:],
	})
}

// encodeHandshakePayload returns the payload of this node's handshake message for s.
func (h *handshaker) encodeHandshakePayload(s *session) []byte {
	beacon := &s.neighbor.radio.beacon
	beacon.recipients[s.neighbor.Peer.ID] = struct{}{}
	return wire.Buffer(nil).Fixed64(uint64(h.environment.Self.Incarnation)).Uint(uint64(s.localIndex)).
		Uint(uint64(beacon.keyID)).Uint(uint64(beacon.counter)).Bytes(beacon.key[:]).Bool(s.usesAES)
}

func (s *session) decodeHandshakePayload(payload []byte) bool {
	reader := wire.NewReader(payload)
	s.incarnation, s.remoteIndex = mesh.Incarnation(reader.Fixed64()), uint32(reader.Uint())
	s.beacon = beaconReader{keyID: uint32(reader.Uint()), counter: uint32(reader.Uint())}
	key := reader.Bytes()
	s.usesAES = reader.Bool() && s.usesAES
	if reader.Err() != nil || len(key) != 32 || s.incarnation == 0 {
		return false
	}
	s.beacon.opener = identity.NewPortableCipher([32]byte(key))
	return true
}

func (s *session) setKeys(sending, receiving *noise.CipherState) {
	newCipher := identity.NewPortableCipher
	if s.usesAES {
		newCipher = identity.NewCipher
	}
	s.sealer, s.opener = newCipher(sending.UnsafeKey()), newCipher(receiving.UnsafeKey())
}

// requestHandshake reacts to an unauthenticated hint that the node id at address has no usable session with this node.
func (h *handshaker) requestHandshake(id mesh.NodeID, address radio.Address) {
	if h.selector != nil && !h.selector.IsSelected(id) {
		return
	}
	n := h.table.getOrAddNeighbor(id)
	if n == nil {
		h.reportRevocation(id, address)
		return
	}
	n.addresses.recordAddress(h.now, address)
	// Hints that the peer sent before it had the session arrive for one round trip.
	if n.session != nil && h.now-n.session.startTime < min(max(handshakeHoldoff, 2*n.roundTrip.getMean()), handshakeLifetime) {
		return
	}
	if !h.isInitiator(id) {
		h.sendSolicitation(address)
		return
	}
	if n.initiation == nil && !h.prepareInitiation(n) {
		return
	}
	n.initiation.address, n.initiation.remainingCount = address, handshakeAttemptCount
	n.serveBy(max(h.now, n.initiation.dueTime))
}

func (h *handshaker) prepareInitiation(n *Neighbor) bool {
	if !h.handshakeLimit.tryCharge(h.now, limiterBurst, handshakesPerSecond) {
		return false
	}
	s := h.addSession(n)
	state, err := h.newHandshakeState(n.Peer.ID)
	var packet []byte
	if err == nil {
		packet, _, _, err = state.WriteMessage(appendSenderHeader(nil, packetInitiation, h.self), h.encodeHandshakePayload(s))
	}
	if err != nil {
		h.removeSession(s)
		h.countEvent("link_handshake_errors")
		return false
	}
	n.initiation = &initiation{state: state, session: s, packet: packet, dueTime: h.now}
	return true
}

// sendInitiation transmits the initiation of n if it is due, and returns the time of the next attempt.
func (h *handshaker) sendInitiation(n *Neighbor) time.Duration {
	i := n.initiation
	if i.remainingCount > 0 && h.now >= i.dueTime {
		i.dueTime = h.now + h.environment.ComputeBackoff(handshakeRetryInterval, handshakeAttemptCount-i.remainingCount, maxProbeInterval)
		i.remainingCount--
		if n.unansweredAddress != nil {
			i.address = n.addresses.selectNextAddress(h.now, *n.unansweredAddress)
		}
		n.unansweredAddress = new(i.address)
		if surveyor, hasSurvey := h.radio.(radio.Surveyor); hasSurvey && surveyor.SurveyChannel(i.address).ID != 0 {
			i.dueTime, i.remainingCount = h.now+sharedInitiationInterval, 0
			if h.selector != nil {
				i.dueTime = h.now + joinInitiationInterval + n.radio.contention.getWait(saturationTimeout)
			}
		}
		h.sendBulletin(i.address, h.keyring.GetEnrollment(h.self))
		h.sendHandshakePacket(n, i.address, i.packet)
	}
	if i.remainingCount == 0 {
		return mesh.Never
	}
	return i.dueTime
}

func (h *handshaker) sendHandshakePacket(n *Neighbor, address radio.Address, packet []byte) {
	if n.control.getDelay(h.now) < controlRetransmitDelay {
		n.chargeControl(getAirBytes(packet))
		h.radio.Send(address, packet, radio.Marking{Category: h.getDiscoveryCategory(n.radio.kind), Kind: radio.KindHandshake, ControlBytes: len(packet)})
	}
}

func (h *handshaker) receiveInitiation(packet *radio.Packet) bool {
	id := readSender(packet.Data)
	if h.isInitiator(id) {
		return false
	}
	n := h.table.getOrAddNeighbor(id)
	if n == nil {
		h.reportRevocation(id, packet.Source)
		return false
	}
	h.observeCaller(id, packet)
	if n.candidate == nil || !bytes.Equal(n.candidate.initiation, packet.Data) {
		if !h.handshakeLimit.tryCharge(h.now, limiterBurst, handshakesPerSecond) {
			return false
		}
		s := h.addSession(n)
		if !h.answerInitiation(s, packet.Data) {
			h.removeSession(s)
			return false
		}
		h.removeSession(n.candidate)
		n.candidate = s
	}
	h.sendHandshakePacket(n, packet.Source, n.candidate.response)
	return true
}

func (h *handshaker) answerInitiation(s *session, packet []byte) bool {
	state, err := h.newHandshakeState(s.neighbor.Peer.ID)
	if err != nil {
		return false
	}
	payload, _, _, err := state.ReadMessage(nil, packet[senderHeaderBytes:])
	if err != nil || !s.decodeHandshakePayload(payload) {
		return false
	}
	response, receiving, sending, err := state.WriteMessage(appendSenderHeader(nil, packetResponse, h.self), h.encodeHandshakePayload(s))
	if err != nil {
		return false
	}
	s.setKeys(sending, receiving)
	s.initiation, s.response = bytes.Clone(packet), response
	return true
}

func (h *handshaker) receiveResponse(packet *radio.Packet) bool {
	n := h.table.neighbors[readSender(packet.Data)]
	if n == nil || n.initiation == nil || !h.handshakeLimit.tryCharge(h.now, 2*limiterBurst, handshakesPerSecond) {
		return false
	}
	s := n.initiation.session
	payload, sending, receiving, err := n.initiation.state.ReadMessage(nil, packet.Data[senderHeaderBytes:])
	n.initiation = nil // after an error the Noise state is unusable; the next hint starts again
	if err != nil || !s.decodeHandshakePayload(payload) {
		h.removeSession(s)
		return false
	}
	s.setKeys(sending, receiving)
	n.installSession(s)
	n.address, n.unansweredAddress = packet.Source, nil
	n.heardTime, n.heardRunningTime = h.now, h.getRunningTime()
	if !n.isUp {
		h.table.setLinkUp(n)
	}
	n.queueLatestBeacon() // confirms the responder's candidate
	return true
}

func (h *handshaker) sendSolicitation(address radio.Address) {
	if h.solicitationLimit.tryCharge(h.now, limiterBurst, solicitationsPerSecond) {
		packet := appendSenderHeader(h.packet[:0], packetSolicitation, h.self)
		h.radio.Send(address, packet, radio.Marking{Kind: radio.KindHandshake, ControlBytes: len(packet)})
	}
}

// receiveSolicitation cannot loop: an initiator never answers with a solicitation.
func (h *handshaker) receiveSolicitation(packet *radio.Packet) bool {
	id := readSender(packet.Data)
	solicited := h.readSolicited(packet.Data)
	if solicited == h.self || solicited == 0 {
		h.observeCaller(id, packet)
	}
	if solicited == h.self {
		h.requestHandshake(id, packet.Source)
	}
	return id != 0
}

// sendBulletin transmits a signed bulletin, which may be nil: this node's certificate if the roster lacks
// it, or the revocation of the node at address.
func (h *handshaker) sendBulletin(address radio.Address, bulletin []byte) {
	if bulletin != nil {
		packet := append(append(h.packet[:0], packetBulletin), bulletin...)
		h.radio.Send(address, packet, radio.Marking{Kind: radio.KindHandshake, ControlBytes: len(packet)})
	}
}

// reportRevocation tells the node id at address if it is revoked, which it could otherwise not tell from
// a lack of coverage.
func (h *handshaker) reportRevocation(id mesh.NodeID, address radio.Address) {
	if h.keyring.IsRevoked(id) && h.revocationLimit.tryCharge(h.now, time.Second, revocationsPerSecond) {
		h.sendBulletin(address, h.keyring.GetRevocation(id))
	}
}

func (h *handshaker) receiveBulletin(packet *radio.Packet) bool {
	if !h.handshakeLimit.tryCharge(h.now, limiterBurst, handshakesPerSecond) {
		return false
	}
	isNew, err := h.keyring.ApplyBulletin(packet.Data[1:])
	if err == nil && h.bulletinObserver != nil {
		h.bulletinObserver(packet.Data[1:], isNew)
	}
	return err == nil
}

// expireHandshakes discards the unfinished handshakes of n that are older than lifetime.
func (h *handshaker) expireHandshakes(n *Neighbor, lifetime time.Duration) {
	if n.initiation != nil && h.now-n.initiation.session.startTime >= lifetime {
		h.removeSession(n.initiation.session)
		n.initiation = nil
	}
	if n.candidate != nil && h.now-n.candidate.startTime >= lifetime {
		h.removeSession(n.candidate)
		n.candidate = nil
	}
}
