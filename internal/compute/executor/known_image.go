package executor

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// knownImageSide gives the pyramid three levels, and the scan a twentieth of the work of a standard job.
const knownImageSide = 96

// knownOutputDigest belongs to the network's weights. TestKnownScanHasTheExpectedOutput prints the one for new weights.
const knownOutputDigest = 0x5c917d1f1e021620

// getKnownImage returns the little-endian pixels of textured ground with a few warm, upright shapes, so that both networks run.
var getKnownImage = sync.OnceValue(func() (encoded []byte) {
	for y := range knownImageSide {
		for x := range knownImageSide {
			pixel := 60 + x/4 + (x*x*7+y*y*13+x*y*5)%17
			for index, center := range [][2]int{{20, 24}, {66, 30}, {44, 70}} {
				dx, dy := x-center[0], y-center[1]
				pixel += min(max(300-(dx*dx*6+dy*dy)*8/(2+index), 0), 140)
			}
			encoded = binary.LittleEndian.AppendUint16(encoded, uint16(pixel))
		}
	}
	return encoded
})

// GetKnownScan implements job.VerifiableRunner.
func (Checks) GetKnownScan() (task job.Task, expectedDigest uint64) {
	input := getKnownImage()
	work := job.Work{Bytes: len(input), Columns: knownImageSide, Rows: knownImageSide}
	return job.Task{Kind: job.KnownScanKind, Work: work, Input: input, AvailableBytes: len(input)}, knownOutputDigest
}

// scanKnownImage returns every box that the person network proposes, however unlikely. These are integers, so the output
// is the same on every processor, and it shows far smaller errors than a result does.
func scanKnownImage(ctx context.Context, defect workmodel.Defect, input []byte, wait sandbox.WaitFunc) ([]byte, error) {
	if err := wait(len(input), 1); err != nil {
		return nil, err
	}
	pixels := make([]uint16, knownImageSide*knownImageSide)
	if _, err := binary.Decode(input, binary.LittleEndian, pixels); err != nil {
		return nil, err
	}
	detector := detectors[KindPerson]
	detector.MinConfidence, detector.defect = 0, defect
	normalization := person.Normalization{High: 255, ScanWidth: knownImageSide, ScanHeight: knownImageSide}
	scanner, err := detector.startScanner(frameInfo{Width: knownImageSide, Height: knownImageSide, Normalization: &normalization}, job.Part{Count: 1})
	if err == nil {
		err = scanner.AddRows(ctx, pixels)
	}
	if err != nil {
		return nil, err
	}
	return scanner.getOutput(ctx)
}
