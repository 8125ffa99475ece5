package roster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestNameOfSeveralAddresseesIsRefused(t *testing.T) {
	id := mesh.HandheldID
	roster := New(geo.Origin{}, []Contact{
		{ID: id(0), Callsign: "Post", IsCommandPost: true}, {ID: id(1), Callsign: "Alpha", Team: "Medical"},
		{ID: id(2), Callsign: "Maria", Team: "Supply"}, {ID: id(3), Callsign: "Medical", Team: "Supply"},
		{ID: id(4), Callsign: "Dogs", Team: "Dogs"}, {ID: id(5), Callsign: "Bravo", Team: "Dogs"},
	}).WithPhones([]message.Phone{{Handheld: id(1), Callsign: "Maria"}, {Handheld: id(1), Callsign: "Supply"}, {Handheld: id(1), Callsign: "h5"}}, nil)
	for address, expected := range map[string]string{"maria": `["h2" "Maria@Alpha"]`, "supply": `["team:Supply" "Supply@Alpha"]`} {
		_, err := roster.AddressMessage(roster.GetContact(id(0)), []string{address})
		require.ErrorIs(t, err, ErrUnknownRecipient, address)
		require.ErrorContains(t, err, expected)
	}
	for address, expected := range map[string][]mesh.NodeID{
		"h2": {id(2)}, "MEDICAL": {id(3)}, "Maria@Alpha": {id(1)}, "team:medical": {id(1)}, "dogs": {id(4)}, "team:dogs": {id(4), id(5)}, "h5": {id(5)},
	} {
		request, err := roster.AddressMessage(roster.GetContact(id(0)), []string{address})
		require.NoError(t, err)
		require.Equal(t, expected, request.Recipients, address)
	}
}

func TestOutdatedPhoneListRefusesNoQualifiedAddress(t *testing.T) {
	id := mesh.HandheldID
	var correspondents CorrespondentTable
	correspondents.AddPhone(message.Phone{Handheld: id(2), Callsign: "Zed"})
	roster := New(geo.Origin{}, []Contact{
		{ID: id(0), Callsign: "One", Team: "Red"}, {ID: id(1), Callsign: "Two", Team: "Red"}, {ID: id(2), Callsign: "Moved", Team: "Blue"},
	}).WithPhones([]message.Phone{{Handheld: id(1), Callsign: "Zed"}, {Handheld: id(2), Callsign: "Anna"}}, &correspondents)
	for _, expected := range []message.Phone{{Handheld: id(1), Callsign: "Ben"}, {Handheld: id(2), Callsign: "Zed"}} {
		request, err := roster.AddressMessage(roster.GetContact(id(0)), []string{roster.GetPhone(expected.Handheld, expected.Callsign).Address()})
		require.NoError(t, err)
		require.Equal(t, []message.Phone{expected}, request.RecipientPhones)
	}
	for address, expected := range map[string]string{"zed": `["Zed@Two" "Zed@Moved"]`, "Ben@One": "no phone with that callsign"} {
		_, err := roster.AddressMessage(roster.GetContact(id(0)), []string{address})
		require.ErrorContains(t, err, expected)
	}
}

func TestPhoneThatNeedsAQualifiedAddressHidesNoHandheldOrTeam(t *testing.T) {
	id := mesh.HandheldID
	var correspondents CorrespondentTable
	roster := New(geo.Origin{}, []Contact{
		{ID: id(0), Callsign: "One", Team: "Red"}, {ID: id(1), Callsign: "Two", Team: "Red"}, {ID: id(2), Callsign: "Three", Team: "Blue"},
	}).WithPhones(nil, &correspondents)
	for _, address := range []string{"Two", "Red"} {
		correspondents.AddPhone(message.Phone{Handheld: id(2), Callsign: address})
		request, err := roster.AddressMessage(roster.GetContact(id(0)), []string{address})
		require.NoError(t, err)
		require.Equal(t, []mesh.NodeID{id(1)}, request.Recipients)
	}
}

func TestInvisibleCharacterHidesNoAmbiguity(t *testing.T) {
	const name = "Red\u200e"
	id := mesh.HandheldID
	roster := New(geo.Origin{}, []Contact{
		{ID: id(0), Callsign: "Post", IsCommandPost: true}, {ID: id(1), Callsign: "One", Team: "Red"}, {ID: id(2), Callsign: "Two"},
	}).WithPhones([]message.Phone{{Handheld: id(2), Callsign: name}}, nil)
	_, err := roster.AddressMessage(roster.GetContact(id(0)), []string{name})
	require.ErrorContains(t, err, "ambiguous")
}
