// Package convnet evaluates 8-bit convolutional networks row by row on one core.
//
// Weights are signed bytes and activations are in [0, MaxActivation], so no kernel saturates an
// intermediate sum, and every processor computes the same bits.
package convnet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
)

// MaxActivation is the largest value of an input or output channel.
const MaxActivation = 127

const weightsSignature = "SNCN\x02\x00\x00\x00"

// Shape describes a convolution with zero padding. An input side of n gives an output side of ceil(n / Stride).
type Shape struct{ KernelSide, Stride, Padding, InputChannels, OutputChannels int }

func (s Shape) getTapCount() int { return s.KernelSide * s.KernelSide * s.InputChannels }

// Layer is a convolution whose outputs are round(scale * (bias + sum)), clamped to [0, MaxActivation].
type Layer struct {
	Shape
	// blocks holds the parameters of each blockChannels output channels, in the layout that kernel.go describes.
	blocks [][]byte
}

// NewLayer packs weights, which are in (output, row, column, input) order and at least -127. It pads
// the output to a multiple of 32 channels with zeros.
func NewLayer(shape Shape, weights []int8, biases []int32, scales []float32) (*Layer, error) {
	if shape.KernelSide > maxKernelSide || shape.KernelSide*shape.InputChannels%groupTapCount != 0 || shape.Stride < 1 {
		return nil, fmt.Errorf("unsupported convolution %+v", shape)
	}
	layer, tapCount := &Layer{Shape: shape}, shape.getTapCount()
	for channel := range shape.OutputChannels {
		lane := channel % blockChannels
		if lane == 0 {
			layer.blocks = append(layer.blocks, make([]byte, weightsOffset+tapCount*blockChannels))
		}
		block := layer.blocks[channel/blockChannels]
		binary.LittleEndian.PutUint32(block[4*lane:], uint32(biases[channel]))
		binary.LittleEndian.PutUint32(block[scalesOffset+4*lane:], math.Float32bits(scales[channel]))
		for tap, weight := range weights[channel*tapCount:][:tapCount] {
			block[weightsOffset+tap/groupTapCount*groupBytes+lane*groupTapCount+tap%groupTapCount] = byte(weight)
		}
	}
	return layer, nil
}

// UpdateChecksum adds the layer's parameters, as the kernels read them, to a CRC-32.
func (l *Layer) UpdateChecksum(checksum uint32) uint32 {
	for _, block := range l.blocks {
		checksum = crc32.Update(checksum, crc32.IEEETable, block)
	}
	return checksum
}

// FlipBits returns a copy of l in which count random bits of the weights are inverted.
func (l *Layer) FlipBits(count int, random *rand.Rand) *Layer {
	flipped := &Layer{Shape: l.Shape}
	for _, block := range l.blocks {
		flipped.blocks = append(flipped.blocks, bytes.Clone(block))
	}
	for range count {
		weights := flipped.blocks[random.IntN(len(l.blocks))][weightsOffset:]
		weights[random.IntN(len(weights))] ^= 1 << random.IntN(8)
	}
	return flipped
}

// DecodeLayers reads a file of export_weights in training/layers.py. The file must be trusted.
func DecodeLayers(encoded []byte) ([]*Layer, error) {
	encoded, hasSignature := bytes.CutPrefix(encoded, []byte(weightsSignature))
	if !hasSignature {
		return nil, errors.New("network weights have an unknown format")
	}
	var layers []*Layer
	for reader := bytes.NewReader(encoded); reader.Len() > 0; {
		layer, err := readLayer(reader)
		if err != nil {
			return nil, fmt.Errorf("network weights, layer %d: %w", len(layers), err)
		}
		layers = append(layers, layer)
	}
	return layers, nil
}

func readLayer(reader *bytes.Reader) (*Layer, error) {
	var header [5]uint32
	if err := binary.Read(reader, binary.LittleEndian, header[:]); err != nil {
		return nil, err
	}
	shape := Shape{int(header[0]), int(header[1]), int(header[2]), int(header[3]), int(header[4])}
	weights := make([]int8, shape.getTapCount()*shape.OutputChannels)
	biases, scales := make([]int32, shape.OutputChannels), make([]float32, shape.OutputChannels)
	for _, values := range []any{weights, biases, scales} {
		if err := binary.Read(reader, binary.LittleEndian, values); err != nil {
			return nil, err
		}
	}
	return NewLayer(shape, weights, biases, scales)
}

// convolveRow computes pixelCount pixels of output. The first one reads the start of each of run.rows,
// of which the last paddingRowCount are zero and therefore skipped.
func (l *Layer) convolveRow(run *kernelRun, output []byte, pixelCount, paddingRowCount int) {
	run.rowCount, run.rowTapCount = l.KernelSide-paddingRowCount, l.KernelSide*l.InputChannels
	run.inputPixelStride, run.outputPixelStride = l.Stride*l.InputChannels, len(l.blocks)*blockChannels
	// The kernels do not check bounds.
	_ = output[pixelCount*run.outputPixelStride-1]
	for _, row := range run.rows[:run.rowCount] {
		_ = row[(pixelCount-1)*run.inputPixelStride+run.rowTapCount-1]
	}
	// Tiles of nearly equal width avoid a narrow remainder, which would be bound by latency.
	tileCount := divideRoundingUp(pixelCount, len(selectedKernel))
	narrowWidth, wideTileCount := pixelCount/tileCount, pixelCount%tileCount
	for index, block := range l.blocks {
		run.block, run.output = block, output[index*blockChannels:]
		if wideTileCount > 0 {
			run.firstPixel, run.tileCount = 0, wideTileCount
			selectedKernel[narrowWidth](run)
		}
		run.firstPixel, run.tileCount = wideTileCount*(narrowWidth+1), tileCount-wideTileCount
		selectedKernel[narrowWidth-1](run)
	}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
