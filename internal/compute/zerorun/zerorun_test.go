package zerorun

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunsDoNotDependOnTheSizeOfTheWrites(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 5000)
	clear(data[10:521])
	clear(data[1023:2048])
	clear(data[2100:2700])
	clear(data[4096:])
	copy(data[2700:], bytes.Repeat([]byte{0xff}, 600))
	expected := []Run{{1023, 2048, false}, {2100, 2700, false}, {2700, 3300, true}, {4096, 5000, false}}
	require.Equal(t, expected, FindRuns(data, 5, len(data)))
	for _, chunkBytes := range []int{1, 7, 512} {
		var runs []Run
		finder := Finder{OnRun: func(run Run) { runs = append(runs, run) }}
		for chunk := range slices.Chunk(data, chunkBytes) {
			_, err := finder.Write(chunk)
			require.NoError(t, err)
		}
		require.NoError(t, finder.Close())
		require.Equal(t, expected, runs)
	}
	require.Equal(t, []bool{true, false, true}, []bool{expected[0].IsSectorAligned(5000), expected[1].IsSectorAligned(5000), expected[3].IsSectorAligned(5000)})
}
