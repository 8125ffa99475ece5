package report

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

// Sample is the state of one process at one time. Its totals count from the start of the process.
type Sample struct {
	// Node is the process's drone, or its first handheld.
	Node mesh.NodeID `json:"node"`
	// StartedAt tells the incarnations of a process apart.
	StartedAt    history.Micros `json:"started_us"`
	Time         history.Micros `json:"time_us"`
	CPUSeconds   float64        `json:"cpu_s"`
	RSSBytes     int64          `json:"rss_bytes"`
	PeakRSSBytes int64          `json:"peak_rss_bytes"`
	// HeapBytes is the live heap at the last garbage collection.
	HeapBytes int64 `json:"heap_bytes,omitempty"`
	// DiskBytes is the size of the store's files, and StoredBytes that of its live records.
	DiskBytes   int64 `json:"disk_bytes,omitempty"`
	StoredBytes int64 `json:"stored_bytes,omitempty"`
	CopyCount   int   `json:"copies,omitempty"`
	// Counters and Emulator are in some samples only, and always in the last one of an orderly exit.
	Counters mesh.Counters        `json:"counters,omitempty"`
	Emulator *emulator.Statistics `json:"emulator,omitempty"`
}

// HostRecord describes one launcher's part of a run.
type HostRecord struct {
	Index       int           `json:"index"`
	HostCount   int           `json:"host_count"`
	Address     string        `json:"address,omitempty"` // several launchers may share a machine
	Cores       int           `json:"cores"`
	ComputeMode string        `json:"compute_mode"`
	StartTime   time.Time     `json:"start_time"`    // time zero of the trace
	LoadStart   time.Duration `json:"load_start_ns"` // since StartTime
	// CPUSeconds is the user and system time of the launcher's child processes, warm-up and drain included.
	CPUSeconds float64 `json:"cpu_seconds"`
	IsComplete bool    `json:"complete"` // the load and the drain ran to their end
	// Errors lists what makes the run's evidence unsound, such as a process that crashed by itself.
	Errors []string `json:"errors,omitempty"`
	// Warnings lists deviations from the scenario, such as an event that found no target.
	Warnings []string `json:"warnings,omitempty"`
	// ClockOffset is the first host's clock minus this host's. The host corrected its times by it, and
	// ClockError bounds what remains: half the round trip of the measurement, plus the drift during the load.
	ClockOffset history.Micros `json:"clock_offset_us"`
	ClockError  history.Micros `json:"clock_error_us"`
	// ReplacedAt is when the host joined a run in progress without any earlier output. The audit logs
	// that its Drones kept before are lost.
	ReplacedAt history.Micros `json:"replaced_us,omitempty"`
	Drones     []mesh.NodeID  `json:"drones"`
	// Air describes the channels of the Wi-Fi model that this host ran.
	Air []wifi.Statistics `json:"air,omitempty"`
}
