package photo

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func convertValidPhoto(t *testing.T, process *sandbox.Process) error {
	t.Cleanup(process.Close)
	_, err := runConverter(t.Context(), process, sandbox.Execution{Request: wire.Buffer{}.Size(4096).Size(4096), Input: sampledata.PersonImage})
	return err
}

func TestPhotoIsConvertedAfterItsConverterWasKilled(t *testing.T) {
	process := sandbox.Process{Role: sandboxRole, Limits: sandboxLimits}
	require.NoError(t, process.Start())
	processID := process.GetID()
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	defer time.AfterFunc(100*time.Millisecond, func() { _ = syscall.Kill(processID, syscall.SIGKILL) }).Stop()
	require.NoError(t, convertValidPhoto(t, &process))
}

func TestFailedStartOfTheConverterIsNoErrorOfThePhoto(t *testing.T) {
	err := convertValidPhoto(t, &sandbox.Process{Role: "\x00", Limits: sandboxLimits}) // exec rejects this environment
	require.ErrorIs(t, err, ErrConverterUnavailable)
	require.NotErrorIs(t, err, ErrUnreadable)
}
