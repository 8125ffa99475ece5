package checker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

func TestCopyCountsOnlyIfItEqualsTheUpload(t *testing.T) {
	upload := []byte("the rows of an image")
	checkCopy := func(stored []byte) (details []string) {
		r := newCorrectRun()
		r.getEvent(history.JobSubmitted, "j0").InputDigest = audit.GetInputDigest(upload)
		r.getRecord(audit.Synced, "j0").InputDigest = audit.GetInputDigest(stored)
		for _, violation := range r.checkHistory() {
			details = append(details, violation.Detail)
		}
		return details
	}
	require.Empty(t, checkCopy(upload))
	for _, stored := range []string{"the rows of", "the \x00\x00\x00\x00 of an image"} {
		details := checkCopy([]byte(stored))
		require.Len(t, details, 2, stored)
		require.Contains(t, details[0], "d0 synced an input of j0")
		require.Contains(t, details[1], "the audit log of d0 has no synced record")
	}
}
