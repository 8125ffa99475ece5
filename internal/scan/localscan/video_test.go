package localscan

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestVideoInADirectoryIsScannedOrAnError(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, content := range map[string][]byte{"a.MP4": samplevideo.EncodeFlight(t, "person.jpg", "-sn"), "a.SRT": samplevideo.FormatTelemetry(), "b.jpg": sampledata.EmptyAerialImage} {
		require.NoError(t, os.WriteFile(name, content, 0o600))
	}
	detector, err := executor.GetDetector(executor.KindPerson)
	require.NoError(t, err)
	var output bytes.Buffer
	options := Options{Detector: detector, Format: FormatText, Annotate: true, OutputDirectory: t.TempDir()}
	require.NoError(t, ScanFiles(t.Context(), []string{"."}, options, &output))
	require.Regexp(t, `(?s)^a.MP4: 1 possible survivor .*\(in \d+ frames from 0:0.*on the ground.*a\.0000\d\.\ds\.annotated\.png\nb.jpg: no person detected`, output.String())
	require.NotContains(t, output.String(), "skipped")

	t.Setenv("PATH", t.TempDir())
	output.Reset()
	require.ErrorContains(t, ScanFiles(t.Context(), []string{"."}, options, &output), "a.MP4: video needs ffmpeg")
	require.Contains(t, output.String(), "a.MP4: not scanned\nb.jpg: no person detected")
}

func TestArgumentAfterAStreamIsRefused(t *testing.T) {
	stream := samplevideo.ServeMJPEG(t)
	var output bytes.Buffer
	require.ErrorContains(t, ScanFiles(t.Context(), []string{stream, stream + "2"}, Options{Format: FormatText}, &output), "nothing after it")
	require.Empty(t, output.String())
}
