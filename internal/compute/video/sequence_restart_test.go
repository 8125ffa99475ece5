package video

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamWhoseSequenceNumbersStepBackEndsAtOnce(t *testing.T) {
	const discarded, frame = "[rtsp @ 0x1] [warning] RTP: dropping old packet received too late\n", "frame:1 pts:100 pts_time:0.1\n"
	for log, expected := range map[string]error{strings.Repeat(discarded, 8): errSequenceRestart, strings.Repeat(discarded+frame, 8): nil} {
		var cause error
		readLog(strings.NewReader(log), make(chan sample, 8), func(err error) { cause = err })
		require.Equal(t, expected, cause)
	}
}
