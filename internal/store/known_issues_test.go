package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueDamageInTheLastSecondRaisesNoFault(t *testing.T) {
	knownissue.Expect(t, "damage to a synced commit that the watermark does not cover looks like an interrupted write")
	for seed := range uint64(10) {
		f := newFixture(t, seed, 0)
		require.NoError(t, f.commit(newPut("token", "valid")))
		f.Advance(time.Duration(seed) * 70 * time.Millisecond)
		require.NoError(t, f.commit(newPut("token", "revoked")))
		f.process.CutPower()
		f.corruptText("revoked")
		require.NoError(t, f.open())
		require.True(t, f.HasLostWrites(), "seed %d: a confirmed write is lost without a fault", seed)
	}
}

func TestKnownIssueDeletedRecordReturnsWithoutItsTombstone(t *testing.T) {
	knownissue.Expect(t, "only the manifests and one tombstone record a deletion")
	f := newDeletionFixture(t)
	name, _ := findText(t, f.disk, ".data", "kept")
	recordsEnd := int64(len(readFile(f.disk, name)))
	require.NoError(t, f.commit(newArchiveDelete("deleted")))
	f.recycleLog()
	clearBytes(f.disk, name, recordsEnd, f.config.BlockBytes)
	f.reopenWithoutManifests()
	require.NotContains(t, f.readRecords(), "deleted")
}
