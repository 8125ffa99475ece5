package workload

import (
	"context"
	"hash/crc32"
	"image"
	"math"
	"math/rand/v2"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/service"
)

// personCounts lists the equally likely numbers of people in a synthetic report. With GetCropBytes, a report has
// 16 KB on average, like that of a real image.
var personCounts = []int{1, 1, 2, 2, 3, 4, 5, 7, 10, 20}

// GetCropBytes returns the size of a real image's crop with side pixels.
func GetCropBytes(side int) int {
	const headerBytes, pixelsPerByte = 600, 6
	return headerBytes + side*side/pixelsPerByte
}

// ExpandDetections repeats or cuts boxes to a number of personCounts, and gives each a probability and a ground
// position. The job's output determines them.
func ExpandDetections(boxes []thermal.Detection, output []byte) []thermal.Detection {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE(output)), 0))
	drawValue := func(base, scale float64) float64 { return math.Round((base+random.Float64())*scale) / scale }
	detections := make([]thermal.Detection, personCounts[random.IntN(len(personCounts))])
	for index := range detections {
		detection := boxes[index%len(boxes)]
		detection.Confidence = drawValue(0, 1e3)
		detection.Probability = detection.Confidence
		detection.Position = &thermal.GroundPosition{Latitude: drawValue(-12, 1e7), Longitude: drawValue(45, 1e7), UncertaintyM: drawValue(12, 10)}
		detections[index] = detection
	}
	thermal.SortByConfidence(detections)
	return detections
}

// NewImaging returns the service's imaging for inputs. The hot spots of synthetic ones count as people, and their
// reports have the size of real ones. Only the jobs of jobs.report_fraction ask for a report of them.
func NewImaging(inputs Inputs) *service.Imaging {
	imaging := service.DefaultImaging
	_, isSynthetic := inputs.(SyntheticInputs)
	imaging.ParseResult = func(kind string, output []byte) (executor.Result, error) {
		result, err := executor.ParseResult(kind, output)
		if result.Verdict == executor.VerdictHotSpotsFound {
			result.Verdict = executor.VerdictPeopleFound
		}
		if isSynthetic && len(result.Detections) > 0 {
			result.Detections = ExpandDetections(result.Detections, output)
		}
		return result, err
	}
	if isSynthetic {
		imaging.EncodeCrops = encodePaddedCrops
	}
	return &imaging
}

// encodePaddedCrops appends zeros, which a JPEG decoder ignores, because a synthetic image compresses too well.
func encodePaddedCrops(ctx context.Context, preview image.Image, result executor.Result, detections []thermal.Detection, side int) ([][]byte, error) {
	crops, err := executor.EncodeCrops(ctx, preview, result, detections, side)
	for index, crop := range crops {
		crops[index] = append(crop, make([]byte, max(0, GetCropBytes(side)-len(crop)))...)
	}
	return crops, err
}
