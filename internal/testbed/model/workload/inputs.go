package workload

import (
	"cmp"
	"context"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
)

// Inputs creates job inputs and verifies their results.
type Inputs interface {
	// GetKind returns the job kind.
	GetKind() string
	// Generate returns the input of an operation. The length may differ from sizeBytes.
	Generate(seed uint64, sizeBytes int) []byte
	// Prepare converts an input to the form in which it is uploaded. It runs outside the event loop.
	Prepare(ctx context.Context, input []byte, options executor.PrepareOptions) (executor.Prepared, error)
	// GetPreparationTime returns the virtual time that the simulator charges for Prepare and for the digest of the
	// input of seed. Zero selects that of any other task outside the event loop.
	GetPreparationTime(seed uint64) time.Duration
	// Check returns nil if output is the right result for the input of seed, which has sizeBytes.
	Check(seed uint64, sizeBytes int, output []byte) error
}

// SyntheticInputs are distinct generated images with planted survivors.
type SyntheticInputs struct {
	Kind        string // empty selects the hot-spot detector
	NoiseCounts float64
}

// NewSyntheticInputs returns the generated images that jobs describes.
func NewSyntheticInputs(jobs scenario.Jobs) SyntheticInputs {
	return SyntheticInputs{jobs.Kind, jobs.NoiseCounts}
}

// GetKind implements Inputs.
func (s SyntheticInputs) GetKind() string { return cmp.Or(s.Kind, executor.KindHotspot) }

// Generate implements Inputs.
func (s SyntheticInputs) Generate(seed uint64, sizeBytes int) []byte {
	return synthetic.GenerateWithNoise(seed, sizeBytes, s.NoiseCounts)
}

// Prepare implements Inputs.
func (s SyntheticInputs) Prepare(ctx context.Context, input []byte, options executor.PrepareOptions) (executor.Prepared, error) {
	return executor.Prepare(ctx, s.GetKind(), input, options)
}

// GetPreparationTime implements Inputs.
func (SyntheticInputs) GetPreparationTime(uint64) time.Duration { return 0 }

// Check implements Inputs.
func (SyntheticInputs) Check(seed uint64, sizeBytes int, output []byte) error {
	return synthetic.Check(seed, sizeBytes, output)
}
