// Package api serves the HTTP/JSON API and the web pages of a handheld process. openapi.yaml is the
// API's contract, and package client holds the types of its bodies.
package api

import (
	"context"
	"crypto/tls"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
	"github.com/vuhara/swarmnet/internal/scan/clips"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
	"github.com/vuhara/swarmnet/internal/ui/pki"
	"github.com/vuhara/swarmnet/internal/ui/rescuer"
)

//go:embed openapi.yaml
var openAPIDocument []byte

// Config holds the settings of a Server.
type Config struct {
	Service *service.Service
	Address string // HOST:PORT; the default host is loopback and the default port is a free one
	Token   string // see LoadOrCreateToken
	// AllowedHosts lists the host names, besides localhost and IP addresses, that clients may use.
	AllowedHosts []string
	// AuthorityFile holds the certificate authority of HTTPS, and is created if it is absent. An Address
	// outside loopback needs it.
	AuthorityFile string
	// AllowPlainHTTP serves other hosts without TLS too, which keeps clients working that cannot be given
	// the certificate. It is off because tokens and messages then cross the network in the clear. Turn it
	// on only for a cable or a tunnel with no other host (journal/phones.md).
	AllowPlainHTTP bool
	// VideoPathPrefix and a handheld's ID form the path of the directory for its uploaded videos.
	VideoPathPrefix string
	// MapDirectory holds the offline maps. It may be empty or absent.
	MapDirectory string
	Logger       *slog.Logger
}

// Server is the HTTP server of one handheld process.
type Server struct {
	config     Config
	listener   *httpserver.Listener
	mux        *http.ServeMux
	authority  *pki.Authority // nil on loopback
	durations  *prometheus.HistogramVec
	bodyBudget bodyBudget
	// reservationCounts maps the service.User of a phone to an *atomic.Int32; see maxPhoneReservationCount.
	reservationCounts sync.Map

	incidentLogs map[*service.Handheld]*incident.Log
	videos       map[*service.Handheld]*clips.Library
	atlas        *tiles.Atlas // open during Serve
}

// route is one operation of the API.
type route struct {
	pattern string
	handler http.Handler
	access  access
}

// Listen binds the server's address.
func Listen(config Config) (*Server, error) {
	if err := validateToken(config.Token); err != nil {
		return nil, err
	}
	listener, err := httpserver.Listen(config.Address, httpserver.MaxConnectionCount)
	if err != nil {
		return nil, fmt.Errorf("listen for the HTTP API: %w", err)
	}
	server := newServer(config, listener)
	server.createIncidentLogs()
	if err := server.configureHTTPS(); err != nil {
		return nil, errors.Join(fmt.Errorf("configure HTTPS: %w", err), listener.Close())
	}
	for _, route := range server.getRoutes() {
		timed := promhttp.InstrumentHandlerDuration(server.durations.MustCurryWith(prometheus.Labels{"operation": route.pattern}), route.handler)
		server.mux.Handle(route.pattern, server.requireAccess(route.access, timed))
	}
	files := http.FileServerFS(rescuer.GetFiles())
	server.mux.Handle("GET /{$}", files)
	server.mux.Handle("GET /assets/", files)
	return server, nil
}

func newServer(config Config, listener *httpserver.Listener) *Server {
	return &Server{
		config: config, listener: listener, mux: http.NewServeMux(),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "swarmnet_http_request_duration_seconds", Help: "Time to answer a request, with any wait that it asks for.", Buckets: service.LatencyBuckets,
		}, []string{"operation", "code"}),
	}
}

