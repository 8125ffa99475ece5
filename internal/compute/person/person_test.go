package person

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"
	"golang.org/x/image/font"
	"golang.org/x/image/font/gofont/gobold"
	"golang.org/x/image/font/gofont/gomono"
	"golang.org/x/image/font/opentype"
	"golang.org/x/image/math/f64"
	"golang.org/x/image/math/fixed"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// Each test picture with a person has one, at its center.
var pictureCenter = image.Pt(320, 256)

func loadPicture(t *testing.T, name string) *image.Gray {
	encoded := map[string][]byte{"person-24px": sampledata.PersonImage, "nobody": sampledata.EmptyImage}[name]
	if encoded == nil {
		var err error
		encoded, err = os.ReadFile("testdata/" + name + ".jpg")
		require.NoError(t, err)
	}
	decoded, err := jpeg.Decode(bytes.NewReader(encoded))
	require.NoError(t, err)
	picture := image.NewGray(decoded.Bounds())
	draw.Draw(picture, picture.Rect, decoded, image.Point{}, draw.Src)
	return picture
}

// transformPicture scales and rotates picture about its center, on top of the empty ground.
func transformPicture(t *testing.T, picture *image.Gray, scale, degrees float64) *image.Gray {
	result := loadPicture(t, "nobody")
	sine, cosine := math.Sincos(degrees * math.Pi / 180)
	a, b, x, y := scale*cosine, scale*sine, float64(pictureCenter.X), float64(pictureCenter.Y)
	draw.CatmullRom.Transform(result, f64.Aff3{a, -b, x - a*x + b*y, b, a, y - b*x - a*y}, picture, picture.Rect, draw.Src, nil)
	return result
}

func convertPicture(picture *image.Gray) *thermal.Frame {
	frame := &thermal.Frame{Width: picture.Rect.Dx(), Height: picture.Rect.Dy()}
	for _, level := range picture.Pix {
		frame.Pixels = append(frame.Pixels, uint16(level)*257)
	}
	return frame
}

func detectPeople(t *testing.T, picture *image.Gray) []thermal.Detection {
	detections, err := Detect(t.Context(), convertPicture(picture), DefaultMinConfidence)
	require.NoError(t, err)
	return detections
}

func requirePeopleAt(t *testing.T, detections []thermal.Detection, centers ...image.Point) {
	t.Helper()
	require.Len(t, detections, len(centers))
	for _, center := range centers {
		require.True(t, slices.ContainsFunc(detections, func(box thermal.Detection) bool {
			return center.In(image.Rect(int(box.XMin), int(box.YMin), int(box.XMax), int(box.YMax)))
		}), "no box of %v contains %v", detections, center)
	}
}

func TestDetectFindsOnePersonOfEachSizeAndPolarity(t *testing.T) {
	for _, size := range []struct {
		original, length float64
	}{{24, 12}, {24, 24}, {60, 40}, {60, 60}, {120, 85}, {120, 120}, {120, 160}, {120, 200}} {
		t.Run(fmt.Sprintf("%v px", size.length), func(t *testing.T) {
			picture := transformPicture(t, loadPicture(t, fmt.Sprintf("person-%vpx", size.original)), size.length/size.original, 0)
			detections := detectPeople(t, picture)
			requirePeopleAt(t, detections, pictureCenter)
			require.InEpsilon(t, size.length, detections[0].YMax-detections[0].YMin, 0.35)
			for index := range picture.Pix {
				picture.Pix[index] ^= 0xff
			}
			requirePeopleAt(t, detectPeople(t, picture), pictureCenter)
		})
	}
}

func TestDetectFindsALyingPersonAtEveryAngle(t *testing.T) {
	for degrees := 0.0; degrees < 360; degrees += 45 {
		t.Run(fmt.Sprint(degrees), func(t *testing.T) {
			requirePeopleAt(t, detectPeople(t, transformPicture(t, loadPicture(t, "person-lying"), 1, degrees)), pictureCenter)
		})
	}
}

