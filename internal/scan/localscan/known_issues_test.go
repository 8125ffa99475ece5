package localscan

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestKnownIssueSecondStreamIsNeverRead(t *testing.T) {
	knownissue.Expect(t, "videos are scanned one at a time, and a stream has no end")
	first := samplevideo.ServeRTSP(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	second := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }))
	defer second.Close()
	detector, err := executor.GetDetector(executor.KindPerson)
	require.NoError(t, err)
	err = ScanFiles(ctx, []string{first, second.URL + "/thermal"}, Options{Detector: detector, Format: FormatText}, io.Discard)
	require.NotErrorIs(t, err, context.DeadlineExceeded, "the second stream was neither requested nor refused")
}
