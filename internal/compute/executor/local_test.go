package executor

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func newLocalTask(kind string, input []byte) LocalTask {
	return LocalTask{Kind: kind, Input: input, PictureSide: 1024, ShouldRepeat: func() bool { return true }}
}

func TestLocalScanAndPreparationGiveThePictureOfASecondDecoding(t *testing.T) {
	scanner, files := NewLocalScanner(), listTestFiles(t)
	defer scanner.Close()
	files["large"] = readTestFile(t, "float64-12mp.tif")
	for name, file := range files {
		expectedPicture, err := RenderFrame(t.Context(), file, 0, 1024)
		require.NoError(t, err)
		require.Equal(t, expectedPicture, prepareFile(t, KindPerson, file, PrepareOptions{PictureSide: 1024}).Picture, name)
		for _, kind := range GetBuiltInKinds() {
			expected, err := Execute(t.Context(), kind, file)
			require.NoError(t, err)
			output, picture, err := scanner.Scan(t.Context(), newLocalTask(kind, file))
			require.NoError(t, err)
			require.Equal(t, string(expected), string(output), name)
			require.Equal(t, expectedPicture, picture, name)
		}
	}
}

// A fault that does not last passes the scan of the known image, so only the repeat can show it.
func TestEmptyLocalScanThatItsRepeatContradictsIsNotReturned(t *testing.T) {
	scanner := NewLocalScanner()
	defer scanner.Close()
	task := newLocalTask(KindPerson, make([]byte, max(len(sampledata.EmptyImage), len(sampledata.PersonImage))))
	copy(task.Input, sampledata.EmptyImage)
	task.ShouldRepeat = func() bool { return copy(task.Input, sampledata.PersonImage) > 0 }
	output, _, err := scanner.Scan(t.Context(), task)
	require.ErrorIs(t, err, ErrFaultyProcessor)
	require.Empty(t, output)
}

func TestLocalScanBlamesNoInputForAProcessThatCannotRun(t *testing.T) {
	scanner := NewLocalScanner()
	defer scanner.Close()
	scanner.process.Limits.StepTimeout = time.Nanosecond
	_, _, err := scanner.Scan(t.Context(), newLocalTask(KindPerson, sampledata.PersonImage))
	require.ErrorIs(t, err, job.ErrExecutorUnavailable)
	scanner.process.Limits = scanLimits
	_, _, err = scanner.Scan(t.Context(), newLocalTask(KindPerson, sampledata.PersonImage))
	require.NoError(t, err)
}

func TestWrongChecksumInAUsersRowStreamBlamesNoProcessor(t *testing.T) {
	scanner := NewLocalScanner()
	defer scanner.Close()
	input := prepareFile(t, KindPerson, listTestFiles(t)["sequence"], PrepareOptions{}).Input
	digit := &input[bytes.Index(input, []byte(`"crc":`))+len(`"crc":`)+4]
	*digit ^= 1
	_, _, err := scanner.Scan(t.Context(), newLocalTask(KindPerson, input))
	require.ErrorContains(t, err, "checksum")
	require.NotErrorIs(t, err, ErrFaultyProcessor)
}