func (s *Server) getRoutes() []route {
	const handheld = "/v1/handhelds/{handheld}"
	monitoring := monitor.NewHandler(s.config.Service.GetSample, append(s.config.Service.GetCollectors(), s.durations)...)
	return []route{
		{pattern: "GET /healthz", handler: monitoring, access: accessPublic},
		{pattern: "GET /openapi.yaml", handler: http.HandlerFunc(serveOpenAPI), access: accessPublic},
		{pattern: "GET " + certificatePath, handler: s.newHandler(s.getCertificate), access: accessPublic},
		{pattern: "GET /metrics", handler: monitoring, access: accessOwner},
		{pattern: "GET /v1/roster", handler: s.newHandler(rejectParameters(s.getRoster))},
		{pattern: "GET /v1/maps", handler: s.newHandler(rejectParameters(s.listMaps))},
		{pattern: "GET /v1/maps/{id}/{z}/{x}/{y}", handler: s.newHandler(rejectParameters(s.getTile))},
		{pattern: "GET /v1/handhelds", handler: s.newHandler(rejectParameters(s.listHandhelds))},
		{pattern: "GET " + handheld, handler: s.newHandler(rejectParameters(getHandheld))},
		{pattern: "GET " + handheld + "/positions", handler: s.newHandler(rejectParameters(listPositions))},
		{pattern: "PUT " + handheld + "/position", handler: s.newHandler(rejectParameters(setPosition))},
		{pattern: "GET " + handheld + "/alerts", handler: s.newHandler(s.getAlerts)},
		{pattern: "GET " + handheld + "/tasks", handler: s.newHandler(rejectParameters(s.withIncidentLog(listTasks)))},
		{pattern: "POST " + handheld + "/tasks/{id}", handler: s.newHandler(rejectRevoked(rejectParameters(s.withIncidentLog(answerTask))))},
		{pattern: "GET " + handheld + "/coverage", handler: s.newHandler(s.withIncidentLog(getCoverage))},
		{pattern: "GET " + handheld + "/incidents", handler: s.newHandler(s.withIncidentLog(listIncidents))},
		{pattern: "GET " + handheld + "/incidents/picture", handler: s.newHandler(s.withIncidentLog(getIncidentPicture))},
		{pattern: "DELETE " + handheld + "/phones/{callsign}/mayday", handler: s.newHandler(rejectParameters(s.withIncidentLog(cancelPhoneMayday))), access: accessOwner},
		{pattern: "GET " + handheld + "/bulletins", handler: s.newHandler(rejectRevoked(rejectParameters(listBulletins))), access: accessOwner},
		{pattern: "POST " + handheld + "/bulletins", handler: s.newHandler(rejectRevoked(rejectParameters(publishBulletins))), access: accessOwner},
		{pattern: "GET " + handheld + "/version-survey", handler: s.newHandler(rejectRevoked(rejectParameters(getVersionSurvey))), access: accessOwner},
		{pattern: "POST " + handheld + "/version-survey", handler: s.newHandler(rejectRevoked(rejectParameters(startVersionSurvey))), access: accessOwner},
		{pattern: "POST " + handheld + "/phones", handler: s.newHandler(rejectParameters(s.pairPhone)), access: accessOwner},
		{pattern: "GET " + handheld + "/phones", handler: s.newHandler(rejectParameters(listPhones)), access: accessOwner},
		{pattern: "DELETE " + handheld + "/phones/{callsign}", handler: s.newHandler(rejectParameters(revokePhone)), access: accessOwner},
		{pattern: "POST " + handheld + "/jobs", handler: s.newHandler(rejectRevoked(s.submitJob))},
		{pattern: "GET " + handheld + "/jobs", handler: s.newHandler(listJobs)},
		{pattern: "GET " + handheld + "/jobs/summary", handler: s.newHandler(summarizeJobs)},
		{pattern: "GET " + handheld + "/jobs/{id}", handler: s.newHandler(getJob)},
		{pattern: "GET " + handheld + "/jobs/{id}/preview", handler: s.newHandler(getPreview)},
		{pattern: "POST " + handheld + "/jobs/{id}/withdraw", handler: s.newHandler(rejectParameters(withdrawReport))},
		{pattern: "POST " + handheld + "/jobs/withdraw", handler: s.newHandler(s.withdrawBatch)},
		{pattern: "POST " + handheld + "/videos", handler: s.newHandler(rejectRevoked(s.submitVideo))},
		{pattern: "GET " + handheld + "/videos", handler: s.newHandler(rejectParameters(s.listVideos))},
		{pattern: "GET " + handheld + "/videos/{id}", handler: s.newHandler(s.getVideo)},
		{pattern: "POST " + handheld + "/videos/{id}/stop", handler: s.newHandler(rejectParameters(s.stopVideo))},
		{pattern: "DELETE " + handheld + "/videos/{id}", handler: s.newHandler(rejectParameters(s.deleteVideo))},
		{pattern: "GET " + handheld + "/attachments/{reference}", handler: s.newHandler(getAttachment)},
		{pattern: "POST " + handheld + "/messages", handler: s.newHandler(rejectRevoked(s.sendMessage))},
		{pattern: "GET " + handheld + "/messages", handler: s.newHandler(listMessages)},
		{pattern: "GET " + handheld + "/messages/{id}", handler: s.newHandler(getMessage)},
		{pattern: "POST " + handheld + "/messages/{id}/resend", handler: s.newHandler(rejectRevoked(rejectParameters(resendMessage)))},
		{pattern: "GET " + handheld + "/inbox", handler: s.newHandler(readInbox)},
		{pattern: "POST " + handheld + "/inbox/acknowledge", handler: s.newHandler(rejectParameters(acknowledgeInbox))},
		{pattern: "GET " + handheld + "/inbox/history", handler: s.newHandler(listDeliveries)},
		{pattern: "GET " + handheld + "/inbox/senders", handler: s.newHandler(listChannelSenders)},
		{pattern: "GET " + handheld + "/guests", handler: s.newHandler(listGuests)},
		{pattern: "GET " + handheld + "/inbox/events", handler: s.newHandler(streamInbox)},
	}
}

