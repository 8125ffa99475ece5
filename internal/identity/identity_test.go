package identity

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

var d, h = mesh.DroneID, mesh.HandheldID

func generateKeyrings(t *testing.T) (*Mission, map[mesh.NodeID]*Keyring) {
	devices := ListDevices(2, 3)
	mission, err := GenerateMission(1, devices)
	require.NoError(t, err)
	keyrings := map[mesh.NodeID]*Keyring{}
	for _, device := range devices {
		keyrings[device.ID], err = mission.NewKeyring(device.ID)
		require.NoError(t, err)
	}
	return mission, keyrings
}

func saveMission(t *testing.T) string {
	mission, err := NewMission(ListDevices(2, 3))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, mission.Save(directory))
	return directory
}

func loadKeyring(directory string, id mesh.NodeID) (*Keyring, error) {
	roster, err := LoadRoster(directory)
	if err != nil {
		return nil, err
	}
	return LoadKeyring(directory, roster, id)
}

func TestPairwiseCipherOpensOnlyForItsSenderRecipientAndPurpose(t *testing.T) {
	_, keyrings := generateKeyrings(t)
	sealer, err := keyrings[h(0)].GetSealer(h(1), PurposeMessage)
	require.NoError(t, err)
	nonce := make([]byte, sealer.NonceSize())
	sealed := sealer.Seal(nil, nonce, []byte("text"), nil)
	for recipient, keyring := range keyrings {
		for sender := range keyrings {
			for purpose := range purposeCount {
				opener, err := keyring.GetOpener(sender, purpose)
				require.NoError(t, err)
				_, err = opener.Open(nil, nonce, sealed, nil)
				require.Equal(t, recipient == h(1) && sender == h(0) && purpose == PurposeMessage, err == nil)
			}
		}
	}
	_, err = keyrings[h(0)].GetSealer(h(9), PurposeMessage)
	require.ErrorIs(t, err, ErrUnknownDevice)
}

func TestGroupCipherIsForHandheldsAndSignatureNamesTheSender(t *testing.T) {
	_, keyrings := generateKeyrings(t)
	sealer := slices.Collect(keyrings[h(0)].IterateGroupCiphers(h(0)))[0]
	nonce := make([]byte, sealer.NonceSize())
	require.True(t, canOpen(keyrings[h(2)], h(0), nonce, sealer.Seal(nil, nonce, []byte("text"), nil)))
	require.Empty(t, slices.Collect(keyrings[d(0)].IterateGroupCiphers(h(0))))
	require.Zero(t, keyrings[d(0)].groupKey)

	signature := keyrings[h(0)].Sign([]byte("text"))
	require.True(t, keyrings[d(0)].Verify(h(0), []byte("text"), signature))
	require.False(t, keyrings[d(0)].Verify(h(1), []byte("text"), signature))
	require.False(t, keyrings[d(0)].Verify(h(0), []byte("other"), signature))
}

func TestMissionKeysDependOnlyOnTheSeed(t *testing.T) {
	first, _ := generateKeyrings(t)
	second, _ := generateKeyrings(t)
	require.Equal(t, first.Roster, second.Roster)
	random, err := NewMission(ListDevices(2, 3))
	require.NoError(t, err)
	require.NotEqual(t, first.Roster.certificates[0].PublicKey, random.Roster.certificates[0].PublicKey)
}

func TestInvalidDeviceListsAreRefused(t *testing.T) {
	for expected, devices := range map[string][]Device{
		"listed twice":                        {{ID: d(0)}, {ID: d(0)}},
		"same callsign":                       {{ID: h(0), Callsign: "Alpha"}, {ID: h(1), Callsign: "ALPHA"}},
		"cannot have the role":                {{ID: h(0), Role: RoleDrone}},
		"control characters":                  {{ID: h(0), Team: "a\nb"}},
		"at most 64 bytes":                    {{ID: h(0), Callsign: strings.Repeat("x", 65)}},
		"ID of another device":                {{ID: h(0), Callsign: "H7"}},
		`callsign "All" is reserved`:          {{ID: h(0), Callsign: "All "}},
		`callsign "team:a" is reserved`:       {{ID: h(0), Callsign: "team:a"}},
		`callsign "command-post" is reserved`: {{ID: h(0), Callsign: "command-post"}},
		`team "ALL" is reserved`:              {{ID: h(0), Team: "ALL"}},
		`same callsign "Médic 1"`:             {{ID: h(0), Callsign: "médic 1"}, {ID: h(1), Callsign: "Me\u0301dic  1 "}},
	} {
		_, err := NewMission(devices)
		require.ErrorContains(t, err, expected)
	}
}

