package thermal

import (
	"errors"
	"fmt"
	"math"
)

// Converters of radiometric files write temperatures as signed or floating-point TIFF samples.
const (
	sampleUnsigned = 1
	sampleSigned   = 2
	sampleFloat    = 3

	// Floating-point values outside this range mark missing data, as -9999 and -3.4e38 do. No temperature scale reaches it.
	minMeasurement, maxMeasurement = -1000, 1e30
	// conventionalNoData marks missing data among signed integers too.
	conventionalNoData = -9999
)

type sampleFormat struct{ kind, bitCount uint32 }

// sampleConverters turn the bits of a sample into its value, which is NaN for missing data.
var sampleConverters = map[sampleFormat]func(uint64) float64{
	{sampleSigned, 16}:   func(bits uint64) float64 { return maskSentinel(int64(int16(bits)), math.MinInt16) },
	{sampleSigned, 32}:   func(bits uint64) float64 { return maskSentinel(int64(int32(bits)), math.MinInt32) },
	{sampleUnsigned, 32}: func(bits uint64) float64 { return maskSentinel(int64(uint32(bits)), math.MaxUint32) },
	{sampleFloat, 32}:    func(bits uint64) float64 { return maskOutOfRange(float64(math.Float32frombits(uint32(bits)))) },
	{sampleFloat, 64}:    func(bits uint64) float64 { return maskOutOfRange(math.Float64frombits(bits)) },
}

func maskSentinel(value, sentinel int64) float64 {
	if value == sentinel || value == conventionalNoData {
		return math.NaN()
	}
	return float64(value)
}

func maskOutOfRange(value float64) float64 {
	if value <= minMeasurement || value >= maxMeasurement {
		return math.NaN()
	}
	return value
}

// quantizeMeasurements maps values linearly to counts, and NaN to the lowest. One count is no finer than
// the smallest step between neighbors, because detectors take it as the least possible noise.
func quantizeMeasurements(values []float32, width int) (*Frame, error) {
	low, high, step := math.Inf(1), math.Inf(-1), math.Inf(1)
	for index, sample := range values {
		if value := float64(sample); !math.IsNaN(value) {
			low, high = min(low, value), max(high, value)
			if difference := math.Abs(value - float64(values[max(0, index-1)])); difference > 0 {
				step = min(step, difference)
			}
		}
	}
	if low > high {
		return nil, errors.New("every TIFF sample is marked as missing")
	}
	if math.IsInf(step, 1) && high > low { // no two valid neighbors differ
		step = 0
	}
	step = max(step, (high-low)/math.MaxUint16)
	frame := newFrame(width, len(values)/width)
	frame.IsRaw = true
	for index, sample := range values {
		if value := float64(sample); !math.IsNaN(value) {
			frame.Pixels[index] = uint16(math.Round((value - low) / step))
		}
	}
	if isFlattened(values, frame.Pixels) {
		frame.MissWarning = fmt.Sprintf("the values from %g to %g leave the scene no contrast; declare the value of missing samples as GDAL_NODATA", low, high)
	}
	return frame, nil
}

// isFlattened reports whether nearly all neighbors that differ in values have equal counts.
func isFlattened(values []float32, counts []uint16) bool {
	differingCount, lostCount := 0, 0
	for index := 1; index < len(values); index++ {
		if values[index] < values[index-1] || values[index] > values[index-1] { // NaN is neither
			differingCount++
			if counts[index] == counts[index-1] {
				lostCount++
			}
		}
	}
	return 10*lostCount > 9*differingCount
}
