package video

import (
	"image"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachFrameThatAnOverloadDropsIsAGap(t *testing.T) {
	var gaps []Gap
	reader := Reader{Source: "rtsp://camera", isStream: true, queue: make(chan Frame, streamQueueLength), OnGap: func(gap Gap) { gaps = append(gaps, gap) }}
	picture := image.NewYCbCr(image.Rect(0, 0, 160, 128), image.YCbCrSubsampleRatio420)
	for index := range time.Duration(streamQueueLength + 3) {
		timestamp := index * 2 * time.Second
		reader.addSample(sample{picture: picture, timestamp: timestamp, decodedAt: reader.startedAt.Add(time.Second + timestamp)})
	}
	require.Len(t, reader.queue, streamQueueLength)
	require.Len(t, gaps, 3)
	require.Equal(t, "the scans are slower than the stream", gaps[0].Reason)
}
