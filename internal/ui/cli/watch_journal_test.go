package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJournalKeepsLinesOfEarlierReleasesAndDropsATornOne(t *testing.T) {
	const intact = "j-1 \"a b.jpg\" 5 7\n" + "- \"c.jpg\" 5 8\t{\"sha256\":\"ab\"}\n"
	entries, intactBytes := parseJournal(intact + "j-3 \"d.jpg\" 5 9")
	require.Equal(t, []journalEntry{{jobID: "j-1", version: `"a b.jpg" 5 7`}, {jobID: "-", version: `"c.jpg" 5 8`, Digest: "ab"}}, entries)
	require.EqualValues(t, len(intact), intactBytes)
}
