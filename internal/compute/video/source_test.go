package video

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactionRemovesAPasswordFromThePath(t *testing.T) {
	for path, expected := range map[string]string{
		"/user=admin&password=s_e/cret&channel=1&stream=0.sdp": "/user=admin&password=xxxxx&channel=1&stream=0.sdp",
		"/user=admin_password=s_ecret_channel=2_stream=0.sdp":  "/user=admin_password=xxxxx_channel=2_stream=0.sdp",
		"/live;PWD=secret": "/live;PWD=xxxxx",
		"/overpass/1":      "/overpass/1",
	} {
		require.Equal(t, "rtsp://camera"+expected, RedactSource("rtsp://camera"+path))
	}
}
