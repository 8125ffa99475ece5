package convnet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// tensor is a whole feature map, for the direct definitions against which the stream is tested.
type tensor struct {
	width, height, channels int
	values                  []byte
}

func createTensor(width, height, channels int, computeValue func(x, y, channel int) byte) tensor {
	result := tensor{width, height, channels, make([]byte, width*height*channels)}
	for index := range result.values {
		result.values[index] = computeValue(index/channels%width, index/channels/width, index%channels)
	}
	return result
}

func (t tensor) getValue(x, y, channel int) byte {
	if x < 0 || x >= t.width || y < 0 || y >= t.height {
		return 0
	}
	return t.values[(y*t.width+x)*t.channels+channel]
}

type testLayer struct {
	*Layer
	weights []int8
	biases  []int32
	scales  []float32
}

// createLayer returns random parameters, except that channels 0 and 1 have the extreme weights and
// channel 2 has outputs beyond the range of int32.
func createLayer(t testing.TB, random *rand.Rand, shape Shape) testLayer {
	var layer testLayer
	tapCount := shape.getTapCount()
	for channel := range shape.OutputChannels {
		scale := float32(1 / (math.Sqrt(float64(tapCount)) * (50 + 100*random.Float64())))
		for range tapCount {
			weight := int8(random.IntN(255) - 127)
			if channel < 2 {
				weight, scale = int8(127-254*channel), float32(1-2*channel)/float32(127*tapCount)
			}
			layer.weights = append(layer.weights, weight)
		}
		if channel == 2 {
			scale = 1e9
		}
		layer.biases, layer.scales = append(layer.biases, random.Int32N(20000)-5000), append(layer.scales, scale)
	}
	var err error
	layer.Layer, err = NewLayer(shape, layer.weights, layer.biases, layer.scales)
	require.NoError(t, err)
	return layer
}

func (l testLayer) convolveDirectly(input tensor) tensor {
	return createTensor(divideRoundingUp(input.width, l.Stride), divideRoundingUp(input.height, l.Stride), l.OutputChannels, func(x, y, channel int) byte {
		sum := l.biases[channel]
		for tap, weight := range l.weights[channel*l.getTapCount():][:l.getTapCount()] {
			pixel := tap / l.InputChannels
			sum += int32(weight) * int32(input.getValue(x*l.Stride-l.Padding+pixel%l.KernelSide, y*l.Stride-l.Padding+pixel/l.KernelSide, tap%l.InputChannels))
		}
		return byte(min(max(math.RoundToEven(float64(float32(sum)*l.scales[channel])), 0), MaxActivation))
	})
}

func halveDirectly(input tensor) tensor {
	return createTensor((input.width+1)/2, (input.height+1)/2, 1, func(x, y, _ int) byte {
		sum := 2
		for corner := range 4 {
			sum += int(input.getValue(min(2*x+corner%2, input.width-1), min(2*y+corner/2, input.height-1), 0))
		}
		return byte(sum / 4)
	})
}

func joinDirectly(fine, coarse tensor) tensor {
	return createTensor(fine.width, fine.height, fine.channels+coarse.channels, func(x, y, channel int) byte {
		if channel < fine.channels {
			return fine.getValue(x, y, channel)
		}
		return coarse.getValue(x/2, y/2, channel-fine.channels)
	})
}

func selectKernel(t testing.TB, kernel kernel) {
	previous := selectedKernel
	selectedKernel = kernel
	t.Cleanup(func() { selectedKernel = previous })
}

func TestEveryKernelMatchesTheDefinitionOnAnyColumns(t *testing.T) {
	for _, supported := range supportedKernels {
		t.Run(supported.name, func(t *testing.T) {
			selectKernel(t, supported.kernel)
			random := rand.New(rand.NewPCG(1, 2))
			stem, inner := createLayer(t, random, Shape{8, 4, 2, 1, 32}), createLayer(t, random, Shape{3, 1, 1, 32, 64})
			strided, head := createLayer(t, random, Shape{3, 2, 1, 64, 32}), createLayer(t, random, Shape{1, 1, 0, 64, 32})
			applyTrunk := func(input tensor) tensor {
				return strided.convolveDirectly(inner.convolveDirectly(stem.convolveDirectly(input)))
			}
			for width := 1; width < 160; width += 7 {
				input := createTensor(width, 1+random.IntN(40), 1, func(int, int, int) byte { return byte(min(random.IntN(170), MaxActivation)) })
				expected := head.convolveDirectly(joinDirectly(applyTrunk(input), applyTrunk(halveDirectly(input))))

				graph := NewGraph(input.width, input.height)
				trunk, source := []*Layer{stem.Layer, inner.Layer, strided.Layer}, graph.GetInput()
				output := graph.Convolve(graph.Join(graph.Convolve(source, trunk...), graph.Convolve(graph.Halve(source), trunk...)), head.Layer)
				start := random.IntN(output.Width) * (width % 2)
				output.Require(start, output.Width-random.IntN(output.Width-start)*(width%3/2))
				rowCount := 0
				stream := NewStream(graph, func(_ *Map, y int, row []byte) {
					require.Equal(t, rowCount, y)
					require.Equal(t, expected.values[y*expected.width*32:][output.Start*32:output.End*32], row, "width %d, row %d", width, y)
					rowCount++
				})
				for y := range input.height {
					stream.AddRow(input.values[y*width:][source.Start:source.End])
				}
				require.Equal(t, expected.height, rowCount)
			}
		})
	}
}

