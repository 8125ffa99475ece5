package bulletin_test

import (
	"crypto/ed25519"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
)

// signAsAuthority signs body as the authority of a later release would.
func (f *fixture) signAsAuthority(t *testing.T, body []byte) []byte {
	mission, err := identity.GenerateMission(f.Scenario.Seed, identity.ListDevices(1, 1))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, mission.Save(directory))
	text, err := os.ReadFile(filepath.Join(directory, "authority.key"))
	require.NoError(t, err)
	block, _ := pem.Decode(text)
	return append(body, ed25519.Sign(ed25519.NewKeyFromSeed(block.Bytes), body)...)
}

func TestBulletinOfALaterKindSpreadsAndDelaysNoOther(t *testing.T) {
	f := newFixture(t)
	f.publishBulletin(t, h(0), f.signAsAuthority(t, []byte{0x20, 1, 2, 3}))
	f.publishBulletin(t, h(0), f.authority.SetVersion(1, 2))
	require.True(t, f.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(f.ids, func(id mesh.NodeID) bool { return len(f.getStack(id).Keyring.GetBulletins()) < 2 })
	}))
	f.Run(2 * time.Second)
	for _, id := range f.ids {
		require.Equal(t, mesh.Counters{"bulletin_unknown_kinds": 1}, f.GetEnvironment(id).Unreadable, id)
		require.Equal(t, 2, f.GetEnvironment(id).Versions.Mission)
	}
	require.Zero(t, f.GetCounters()["bulletin_invalid"])
}
