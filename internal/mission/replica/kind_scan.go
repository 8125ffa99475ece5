package replica

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// EventPrefix begins the key of each stored event. A reader outside the event loop passes their values to MatchKind.
const EventPrefix = eventPrefix

// MatchKind returns the ID of the stored event in value, and whether that is intact, of kind and not evicted.
func MatchKind(value []byte, kind event.Kind) (message.ID, bool) {
	stored, isValid := decodeStored(value)
	if !isValid || stored.isTombstone() {
		return message.ID{}, false
	}
	return stored.ID, stored.Kind == kind
}

// GetAuthorPrefix returns what begins the keys of the stored events of author.
func GetAuthorPrefix(author mesh.NodeID) string { return string(wire.Buffer(eventPrefix).Node(author)) }
