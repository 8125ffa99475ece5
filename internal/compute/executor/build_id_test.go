package executor

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// Every earlier build without a version advertises that ID, and its outputs differ from today's in their warnings.
func TestBuildIDDiffersFromThatOfEarlierUnversionedBuilds(t *testing.T) {
	earlierID := job.ComputeDigest(fmt.Append(nil, "(devel)", runtime.Version(), runtime.GOARCH, cpu.X86.HasFMA, uint64(knownOutputDigest)))
	require.NotEqual(t, earlierID, Checks{}.GetBuildID())
}

func TestProgramIdentityDependsOnTheExecutableUnlessTheVersionNamesTheSource(t *testing.T) {
	writeExecutable := func(content string) string {
		path := filepath.Join(t.TempDir(), "swarmnet")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	first, copied, second := writeExecutable("first"), writeExecutable("first"), writeExecutable("second")
	for version, namesSource := range map[string]bool{
		"v1.2.0": true, "v0.0.0-20270110120000-0123456789ab": true, "v1.2.0+dirty": false, "(devel)": false, "unknown": false, "": false,
	} {
		require.Equal(t, computeProgramIdentity(version, first), computeProgramIdentity(version, copied), version)
		require.Equal(t, namesSource, computeProgramIdentity(version, first) == computeProgramIdentity(version, second), version)
	}
}
