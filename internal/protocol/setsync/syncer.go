package setsync

import (
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
)

// maxAttemptCount is how often a request is sent before its session ends with ErrTimeout.
const maxAttemptCount = 4

// The errors that Config.OnDone receives, besides those of a Source and wire.ErrMalformed.
var (
	ErrRefused = errors.New("the scope is not shared with the peer")
	ErrTimeout = errors.New("the peer did not respond")
)

// Config connects a Syncer to its caller. The callbacks may call Start.
type Config struct {
	Environment *mesh.Environment
	// Send transmits a packet of at most MaxPacketBytes to the Syncer of peer. It may lose, repeat or reorder packets.
	Send func(peer mesh.NodeID, packet []byte)
	// GetSet returns the set of scope, or nil if it is not shared with peer. Both sides call it for every packet.
	GetSet func(peer mesh.NodeID, scope string) *Set
	// OnDifference reports, on the node that called Start, a bounded batch of the items that only peer has and that
	// only this node has. Each batch is in ascending order.
	OnDifference func(peer mesh.NodeID, scope string, missing, surplus []Item)
	// IsBusy is optional. While it reports true, no request goes to peer, so the caller's transfers set the pace.
	IsBusy func(peer mesh.NodeID) bool
	// OnDone is optional. If err is nil, every difference that existed throughout the session has been reported.
	OnDone func(peer mesh.NodeID, scope string, err error)
	// OnEqual is optional. It is called on the responder when a request shows that the two sets are equal.
	OnEqual func(peer mesh.NodeID, scope string)
	// Timeout is the wait for the answer to a request. It doubles with each retransmission.
	Timeout time.Duration
	// GetPathDelay is optional. It returns the part of a round trip to peer that the links' batches add to Timeout now.
	GetPathDelay func(peer mesh.NodeID) time.Duration
}

type sessionKey struct {
	peer  mesh.NodeID
	scope string
}

// Syncer runs this node's reconciliations, and answers those of other nodes, for which it keeps no state.
type Syncer struct {
	config   Config
	sessions ordered.Map[sessionKey, *session]
	// loading holds the sets that a peer has asked about before they were loaded.
	loading ordered.Map[*Set, struct{}]
}

// NewSyncer returns a Syncer without sessions.
func NewSyncer(config Config) *Syncer { return &Syncer{config: config} }

// Start begins to compare the set of scope with that of peer, unless that is already in progress. The first request
// leaves in the next Tick. The name of the scope has at most MaxScopeBytes.
func (s *Syncer) Start(peer mesh.NodeID, scope string) {
	if !s.IsRunning(peer, scope) {
		s.sessions.Set(sessionKey{peer, scope}, &session{pending: []interval{{upper: infinity}}, nonce: s.config.Environment.Random.Uint32()})
		s.config.Environment.WakeBy(s.config.Environment.Clock.Now())
	}
}

// IsRunning reports whether a session that Start began has yet to end.
func (s *Syncer) IsRunning(peer mesh.NodeID, scope string) bool {
	return s.sessions.Has(sessionKey{peer, scope})
}

// Tick sends the requests that are due, and continues to load sets.
func (s *Syncer) Tick() {
	environment := s.config.Environment
	for set := range s.loading.All() {
		if !errors.Is(set.refresh(), errLoading) {
			s.loading.Delete(set)
		}
		environment.WakeBy(environment.Clock.Now())
		break
	}
	for key, current := range s.sessions.All() {
		s.sendIfDue(key, current)
	}
}

