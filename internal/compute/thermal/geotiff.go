package thermal

import "slices"

const (
	tagModelPixelScale, tagGeoKeyDirectory      = 33550, 34735
	geoKeyModelType, modelTypeGeographic        = 1024, 2
	geoKeyLinearUnits, unitFoot, unitSurveyFoot = 3076, 9002, 9003
	// The directory's header and each of its keys have geoKeyLength values: the ID, a location, a count and the value.
	geoKeyLength, maxGeoKeyCount = 4, 64

	metersPerFoot, metersPerDegreeOfLatitude = 0.3048, 111_195
	maxPixelSizeM                            = 1e6
)

// getPixelSize returns the meters from one row of a GeoTIFF map, such as a mosaic of a flight, to the next. It returns zero for any other image.
func (d *tiffDirectory) getPixelSize() float64 {
	scales, unitM := d.getRationals(tagModelPixelScale, 2), 0.0
	for key := range slices.Chunk(d.getValues(tagGeoKeyDirectory, geoKeyLength*maxGeoKeyCount), geoKeyLength) {
		switch value := key[len(key)-1]; {
		case key[0] == geoKeyModelType && value == modelTypeGeographic:
			unitM = metersPerDegreeOfLatitude
		case key[0] == geoKeyModelType:
			unitM = 1
		case key[0] == geoKeyLinearUnits && unitM == 1 && (value == unitFoot || value == unitSurveyFoot):
			unitM = metersPerFoot
		}
	}
	if len(scales) < 2 || !(scales[1] > 0 && scales[1]*unitM < maxPixelSizeM) {
		return 0
	}
	return scales[1] * unitM
}
