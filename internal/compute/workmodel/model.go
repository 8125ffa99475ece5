// Package workmodel says what a scan costs in the testbed, and schedules the pieces of a drone's open
// executions. Real processes, the simulator and the checker share it.
package workmodel

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// The geometry of the person network, as means over its layers weighted by their operations. A test
// derives both from the network.
const (
	// LagRows is how far the computation trails the last input row that has arrived.
	LagRows = 40
	// HaloColumns is how far a part computes beyond each edge that it shares with another part.
	HaloColumns = 20
)

// GetNominalDuration returns the execution time of the reference workload: 0.2 s per 400,000 bytes,
// divided by computeFactor.
func GetNominalDuration(sizeBytes int, computeFactor float64) time.Duration {
	const durationPerByte = 200 * time.Millisecond / 400_000
	return time.Duration(float64(sizeBytes) * float64(durationPerByte) / computeFactor)
}

// GetPartShare returns the cost of part as a share of the whole job's.
func GetPartShare(work job.Work, part job.Part) float64 {
	if part.IsWhole() || work.Columns == 0 {
		return 1
	}
	halo := HaloColumns / float64(work.Columns)
	left, right := part.GetBounds()
	return min(right+halo, 1) - max(left-halo, 0)
}

// GetRowCount returns the steps of an execution's progress. An input that is no image has one.
func GetRowCount(work job.Work) int { return max(work.Rows, 1) }

// GetDoneShare returns the share of an execution's work that depends only on the first rowCount rows.
func GetDoneShare(work job.Work, rowCount int) float64 {
	if rowCount >= GetRowCount(work) {
		return 1
	}
	return float64(max(rowCount-LagRows, 0)) / float64(GetRowCount(work))
}

// EstimatePart returns the cost of part if the whole job takes wholeDuration.
func EstimatePart(wholeDuration time.Duration, work job.Work, part job.Part) job.Estimate {
	total := scaleDuration(wholeDuration, GetPartShare(work, part))
	if !work.IsStreamed {
		return job.Estimate{Total: total, Tail: total}
	}
	return job.Estimate{Total: total, Tail: total - scaleDuration(total, GetDoneShare(work, GetRowCount(work)-BandRows))}
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// Pace is the emulated speed of a drone.
type Pace struct {
	// ComputeFactor is the speed relative to the reference drone's.
	ComputeFactor float64
	// CoreCount is how many pieces the drone may do at once, each at ComputeFactor.
	CoreCount int
	// Spread is the sigma of a log-normal factor with mean 1 on each job's work.
	Spread float64
	// Seed selects the factors. All drones of a run have the same.
	Seed uint64
	// FixedWork, unless zero, is the time of every job on the reference drone, whatever its size.
	FixedWork time.Duration
}

// Defect is a fault that the testbed gives one execution. The zero value is none.
type Defect struct {
	// IsBlank makes the detector see an image whose pixels are all zero.
	IsBlank bool
	// BitFlips damages the memory of the person network.
	BitFlips person.BitFlips
	// Slowdown, if above 1, multiplies the execution's duration. No estimate includes it.
	Slowdown float64
}

// ScaleDuration returns how long an execution with the defect takes, if it takes duration without it.
func (d Defect) ScaleDuration(duration time.Duration) time.Duration {
	return scaleDuration(duration, max(d.Slowdown, 1))
}

// Estimate returns what a node may know beforehand, which excludes the job's random factor.
func (p Pace) Estimate(work job.Work, part job.Part) job.Estimate {
	if p.FixedWork > 0 {
		return EstimatePart(scaleDuration(p.FixedWork, 1/p.ComputeFactor), work, part)
	}
	return EstimatePart(GetNominalDuration(work.Bytes, p.ComputeFactor), work, part)
}

// GetTaskPace returns p without FixedWork for the scan of the known image, which is no job.
func (p Pace) GetTaskPace(kind string) Pace {
	if kind == job.KnownScanKind {
		p.FixedWork = 0
	}
	return p
}

// GetDuration returns the processor time that part of the job with jobID takes.
func (p Pace) GetDuration(jobID string, work job.Work, part job.Part) time.Duration {
	total := p.Estimate(work, part).Total
	if p.Spread == 0 {
		return total
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(jobID)) // a hash.Hash never fails
	deviate := rand.New(rand.NewPCG(p.Seed, hash.Sum64())).NormFloat64()
	return scaleDuration(total, math.Exp(p.Spread*deviate-p.Spread*p.Spread/2))
}

// GetMaxPartCount keeps a part wider than its two halos.
func GetMaxPartCount(columns int) int {
	const minPartColumns, maxPartCount = 160, 8
	return min(max(columns/minPartColumns, 1), maxPartCount)
}

// DescribeImage returns the work of one streamed frame that may be split.
func DescribeImage(sizeBytes, columns, rows int) job.Work {
	return job.Work{Bytes: sizeBytes, Columns: columns, Rows: rows, IsStreamed: true, MaxPartCount: GetMaxPartCount(columns)}
}

// DescribeRawFrame returns the work of a 5:4 frame of 16-bit samples that fills sizeBytes.
func DescribeRawFrame(sizeBytes int) job.Work {
	pixelCount := max(sizeBytes/2, 1)
	columns := int(math.Sqrt(float64(pixelCount) * 5 / 4))
	scanned := person.GetDefaultNormalization(columns, pixelCount/columns)
	return DescribeImage(sizeBytes, int(scanned.ScanWidth), int(scanned.ScanHeight))
}
