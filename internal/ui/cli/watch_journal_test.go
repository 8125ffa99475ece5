package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/scan/batch"
)

func TestJournalKeepsLinesOfEarlierReleasesAndDropsATornOne(t *testing.T) {
	const intact = "j-1 \"a b.jpg\" 5 7\n" + "- \"c.jpg\" 5 8\t{\"sha256\":\"ab\"}\n"
	entries, intactBytes := parseJournal(intact + "j-3 \"d.jpg\" 5 9")
	require.Equal(t, []journalEntry{{jobID: "j-1", version: `"a b.jpg" 5 7`}, {jobID: "-", version: `"c.jpg" 5 8`, Digest: "ab"}}, entries)
	require.EqualValues(t, len(intact), intactBytes)
}

func TestJournalRecognizesOnlyScannedContentUnderAnotherName(t *testing.T) {
	w := &watcher{isFinished: map[string]bool{}, isJournaled: map[journalKey]bool{}, videoJobIDs: map[string][]string{}}
	w.applyEntry(journalEntry{version: `"a.jpg" 0 1`, Digest: "empty", Row: &batch.Row{Error: "the file is empty"}})
	require.False(t, w.isFinished[journalEntry{version: `"b.jpg" 0 2`, Digest: "empty"}.getContentID()])
	w.applyEntry(journalEntry{version: `"a b.mp4" 120 1`, Digest: "video", Row: &batch.Row{}})
	require.True(t, w.isFinished[journalEntry{version: `"done/a b.mp4" 120 2`, Digest: "video", hasSidecar: true}.getContentID()])
	require.False(t, w.isFinished[journalEntry{version: `"a b.mp4" 150 1`, Digest: "video", hasSidecar: true}.getContentID()])
}
