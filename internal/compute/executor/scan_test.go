package executor

import (
	"bytes"
	"encoding/csv"
	"image"
	"image/color"
	"image/jpeg"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"

	"github.com/vuhara/swarmnet/internal/compute/modality"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func scanPicture(t *testing.T, kind string, picture image.Image) Result {
	return scanFile(t, kind, encodePicture(t, "png", picture))
}

func TestBlankImageHasWarningAndNoDetections(t *testing.T) {
	for _, kind := range GetBuiltInKinds() {
		for _, bounds := range []image.Rectangle{image.Rect(0, 0, 8, 8), image.Rect(0, 0, 333, 9), image.Rect(0, 0, 9, 1001)} {
			result := scanPicture(t, kind, image.NewGray16(bounds))
			require.Empty(t, result.Detections)
			require.Equal(t, VerdictBlank, result.Verdict)
			require.Equal(t, []string{"blank image: it has no contrast"}, result.Warnings)
		}
	}
}

func TestHotspotWarnsOfRenderedImageAndTruncation(t *testing.T) {
	picture := image.NewGray16(image.Rect(0, 0, 640, 512))
	for y := 2; y < 512; y += 16 {
		for x := 2; x < 640; x += 16 {
			draw.Draw(picture, image.Rect(x, y, x+3, y+3), image.White, image.Point{}, draw.Src)
		}
	}
	result := scanPicture(t, KindHotspot, picture)
	require.Len(t, result.Detections, MaxDetectionCount)
	require.Contains(t, result.Warnings[0], "500 most confident")
	require.Contains(t, strings.Join(scanFile(t, KindHotspot, sampledata.PersonImage).Warnings, ""), "black-hot")
}

func TestOnlyAThermalPictureCanBeClearedOfPeople(t *testing.T) {
	for class, expected := range map[modality.Class]Verdict{
		modality.Thermal: VerdictNobodyFound, modality.FalseColor: VerdictInconclusive, modality.Photo: VerdictNotThermal, modality.Document: VerdictNotThermal,
	} {
		frame := &thermal.Frame{Width: 64, Height: 64, Pixels: slices.Repeat([]uint16{0, 9000}, 64*32), Class: class}
		described := imageInfo{Frames: make([]frameInfo, 1)}
		detectors[KindPerson].prepareFrame(frame, &described.Frames[0])
		require.Equal(t, expected, described.decideVerdict(KindPerson, 0))
		require.Equal(t, expected == VerdictNotThermal, described.Frames[0].Skipped != "")
	}
}

func TestDocumentIsNotScannedButHasAPreview(t *testing.T) {
	file, err := os.ReadFile("../../testbed/sampledata/synthetic/text-page.png")
	require.NoError(t, err)
	for _, kind := range GetBuiltInKinds() {
		result := scanFile(t, kind, file)
		require.Equal(t, VerdictNotThermal, result.Verdict)
		require.Empty(t, result.Detections)
		_, err = EncodePreview(t.Context(), prepareFile(t, kind, file, PrepareOptions{}).Input, 0, 256)
		require.NoError(t, err)
	}
}

func TestEnlargedImageTravelsSmallAndShowsTheSamePerson(t *testing.T) {
	original, enlarged := loadPersonPicture(t), image.NewGray(image.Rect(0, 0, 4000, 3000))
	draw.CatmullRom.Scale(enlarged, enlarged.Rect, original, original.Rect, draw.Src, nil)
	file := encodePicture(t, "tiff", enlarged)
	prepared := prepareFile(t, KindPerson, file, PrepareOptions{})
	require.Less(t, len(prepared.Input), 200_000)
	require.InEpsilon(t, 640*512, prepared.Work.Columns*prepared.Work.Rows, 0.05)
	box, result := scanFile(t, KindPerson, sampledata.PersonImage).Detections[0], scanFile(t, KindPerson, file)
	require.Len(t, result.Detections, 1)
	expected := thermal.Detection{XMin: box.XMin * 4000 / 640, XMax: box.XMax * 4000 / 640, YMin: box.YMin * 3000 / 512, YMax: box.YMax * 3000 / 512}
	require.Greater(t, expected.GetIoU(result.Detections[0]), 0.6)
}

func TestDetectionsAreScaledToThePictureAndLocatedOnTheGround(t *testing.T) {
	camera := &thermal.Camera{Position: thermal.Position{Latitude: 10, Longitude: 20}, Pose: &thermal.Pose{Pitch: -90}, HeightM: 111.2, FocalLength: 1}
	described := imageInfo{Width: 1280, Height: 1024, Frames: []frameInfo{{}, {Width: 640, Height: 512, Camera: camera}}}
	scaled := described.scaleDetection(thermal.Detection{XMin: 315, XMax: 325, YMin: 182, YMax: 202, Confidence: 0.5}, 1)
	result := Result{Width: 1280, Height: 1024, Detections: []thermal.Detection{scaled}}
	result.locateDetections(func(index int) frameInfo { return described.Frames[index] })
	placed := result.Detections[0]
	// The center is a tenth of the focal length above the axis, which is 11.12 m or 0.0001 degrees to the north.
	require.Equal(t, []float64{10.0001, 20}, []float64{placed.Position.Latitude, placed.Position.Longitude})
	require.Equal(t, thermal.Detection{XMin: 630, XMax: 650, YMin: 364, YMax: 404, Confidence: 0.5, Frame: 1, Position: placed.Position}, placed)
}

func TestLargeImageGivesTheSameResultOnSeveralCores(t *testing.T) {
	tile, mosaic := loadPersonPicture(t), image.NewGray(image.Rect(0, 0, 4*640, 2*512))
	for index := range 8 {
		draw.Draw(mosaic, tile.Rect.Add(image.Pt(index%4*640, index/4*512)), tile, image.Point{}, draw.Src)
	}
	file := encodePicture(t, "jpeg", mosaic)
	expected, err := detectors[KindPerson].Scan(t.Context(), file, 1)
	require.NoError(t, err)
	require.NotEmpty(t, expected.Detections)
	actual, err := detectors[KindPerson].Scan(t.Context(), file, 8) // the people stand on the parts' borders
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestExecuteRejectsUnknownKind(t *testing.T) {
	_, err := Execute(t.Context(), "sonar", nil)
	require.ErrorContains(t, err, "hotspot, person")
}

// loadLabelledImage returns the first validation image that shows at least eight people.
func loadLabelledImage(t *testing.T) (*image.Gray, []thermal.Detection) {
	rows, err := csv.NewReader(bytes.NewReader(sampledata.ReadFile(t, "thermal/val.csv"))).ReadAll()
	require.NoError(t, err)
	index := 1
	for rows[index][0] != rows[index+7][0] {
		index++
	}
	picture, err := jpeg.Decode(bytes.NewReader(sampledata.ReadFile(t, "thermal/"+rows[index][0])))
	require.NoError(t, err)
	var people []thermal.Detection
	for _, row := range rows {
		if row[0] == rows[index][0] {
			var box thermal.Detection
			for column, coordinate := range []*float64{&box.XMin, &box.YMin, &box.XMax, &box.YMax} {
				*coordinate, err = strconv.ParseFloat(row[1+column], 64)
				require.NoError(t, err)
			}
			people = append(people, box)
		}
	}
	return picture.(*image.Gray), people
}

func TestPersonFindsPeopleInEveryRendering(t *testing.T) {
	original, people := loadLabelledImage(t)
	convertLevels := func(canvas draw.Image, convert func(level uint8) color.Color) image.Image {
		for y := range 512 {
			for x := range 640 {
				canvas.Set(x, y, convert(original.GrayAt(x, y).Y))
			}
		}
		return canvas
	}
	scaleImage := func(factor float64, offset int) image.Image {
		target := image.Rect(0, 0, int(640*factor), int(512*factor)).Add(image.Pt(offset, 0))
		canvas := image.NewGray(image.Rectangle{Max: target.Max})
		draw.Draw(canvas, canvas.Rect, image.NewUniform(original.At(320, 256)), image.Point{}, draw.Src)
		draw.CatmullRom.Scale(canvas, target, original, original.Rect, draw.Src, nil)
		return canvas
	}
	for name, variant := range map[string]struct {
		picture        image.Image
		factor, offset float64
	}{
		"original":    {original, 1, 0},
		"black-hot":   {convertLevels(image.NewGray(original.Rect), func(level uint8) color.Color { return color.Gray{Y: ^level} }), 1, 0},
		"raw":         {convertLevels(image.NewGray16(original.Rect), func(level uint8) color.Color { return color.Gray16{Y: 7000 + 2*uint16(level)} }), 1, 0},
		"false color": {convertLevels(image.NewRGBA(original.Rect), func(level uint8) color.Color { return color.RGBA{R: level, G: level, B: ^level, A: 255} }), 1, 0},
		"half size":   {scaleImage(0.5, 0), 0.5, 0},
		"two tiles":   {scaleImage(2, 900), 2, 900},
	} {
		t.Run(name, func(t *testing.T) {
			result := scanPicture(t, KindPerson, variant.picture)
			foundCount := 0
			for _, box := range people {
				box.XMin, box.XMax = box.XMin*variant.factor+variant.offset, box.XMax*variant.factor+variant.offset
				box.YMin, box.YMax = box.YMin*variant.factor, box.YMax*variant.factor
				if slices.ContainsFunc(result.Detections, func(detection thermal.Detection) bool { return box.GetIoU(detection) >= 0.5 }) {
					foundCount++
				}
			}
			require.GreaterOrEqual(t, foundCount, len(people)*2/3)
			require.LessOrEqual(t, len(result.Detections), len(people)*3/2)
			require.Equal(t, name == "false color", strings.Contains(strings.Join(result.Warnings, ""), "false-color"))
		})
	}
}
