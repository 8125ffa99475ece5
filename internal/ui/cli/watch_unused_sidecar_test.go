package cli_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestWatchReplacesASidecarThatNoJobHasUsed(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if request.URL.Query().Has("name") {
			cancel()
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		proxy.ServeHTTP(writer, request)
	})
	root := newRootCommand("submit", "--kind=person", "--parallel=1", "--watch", card)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	requireUnfinished(t, root.ExecuteContext(ctx), card)
	require.Empty(t, listJobs(t, swarm))

	corrected := bytes.ReplaceAll(samplevideo.FormatTelemetry(), []byte("gb_yaw: 0.0"), []byte("gb_yaw: 12.5"))
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), corrected, 0o600))
	observeFrames(t, swarm, func(name, body string) { assert.True(t, strings.Contains(body, "12.5"), name) })
	watchUntil(t, card, 1, "--kind=person")
	require.NotEmpty(t, listJobs(t, swarm))
}
