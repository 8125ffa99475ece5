package api

import (
	"crypto/rand"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// ListPatterns returns the ServeMux pattern of every operation.
func ListPatterns(handhelds *service.Service) (patterns []string) {
	for _, route := range newServer(Config{Service: handhelds}, nil).getRoutes() {
		patterns = append(patterns, route.pattern)
	}
	return patterns
}

// ListProblemCodes returns the codes of the errors that operations return.
func ListProblemCodes() (codes []string) {
	for _, kind := range problemKinds {
		codes = append(codes, kind.code)
	}
	return codes
}

// ServeAsRemote serves the API to clients that appear to have remoteAddress, and returns its own address.
func ServeAsRemote(t *testing.T, handhelds *service.Service, remoteAddress string) string {
	server, err := Listen(Config{Service: handhelds, Token: rand.Text(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = remoteAddress
		server.requireHTTPS(server.mux).ServeHTTP(writer, request)
	})
	served := make(chan error)
	go func() { served <- httpserver.Serve(t.Context(), server.listener, nil, handler, server.config.Logger) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return server.listener.Addr().String()
}

// ServeWithConnectionLimit serves the API with at most limit connections, and returns its address.
func ServeWithConnectionLimit(t *testing.T, handhelds *service.Service, token string, limit int) string {
	server, err := Listen(Config{Service: handhelds, Token: token, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, server.listener.Close())
	listener, err := httpserver.Listen("", limit)
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- httpserver.Serve(t.Context(), listener, nil, server.mux, server.config.Logger) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return listener.Addr().String()
}
