package person

import (
	_ "embed"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// encodedWeights is written by training/train.py. docs/detector.md credits its training data.
//
//go:embed weights.bin
var encodedWeights []byte

// encodedVerifier is written by the same script.
//
//go:embed verifier.bin
var encodedVerifier []byte

// These mirror training/model.py.
const (
	trunkLayerCount = 6
	// Each pixel of the last layer predicts 2x2 cells. Its channels are the cells' logits, and then their
	// distances to the left, top, right and bottom of a box.
	cellSide      = 4
	cellsPerPixel = 4
	minLogit      = -74 // in units of 1/logitScale
	logitScale    = 16
	distanceScale = 4 // units of a distance per pixel of its pyramid level
)

// minLevelSide is the shorter side below which the pyramid has no further level.
const minLevelSide = 24

// network holds the layers of Network in training/model.py, and those of the verifier.
type network struct {
	trunk, head, verifier []*convnet.Layer
	context               *convnet.Layer
	// checksum is that of the two files, and memoryChecksum that of the layers when they were decoded.
	checksum, memoryChecksum uint32
}

func (n *network) computeMemoryChecksum() (checksum uint32) {
	for _, layer := range slices.Concat(n.trunk, n.head, n.verifier) {
		checksum = layer.UpdateChecksum(checksum)
	}
	return n.context.UpdateChecksum(checksum)
}

// loadNetwork decodes the weights on first use, so that a process that never scans does not hold them.
var loadNetwork = sync.OnceValues(func() (*network, error) {
	layers, err := convnet.DecodeLayers(encodedWeights)
	if err != nil {
		return nil, err
	}
	verifier, err := convnet.DecodeLayers(encodedVerifier)
	if err != nil {
		return nil, err
	}
	loaded := &network{
		trunk: layers[:trunkLayerCount], context: layers[trunkLayerCount], head: layers[trunkLayerCount+1:],
		verifier: verifier, checksum: crc32.Update(crc32.ChecksumIEEE(encodedWeights), crc32.IEEETable, encodedVerifier),
	}
	loaded.memoryChecksum = loaded.computeMemoryChecksum()
	return loaded, nil
})

// pyramidLevel holds the maps of one level: its pixels, those of the next coarser level, and its cells.
type pyramidLevel struct{ image, coarseImage, output *convnet.Map }

// buildGraph returns the graph of one part of a scan, and each level of the image
// pyramid. Every level has half the resolution of the one before, and runs the same layers.
func (n *network) buildGraph(task Task) (graph *convnet.Graph, levels []pyramidLevel) {
	graph = convnet.NewGraph(int(task.Normalization.ScanWidth), int(task.Normalization.ScanHeight))
	image := graph.GetInput()
	features := graph.Convolve(image, n.trunk...)
	for len(levels) == 0 || min(image.Width, image.Height) >= minLevelSide {
		coarseImage := graph.Halve(image)
		image.HistoryRowCount, coarseImage.HistoryRowCount = historyRowCount, historyRowCount
		coarseFeatures := graph.Convolve(coarseImage, n.trunk...)
		output := graph.Convolve(graph.Join(features, graph.Convolve(coarseFeatures, n.context)), n.head...)
		output.Require(task.getColumns(output.Width))
		levels = append(levels, pyramidLevel{image, coarseImage, output})
		image, features = coarseImage, coarseFeatures
	}
	return graph, levels
}
