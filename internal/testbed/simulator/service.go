package simulator

import (
	"context"
	"image"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const (
	// offloadDelay is the least time of a task outside the event loop, such as the digest and coding of a generated image.
	offloadDelay = time.Millisecond
	// inputCacheBytes is small because nobody views or retries a simulated job.
	inputCacheBytes = 1 << 20
)

// checksumImaging stands in for the images that JobKind does not have. Every right result has people,
// and its report has the size of a real one.
var checksumImaging = &service.Imaging{
	ParseResult: func(_ string, output []byte) (executor.Result, error) {
		if len(output) == 0 {
			return executor.Result{}, nil
		}
		if isWrongOutput(output) {
			return executor.Result{Verdict: executor.VerdictNobodyFound, Detections: []thermal.Detection{}}, nil
		}
		return executor.Result{Verdict: executor.VerdictPeopleFound, Detections: workload.ExpandDetections(make([]thermal.Detection, 1), output)}, nil
	},
	EncodePreview: func(context.Context, []byte, int, int) ([]byte, error) { return []byte("preview"), nil },
	RenderFrame:   func(context.Context, []byte, int, int) (*image.Gray, error) { return &image.Gray{}, nil },
	EncodeCrops: func(_ context.Context, _ image.Image, _ executor.Result, detections []thermal.Detection, side int) ([][]byte, error) {
		crops := make([][]byte, len(detections))
		for index := range crops {
			crops[index] = make([]byte, workload.GetCropBytes(side))
		}
		return crops, nil
	},
}

// serviceLoop implements service.Loop on a virtual process, whose callers are all on its event loop.
type serviceLoop struct{ *virtual.Process }

func (l serviceLoop) Post(function func()) { l.After(0, function) }

func (serviceLoop) Call(_ context.Context, function func()) error {
	function()
	return nil
}

func (l serviceLoop) Offload(work, done func()) { l.offloadFor(0, work, done) }

func (l serviceLoop) offloadFor(duration time.Duration, work, done func()) {
	l.After(max(duration, offloadDelay), func() {
		work()
		done()
	})
}

// newRuntime returns the runtime of the machine's present process. Its timers fire while the loop is busy.
func (m *machine) newRuntime() workload.Runtime {
	process := m.process
	return workload.Runtime{Offload: serviceLoop{process}.offloadFor, StartTimer: func(delay time.Duration, callback func()) {
		m.shard.After(delay, func() {
			if process.IsRunning() {
				callback()
			}
		})
	}}
}

// startService gives the machine's handhelds the service layer of the HTTP API, and connects their drivers to it.
func (m *machine) startService() {
	first := m.nodes[0]
	config := service.Config{
		Loop: serviceLoop{m.process}, Keyring: first.handheld.Keyring, Origin: m.shard.swarm.Scenario.Origin, Logger: first.environment.Logger,
		Imaging: m.shard.swarm.scans.imaging, InputCacheBytes: inputCacheBytes,
		Observer: workload.NewObserver(func(id mesh.NodeID) *workload.Driver { return m.shard.swarm.getNode(id).driver }),
	}
	for _, current := range m.nodes {
		config.Members = append(config.Members, current.member)
	}
	for index, handheld := range service.New(config).GetHandhelds() {
		m.nodes[index].startDriver(handheld)
	}
}
