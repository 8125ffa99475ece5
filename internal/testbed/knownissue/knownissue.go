// Package knownissue marks the tests of open bugs, which docs/known-issues.md lists.
package knownissue

import (
	"os"
	"testing"
)

// Variable is the environment variable that enables the tests of open bugs. test/known_issues/run sets it.
const Variable = "SWARMNET_KNOWN_ISSUES"

// Expect marks t as expected to fail. The test asserts the correct behavior, and its name starts with
// TestKnownIssue. It is skipped unless Variable is set; test/known_issues/run prints its result and ignores its failure.
func Expect(t testing.TB, description string) {
	t.Helper()
	if os.Getenv(Variable) == "" {
		t.Skip("known issue: " + description)
	}
	t.Log("expected to fail: " + description)
}
