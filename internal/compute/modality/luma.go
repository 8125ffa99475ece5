package modality

import (
	_ "embed"
	"image"
	"math"
	"slices"
	"sync"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// encodedWeights is written by training/train_modality.py. docs/detector.md credits its training data.
//
//go:embed weights.bin
var encodedWeights []byte

var loadLayers = sync.OnceValue(func() []*convnet.Layer {
	layers, err := convnet.DecodeLayers(encodedWeights)
	if err != nil {
		panic(err) // the weights are part of the program
	}
	return layers
})

// These mirror training/train_modality.py.
const (
	reducedSide     = 640
	maxLogit        = 8
	outlierFraction = 0.00005
)

// A printed page is mostly paper of one bright level, and has a row that crosses many strokes.
const (
	minPaperLevel    = 200
	minPaperFraction = 0.5
	paperTolerance   = 2
	minInkContrast   = 60
	minStrokeCount   = 10
)

// grayPicture is a picture's luma with its histogram.
type grayPicture struct {
	*image.Gray
	histogram [256]int
}

// reduceLuma reduces picture by a whole factor, to a longer side near reducedSide. It averages at most
// 3x3 pixels of each block.
func reduceLuma(picture image.Image) *grayPicture {
	bounds := picture.Bounds()
	factor := max((max(bounds.Dx(), bounds.Dy())+reducedSide/2)/reducedSide, 1)
	factor = min(factor, bounds.Dx(), bounds.Dy())
	result := &grayPicture{Gray: image.NewGray(image.Rect(0, 0, bounds.Dx()/factor, bounds.Dy()/factor))}
	if factor == 1 && getLumaPlane(picture, bounds.Min.X, bounds.Min.Y) != nil {
		for y := range bounds.Dy() {
			copy(result.Pix[y*result.Stride:][:result.Stride], getLumaPlane(picture, bounds.Min.X, bounds.Min.Y+y))
		}
		for _, level := range result.Pix {
			result.histogram[level]++
		}
		return result
	}
	sampleCount, sums := min(factor, 3), make([]int, result.Stride)
	for y := range result.Rect.Dy() {
		clear(sums)
		for sample := range sampleCount * sampleCount {
			addLuma(sums, picture, bounds.Min.X+sample%sampleCount*factor/sampleCount, bounds.Min.Y+y*factor+sample/sampleCount*factor/sampleCount, factor)
		}
		for x, sum := range sums {
			level := uint32(sum) / uint32(sampleCount*sampleCount)
			result.Pix[y*result.Stride+x] = uint8(level)
			result.histogram[level]++
		}
	}
	return result
}

// getLumaPlane returns the luma of picture from (x, y) on, or nil if it has no such plane.
func getLumaPlane(picture image.Image, x, y int) []uint8 {
	switch picture := picture.(type) {
	case *image.Gray:
		return picture.Pix[picture.PixOffset(x, y):]
	case *image.YCbCr:
		return picture.Y[picture.YOffset(x, y):]
	}
	return nil
}

// addLuma adds to sums the ITU-R BT.601 luma of every step-th pixel of row y from column x.
func addLuma(sums []int, picture image.Image, x, y, step int) {
	plane := getLumaPlane(picture, x, y)
	for index := range sums {
		if plane != nil {
			sums[index] += int(plane[index*step])
		} else {
			red, green, blue := getRGB(picture, x+index*step, y)
			sums[index] += int(299*red+587*green+114*blue+500) / 1000
		}
	}
}

func (p *grayPicture) getQuantile(fraction float64) (level int) {
	for count := p.histogram[0]; count <= int(fraction*float64(len(p.Pix))); count += p.histogram[level] {
		level++
	}
	return level
}

func (p *grayPicture) countLevels() (levelCount int) {
	for _, count := range p.histogram {
		levelCount += min(count, 1)
	}
	return levelCount
}

func isPrintedPage(picture *grayPicture) bool {
	paperLevel, paperCount := slices.Index(picture.histogram[:], slices.Max(picture.histogram[:])), 0
	if paperLevel < minPaperLevel {
		return false
	}
	for _, count := range picture.histogram[paperLevel-paperTolerance : min(paperLevel+paperTolerance+1, len(picture.histogram))] {
		paperCount += count
	}
	if float64(paperCount) < minPaperFraction*float64(len(picture.Pix)) {
		return false
	}
	for row := range slices.Chunk(picture.Pix, picture.Stride) {
		strokeCount, isOnPaper := 0, false
		for _, level := range row {
			if contrast := paperLevel - int(level); contrast <= paperTolerance*4 {
				isOnPaper = true
			} else if contrast >= minInkContrast && isOnPaper {
				strokeCount, isOnPaper = strokeCount+1, false
			}
		}
		if strokeCount >= minStrokeCount {
			return true
		}
	}
	return false
}

// computePhotoLogit returns the mean of the logits with which a convolutional network rates the
// patches of picture as parts of a photo.
func computePhotoLogit(picture *grayPicture) float64 {
	low, high := picture.getQuantile(outlierFraction), picture.getQuantile(1-outlierFraction)
	var activations [256]byte
	for level := range activations {
		activations[level] = byte(math.Round(min(max(float64(level-low)/float64(max(high-low, 1)), 0), 1) * convnet.MaxActivation))
	}
	graph := convnet.NewGraph(picture.Rect.Dx(), picture.Rect.Dy())
	output := graph.Convolve(graph.GetInput(), loadLayers()...)
	output.Require(0, output.Width)
	sum := 0
	stream := convnet.NewStream(graph, func(_ *convnet.Map, _ int, row []byte) {
		for pixel := range slices.Chunk(row, output.Channels) {
			sum += int(pixel[0])
		}
	})
	input := make([]byte, picture.Stride)
	for row := range slices.Chunk(picture.Pix, picture.Stride) {
		for x, level := range row {
			input[x] = activations[level]
		}
		stream.AddRow(input)
	}
	return maxLogit * (2*float64(sum)/float64(output.Width*output.Height*convnet.MaxActivation) - 1)
}
