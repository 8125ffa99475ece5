// Package monitor gives every node structured logs, Prometheus metrics and a health endpoint.
package monitor

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// sampleTimeout is how long the event loop may take to answer before the node counts as unresponsive.
const sampleTimeout = 2 * time.Second

// NewLogger returns a logger that writes one JSON object per line.
func NewLogger(writer io.Writer, level slog.Level) *slog.Logger {
	return slog.New(slog.NewJSONHandler(writer, &slog.HandlerOptions{Level: level}))
}

// Source takes a Sample on the event loop. It returns an error if the context ends first.
type Source func(context.Context) (mesh.Sample, error)

func (s Source) getSample(ctx context.Context) (mesh.Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	return s(ctx)
}

// Health is the body of GET /healthz.
type Health struct {
	Status string            `json:"status"` // "ok", "faulty", "not_ready" or "unresponsive"
	Detail string            `json:"detail,omitempty"`
	Faults map[string]string `json:"faults,omitempty"`
	// The other fields do not affect Status. Anybody with a radio can raise some counts of Unreadable.
	Limitations []string        `json:"limitations,omitempty"`
	Versions    client.Versions `json:"versions,omitzero"`
	Unreadable  mesh.Counters   `json:"unreadable,omitempty"`
}

// NewHandler serves GET /metrics and GET /healthz. The metrics include those of extraCollectors.
func NewHandler(source Source, extraCollectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{source}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(extraCollectors...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", source.serveHealth)
	return mux
}

func (s Source) serveHealth(writer http.ResponseWriter, request *http.Request) {
	health, status := Health{Status: "ok"}, http.StatusOK
	sample, err := s.getSample(request.Context())
	if err != nil {
		health, status = Health{Status: "unresponsive", Detail: "the event loop did not answer: " + err.Error()}, http.StatusServiceUnavailable
	} else if sample.NotReady != "" {
		health, status = Health{Status: "not_ready", Detail: sample.NotReady, Faults: sample.Faults}, http.StatusServiceUnavailable
	} else if len(sample.Faults) > 0 {
		health, status = Health{Status: "faulty", Detail: strings.Join(slices.Sorted(maps.Keys(sample.Faults)), ", "), Faults: sample.Faults}, http.StatusServiceUnavailable
	}
	if err == nil {
		health.Limitations, health.Versions, health.Unreadable = sample.Limitations, client.Versions(sample.Versions), sample.Unreadable
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(health) // fails only if the client has disconnected
}

// Serve serves NewHandler(source), and routes by their http.ServeMux patterns, until ctx ends.
func Serve(ctx context.Context, listener *httpserver.Listener, source Source, routes map[string]http.Handler, logger *slog.Logger) error {
	logger.Info("serving metrics and health", "address", listener.Addr().String())
	mux := http.NewServeMux()
	mux.Handle("/", NewHandler(source))
	for pattern, handler := range routes {
		mux.Handle(pattern, handler)
	}
	return httpserver.Serve(ctx, listener, nil, httpserver.GuardOrigin(mux, nil), logger)
}

// collector is an unchecked Prometheus collector, because counters appear on first use.
type collector struct{ source Source }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	sample, err := c.source.getSample(context.Background())
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	emit := func(name, help string, valueType prometheus.ValueType, value float64) {
		description := prometheus.NewDesc("swarmnet_"+name, help, nil, nil)
		metric, err := prometheus.NewConstMetric(description, valueType, value)
		if err != nil {
			metric = prometheus.NewInvalidMetric(description, err)
		}
		metrics <- metric
	}
	for name, count := range sample.Counters {
		emit(name+"_total", "Count of "+name+" since the process started.", prometheus.CounterValue, float64(count))
	}
	emit("faults", "Number of present faults, which /healthz names.", prometheus.GaugeValue, float64(len(sample.Faults)))
	for name, value := range sample.Gauges {
		emit(name, "Current value of "+name+".", prometheus.GaugeValue, value)
	}
}
