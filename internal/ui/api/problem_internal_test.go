package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledBodyIsNoErrorOfItsContent(t *testing.T) {
	recorder := httptest.NewRecorder()
	e := &exchange{writer: recorder, request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)}
	e.writeError(fmt.Errorf("%w: read body: %w", errBadRequest, os.ErrDeadlineExceeded))
	require.Equal(t, []any{http.StatusRequestTimeout, "1"}, []any{recorder.Code, recorder.Header().Get("Retry-After")})
}
