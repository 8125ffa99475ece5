package identity

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvisibleCharactersMakeNoOtherTeamOrCallsign(t *testing.T) {
	const persian = "\u0646\u06cc\u0645\u200c\u0631\u0648\u0632"
	list, err := ReadDeviceList(strings.NewReader("callsign,\u200eteam,role\n\u200bAna,\u200enorth\u200d,\u202ahandheld\u202c\n" + persian + ",no\u00adrth\n"))
	require.NoError(t, err)
	require.Equal(t, []Device{{0, RoleHandheld, "Ana", "north"}, {0, RoleHandheld, persian, "north"}}, list.Devices)

	registry := createRegistry(t)
	id, _, err := registry.Enroll(RoleHandheld, "Ana\u2060", "\ufeffnorth")
	require.NoError(t, err)
	member, err := registry.GetMember(id)
	require.NoError(t, err)
	require.Equal(t, Device{id, RoleHandheld, "Ana", "north"}, member)
	_, _, err = registry.Enroll(RoleHandheld, "\u200eAna", "")
	require.ErrorContains(t, err, "already belongs")
	require.ErrorContains(t, registry.ChangeTeam(id, "\u200eall"), "reserved")

	authority, err := registry.loadAuthority()
	require.NoError(t, err)
	_, err = registry.ApplyBulletin(authority.ChangeTeam(id, 1, "\u200esouth")) // as earlier releases signed it
	require.NoError(t, err)
	member, err = registry.GetMember(id)
	require.NoError(t, err)
	require.Equal(t, "south", member.Team)
}

func TestRowsThatAreNoDevicesAreRefused(t *testing.T) {
	const head = "callsign,role,team\nAna,,north\n"
	for row, expected := range map[string]string{
		"# night shift":       `line 3: "# night shift" looks like a comment`,
		"#REF!,,south":        "looks like a comment",
		"SOUTH SECTOR,,":      `line 3: "SOUTH SECTOR" has no other cell`,
		"bo;handheld;south":   `line 3: "bo;handheld;south" has another separator`,
		"bo\thandheld\tsouth": "another separator",
	} {
		_, err := ReadDeviceList(strings.NewReader(head + row + "\nBen,,south"))
		require.ErrorContains(t, err, expected)
	}
	for _, text := range []string{head + "#7,,south\nSolo,handheld,", "callsign,role,team\nBase,command-post,\nAna,,\nBen,,", "callsign\nAna\nBen\nCem"} {
		list, err := ReadDeviceList(strings.NewReader(text))
		require.NoError(t, err)
		require.Len(t, list.Devices, 3)
	}
}
