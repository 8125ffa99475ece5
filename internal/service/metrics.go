package service

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// LatencyBuckets are the bounds of every latency histogram, in seconds. They include the promised 2 s and 3 s.
var LatencyBuckets = []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30, 60, 300, 3600}

type latencyHistograms struct{ jobs, messages *prometheus.HistogramVec }

func newLatencyHistograms() latencyHistograms {
	return latencyHistograms{
		jobs: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "swarmnet_job_duration_seconds", Help: "Time from a job's submission to its outcome.", Buckets: LatencyBuckets,
		}, []string{"state"}),
		messages: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "swarmnet_message_duration_seconds", Help: "Time from sending a message until it reached a state.", Buckets: LatencyBuckets,
		}, []string{"state"}),
	}
}

// GetCollectors returns the latency histograms of the process's jobs and messages.
func (s *Service) GetCollectors() []prometheus.Collector {
	return []prometheus.Collector{s.latencies.jobs, s.latencies.messages}
}

func (t *JobTable) recordJobLatency(status job.Status) {
	if status.State.IsFinal() && !status.IsLocal() {
		t.service.latencies.jobs.WithLabelValues(string(status.State)).Observe(status.Timing.Committed.Seconds())
	}
}

func (o *Outbox) recordMessageLatency(status message.Status) {
	elapsed := max(0, o.member.Environment.Clock.WallTime().Sub(status.SentAt))
	o.service.latencies.messages.WithLabelValues(string(status.State)).Observe(elapsed.Seconds())
}
