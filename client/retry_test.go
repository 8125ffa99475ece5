package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveInTurn answers each request with the next of handlers, and records its idempotency key.
func serveInTurn(t *testing.T, handlers ...func(http.ResponseWriter)) (*Client, chan string) {
	keys := make(chan string, len(handlers))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handle := handlers[len(keys)]
		keys <- request.Header.Get("Idempotency-Key")
		handle(writer)
	}))
	t.Cleanup(server.Close)
	return New(Endpoint{URL: server.URL}), keys
}

func writeFinalJob(writer http.ResponseWriter) {
	_, _ = io.WriteString(writer, `{"id": "j", "state": "succeeded"}`)
}

func TestCutResponseAndStoppingHandheldAreRetriedWithTheSameKey(t *testing.T) {
	client, keys := serveInTurn(t, func(writer http.ResponseWriter) {
		writer.Header().Set("Content-Length", "100")
		_, _ = io.WriteString(writer, `{"id"`)
	}, func(writer http.ResponseWriter) {
		http.Error(writer, `{"code": "unavailable", "detail": "the handheld is stopping"}`, http.StatusServiceUnavailable)
	}, writeFinalJob)
	client.RetryTimeout = time.Minute
	_, err := client.GetHandheld("").SubmitJob(t.Context(), JobRequest{Input: []byte("x")})
	require.NoError(t, err)
	key := <-keys
	require.Equal(t, []string{key, key}, []string{<-keys, <-keys})
}

func TestEachDisconnectionOfALongPollGetsTheWholeRetryTimeout(t *testing.T) {
	disconnectLater := func(http.ResponseWriter) {
		time.Sleep(1100 * time.Millisecond)
		panic(http.ErrAbortHandler)
	}
	client, _ := serveInTurn(t, disconnectLater, disconnectLater, writeFinalJob)
	client.RetryTimeout = time.Second
	final, err := client.GetHandheld("").AwaitJob(t.Context(), "j")
	require.NoError(t, err)
	require.Equal(t, JobSucceeded, final.State)
}

func TestEachDisconnectionOfALocalScanGetsTheWholeRetryTimeout(t *testing.T) {
	disconnectLater := func(http.ResponseWriter) {
		time.Sleep(1100 * time.Millisecond)
		panic(http.ErrAbortHandler)
	}
	client, _ := serveInTurn(t, disconnectLater, disconnectLater, writeFinalJob)
	client.RetryTimeout = time.Second
	_, err := client.GetHandheld("").SubmitJob(t.Context(), JobRequest{Input: []byte("image"), ScanOn: ScanOnHandheld})
	require.NoError(t, err)
}
