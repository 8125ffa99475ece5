package person

import (
	"sync"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// WorkModel tells how the work of a Task depends on the rows of the frame. It counts the multiply-adds
// of the first network. The verifier's depend on the scene, and need no later row. It is safe for concurrent use.
type WorkModel struct {
	task  Task
	graph *convnet.Graph
	// multiplyAddCount is the work of the task, and unitCount that of the whole scan of a 640x512 frame.
	multiplyAddCount, unitCount int64
}

var countUnitWork = sync.OnceValue(func() int64 {
	network, _ := loadNetwork() // NewWorkModel has checked the error
	graph, _ := network.buildGraph(Task{Normalization: Normalization{ScanWidth: 640, ScanHeight: 512}, PartCount: 1})
	return graph.CountMultiplyAdds(512)
})

// NewWorkModel takes a few microseconds and touches no pixels.
func NewWorkModel(task Task) (WorkModel, error) {
	if err := task.validate(); err != nil {
		return WorkModel{}, err
	}
	network, err := loadNetwork()
	if err != nil {
		return WorkModel{}, err
	}
	graph, _ := network.buildGraph(task)
	return WorkModel{task, graph, graph.CountMultiplyAdds(graph.GetInput().Height), countUnitWork()}, nil
}

// GetTotal returns the task's work, in units of the whole scan of a 640x512 frame.
func (m WorkModel) GetTotal() float64 { return float64(m.multiplyAddCount) / float64(m.unitCount) }

// GetFraction returns the fraction of the task's work that the frame's first rowCount rows make possible.
func (m WorkModel) GetFraction(rowCount int) float64 {
	if rowCount >= m.task.Height || m.multiplyAddCount == 0 {
		return 1
	}
	scanRowCount := axis{m.task.Height, int(m.task.Normalization.ScanHeight)}.countOutputs(rowCount)
	return float64(m.graph.CountMultiplyAdds(scanRowCount)) / float64(m.multiplyAddCount)
}
