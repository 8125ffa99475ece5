package event

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// KindPairing says that its author has given the callsign Phone to a person. It is a status event without roots, so a
// repair usually brings it before that person's maydays. No message carries it, and the fold ignores it.
const KindPairing Kind = "pairing"

// UnidentifiedPerson is the Event.PersonID of a phone that was paired as an earlier holder of its callsign, while its
// handheld knows of no holder or of several. That of a new person is odd.
const UnidentifiedPerson uint64 = 2

// NewPairing returns the event of a phone of handheld. Its ID follows from the arguments, so each start can add it again.
func NewPairing(handheld roster.Contact, callsign string, pairedAt time.Time) Event {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", identity.FoldCallsign(callsign), pairedAt.UnixMilli()))
	scopes := []Scope{Posts, NewHandheldScope(handheld.ID)}
	if handheld.Team != "" {
		scopes = append(scopes, NewTeamScope(handheld.Team))
	}
	return Event{
		ID:   message.ID{Sender: mesh.Peer{ID: handheld.ID, Incarnation: mesh.Incarnation(binary.BigEndian.Uint64(digest[:]))}, Sequence: 1},
		Kind: KindPairing, Traits: Status, Phone: callsign, Team: handheld.Team, SentAt: pairedAt, Scopes: NormalizeScopes(scopes), Key: handheld.ID.String(),
	}
}
