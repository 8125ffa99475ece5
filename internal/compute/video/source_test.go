package video

import (
	"fmt"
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

func TestRedactionRemovesAPasswordWithAnySeparator(t *testing.T) {
	for separator := byte('!'); separator <= '~'; separator++ {
		for _, format := range []string{
			"rtsp://camera/user=admin&password=%s", "rtsp://camera:554/user=admin&password=%s&channel=1&stream=0.sdp",
			"rtsp://camera/user=admin_password=%s_channel=1", "rtsp://admin:%s@camera/live", "http://camera/live?pwd=%s",
			"rtsp://ad/min:%s@camera/live", "rtsp://admin:%s@camera:554/password=8642",
		} {
			for _, suffix := range []string{"8642", "x=8642", "x/8642", "key=8642", "/token=8642"} {
				source := fmt.Sprintf(format, "9753"+string(separator)+suffix)
				require.NotRegexp(t, "9753|8642", RedactSource(source), source)
			}
		}
	}
}
