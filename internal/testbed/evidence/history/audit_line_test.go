package history

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestAppendAuditWritesTheSameLineAsAppend(t *testing.T) {
	writer, err := OpenWriter(filepath.Join(t.TempDir(), "d0.jsonl"))
	require.NoError(t, err)
	defer func() { require.NoError(t, writer.Close()) }()
	for _, event := range []audit.Event{
		{Kind: audit.Synced, Item: "h3-0a1f-17"}, {Kind: audit.Released, Item: "h3-0a1f-17", HasReceipt: true}, {Kind: audit.Excluded},
		{Kind: audit.Synced, Item: "a\"<\n"}, {Kind: audit.Synced, Item: "j1", InputDigest: "3-00"}, {Kind: audit.Stopped, Item: "j1", Work: &audit.Work{}},
	} {
		record := AuditRecord{Event: event, Drone: mesh.DroneID(12), Time: -1500}
		writer.Append(record)
		expected := writer.pending.String()
		writer.pending.Reset()
		writer.AppendAudit(record)
		require.Equal(t, expected, writer.pending.String())
		writer.pending.Reset()
	}
}