func (s *Syncer) sendIfDue(key sessionKey, current *session) {
	environment := s.config.Environment
	now := environment.Clock.Now()
	if now < current.dueTime {
		environment.WakeBy(current.dueTime)
		return
	}
	if current.attemptCount == maxAttemptCount {
		s.finish(key, ErrTimeout)
		return
	}
	if s.config.IsBusy != nil && s.config.IsBusy(key.peer) {
		return
	}
	set := s.config.GetSet(key.peer, key.scope)
	if set == nil || len(key.scope) > MaxScopeBytes {
		s.finish(key, ErrRefused)
		return
	}
	if horizon := (Item{Time: set.horizon}); current.pending[0].lower.isBefore(horizon) {
		current.discardBefore(horizon)
		current.nonce++
	}
	if len(current.pending) == 0 {
		s.finish(key, nil)
		return
	}
	request, err := current.encodeRequest(set, key.scope)
	switch {
	case errors.Is(err, errLoading):
		environment.WakeBy(now)
	case err != nil:
		s.finish(key, err)
	default:
		timeout := s.config.Timeout
		if s.config.GetPathDelay != nil {
			timeout += s.config.GetPathDelay(key.peer)
		}
		current.dueTime = now + environment.ComputeBackoff(timeout, current.attemptCount, mesh.Never)
		current.attemptCount++
		environment.WakeBy(current.dueTime)
		s.send(key.peer, request)
	}
}

func (s *Syncer) send(peer mesh.NodeID, encoded []byte) {
	s.config.Environment.Counters["setsync_packets"]++
	s.config.Environment.Counters["setsync_bytes"] += uint64(len(encoded))
	s.config.Send(peer, encoded)
}

func (s *Syncer) finish(key sessionKey, err error) {
	s.sessions.Delete(key)
	if s.config.OnDone != nil {
		s.config.OnDone(key.peer, key.scope, err)
	}
}

// Handle processes a packet from the Syncer of peer. It does not retain encoded.
func (s *Syncer) Handle(peer mesh.NodeID, encoded []byte) {
	received, err := decodePacket(encoded)
	switch {
	case err != nil:
		s.config.Environment.Counters["setsync_malformed_packets"]++
	case received.kind == kindRequest:
		s.handleRequest(peer, &received)
	default:
		s.handleAnswer(sessionKey{peer, received.scope}, &received)
	}
}

func (s *Syncer) handleRequest(peer mesh.NodeID, request *packet) {
	answer := packet{kind: kindRefusal, nonce: request.nonce, scope: request.scope}
	if set := s.config.GetSet(peer, request.scope); set != nil {
		response, err := set.respond(request)
		if err == nil {
			s.send(peer, response)
			s.reportIfEqual(peer, request, set)
		}
		if !errors.Is(err, errLoading) {
			return // After a read error, the initiator's retransmission tries again.
		}
		answer.kind = kindNotReady
		s.loading.Set(set, struct{}{})
	}
	s.send(peer, answer.encode(nil))
}

func (s *Syncer) reportIfEqual(peer mesh.NodeID, request *packet, set *Set) {
	if s.config.OnEqual == nil || len(request.segments) != 1 || request.segments[0].interval != (interval{Item{Time: set.horizon}, infinity}) {
		return
	}
	if own, isReady := set.ComputeFingerprint(); isReady && own == request.segments[0].fingerprint {
		s.config.OnEqual(peer, request.scope)
	}
}

func (s *Syncer) handleAnswer(key sessionKey, answer *packet) {
	current := s.sessions.Get(key)
	if current == nil || current.nonce != answer.nonce || current.attemptCount == 0 {
		return
	}
	set := s.config.GetSet(key.peer, key.scope)
	if set == nil || answer.kind == kindRefusal {
		s.finish(key, ErrRefused)
		return
	}
	if answer.kind == kindNotReady {
		current.attemptCount = 0
		return
	}
	missing, surplus, err := current.applyResponse(set, answer)
	if errors.Is(err, errLoading) {
		current.attemptCount, current.dueTime = 0, 0
		return
	}
	current.nonce, current.attemptCount, current.dueTime = current.nonce+1, 0, 0
	if len(missing)+len(surplus) > 0 {
		s.config.OnDifference(key.peer, key.scope, missing, surplus)
	}
	if err != nil || len(current.pending) == 0 {
		s.finish(key, err)
		return
	}
	s.sendIfDue(key, current)
}
