// Package process is the main function of a testbed process: one drone, or one group of handhelds,
// on an emulated radio. The launcher writes a Spec and then Commands to its standard input, and
// reads Statuses from its standard output, all as JSON values. The process exits when its standard
// input closes.
package process

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// Subcommand is the hidden subcommand of the swarmnet binary that calls Run.
const Subcommand = "testbed-process"

// Assignment is a range of consecutive nodes and the socket of the process that runs them.
type Assignment struct {
	First   mesh.NodeID
	Count   int
	Address netip.AddrPort
}

// GetNodes returns the IDs of the range.
func (a Assignment) GetNodes() (nodes []mesh.NodeID) {
	for offset := range mesh.NodeID(a.Count) {
		nodes = append(nodes, a.First+offset)
	}
	return nodes
}

// Compare returns a negative number, zero or a positive number if the range is below id, contains it or is above it.
func (a Assignment) Compare(id mesh.NodeID) int {
	return cmp.Compare(min(max(id, a.First), a.First+mesh.NodeID(a.Count-1)), id)
}

// GetName returns the name of the process, such as "d7" or "h50-h99".
func (a Assignment) GetName() string {
	if a.First.IsDrone() {
		return a.First.String()
	}
	return fmt.Sprintf("%s-%s", a.First, a.First+mesh.NodeID(a.Count-1))
}

// Spec is everything that a process needs to start.
type Spec struct {
	Self        Assignment
	Assignments []Assignment // of all processes on all hosts, in ascending node order
	// AirAddresses holds the sockets of the air processes, by channel of the Wi-Fi profile. AirChannel makes this
	// process the one of that index, which runs no node and writes one AirResult instead of Statuses.
	AirAddresses []netip.AddrPort
	AirChannel   *int

	ScenarioFile, TraceDirectory, MissionDirectory, DataDirectory string
	// ImagesFile holds a workload.ImageInputs in gob format. Empty selects generated images.
	ImagesFile string
	// OutputDirectory receives the history and the audit logs. Empty records nothing.
	OutputDirectory string
	// ProfileFile receives a CPU profile of the time from the start of load. Empty takes none.
	ProfileFile string

	StartTime   time.Time // time zero of the trace, by this host's clock
	ComputeMode executor.Mode
	// Interactive is set by `swarmnet up`.
	Interactive *Interactive
	APIAddress  string // empty selects a free loopback port
	// Commands are applied before the first tick. They bring a restarted process up to date.
	Commands []Command
}

// Interactive configures a swarm that serves users until it is stopped.
type Interactive struct {
	Token         string // of the HTTP API
	HasLoad       bool   // offer the scenario's load, without end
	HasTAK        bool   // serve a TAK gateway on each of the first two handhelds
	ScanCoreCount int    // on which the handhelds of each process scan images themselves
	// TAKDirectory receives the gateways' certificate authorities and data packages. Empty selects plain TCP.
	TAKDirectory string
	MapDirectory string // of the pages' offline maps
}

// Command is an instruction of the launcher. One field is set.
type Command struct {
	LoadStart *time.Duration `json:",omitempty"` // the time of the trace at which the load starts
	LinkFault *channel.Fault `json:",omitempty"` // or a gray fault
	Skew      *Skew          `json:",omitempty"`
	Surge     *Surge         `json:",omitempty"`
}

// Skew is the total error of a node's clocks.
type Skew struct {
	WallOffset time.Duration
	DriftPPM   float64
}

// Surge adds job arrivals at each of Handhelds.
type Surge struct {
	Handhelds []mesh.NodeID
	PerS      float64
	Duration  time.Duration
}

// State is the part of a process's state that the launcher acts on.
type State struct {
	IsReady bool
	// IsHoldingJobs reports that the drone is the holder of an accepted, unfinished job.
	IsHoldingJobs bool
	// OpenCount is the number of unfinished jobs and undelivered messages of a handheld process.
	OpenCount int
	CopyCount int
}

// Progress counts the history events since the previous Status.
type Progress struct {
	JobsOffered, JobsSucceeded, JobsRefused, JobsFailed int
	MessagesOffered, MessagesDelivered                  int
}

// Add adds other to p.
func (p *Progress) Add(other Progress) {
	p.JobsOffered, p.JobsSucceeded = p.JobsOffered+other.JobsOffered, p.JobsSucceeded+other.JobsSucceeded
	p.JobsRefused, p.JobsFailed = p.JobsRefused+other.JobsRefused, p.JobsFailed+other.JobsFailed
	p.MessagesOffered, p.MessagesDelivered = p.MessagesOffered+other.MessagesOffered, p.MessagesDelivered+other.MessagesDelivered
}

// Status is sent twice a second, and at once when IsHoldingJobs changes.
type Status struct {
	Time time.Duration // of the trace
	State
	Progress     Progress       `json:",omitzero"`
	Sample       *report.Sample `json:",omitempty"`
	APIURL       string         `json:",omitempty"`
	TAKAddresses []string       `json:",omitempty"` // of the process's first handhelds
	Request      *Request       `json:",omitempty"`
}

// Request asks the launcher of an interactive swarm for a fault or a surge. One field is set.
type Request struct {
	Event   *scenario.Event `json:",omitempty"`
	Drone   mesh.NodeID     `json:",omitempty"` // the target of Event, if its kind has one
	CrowdAt *geo.Point      `json:",omitempty"`
}