// A kernel that takes two groups at a time has a separate path for a row's odd last one.
func TestEveryKernelMatchesTheDefinitionForAnyNumberOfGroups(t *testing.T) {
	for _, supported := range supportedKernels {
		selectKernel(t, supported.kernel)
		random := rand.New(rand.NewPCG(5, 6))
		for channelCount := 1; channelCount <= 5; channelCount++ {
			layer := createLayer(t, random, Shape{4, 2, 1, channelCount, 32})
			for width := 1; width <= 20; width++ {
				input := createTensor(width, 6, channelCount, func(int, int, int) byte { return byte(min(random.IntN(250), MaxActivation)) })
				graph := NewGraph(input.width, input.height)
				graph.GetInput().Channels = channelCount
				output := graph.Convolve(graph.GetInput(), layer.Layer)
				output.Require(0, output.Width)
				var computed []byte
				stream := NewStream(graph, func(_ *Map, _ int, row []byte) { computed = append(computed, row...) })
				for y := range input.height {
					stream.AddRow(input.values[y*width*channelCount:][:width*channelCount])
				}
				require.Equal(t, layer.convolveDirectly(input).values, computed, "%s, %d channels, width %d", supported.name, channelCount, width)
			}
		}
	}
}

func TestCountMultiplyAddsEqualsTheWorkOfTheStream(t *testing.T) {
	multiplyAddCount := int64(0)
	selectKernel(t, kernel{func(run *kernelRun) {
		multiplyAddCount += int64(run.tileCount * run.rowCount * run.rowTapCount * blockChannels)
	}})
	random := rand.New(rand.NewPCG(3, 4))
	trunk := []*Layer{createLayer(t, random, Shape{8, 4, 2, 1, 32}).Layer, createLayer(t, random, Shape{3, 2, 1, 32, 32}).Layer}
	graph := NewGraph(203, 1001)
	joined := graph.Join(graph.Convolve(graph.GetInput(), trunk...), graph.Convolve(graph.Halve(graph.GetInput()), trunk...))
	graph.Convolve(joined, createLayer(t, random, Shape{1, 1, 0, 64, 20}).Layer).Require(7, 15)
	stream := NewStream(graph, func(*Map, int, []byte) {})
	for y := range 1001 {
		stream.AddRow(make([]byte, 203))
		require.Equal(t, multiplyAddCount, graph.CountMultiplyAdds(y+1), "row %d", y)
	}
	for _, buffer := range stream.buffers {
		require.LessOrEqual(t, len(buffer.rows), 8, "a line buffer grows with the height")
	}
}

func TestDecodeLayersRejectsDamagedFiles(t *testing.T) {
	_, err := DecodeLayers([]byte("SNPW\x01\x00\x00\x00"))
	require.ErrorContains(t, err, "unknown format")
	_, err = DecodeLayers([]byte(weightsSignature + "\x03\x00"))
	require.ErrorContains(t, err, "layer 0")
}

func BenchmarkKernel(b *testing.B) {
	for _, supported := range supportedKernels {
		for _, shape := range []Shape{{3, 1, 1, 128, 128}, {3, 1, 1, 32, 64}, {1, 1, 0, 128, 128}, {8, 4, 2, 1, 64}} {
			b.Run(fmt.Sprintf("%s/%dx%dx%d", supported.name, shape.KernelSide, shape.KernelSide, shape.InputChannels), func(b *testing.B) {
				const pixelCount = 80
				selectKernel(b, supported.kernel)
				layer, run := createLayer(b, rand.New(rand.NewPCG(5, 6)), shape), new(kernelRun)
				for index := range run.rows {
					run.rows[index] = make([]byte, (pixelCount*shape.Stride+shape.KernelSide)*shape.InputChannels)
				}
				output := make([]byte, pixelCount*shape.OutputChannels)
				for b.Loop() {
					layer.convolveRow(run, output, pixelCount, 0)
				}
				b.ReportMetric(float64(b.N*pixelCount*shape.getTapCount()*shape.OutputChannels)/float64(b.Elapsed().Nanoseconds()), "GMAC/s")
			})
		}
	}
}
