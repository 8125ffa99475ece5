// Package telemetry carries the state of the swarm to a command post over the radio, within a budget.
//
// A command post's Collector floods a subscription while someone watches. Each drone's Reporter then
// sends one latest-value report per interval, and the Collector sets the interval so that all reports
// together stay within its budget. Handhelds pass their job outcomes and faults to a drone through a Sampler.
// Without a subscription, nothing crosses a mesh link.
package telemetry

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The first byte of a datagram selects its kind. A changed format gets a new kind, unless it only adds a last field, which earlier releases ignore.
const (
	kindSubscription byte = iota + 1 // command post to every drone: interval
	kindReport                       // drone to command post: sequence number, Report and, if that has outcomes, the age of the first in seconds
	kindOutcomes                     // handheld to a drone: JobTotals since its previous datagram
	kindCondition                    // handheld to a drone: whether it has a single link, its faults
)

const (
	maxReportedLinks     = 64
	maxReportedHandhelds = 1024
	// maxFaultyHandhelds is the number of handhelds whose faults one report carries.
	maxFaultyHandhelds = 8
	// LatencyBucketCount buckets, each 2^(1/6) times as wide as the one before, cover 50 ms to 72 s.
	LatencyBucketCount  = 64
	firstLatencyBound   = 50 * time.Millisecond
	bucketsPerDoubling  = 6
	handheldResolutionM = 4
)

// Report is one drone's state at one moment.
type Report struct {
	Fix   geo.Fix
	Links []Link
	// Handhelds are those that the drone hears, except the ones that a nearer neighbor reports.
	Handhelds []Handheld
	// ReachM is the distance to the farthest handheld that the drone hears.
	ReachM float64
	Load   Load
	Jobs   JobTotals // since the drone started
	Health Health
	Faults []Fault
}

// Link is a working link to another drone.
type Link struct {
	Neighbor mesh.NodeID
	// Lifetime is the longest of LifetimeHorizons that the link is more likely to outlast than not, or 0.
	Lifetime time.Duration
}

// LifetimeHorizons are the values of Link.Lifetime, in ascending order.
var LifetimeHorizons = []time.Duration{2 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second, 40 * time.Second}

// Handheld is a rescuer that a drone hears.
type Handheld struct {
	ID       mesh.NodeID
	Position geo.Point // zero without a fix
	Condition
}

// Condition is what only the handheld itself knows. A handheld does not send the zero value periodically.
type Condition struct {
	HasSingleLink bool
	Faults        []Fault
}

// The flags that share a varint with the ID of a reported handheld.
const (
	flagPosition = 1 << iota
	flagSingleLink
	flagFaults
	flagBitCount = iota
)

func (h *Handheld) getFlags() (flags int64) {
	for index, isSet := range []bool{h.Position != geo.Point{}, h.HasSingleLink, len(h.Faults) > 0} {
		if isSet {
			flags |= 1 << index
		}
	}
	return flags
}

// Load describes a drone's work.
type Load struct {
	Utilization       float64 // of its compute, 0 to 1
	HeldJobCount      int
	HeldMessageCount  int    // copies, so each message counts on two drones
	AcknowledgedCount uint64 // messages, since the drone started
	IsDraining        bool
}

// JobTotals counts the final outcomes of jobs, as their requesters committed them.
type JobTotals struct {
	FailedCount, RefusedCount uint64
	// OverloadedCount is the part of RefusedCount that a lack of capacity caused.
	OverloadedCount uint64
	// LateCount is the part of the succeeded jobs that missed their deadline.
	LateCount uint64
	// Latencies counts the succeeded jobs by submit-to-result time.
	Latencies [LatencyBucketCount]uint64
}

func (t *JobTotals) addLatency(latency time.Duration) {
	bucket := math.Ceil(bucketsPerDoubling * math.Log2(float64(max(latency, firstLatencyBound))/float64(firstLatencyBound)))
	t.Latencies[min(int(bucket), LatencyBucketCount-1)]++
}

// GetSucceededCount returns the number of succeeded jobs.
func (t *JobTotals) GetSucceededCount() (count uint64) {
	for _, bucketCount := range t.Latencies {
		count += bucketCount
	}
	return count
}

// GetCount returns the number of all outcomes.
func (t *JobTotals) GetCount() uint64 { return t.GetSucceededCount() + t.FailedCount + t.RefusedCount }

// GetOnTimeCount returns the number of jobs that succeeded within their deadline.
func (t *JobTotals) GetOnTimeCount() uint64 {
	return subtractCounts(t.GetSucceededCount(), t.LateCount)
}

