package job

import (
	"fmt"
	"hash/fnv"
	"math"
)

// ErrInputMismatch is the error of a scan whose detector consumed other pixels than the requester has sent. Either of
// the two computers may be the cause, so it counts against the job, and excludes the drone only if another scan succeeds.
var ErrInputMismatch error = inputMismatchError{}

type inputMismatchError struct{}

func (inputMismatchError) Error() string {
	return "the pixels that the detector consumed do not match the checksum of the handheld"
}

func (inputMismatchError) Unwrap() []error { return []error{ErrExecutorUnavailable, ErrExecutorDied} }

// ErrCorruptWeights is the error of a scan whose weights have changed in memory. It excludes the drone.
var ErrCorruptWeights = fmt.Errorf("%w: the detector's weights have changed in memory", ErrExecutorUnavailable)

// IdleRank is the Task.Rank of an execution that runs only after VerifiableRunner.ResumeIdleWork.
const IdleRank = math.MaxInt64

// KnownScanKind is the Task.Kind of the scan of a known image. No drone offers it.
const KnownScanKind = "known image"

// Summary is what a drone needs to know about an output in order to verify it.
type Summary struct {
	// Digest is equal for all right outputs of one task on one build.
	Digest uint64
	// IsEmpty reports that the scan found nothing.
	IsEmpty bool
}

// ComputeDigest returns the Summary.Digest of a deterministic output.
func ComputeDigest(output []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(output) // a hash.Hash never fails
	return hash.Sum64()
}

// VerifiableRunner is a Runner whose outputs can be compared with those of other drones.
type VerifiableRunner interface {
	Runner
	// GetBuildID returns a number that is equal on two drones only if they compute the same outputs.
	GetBuildID() uint64
	// IsRepeatable reports whether such a job is deterministic, and yields the processor within a few milliseconds.
	IsRepeatable(kind string, work Work) bool
	// Summarize describes the output of a whole job.
	Summarize(kind string, output []byte) Summary
	// GetKnownScan returns a short task of KnownScanKind, and the Summary.Digest of its right output.
	GetKnownScan() (task Task, expectedDigest uint64)
	// ResumeIdleWork lets the executions of IdleRank run until one of another rank starts.
	ResumeIdleWork()
}
