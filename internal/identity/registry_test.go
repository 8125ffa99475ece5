package identity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestRepeatedExportAddsBulletinsAndReplacesNoOtherDevice(t *testing.T) {
	registry, outputDirectory := createRegistry(t), t.TempDir()
	require.NoError(t, registry.Export(outputDirectory, mesh.DroneID(0)))
	_, err := registry.Revoke(mesh.DroneID(2))
	require.NoError(t, err)

	require.NoError(t, registry.Export(outputDirectory, mesh.DroneID(0)))
	keyring, err := LoadKeyring(outputDirectory, registry.GetRoster(), mesh.DroneID(0))
	require.NoError(t, err)
	require.True(t, keyring.IsRevoked(mesh.DroneID(2)))
	require.ErrorIs(t, registry.Export(outputDirectory, mesh.DroneID(1)), fs.ErrExist)
}

func TestExportsShareTheirPublicFilesUntilOneIsExportedAgain(t *testing.T) {
	registry, directories := createRegistry(t), []string{t.TempDir(), t.TempDir()}
	_, _, err := registry.Enroll(RoleHandheld, "Medic", "")
	require.NoError(t, err)
	for index, directory := range directories {
		require.NoError(t, registry.Export(directory, mesh.DroneID(index)))
	}
	for _, name := range []string{rosterFile, filepath.Join(bulletinDirectory, exportedBulletinFile)} {
		first, firstErr := os.Stat(filepath.Join(directories[0], name))
		second, secondErr := os.Stat(filepath.Join(directories[1], name))
		require.NoError(t, errors.Join(firstErr, secondErr))
		require.True(t, os.SameFile(first, second), name)
	}
	_, err = registry.Revoke(mesh.DroneID(2))
	require.NoError(t, err)
	require.NoError(t, registry.Export(directories[0], mesh.DroneID(0)))
	require.NoError(t, os.RemoveAll(directories[0]))
	keyring, err := LoadKeyring(directories[1], registry.GetRoster(), mesh.DroneID(1))
	require.NoError(t, err)
	require.False(t, keyring.IsRevoked(mesh.DroneID(2)))

	require.NoError(t, registry.Export(directories[1], mesh.DroneID(1))) // the copy that it would link to is gone
	keyring, err = LoadKeyring(directories[1], registry.GetRoster(), mesh.DroneID(1))
	require.NoError(t, err)
	require.True(t, keyring.IsRevoked(mesh.DroneID(2)))
}

func createRegistry(t *testing.T) *Registry {
	directory := t.TempDir()
	mission, err := GenerateMission(1, ListDevices(3, 0))
	require.NoError(t, err)
	require.NoError(t, mission.Save(directory))
	registry, err := OpenRegistry(directory)
	require.NoError(t, err)
	return registry
}

func TestRepeatedRevocationReplacesATruncatedBulletin(t *testing.T) {
	registry := createRegistry(t)
	path, err := registry.Revoke(mesh.DroneID(2))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, 0))
	_, err = registry.Revoke(mesh.DroneID(2))
	require.NoError(t, err)
	reopened, err := OpenRegistry(registry.directory)
	require.NoError(t, err)
	require.True(t, reopened.IsRevoked(mesh.DroneID(2)))
}

func TestEnrollmentRefusesAnotherSpellingOfACallsign(t *testing.T) {
	registry := createRegistry(t)
	_, _, err := registry.Enroll(RoleHandheld, "Médic 1", "")
	require.NoError(t, err)
	_, _, err = registry.Enroll(RoleHandheld, "me\u0301dic 1 ", "")
	require.ErrorContains(t, err, "already belongs to h0")
}

func TestExportedDirectoryCannotEnroll(t *testing.T) {
	outputDirectory := t.TempDir()
	require.NoError(t, createRegistry(t).Export(outputDirectory, mesh.DroneID(0)))
	exported, err := OpenRegistry(outputDirectory)
	require.NoError(t, err)
	_, _, err = exported.Enroll(RoleDrone, "", "")
	require.ErrorContains(t, err, "use the operator's mission directory")
}

func TestDeviceListIsCheckedWholeAndCanBeEnrolledAgain(t *testing.T) {
	registry := createRegistry(t)
	newIDs := map[string]mesh.NodeID{}
	enroll := func(devices ...Device) error {
		return registry.EnrollAll(devices, func(device Device, isNew bool) error {
			if isNew {
				newIDs[device.Callsign] = device.ID
			}
			return nil
		})
	}
	ana, kite := Device{Role: RoleHandheld, Callsign: "Ana", Team: "north"}, Device{Role: RoleDrone, Callsign: "Kite"}
	require.ErrorContains(t, enroll(ana, kite, Device{Role: RoleHandheld, Callsign: "ANA"}), "listed twice")
	require.ErrorContains(t, enroll(ana, Device{Role: RoleHandheld, Callsign: "d7"}), "form of a device ID")
	require.Empty(t, newIDs)
	require.NoError(t, enroll(ana))
	require.NoError(t, enroll(kite, ana))
	require.Equal(t, map[string]mesh.NodeID{"Ana": mesh.HandheldID(0), "Kite": mesh.DroneID(3)}, newIDs)
	ana.Team = "south"
	require.ErrorContains(t, enroll(ana), `already belongs to h0, with the role handheld and the team "north"`)
}

