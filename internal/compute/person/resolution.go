package person

// The detector's limits in meters per pixel, from tools/resolution-study on steep views, which show the least of a person.
const (
	// MaxGoodResolutionM is the coarsest ground resolution at which the detector finds four people in five.
	MaxGoodResolutionM = 0.12
	// MaxResolutionM is the coarsest one at which it finds most. Beyond it, the recall falls to a quarter.
	MaxResolutionM = 0.16
	// maxUsefulEnlargement is the factor by which an enlargement of the sensor's pixels extends both limits.
	maxUsefulEnlargement = 1.5
)

// GetEffectiveWidth returns the frame's width in the pixels to which the limits refer. sensorWidth is the number of the sensor's pixels across the frame.
func (n Normalization) GetEffectiveWidth(sensorWidth float64) float64 {
	return min(float64(n.ScanWidth), maxUsefulEnlargement*sensorWidth)
}
