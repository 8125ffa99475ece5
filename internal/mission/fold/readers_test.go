package fold

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestPairingOnAReplacementFoldsAMaydayForAPhoneOfItsPredecessorAgain(t *testing.T) {
	sender, lost, replacement := mesh.HandheldID(0), mesh.HandheldID(1), mesh.HandheldID(2)
	view := NewViewpoint(roster.New(geo.Origin{}, []roster.Contact{
		{ID: sender, Callsign: "Cy"}, {ID: lost, Callsign: "Ana", IsRevoked: true}, {ID: replacement, Callsign: "Ana"},
	}), replacement)
	for handheld, isDependent := range map[mesh.NodeID]bool{sender: false, lost: true, replacement: true} {
		mayday := &event.Record{Event: event.Event{
			ID: message.ID{Sender: mesh.Peer{ID: sender}, Sequence: 1}, Kind: event.KindMayday, Scopes: []event.Scope{event.NewPersonScope(handheld, "Maria")},
		}}
		require.Equal(t, isDependent, len(ListTeamDependents(view, []*event.Record{mayday})) == 1, "the mayday is for Maria@%s", handheld)
	}
}
