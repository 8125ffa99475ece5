package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func TestOriginalCacheKeepsTheLatestFilesWithinItsLimit(t *testing.T) {
	var cache originalCache
	file := make([]byte, maxOriginalBytes/3)
	for sequence := range uint64(10) {
		cache.addFile(job.ID{Sequence: sequence / 2}, file)
	}
	require.Equal(t, 3, cache.files.Len())
	require.Equal(t, 3*len(file), cache.sizeBytes)
	require.True(t, cache.files.Has(job.ID{Sequence: 2}))
}
