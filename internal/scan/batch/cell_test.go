package batch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/scan/batch"
)

func TestCellHasNoCommandForATerminal(t *testing.T) {
	require.Equal(t, `a\x1b[2J\u009bé`+"\tb\n", batch.FormatCell("a\x1b[2J\u009bé\tb\n"))
}
