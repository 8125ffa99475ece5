package person

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

func createTask(width, height, partIndex, partCount int) Task {
	return Task{Width: width, Height: height, Normalization: GetDefaultNormalization(width, height), PartIndex: partIndex, PartCount: partCount}
}

// createClutter returns dark ground with many warm rectangles, which give candidates on several levels.
func createClutter(random *rand.Rand, width, height int) *thermal.Frame {
	frame := &thermal.Frame{Width: width, Height: height, Pixels: make([]uint16, width*height)}
	for index := range frame.Pixels {
		frame.Pixels[index] = uint16(20000 + random.IntN(2000))
	}
	for range 1 + width*height/400 {
		size := 2 << random.IntN(4)
		left, top, boxWidth, boxHeight := random.IntN(width), random.IntN(height), size+random.IntN(size), size+random.IntN(2*size)
		heat := uint16(random.IntN(6000))
		for y := top; y < min(top+boxHeight, height); y++ {
			for x := left; x < min(left+boxWidth, width); x++ {
				frame.Pixels[y*width+x] += heat
			}
		}
	}
	return frame
}

// scanPart feeds frame in chunks of random height, and passes the result through its encoding.
func scanPart(t *testing.T, random *rand.Rand, frame *thermal.Frame, task Task) (decoded Part) {
	scanner, err := NewScanner(task, 0)
	require.NoError(t, err)
	for remaining := frame.Pixels; len(remaining) > 0; {
		length := min(random.IntN(40)*frame.Width, len(remaining))
		require.NoError(t, scanner.AddRows(t.Context(), remaining[:length]))
		remaining = remaining[length:]
	}
	part, err := scanner.Finish(t.Context())
	require.NoError(t, err)
	encoded, err := part.MarshalBinary()
	require.NoError(t, err)
	require.LessOrEqual(t, len(encoded), MaxPartBytes)
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	return decoded
}

// The reference is written by export_reference in training/train.py, together with the weights.
func TestNetworkMatchesPyTorchBitForBit(t *testing.T) {
	expected, err := os.ReadFile("testdata/reference.bin")
	require.NoError(t, err)
	network, err := loadNetwork()
	require.NoError(t, err)
	graph, levels := network.buildGraph(Task{Normalization: Normalization{ScanWidth: 80, ScanHeight: 48}, PartCount: 1})
	var actual []byte
	stream := convnet.NewStream(graph, func(output *convnet.Map, _ int, row []byte) {
		for x := 0; output == levels[0].output && x < output.Width; x++ {
			actual = append(actual, row[x*output.Channels:][:5*cellsPerPixel]...)
		}
	})
	for y := range 48 {
		row := make([]byte, 80)
		for x := range row {
			row[x] = byte((y*80+x)*37%23 + x/9*(y/7)%5*26)
		}
		stream.AddRow(row)
	}
	require.Equal(t, expected, actual)
}

// clearUnusedRatings resets those of dominated candidates, which a part computes only at its edges.
func clearUnusedRatings(sorted []candidate) []candidate {
	for index, c := range sorted {
		if c.Rating != 0 && slices.ContainsFunc(sorted[:index], c.isDominatedBy) {
			sorted[index].Rating = 0
		}
	}
	return sorted
}

func TestStreamedPartsMergeToTheWholeScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []struct{ width, height, scanWidth, scanHeight int }{
		{640, 512, 640, 512}, {333, 201, 333, 201}, {81, 59, 324, 236}, {1001, 733, 301, 220}, {8, 8, 32, 32}, {1500, 9, 1500, 9}, {9, 700, 9, 700},
	} {
		frame := createClutter(random, size.width, size.height)
		task := Task{Width: size.width, Height: size.height, Normalization: ListNormalizations(frame)[0], PartCount: 1}
		task.Normalization.ScanWidth, task.Normalization.ScanHeight = uint16(size.scanWidth), uint16(size.scanHeight)
		whole := scanPart(t, random, frame, task)
		if min(size.width, size.height) > 50 {
			require.Greater(t, len(whole.candidates), 20, "size %v", size)
		}
		expected, err := Merge([]Part{whole})
		require.NoError(t, err)
		for _, split := range []Task{{PartCount: 2}, {PartCount: 3}, {PartCount: 7}, {PartCount: 2, PartShift: -0.375}, {PartCount: 2, PartShift: 0.375}} {
			task.PartCount, task.PartShift = split.PartCount, split.PartShift
			parts := make([]Part, task.PartCount)
			candidates := []candidate{}
			for index, partIndex := range random.Perm(task.PartCount) {
				task.PartIndex = partIndex
				parts[index] = scanPart(t, random, frame, task)
				candidates = append(candidates, parts[index].candidates...)
			}
			require.Equal(t, clearUnusedRatings(whole.candidates), clearUnusedRatings(selectBestCandidates(candidates)), "size %v, %d parts", size, task.PartCount)
			actual, err := Merge(parts)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestLittleWorkFollowsTheLastRowOrIsRepeatedByASplit(t *testing.T) {
	whole, err := NewWorkModel(createTask(640, 512, 0, 1))
	require.NoError(t, err)
	require.Equal(t, 1.0, whole.GetTotal())
	splitTotal := 0.0
	for partIndex := range 2 {
		part, err := NewWorkModel(createTask(640, 512, partIndex, 2))
		require.NoError(t, err)
		splitTotal += part.GetTotal()
	}
	require.InDelta(t, 0.0714, 1-whole.GetFraction(511), 0.0005)
	require.InDelta(t, 0.06, splitTotal-1, 0.0005)
}

func TestWorkFractionRisesFromZeroToOne(t *testing.T) {
	for _, task := range []Task{createTask(640, 512, 1, 2), createTask(160, 120, 0, 1), createTask(4096, 3072, 5, 8)} {
		model, err := NewWorkModel(task)
		require.NoError(t, err)
		require.Zero(t, model.GetFraction(0))
		for rowCount := range task.Height {
			require.LessOrEqual(t, model.GetFraction(rowCount), model.GetFraction(rowCount+1))
			require.LessOrEqual(t, model.GetFraction(rowCount), float64(rowCount)/float64(task.Height))
		}
		require.Equal(t, 1.0, model.GetFraction(task.Height))
	}
}

func TestScanOfTwelveMegapixelsAllocatesOnlyLineBuffers(t *testing.T) {
	_, err := loadNetwork()
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	scanner, err := NewScanner(createTask(4096, 3072, 0, 1), DefaultMinConfidence)
	require.NoError(t, err)
	row := make([]uint16, 4096)
	for range 3072 {
		require.NoError(t, scanner.AddRows(t.Context(), row))
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(12<<20))
}

func TestScannerRejectsInvalidInput(t *testing.T) {
	for name, change := range map[string]func(*Task){
		"PartIndex":       func(task *Task) { task.PartIndex = 1 },
		"PartCount":       func(task *Task) { task.PartCount = MaxPartCount + 1 },
		"PartShift":       func(task *Task) { task.PartShift = 1 },
		"dimensions":      func(task *Task) { task.Width = 0 },
		"Low":             func(task *Task) { task.Normalization.Low = math.MaxUint16 },
		"scan resolution": func(task *Task) { task.Normalization.ScanWidth = 641 },
	} {
		task := createTask(640, 512, 0, 1)
		change(&task)
		_, err := NewScanner(task, DefaultMinConfidence)
		require.ErrorContains(t, err, name)
		_, err = NewWorkModel(task)
		require.ErrorContains(t, err, name)
	}
	scanner, err := NewScanner(createTask(640, 512, 0, 1), DefaultMinConfidence)
	require.NoError(t, err)
	require.ErrorContains(t, scanner.AddRows(t.Context(), make([]uint16, 641)), "not whole rows")
	require.ErrorContains(t, scanner.AddRows(t.Context(), make([]uint16, 640*513)), "exceed the height")
	_, err = scanner.Finish(t.Context())
	require.ErrorContains(t, err, "0 of 512 rows")
}

func TestDetectStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Detect(ctx, &thermal.Frame{Width: 8, Height: 8, Pixels: make([]uint16, 64)}, DefaultMinConfidence)
	require.ErrorIs(t, err, context.Canceled)
}

func BenchmarkDetect(b *testing.B) {
	frame := createClutter(rand.New(rand.NewPCG(1, 2)), 640, 512)
	_, err := loadNetwork()
	require.NoError(b, err)
	for b.Loop() {
		if _, err := Detect(b.Context(), frame, DefaultMinConfidence); err != nil {
			b.Fatal(err)
		}
	}
}
