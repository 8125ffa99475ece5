package monitor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestHandler(t *testing.T) {
	for _, test := range []struct {
		path     string
		sample   mesh.Sample
		err      error
		status   int
		expected string
	}{
		{"/metrics", mesh.Sample{Counters: mesh.Counters{"link_breaks": 3}}, nil, 200, "# TYPE swarmnet_link_breaks_total counter\nswarmnet_link_breaks_total 3\n"},
		{"/metrics", mesh.Sample{Gauges: map[string]float64{"copies": 2.5}}, nil, 200, "# TYPE swarmnet_copies gauge\nswarmnet_copies 2.5\n"},
		{"/metrics", mesh.Sample{}, context.DeadlineExceeded, 500, "deadline exceeded"},
		{"/healthz", mesh.Sample{}, nil, 200, `{"status":"ok"}`},
		{"/healthz", mesh.Sample{NotReady: "no link"}, nil, 503, `{"status":"not_ready","detail":"no link"}`},
		{"/healthz", mesh.Sample{Faults: map[string]string{"disk": "full"}}, nil, 503, `{"status":"faulty","detail":"disk","faults":{"disk":"full"}}`},
		{"/healthz", mesh.Sample{}, context.DeadlineExceeded, 503, `"unresponsive"`},
	} {
		recorder := httptest.NewRecorder()
		NewHandler(func(context.Context) (mesh.Sample, error) { return test.sample, test.err }).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, test.path, nil))
		require.Equal(t, test.status, recorder.Code)
		require.Contains(t, recorder.Body.String(), test.expected)
	}
}
