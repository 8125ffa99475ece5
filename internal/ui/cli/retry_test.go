package cli_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

// startProxy puts intercept between the commands and the API of swarm.
func startProxy(t *testing.T, swarm *inprocess.Swarm, intercept func(http.ResponseWriter, *http.Request, http.Handler)) {
	target, err := url.Parse(swarm.Endpoint.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, proxy) }))
	t.Cleanup(server.Close)
	t.Setenv("SWARMNET_API", server.URL)
}

// writeCard returns a directory DCIM with count different images of a person.
func writeCard(t *testing.T, count int) string {
	card := filepath.Join(t.TempDir(), "DCIM")
	require.NoError(t, os.Mkdir(card, 0o700))
	for index := range count {
		require.NoError(t, os.WriteFile(filepath.Join(card, string(rune('a'+index))+".jpg"), append(slices.Clip(sampledata.PersonImage), byte(index)), 0o600))
	}
	return card
}

func listJobs(t *testing.T, swarm *inprocess.Swarm) []client.Job {
	jobs, err := swarm.Connect(inprocess.Alpha1).ListJobs(t.Context(), client.MaxPageLimit)
	require.NoError(t, err)
	return jobs
}

func TestRetryOfARequestThatStartedItsJobCreatesNoOther(t *testing.T) {
	swarm, _ := startSwarm(t)
	var hasFailed atomic.Bool
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if request.Method != http.MethodPost || hasFailed.Swap(true) {
			proxy.ServeHTTP(writer, request)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), request)
		writer.Header().Set("Retry-After", "1")
		http.Error(writer, `{"code": "store_full", "detail": "the disk is full"}`, http.StatusInsufficientStorage)
	})
	runCommand(t, 0, "submit", "--allow-late", "--no-wait", "--retries=1", writeCard(t, 1))
	require.Len(t, listJobs(t, swarm), 1)
}

func TestBatchesHaveDifferentLabelsUnlessOneRepeatsTheOther(t *testing.T) {
	swarm, _ := startSwarm(t)
	for range 4 {
		runCommand(t, 0, "submit", "--allow-late", "--no-wait", writeCard(t, 2))
	}
	requireJobCounts(t, swarm, 8, 4)

	first := submitAndReadErrors(t, writeCard(t, 2))
	time.Sleep(time.Second) // the time in a label has whole seconds
	require.Equal(t, first, submitAndReadErrors(t, writeCard(t, 2)))
	requireJobCounts(t, swarm, 10, 5)
}

func TestMaydayReadsStandardInputAndCanBeRepeatedAfterAMove(t *testing.T) {
	swarm, _ := startSwarm(t)
	var messages [2]client.Message
	for index := range messages {
		require.NoError(t, swarm.Connect(inprocess.Alpha1).SetPosition(t.Context(), client.Position{Latitude: 10 + float64(index)/1000, Longitude: 20}))
		output := runCommand(t, 0, "send", "--json", "--until=queued", "--mayday", "--idempotency-key=first", "-")
		require.NoError(t, json.Unmarshal([]byte(output), &messages[index]))
	}
	require.Equal(t, "from standard input", messages[0].Decode().(*client.Mayday).Text)
	require.Equal(t, messages[0].ID, messages[1].ID)
	runCommand(t, cli.ExitUsage, "send", "--mayday", "--idempotency-key=first", "another text")
}

func TestFollowOutlastsALongOutageAndAPhotoThatCannotBeSaved(t *testing.T) {
	swarm, _ := startSwarm(t)
	image := filepath.Join(writeCard(t, 1), "a.jpg")
	runCommand(t, 0, "send", "--until=delivered", "--timeout=1m", "--photo", image, "h2", "trapped")
	getRecoveryTime := sync.OnceValue(func() time.Time { return time.Now().Add(6 * time.Second) })
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/inbox") && time.Now().Before(getRecoveryTime()) {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	})
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	reader, writer := io.Pipe()
	root := newRootCommand("inbox", "--as=h2", "--follow", "--save-photos", filepath.Join(image, "photos"))
	root.SetOut(writer)
	root.SetErr(io.Discard)
	go func() { writer.CloseWithError(root.ExecuteContext(ctx)) }()
	lines := bufio.NewScanner(reader)
	for lines.Scan() && !strings.Contains(lines.Text(), "trapped") {
	}
	require.Contains(t, lines.Text(), "trapped", "%v", lines.Err())
}
