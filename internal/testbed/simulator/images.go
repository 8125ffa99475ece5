package simulator

import (
	"bytes"
	"context"
	"hash/maphash"
	"image"
	"math/rand/v2"
	"sync"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// newImageScans returns the scans of jobs.images. They are the production code, which runs once for each distinct
// input. That saves the host's time only: a node pays the bytes and the virtual time of every job.
func newImageScans(s *scenario.Scenario) (*scans, error) {
	images, err := workload.ScanImages(context.Background(), s)
	if err != nil {
		return nil, err
	}
	type execution struct {
		kind   string
		part   job.Part
		defect workmodel.Defect
	}
	var outputs memo[execution, []byte]
	var frames memo[[2]int, *image.Gray]
	var previews memo[[2]int, []byte]
	inputs, imaging := &memoizedInputs{Inputs: images}, workload.NewImaging(images)
	original := *imaging
	imaging.RenderFrame = func(ctx context.Context, input []byte, frameIndex, maxSide int) (*image.Gray, error) {
		return frames.getValue(input, [2]int{frameIndex, maxSide}, func() (*image.Gray, error) { return original.RenderFrame(ctx, input, frameIndex, maxSide) })
	}
	imaging.EncodePreview = func(ctx context.Context, input []byte, frameIndex, maxSide int) ([]byte, error) {
		return previews.getValue(input, [2]int{frameIndex, maxSide}, func() ([]byte, error) { return original.EncodePreview(ctx, input, frameIndex, maxSide) })
	}
	return &scans{
		kind: images.Kind, countRows: (*executor.RowCounter).CountArrivedRows, merge: executor.Merge, imaging: imaging, checks: executor.Checks{},
		newInputs: func() workload.Inputs { return inputs },
		execute: func(task job.Task, defect workmodel.Defect, _ *rand.Rand) ([]byte, error) {
			output, err := outputs.getValue(task.Input, execution{task.Kind, task.Part, defect}, func() ([]byte, error) {
				return executor.ExecutePart(context.Background(), task.Kind, task.Part, defect, task.Input)
			})
			return bytes.Clone(output), err
		},
	}, nil
}

// memoizedInputs prepares each file once. The options of a run differ at most in IsSentWhole.
type memoizedInputs struct {
	workload.Inputs
	uploads memo[bool, executor.Prepared]
}

func (m *memoizedInputs) Prepare(ctx context.Context, input []byte, options executor.PrepareOptions) (executor.Prepared, error) {
	return m.uploads.getValue(input, options.IsSentWhole, func() (executor.Prepared, error) { return m.Inputs.Prepare(ctx, input, options) })
}

// memo holds the values of a pure function of some bytes and further parameters. It is safe for concurrent use.
type memo[Parameters comparable, Value any] struct{ getters sync.Map }

var memoSeed = maphash.MakeSeed()

// getValue calls compute unless it was called for the same input and parameters. The caller must not modify the value.
func (m *memo[Parameters, Value]) getValue(input []byte, parameters Parameters, compute func() (Value, error)) (Value, error) {
	type key struct {
		hash       uint64
		parameters Parameters
	}
	getter, _ := m.getters.LoadOrStore(key{maphash.Bytes(memoSeed, input), parameters}, sync.OnceValues(compute))
	return getter.(func() (Value, error))()
}