func TestDetectFindsTheSamePeopleInAnEnlargedPicture(t *testing.T) {
	original := loadPicture(t, "person-24px")
	for name, offset := range map[string]image.Point{"person-60px": {-200, 100}, "person-lying": {150, -120}} {
		region := image.Rectangle{pictureCenter, pictureCenter}.Inset(-40)
		source := loadPicture(t, name)
		for y := region.Min.Y; y < region.Max.Y; y++ {
			for x := region.Min.X; x < region.Max.X; x++ {
				if level := source.GrayAt(x, y); level.Y > original.GrayAt(x+offset.X, y+offset.Y).Y+40 {
					original.SetGray(x+offset.X, y+offset.Y, level)
				}
			}
		}
	}
	expected := detectPeople(t, original)
	require.Len(t, expected, 3)
	var centers []image.Point
	for _, box := range expected {
		centers = append(centers, image.Pt(int((box.XMin+box.XMax)/2*4000/640), int((box.YMin+box.YMax)/2*3000/512)))
	}
	for name, interpolator := range map[string]draw.Interpolator{"cubic": draw.CatmullRom, "nearest": draw.NearestNeighbor} {
		t.Run(name, func(t *testing.T) {
			enlarged := image.NewGray(image.Rect(0, 0, 4000, 3000))
			interpolator.Scale(enlarged, enlarged.Rect, original, original.Rect, draw.Src, nil)
			requirePeopleAt(t, detectPeople(t, enlarged), centers...)
		})
	}
}

func TestComputeNormalizationReducesAnEnlargementButNotAMosaic(t *testing.T) {
	ground, person := loadPicture(t, "nobody"), loadPicture(t, "person-24px")
	large := image.NewGray(image.Rect(0, 0, 3200, 2560))
	draw.CatmullRom.Scale(large, large.Rect, ground, ground.Rect, draw.Src, nil)
	require.EqualValues(t, 640, ListNormalizations(convertPicture(large))[0].ScanWidth)

	draw.Draw(large, image.Rect(1580, 1260, 1620, 1300), person, pictureCenter.Sub(image.Pt(20, 20)), draw.Src)
	require.EqualValues(t, 3200, ListNormalizations(convertPicture(large))[0].ScanWidth)
	requirePeopleAt(t, detectPeople(t, large), image.Pt(1600, 1280))
}

func TestDetectIgnoresOverlays(t *testing.T) {
	require.Empty(t, detectPeople(t, loadPicture(t, "nobody")))
	require.Empty(t, detectPeople(t, loadPicture(t, "nobody-with-timestamp")))
	for _, typeface := range [][]byte{gomono.TTF, gobold.TTF} { // the training used other fonts
		parsed, err := opentype.Parse(typeface)
		require.NoError(t, err)
		picture := loadPicture(t, "person-24px")
		for _, line := range []struct {
			text    string
			size, y int
		}{{"2031-11-08 17:41:19 48.2081°N 16.3738°E 118.4m", 14, 20}, {"Max 31.7°C  Min 4.1°C  ε=0.95", 22, 70}, {"♦ THERMO CAM", 40, 480}} {
			face, err := opentype.NewFace(parsed, &opentype.FaceOptions{Size: float64(line.size), DPI: 72})
			require.NoError(t, err)
			(&font.Drawer{Dst: picture, Src: image.NewUniform(color.White), Face: face, Dot: fixed.P(12, line.y)}).DrawString(line.text)
		}
		requirePeopleAt(t, detectPeople(t, picture), pictureCenter)
	}
}

func TestDefaultThresholdFindsAPersonWithATenthOfTheContrast(t *testing.T) {
	picture, ground := loadPicture(t, "person-24px"), loadPicture(t, "nobody")
	for index, level := range picture.Pix {
		picture.Pix[index] = uint8((int(level) + 9*int(ground.Pix[index])) / 10)
	}
	requirePeopleAt(t, detectPeople(t, picture), pictureCenter)
}
