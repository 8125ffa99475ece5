package roster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestAddressesSelectChannelAndRecipients(t *testing.T) {
	id := mesh.HandheldID
	roster := New(geo.Origin{}, []Contact{
		{ID: id(0), Callsign: "One", Team: "Red"}, {ID: id(1), Callsign: "Two", Team: "red"},
		{ID: id(2), Callsign: "Red", Team: "Solo"}, {ID: id(3), Callsign: "H77", IsCommandPost: true},
	})
	for _, test := range []struct {
		addresses  []string
		channel    string
		recipients []mesh.NodeID
	}{
		{[]string{" two "}, "", []mesh.NodeID{id(1)}},
		{[]string{"red"}, "", []mesh.NodeID{id(2)}},
		{[]string{"Team:RED"}, "Red", []mesh.NodeID{id(1)}},
		{[]string{"team"}, "Red", []mesh.NodeID{id(1)}},
		{[]string{"solo"}, "Solo", []mesh.NodeID{id(2)}},
		{[]string{"h77", "command-post", "team", "H1"}, "Red", []mesh.NodeID{id(1), id(3)}},
		{[]string{"one", "ALL"}, message.AllHands, nil},
	} {
		request, err := roster.AddressMessage(roster.GetContact(id(0)), test.addresses)
		require.NoError(t, err)
		require.Equal(t, []any{test.channel, test.recipients}, []any{request.Channel, request.Recipients}, test.addresses)
	}
	for _, address := range []string{"", "d0", "h4", "team", "team:"} {
		_, err := roster.AddressMessage(roster.GetContact(id(3)), []string{address})
		require.ErrorIs(t, err, ErrUnknownRecipient, address)
	}
	require.Equal(t, []mesh.NodeID{id(1), id(3), id(0)}, roster.GetAudience(id(1)))
}

// Folding a name with accents allocates, so the allocations count the entries of the history that a lookup reads.
func TestFormerMembersAreFoundWithoutReadingTheHistory(t *testing.T) {
	var contacts []Contact
	history := map[mesh.NodeID][]string{}
	for index := range 200 {
		contacts = append(contacts, Contact{ID: mesh.HandheldID(index), Callsign: mesh.HandheldID(index).String(), Team: "Équipe Sud"})
		history[mesh.HandheldID(index)] = []string{"Équipe " + contacts[index].Callsign, "Équipe Sud"}
	}
	moved := New(geo.Origin{}, contacts).WithTeamHistory(history)
	require.Equal(t, []mesh.NodeID{mesh.HandheldID(7)}, moved.ListFormerMembers("Équipe H7"))
	require.Less(t, testing.AllocsPerRun(10, func() { moved.ListFormerMembers("Équipe H7") }), float64(len(history)))
}

func TestRevokedHandheldsAreListedInOrderWithoutCameras(t *testing.T) {
	id := mesh.HandheldID
	contacts := []Contact{{ID: id(7), IsRevoked: true}, {ID: id(1), IsCommandPost: true}, {ID: mesh.DroneID(0).GetCamera(), IsRevoked: true}, {ID: id(3), IsRevoked: true}}
	roster := New(geo.Origin{}, contacts).WithTeamHistory(nil)
	require.Equal(t, []mesh.NodeID{id(3), id(7)}, roster.ListRevoked())
	require.False(t, roster.HasRevokedPost())
	require.True(t, New(geo.Origin{}, append(contacts, Contact{ID: id(2), IsCommandPost: true, IsRevoked: true})).HasRevokedPost())
}