// HandlePage serves files under prefix, such as "/console/". They need no token, so they must hold
// no mission data. Call it before Serve.
func (s *Server) HandlePage(prefix string, files fs.FS) {
	s.mux.Handle("GET "+prefix, http.StripPrefix(strings.TrimSuffix(prefix, "/"), http.FileServerFS(files)))
}

// HandleAPI serves an http.ServeMux pattern to the clients that present the owner's token. Call it before Serve.
func (s *Server) HandleAPI(pattern string, handler http.Handler) {
	s.mux.Handle(pattern, s.requireAccess(accessOwner, handler))
}

// GetURL returns the server's base URL for clients on this host, such as "http://127.0.0.1:8470".
func (s *Server) GetURL() string {
	address := *s.listener.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	return "http://" + address.String()
}

// Serve handles requests until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	s.config.Logger.Info("serving HTTP API", "url", s.GetURL(), "https", s.authority != nil)
	defer s.startIncidentLogs(ctx)()
	defer s.openVideoLibraries(ctx)()
	defer s.openAtlas()()
	var tlsConfig *tls.Config
	if s.authority != nil {
		tlsConfig = s.authority.NewHTTPSConfig(s.config.AllowedHosts)
	}
	return httpserver.Serve(ctx, s.listener, tlsConfig, httpserver.GuardOrigin(s.requireHTTPS(http.HandlerFunc(s.dispatchRequest)), s.config.AllowedHosts), s.config.Logger)
}

// dispatchRequest is ServeMux.ServeHTTP with problem details in place of its plain-text 404 and 405.
func (s *Server) dispatchRequest(writer http.ResponseWriter, request *http.Request) {
	if _, pattern := s.mux.Handler(request); pattern != "" {
		s.mux.ServeHTTP(writer, request)
		return
	}
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, Host: request.Host, URL: request.URL}); pattern != "" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		detail := fmt.Sprintf("no operation has the path %q; see /openapi.yaml", request.URL.Path)
		if strings.Contains(request.URL.Path, "/console") {
			detail += "; only a command post serves the console"
		}
		httpserver.WriteProblem(writer, http.StatusNotFound, "not_found", detail)
		return
	}
	writer.Header().Set("Allow", strings.Join(allowed, ", "))
	httpserver.WriteProblem(writer, http.StatusMethodNotAllowed, "method_not_allowed", fmt.Sprintf("method %s is not one of %v", request.Method, allowed))
}

func serveOpenAPI(writer http.ResponseWriter, _ *http.Request) {
	httpserver.WriteBody(writer, http.StatusOK, "application/yaml", openAPIDocument)
}