func TestBulletinsGiveTheSameMembershipInAnyOrder(t *testing.T) {
	mission, keyrings := generateKeyrings(t)
	bulletins := [][]byte{mission.Authority.Revoke(h(2)), mission.Authority.Revoke(h(4))}
	longName := strings.Repeat("x", MaxNameBytes)
	for _, device := range []Device{{ID: h(3), Callsign: longName, Team: longName}, {ID: h(4)}, {ID: h(5)}, {ID: h(5)}} {
		_, bulletin, err := mission.Authority.Enroll(device, rand.Reader)
		require.NoError(t, err)
		require.LessOrEqual(t, len(bulletin), MaxBulletinBytes)
		bulletins = append(bulletins, bulletin)
	}
	_, err := keyrings[d(0)].GetSealer(h(2), PurposeRoute)
	require.NoError(t, err)
	for _, keyring := range []*Keyring{keyrings[d(0)], keyrings[d(1)]} {
		for index, bulletin := range slices.Concat(bulletins, bulletins) {
			isNew, err := keyring.ApplyBulletin(bulletin)
			require.NoError(t, err)
			require.Equal(t, index < len(bulletins), isNew)
		}
		var members []mesh.NodeID
		for certificate := range keyring.All() {
			members = append(members, certificate.ID)
		}
		require.Equal(t, []mesh.NodeID{d(0), d(1), h(0), h(1), h(3)}, members)
		_, err = keyring.GetSealer(h(2), PurposeRoute)
		require.ErrorIs(t, err, ErrRevoked)
		_, err = keyring.GetOpener(h(2), PurposeRoute)
		require.ErrorIs(t, err, ErrRevoked)
		slices.Reverse(bulletins)
	}
}

func TestBulletinWithoutTheAuthoritySignatureIsRefused(t *testing.T) {
	mission, keyrings := generateKeyrings(t)
	other, err := GenerateMission(2, nil)
	require.NoError(t, err)
	modified := mission.Authority.Revoke(d(1))
	modified[1]++
	body := []byte{bulletinRevocation, byte(d(1))}
	for _, bulletin := range [][]byte{nil, other.Authority.Revoke(d(1)), modified, append(body, keyrings[h(0)].Sign(body)...)} {
		_, err := keyrings[d(0)].ApplyBulletin(bulletin)
		require.ErrorIs(t, err, ErrSignature)
	}
	require.Zero(t, keyrings[d(0)].GetRevocationCount())
}

func TestSecretsHaveMode0600AndAreNeverOverwritten(t *testing.T) {
	directory := saveMission(t)
	paths, err := filepath.Glob(filepath.Join(directory, deviceDirectory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 5)
	for _, path := range append(paths, filepath.Join(directory, authorityFile)) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode())
	}
	other, _ := generateKeyrings(t)
	require.ErrorIs(t, other.Save(directory), fs.ErrExist)
	_, err = loadKeyring(directory, d(0))
	require.NoError(t, err)

	require.NoError(t, os.Chmod(getCredentialPath(directory, d(0)), 0o644))
	_, err = loadKeyring(directory, d(0))
	require.ErrorContains(t, err, "mode 0644")
}

func TestModifiedOrForeignRosterIsRefused(t *testing.T) {
	directory := saveMission(t)
	path := filepath.Join(directory, rosterFile)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2]++
	require.NoError(t, os.WriteFile(path, data, publicMode))
	_, err = loadKeyring(directory, d(0))
	require.ErrorIs(t, err, ErrSignature)

	require.NoError(t, os.Rename(filepath.Join(saveMission(t), rosterFile), path))
	_, err = loadKeyring(directory, d(0))
	require.ErrorContains(t, err, "another mission")
}

