package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newScriptedHandheld answers the requests in turn with bodies. An empty body drops the connection.
func newScriptedHandheld(t *testing.T, bodies ...string) (*Handheld, chan *http.Request) {
	requests := make(chan *http.Request, len(bodies))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := bodies[len(requests)]
		requests <- request
		if body == "" {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(writer, body)
	}))
	t.Cleanup(server.Close)
	return New(Endpoint{URL: server.URL}).GetHandheld(""), requests
}

func TestRetryRepeatsTheIdempotencyKey(t *testing.T) {
	handheld, requests := newScriptedHandheld(t, "", `{"id": "j", "state": "pending"}`, `{"id": "j", "state": "accepted"}`, `{"id": "j", "state": "failed"}`)
	job, err := handheld.RunJob(t.Context(), JobRequest{Input: []byte("x")})
	require.NoError(t, err)
	require.Equal(t, JobFailed, job.State)
	key := (<-requests).Header.Get("Idempotency-Key")
	require.NotEmpty(t, key)
	require.Equal(t, key, (<-requests).Header.Get("Idempotency-Key"))
}

func TestFollowInboxResumesAtItsCursor(t *testing.T) {
	handheld, requests := newScriptedHandheld(t, `{"gap": true, "deliveries": [{"id": "a"}], "next_cursor": 7}`, "", `{"deliveries": [{"id": "b"}]}`)
	var ids []string
	for delivery, err := range handheld.FollowInbox(t.Context(), 1) {
		require.Equal(t, len(ids) == 0, err == ErrInboxGap)
		ids = append(ids, delivery.ID)
		if len(ids) == 3 {
			break
		}
	}
	require.Equal(t, []string{"", "a", "b"}, ids)
	for _, expected := range []string{"1", "7", "7"} {
		require.Equal(t, expected, (<-requests).URL.Query().Get("after"))
	}
}

func TestErrorResponseIsAProblem(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "3")
		http.Error(writer, "not JSON", http.StatusTooManyRequests)
	}))
	defer server.Close()
	_, err := New(Endpoint{URL: server.URL}).GetRoster(t.Context())
	require.Equal(t, &Problem{Status: 429, Detail: "unexpected HTTP response 429 Too Many Requests", RetryAfter: 3 * time.Second}, err)
}

func TestProfileIsPrivateAndRemovedOnlyByItsWriter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "swarmnet", "profile.json")
	t.Setenv(ProfileVariable, path)
	removeFirst, err := SaveProfile(Profile{Endpoints: []Endpoint{{Token: "first"}}})
	require.NoError(t, err)
	second := Profile{Endpoints: []Endpoint{{Token: "second"}}}
	removeSecond, err := SaveProfile(second)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	removeFirst()
	loaded, err := LoadProfile()
	require.NoError(t, err)
	require.Equal(t, second, loaded)
	removeSecond()
	_, err = LoadProfile()
	require.ErrorIs(t, err, ErrUnreachable)
}
