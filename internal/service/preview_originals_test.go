package service_test

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// encodeRawPersonImage returns a 16-bit PNG whose upload is quantized.
func encodeRawPersonImage(t *testing.T) []byte {
	picture, err := jpeg.Decode(bytes.NewReader(sampledata.PersonImage))
	require.NoError(t, err)
	counts, random := image.NewGray16(picture.Bounds()), rand.New(rand.NewPCG(1, 2))
	for index, level := range picture.(*image.Gray).Pix {
		counts.SetGray16(index%counts.Rect.Dx(), index/counts.Rect.Dx(), color.Gray16{Y: uint16(7000 + 4*int(level) + random.IntN(8))})
	}
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, counts))
	return encoded.Bytes()
}

func TestPreviewOfAQuantizedUploadShowsTheOriginalFile(t *testing.T) {
	t.Parallel()
	file, swarm := encodeRawPersonImage(t), inprocess.Start(t, inprocess.Options{})
	prepared, err := executor.Prepare(t.Context(), executor.KindPerson, file, executor.PrepareOptions{})
	require.NoError(t, err)
	require.True(t, prepared.IsQuantized())
	final := runScan(t, swarm, client.JobRequest{Input: file, AllowLate: true})
	expected, err := executor.EncodePreview(t.Context(), file, 0, 1024)
	require.NoError(t, err)
	actual, err := swarm.Connect(inprocess.Alpha1).GetPreview(t.Context(), final.ID, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the preview differs from that of the file")
}

func TestReportHasPicturesAfterARestartThatLostTheOriginalFile(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	swarm.SetCoverage(inprocess.Alpha1, false)
	request := newScanRequest()
	request.Input = encodeRawPersonImage(t)
	submitted, err := swarm.Connect(inprocess.Alpha1).SubmitJob(t.Context(), request)
	require.NoError(t, err)
	swarm.Restart()
	waitForReport(t, swarm, submitted.ID)
	reports := listReports(t, swarm, inprocess.CommandPost)
	require.Len(t, reports, 1)
	requirePictures(t, swarm.Connect(inprocess.CommandPost), reports[0])
}