func TestRegistryEnrollsRevokesAndExports(t *testing.T) {
	directory := saveMission(t)
	registry, err := OpenRegistry(directory)
	require.NoError(t, err)
	id, _, err := registry.Enroll(RoleCommandPost, "Base", "staff")
	require.NoError(t, err)
	require.Equal(t, h(3), id)
	_, _, err = registry.Enroll(RoleDrone, "base", "")
	require.ErrorContains(t, err, "already belongs to h3")
	_, err = registry.Revoke(d(1))
	require.NoError(t, err)

	registry, err = OpenRegistry(directory)
	require.NoError(t, err)
	id, _, err = registry.Enroll(RoleDrone, "", "")
	require.NoError(t, err)
	require.Equal(t, d(2), id)
	id, err = registry.ResolveName("BASE")
	require.NoError(t, err)
	exported := filepath.Join(t.TempDir(), "mission")
	require.ErrorIs(t, registry.Export(exported, d(1)), ErrRevoked)
	require.NoError(t, registry.Export(exported, id))

	keyring, err := loadKeyring(exported, id)
	require.NoError(t, err)
	require.Equal(t, Device{h(3), RoleCommandPost, "Base", "staff"}, keyring.GetSelf().Device)
	require.False(t, keyring.IsMember(d(1)))
	require.True(t, keyring.IsMember(d(2)))
	require.NoFileExists(t, filepath.Join(exported, authorityFile))
	require.NoFileExists(t, getCredentialPath(exported, h(0)))
}

func TestDeviceListIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	expected := []Device{{h(0), RoleHandheld, "Médic 1", "north, upper"}, {d(0), RoleDrone, "Kite", ""}, {h(1), RoleCommandPost, "Base", ""}}
	for _, text := range []string{
		"callsign,role,team\nMédic 1,,\"north, upper\"\nKite,drone\nBase,command-post,\n",
		"\ufeffList of callsigns;;\r\n\r\nTeam;Phone;Call Sign;ROLE\r\nnorth, upper;123; Me\u0301dic\u00a01 ;Handheld\r\n;;---;\r\n;;Kite;DRONE\r\n;;Base;Command Post",
		"callsign,ｒｏｌｅ,team\nMédic 1,,\"north, upper\"\nKite,ｄｒｏｎｅ\nBase,command-post,\n",
		"role\tTeams\tcall_sign\r\tnorth, upper\tMédic 1\rdrone\t\tKite\rcommand_post\t\tBase\r",
	} {
		list, err := ReadDeviceList(strings.NewReader(text))
		require.NoError(t, err)
		require.NoError(t, AssignIDs(list.Devices))
		require.Equal(t, expected, list.Devices)
		require.Equal(t, strings.Contains(text, "Phone"), len(list.IgnoredColumns) == 1)
	}
	for text, expected := range map[string]string{
		"name,role\nKite,drone":              "no header row",
		"title\ncallsign,role\n\nKite,pilot": `line 4: invalid role "pilot"`,
		"Callsign,Unit\nAna,medical":         `the column "Unit" would be ignored`,
		"callsign,team\n,north":              "line 2: callsign is empty",
		"callsign,team\nA,north,upper":       "line 2: 3 cells",
		"callsign,Type\nA,\nB,drone":         `line 3: the column "Type" holds the role "drone"`,
		"callsign\nJos\xe9":                  `line 2: the text is not UTF-8`,
		"callsign,batteries\nA,2\nTotal,2":   `line 3: "Total" looks like a summary row`,
		"callsign\n\nall":                    `line 3: callsign "all" is reserved`,
	} {
		_, err := ReadDeviceList(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkDecodeRosterOf20000(b *testing.B) {
	mission, err := GenerateMission(1, ListDevices(1000, 19_000))
	require.NoError(b, err)
	data := mission.Roster.encode(mission.Authority.signingKey)
	for b.Loop() {
		_, err := decodeRoster(data)
		require.NoError(b, err)
	}
}

func TestEvictedCipherIsDerivedAgain(t *testing.T) {
	mission, err := GenerateMission(1, ListDevices(1, maxCachedCiphers+1))
	require.NoError(t, err)
	keyring, err := mission.NewKeyring(d(0))
	require.NoError(t, err)
	sealFor := func(peer mesh.NodeID) []byte {
		sealer, err := keyring.GetSealer(peer, PurposeRoute)
		require.NoError(t, err)
		return sealer.Seal(nil, make([]byte, sealer.NonceSize()), []byte("text"), nil)
	}
	expected := sealFor(h(0))
	for index := range maxCachedCiphers {
		require.NotEqual(t, expected, sealFor(h(index+1)))
	}
	require.Equal(t, maxCachedCiphers, keyring.ciphers.Len())
	require.Equal(t, expected, sealFor(h(0)))
}