// GetLatencyQuantile returns the upper bound of the bucket that holds the quantile of the succeeded
// jobs, which is at most 12% too high, or 0 if there are none.
func (t *JobTotals) GetLatencyQuantile(quantile float64) time.Duration {
	rank, count := max(1, uint64(math.Ceil(quantile*float64(t.GetSucceededCount())))), uint64(0)
	for bucket, bucketCount := range t.Latencies {
		count += bucketCount
		if count >= rank {
			return time.Duration(float64(firstLatencyBound) * math.Exp2(float64(bucket)/bucketsPerDoubling))
		}
	}
	return 0
}

// addDifference adds later - earlier. A count that has decreased adds nothing.
func (t *JobTotals) addDifference(later, earlier *JobTotals) {
	t.FailedCount += subtractCounts(later.FailedCount, earlier.FailedCount)
	t.RefusedCount += subtractCounts(later.RefusedCount, earlier.RefusedCount)
	t.OverloadedCount += subtractCounts(later.OverloadedCount, earlier.OverloadedCount)
	t.LateCount += subtractCounts(later.LateCount, earlier.LateCount)
	for bucket := range t.Latencies {
		t.Latencies[bucket] += subtractCounts(later.Latencies[bucket], earlier.Latencies[bucket])
	}
}

func subtractCounts(later, earlier uint64) uint64 { return later - min(later, earlier) }

func (t *JobTotals) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = buffer.Uint(t.FailedCount).Uint(t.RefusedCount).Uint(t.OverloadedCount).Uint(t.LateCount)
	for bucket, count := range t.Latencies {
		if count > 0 {
			buffer = buffer.Size(bucket + 1).Uint(count)
		}
	}
	return buffer.Size(0)
}

func readJobTotals(reader *wire.Reader) JobTotals {
	totals := JobTotals{FailedCount: reader.Uint(), RefusedCount: reader.Uint(), OverloadedCount: reader.Uint(), LateCount: reader.Uint()}
	for number := reader.Count(LatencyBucketCount); number > 0; number = reader.Count(LatencyBucketCount) {
		totals.Latencies[number-1] = reader.Uint()
	}
	return totals
}

func (r *Report) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = buffer.Bool(r.Fix.Valid).Point(r.Fix.Position, 1).Point(r.Fix.Velocity, 1).Size(int(r.ReachM))
	buffer = buffer.Size(int(math.Round(r.Load.Utilization * 100))).Size(r.Load.HeldJobCount).Size(r.Load.HeldMessageCount).
		Uint(r.Load.AcknowledgedCount).Bool(r.Load.IsDraining)
	buffer = appendFaults(buffer.Int(int64(r.Health.BatteryPercent)).Size(r.Health.FreeStoreMiB).Size(r.Health.CoreCount).Bool(r.Health.IsFixed).Text(r.Health.Version), r.Faults)
	buffer = r.Jobs.appendTo(buffer).Size(len(r.Links))
	for _, link := range r.Links {
		buffer = buffer.Node(link.Neighbor).Size(int(link.Lifetime / time.Second))
	}
	buffer = buffer.Size(len(r.Handhelds))
	previous := mesh.HandheldID(0)
	for _, handheld := range r.Handhelds {
		flags := handheld.getFlags()
		buffer = buffer.Int((int64(handheld.ID)-int64(previous))<<flagBitCount | flags)
		if flags&flagPosition != 0 {
			buffer = buffer.Point(handheld.Position.Sub(r.Fix.Position), handheldResolutionM)
		}
		if flags&flagFaults != 0 {
			buffer = appendFaults(buffer, handheld.Faults)
		}
		previous = handheld.ID
	}
	return buffer
}

func readReport(reader *wire.Reader) *Report {
	r := &Report{Fix: geo.Fix{Valid: reader.Bool(), Position: reader.Point(1), Velocity: reader.Point(1)}, ReachM: float64(reader.Size())}
	r.Load = Load{float64(reader.Count(100)) / 100, reader.Size(), reader.Size(), reader.Uint(), reader.Bool()}
	r.Health, r.Faults = Health{int(reader.Int()), reader.Size(), reader.Size(), reader.Bool(), reader.Text()}, readFaults(reader)
	r.Jobs = readJobTotals(reader)
	for range reader.Count(maxReportedLinks) {
		r.Links = append(r.Links, Link{reader.Node(), time.Duration(reader.Size()) * time.Second})
	}
	id := mesh.HandheldID(0)
	for range reader.Count(maxReportedHandhelds) {
		header := reader.Int()
		id += mesh.NodeID(header >> flagBitCount)
		handheld := Handheld{ID: id, Condition: Condition{HasSingleLink: header&flagSingleLink != 0}}
		if header&flagPosition != 0 {
			handheld.Position = r.Fix.Position.Add(reader.Point(handheldResolutionM))
		}
		if header&flagFaults != 0 {
			handheld.Faults = readFaults(reader)
		}
		r.Handhelds = append(r.Handhelds, handheld)
	}
	return r
}
