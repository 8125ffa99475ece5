package executor

import (
	"image"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

var wallsByShape = map[string][]image.Rectangle{
	"end":    {image.Rect(315, 106, 327, 275)},
	"corner": {image.Rect(315, 106, 327, 270), image.Rect(315, 258, 500, 270)},
	"short":  {image.Rect(315, 226, 327, 286)},
	"shore":  {image.Rect(315, 106, 327, 406), image.Rect(0, 0, 80, 512)},
}

// renderWallScene returns the temperatures of water with walls that are wallK warmer, and a person who is personK warmer still, as convertKelvin maps them.
func renderWallScene[Level uint8 | uint16](t *testing.T, walls []image.Rectangle, wallK, personK float64, convertKelvin func(float64) Level) []byte {
	picture, random, index := loadPersonPicture(t), rand.New(rand.NewPCG(1, 2)), -1
	return convertLevels(picture, func(x, level int) Level {
		index++
		point := image.Pt(x, index/picture.Stride)
		kelvin := 299 + 0.3*math.Sin(float64(x)/70)*math.Cos(float64(point.Y)/90) + 0.05*random.NormFloat64()
		if slices.ContainsFunc(walls, point.In) {
			kelvin += wallK
		}
		if point.In(image.Rect(313, 243, 328, 270)) {
			kelvin += personK * float64(max(0, level-95)) / 115
		}
		return convertKelvin(kelvin)
	})
}

func TestPersonOnAColdWallOfAnyShapeIsNotCleared(t *testing.T) {
	for shape, walls := range wallsByShape {
		for _, wallK := range []float64{-15, -4} {
			getVerdict := func(personK float64) Verdict {
				samples := renderWallScene(t, walls, wallK, personK, func(kelvin float64) uint16 { return uint16(math.Round(25 * kelvin)) })
				return getVerdictOrError(t, encodeStripTIFF(samples, 16, 1, nil))
			}
			assert.Contains(t, []Verdict{VerdictInconclusive, VerdictPeopleFound}, getVerdict(5), "%s at %v K", shape, wallK)
			assert.Equal(t, VerdictNobodyFound, getVerdict(0), "empty %s at %v K", shape, wallK)
		}
	}
}

func TestPersonOnAWallOfAPictureIsNotCleared(t *testing.T) {
	for shape, walls := range wallsByShape {
		samples := renderWallScene(t, walls, -15, 5, func(kelvin float64) uint8 { return uint8(math.Round(12 * (kelvin - 282))) })
		assert.Contains(t, unclearedVerdicts, getVerdictOrError(t, encodeStripTIFF(samples, 8, 1, nil)), "white-hot %s", shape)
		for index, sample := range samples {
			samples[index] = math.MaxUint8 - sample
		}
		assert.Contains(t, unclearedVerdicts, getVerdictOrError(t, encodeStripTIFF(samples, 8, 1, nil)), "black-hot %s", shape)
	}
}

var unclearedVerdicts = []Verdict{VerdictInconclusive, VerdictPeopleFound}

// scanTexturedWallScene scans a raw frame of renderWallScene, with waves of the amplitude textureK added.
func scanTexturedWallScene(t *testing.T, walls []image.Rectangle, wallK, personK, textureK float64) Verdict {
	width, index := loadPersonPicture(t).Stride, -1
	samples := renderWallScene(t, walls, wallK, personK, func(kelvin float64) uint16 {
		index++
		return uint16(math.Round(25 * (kelvin + textureK*math.Sin(float64(index%width)/40)*math.Sin(float64(index/width)/55))))
	})
	return getVerdictOrError(t, encodeStripTIFF(samples, 16, 1, nil))
}

func TestPersonOnAHotWallOrOverTexturedGroundIsNotCleared(t *testing.T) {
	assert.Equal(t, VerdictNobodyFound, scanTexturedWallScene(t, nil, 0, 0, 2))
	for shape, walls := range wallsByShape {
		for _, scene := range []struct{ wallK, textureK float64 }{{15, 0}, {15, 1.5}, {-15, 2}} {
			assert.Contains(t, unclearedVerdicts, scanTexturedWallScene(t, walls, scene.wallK, 3, scene.textureK), "%s in %+v", shape, scene)
		}
	}
}
