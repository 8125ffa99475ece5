package watch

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
	j := &journal{contents: map[string]contentState{}}
	j.applyEntryLocked(journalEntry{version: `"a.jpg" 0 1`, Digest: "empty", Row: &batch.Row{Error: "the file is empty"}})
	require.True(t, j.isFinished(journalEntry{version: `"a.jpg" 0 1`, Digest: "empty"}))
	require.False(t, j.isFinished(journalEntry{version: `"b.jpg" 0 2`, Digest: "empty"}))
	j.applyEntryLocked(journalEntry{version: `"a.mp4" 120 1`, Digest: "video", SidecarDigest: new("first"), Row: &batch.Row{}})
	for sidecarDigest, isFinished := range map[string]bool{"first": true, "": true, "corrected": false} {
		require.Equal(t, isFinished, j.isFinished(journalEntry{version: `"done/a.mp4" 120 2`, Digest: "video", SidecarDigest: &sidecarDigest}), sidecarDigest)
	}
}

func TestFailureThatAnEarlierReleaseRecordedIsNotFinished(t *testing.T) {
	for fields, isFinished := range map[string]bool{"": false, `"unusable":true,`: true} {
		entries, _ := parseJournal("- \"a.jpg\" 5 8\t{" + fields + `"sha256":"ab","row":{"error":"read body: i/o timeout"}}` + "\n")
		j := &journal{contents: map[string]contentState{}}
		j.applyEntryLocked(entries[0])
		require.Equal(t, isFinished, j.isFinished(journalEntry{version: `"a.jpg" 5 8`, Digest: "ab"}), fields)
	}
}
