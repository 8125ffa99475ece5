package video

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestCameraThatRefusesTCPIsReadOverUDP(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	report, _ := Scan(ctx, samplevideo.ServeRTSPOverUDP(t), 1, func(_ context.Context, frame Frame) (executor.Result, error) {
		defer cancel()
		return scanForPeople(t.Context(), frame)
	})
	require.NotNil(t, report)
	require.Equal(t, executor.VerdictPeopleFound, report.Verdict)
}

func TestErrorsOfAVideoSayWhatToDo(t *testing.T) {
	clip := samplevideo.EncodeFlight(t, "empty.jpg")
	_, err := scanContent(t, clip[:len(clip)/2], findNobody)
	require.EqualError(t, err, "unreadable video: the file is incomplete or no video: copy it again, and stop a recording before you turn the camera off")
	_, err = scanContent(t, []byte("text"), findNobody)
	require.ErrorContains(t, err, "no supported video format")

	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) }))
	_, err = Scan(t.Context(), server.URL, 1, findNobody)
	require.ErrorContains(t, err, "refuses the user name or the password")
	server.Close()
	for _, source := range []string{server.URL, strings.Replace(server.URL, "http", "rtsp", 1)} {
		_, err = Scan(t.Context(), source, 1, findNobody)
		require.ErrorContains(t, err, "the camera does not answer")
	}
}

// The decoder reports no error if every packet of a frame is lost, although the later frames then lack its changes.
func TestFrameThatUDPLosesIsAGap(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var reasons []string
	reader := Reader{Source: samplevideo.ServeRTSPOverUDP(t, 23), OnFrame: func(Frame) {}, OnGap: func(gap Gap) {
		reasons = append(reasons, gap.Reason)
		cancel()
	}}
	_, _ = reader.ReadFrames(ctx) // a stream always ends with an error
	require.Contains(t, reasons, reasonDamaged)
}
