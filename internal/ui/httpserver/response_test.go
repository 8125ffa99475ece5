package httpserver

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTemporaryProblemHasRetryAfter(t *testing.T) {
	for status, expected := range map[int]string{http.StatusTooManyRequests: "1", http.StatusServiceUnavailable: "1", http.StatusInsufficientStorage: "1", http.StatusNotFound: ""} {
		recorder := httptest.NewRecorder()
		WriteProblem(recorder, status, "code", "detail")
		require.Equal(t, expected, recorder.Header().Get("Retry-After"), status)
	}
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Retry-After", "30")
	WriteProblem(recorder, http.StatusInsufficientStorage, "code", "detail")
	require.Equal(t, "30", recorder.Header().Get("Retry-After"))
}
