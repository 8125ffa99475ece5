package video

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssuePasswordAfterAnAmpersandIsPrinted(t *testing.T) {
	knownissue.Expect(t, "the redaction of a password in a path ends at the next ampersand")
	require.NotContains(t, RedactSource("rtsp://camera.test/user=admin&password=first&second"), "second")
}