func TestCallsignIsFoundInEveryUnicodeForm(t *testing.T) {
	for stored, typed := range map[string]string{"José": "JOSE\u0301", "Team 10": "ｔｅａｍ\u3000１０", "Strauß": "STRAUSS", "O'Neil": "o’neil"} {
		require.Equal(t, FoldCallsign(stored), FoldCallsign(typed))
	}
	require.NotEqual(t, FoldCallsign("José"), FoldCallsign("Jose"))
}

func TestCallsignThatSpellsAnIDSelectsIt(t *testing.T) {
	devices := []Device{{Role: RoleDrone}, {Role: RoleDrone}, {Role: RoleDrone, Callsign: "D1"}, {Role: RoleHandheld, Callsign: "H7"}, {Role: RoleHandheld, Callsign: "Ana"}}
	require.NoError(t, AssignIDs(devices))
	for index, expected := range []mesh.NodeID{d(0), d(2), d(1), h(7), h(0)} {
		require.Equal(t, expected, devices[index].ID)
	}
	_, err := NewMission(devices)
	require.NoError(t, err)
	require.ErrorContains(t, AssignIDs([]Device{{Role: RoleHandheld, Callsign: "D1"}}), "add a space or a hyphen")

	registry, ids := createRegistry(t), map[string]mesh.NodeID{}
	devices = []Device{{Role: RoleHandheld, Callsign: "Ana"}, {Role: RoleHandheld, Callsign: "H7"}, {Role: RoleHandheld, Callsign: "H0"}}
	require.NoError(t, registry.EnrollAll(devices, func(device Device, _ bool) error {
		ids[device.Callsign] = device.ID
		return nil
	}))
	require.Equal(t, map[string]mesh.NodeID{"H0": h(0), "H7": h(7), "Ana": h(8)}, ids)
	_, _, err = registry.Enroll(RoleHandheld, "H8", "")
	require.ErrorContains(t, err, "not available (the next is h9)")
}

func TestDeviceListDoesNotEnrollARevokedDeviceAgain(t *testing.T) {
	registry := createRegistry(t)
	id, _, err := registry.Enroll(RoleHandheld, "Ana", "")
	require.NoError(t, err)
	_, err = registry.Revoke(id)
	require.NoError(t, err)
	require.NoError(t, registry.EnrollAll([]Device{{Role: RoleHandheld, Callsign: "ANA"}}, func(Device, bool) error { return nil }))
	_, isMember := registry.FindCallsign("Ana")
	require.False(t, isMember)
}

func TestOnlyReplaceContinuesTheCallsignOfARevokedHandheld(t *testing.T) {
	registry := createRegistry(t)
	id, _, err := registry.Enroll(RoleHandheld, "Ana", "north")
	require.NoError(t, err)
	_, err = registry.Revoke(id)
	require.NoError(t, err)
	for _, callsign := range []string{"Ana", "ANA ", "Ana\u2060"} {
		_, _, err = registry.Enroll(RoleCommandPost, callsign, "south")
		require.ErrorContains(t, err, "swarmnet replace "+id.String())
		require.NoError(t, registry.EnrollAll([]Device{{Role: RoleHandheld, Callsign: callsign}}, func(Device, bool) error { return nil }))
	}
	replacement, err := registry.Replace(id)
	require.NoError(t, err)
	require.Equal(t, "Ana", replacement.Callsign)
}

func TestNewPersonCannotTakeTheIDOfARevokedHandheldAsACallsign(t *testing.T) {
	registry := createRegistry(t)
	id, _, err := registry.Enroll(RoleHandheld, "Bo", "north")
	require.NoError(t, err)
	_, err = registry.Replace(id)
	require.NoError(t, err)
	_, _, err = registry.Enroll(RoleHandheld, strings.ToUpper(id.String()), "south")
	require.ErrorContains(t, err, "has the form of a device ID")
	require.ErrorContains(t, registry.EnrollAll([]Device{{Role: RoleHandheld, Callsign: id.String()}}, func(Device, bool) error { return nil }), "has the form of a device ID")
}

func TestLatestTeamChangeHoldsInAnyOrderAndPassesToTheReplacement(t *testing.T) {
	registry := createRegistry(t)
	id, _, err := registry.Enroll(RoleCommandPost, "H4", "north")
	require.NoError(t, err)
	for _, team := range []string{"west", "", "south", "south"} {
		require.NoError(t, registry.ChangeTeam(id, team))
	}
	require.ErrorContains(t, registry.ChangeTeam(id, "all"), "reserved")
	require.Len(t, registry.GetBulletins(), 4)
	reversed := Membership{roster: registry.roster}
	for _, signed := range slices.Backward(registry.GetBulletins()) {
		_, err := reversed.ApplyBulletin(signed)
		require.NoError(t, err)
	}
	member, _ := reversed.FindCallsign("H4")
	require.Equal(t, "south", member.Team)

	replacement, err := registry.Replace(id)
	require.NoError(t, err)
	require.Equal(t, Device{h(5), RoleCommandPost, "H4", "south"}, replacement)
	require.ErrorContains(t, registry.ChangeTeam(id, "west"), "revoked; its replacement is h5")
	_, err = registry.Replace(id)
	require.ErrorContains(t, err, "already belongs to h5")
}
