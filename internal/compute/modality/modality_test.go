package modality

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	_ "image/png"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func loadPicture(t testing.TB, path string) image.Image {
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	picture, _, err := image.Decode(bytes.NewReader(encoded))
	require.NoError(t, err)
	return picture
}

// recolorImage maps each pixel's 8-bit channels and luma to a new color, and compresses the result as a camera does.
func recolorImage(t testing.TB, picture image.Image, convert func(channels [3]float64, luma float64) [3]float64) image.Image {
	result := image.NewRGBA(picture.Bounds())
	for y := range result.Rect.Dy() {
		for x := range result.Rect.Dx() {
			red, green, blue := getRGB(picture, x, y)
			channels := convert([3]float64{float64(red), float64(green), float64(blue)}, float64(299*red+587*green+114*blue)/1000)
			result.SetRGBA(x, y, color.RGBA{uint8(channels[0]), uint8(channels[1]), uint8(channels[2]), 255})
		}
	}
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, result, &jpeg.Options{Quality: 85}))
	decoded, err := jpeg.Decode(&encoded)
	require.NoError(t, err)
	return decoded
}

func applyPalette(t testing.TB, picture image.Image, palette [][3]float64) image.Image {
	return recolorImage(t, picture, func(_ [3]float64, luma float64) (channels [3]float64) {
		index, fraction := math.Modf(luma / 256 * float64(len(palette)-1))
		for channel := range channels {
			channels[channel] = palette[int(index)][channel]*(1-fraction) + palette[int(index)+1][channel]*fraction
		}
		return channels
	})
}

var ironbow = [][3]float64{{0, 0, 10}, {75, 0, 150}, {190, 20, 140}, {240, 100, 10}, {255, 200, 0}, {255, 255, 245}}

func TestThermalPicturesPassInEveryPalette(t *testing.T) {
	for _, name := range []string{"../person/testdata/person-120px.jpg", "../person/testdata/nobody-with-timestamp.jpg", "../../testbed/sampledata/synthetic/nobody.jpg"} {
		picture := loadPicture(t, name)
		require.Equal(t, Thermal, Classify(picture), name)
		require.Equal(t, Thermal, Classify(applyPalette(t, picture, [][3]float64{{255, 255, 255}, {0, 0, 0}})), name)
		for _, palette := range [][][3]float64{
			ironbow,
			{{0, 0, 130}, {0, 0, 255}, {0, 255, 255}, {0, 255, 0}, {255, 255, 0}, {255, 0, 0}},
			{{0, 10, 5}, {150, 255, 200}},
		} {
			require.Equal(t, FalseColor, Classify(applyPalette(t, picture, palette)), "%s, palette %v", name, palette)
		}
	}
}

func TestPhotosAreRejectedInColorDarkPaleAndGray(t *testing.T) {
	moduleDirectory, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "golang.org/x/image").Output()
	require.NoError(t, err)
	photo := loadPicture(t, string(bytes.TrimSpace(moduleDirectory))+"/testdata/go-turns-two-280x360.jpeg")
	for name, setting := range map[string]struct{ brightness, saturation float64 }{
		"color": {1, 1}, "dark": {0.15, 1}, "pale": {1, 0.15}, "gray": {1, 0},
	} {
		require.Equal(t, Photo, Classify(recolorImage(t, photo, func(channels [3]float64, luma float64) [3]float64 {
			for index, value := range channels {
				channels[index] = (luma + (value-luma)*setting.saturation) * setting.brightness
			}
			return channels
		})), name)
	}
}

func TestAPageOfTextIsADocumentButOneDarkFigureIsNot(t *testing.T) {
	require.Equal(t, Document, Classify(loadPicture(t, "../../testbed/sampledata/synthetic/text-page.png")))
	saturatedBlackHot := recolorImage(t, loadPicture(t, "../person/testdata/person-60px.jpg"), func(_ [3]float64, luma float64) [3]float64 {
		level := min(max(255-3*(luma-140), 0), 255)
		return [3]float64{level, level, level}
	})
	require.Equal(t, Thermal, Classify(saturatedBlackHot))
}

func TestColorBarsAreAPattern(t *testing.T) {
	for _, level := range []uint8{191, 255} {
		bars := image.NewRGBA(image.Rect(0, 0, 640, 512))
		for index := range uint8(8) {
			bar := image.NewUniform(color.RGBA{index & 1 * level, index >> 1 & 1 * level, index >> 2 * level, 255})
			draw.Draw(bars, image.Rect(80*int(index), 0, 640, 400), bar, image.Point{}, draw.Src)
		}
		require.Equal(t, TestPattern, Classify(recolorImage(t, bars, func(channels [3]float64, _ float64) [3]float64 { return channels })))
	}
}

func TestNoRealSceneInARainbowPaletteIsAPattern(t *testing.T) {
	paths, _ := filepath.Glob(sampledata.GetPath(t, "thermal/val") + "/*1.jpg") // the pattern is valid
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for _, palette := range [][][3]float64{
			{{255, 0, 255}, {0, 0, 255}, {0, 255, 255}, {0, 255, 0}, {255, 255, 0}, {255, 0, 0}},
			{{0, 0, 0}, {220, 0, 220}, {0, 0, 170}, {0, 220, 220}, {0, 170, 0}, {230, 230, 0}, {190, 0, 0}, {255, 255, 255}},
		} {
			require.False(t, isTestPattern(applyPalette(t, loadPicture(t, path), palette)), path)
		}
	}
}

func TestClassifyAcceptsAnyShapeAndOrigin(t *testing.T) {
	for _, bounds := range []image.Rectangle{image.Rect(0, 0, 1, 1), image.Rect(0, 0, 8192, 8), image.Rect(0, 0, 11, 8192), image.Rect(-7, 30, 1400, 200)} {
		picture := image.NewRGBA(bounds)
		draw.Draw(picture, bounds, image.NewUniform(color.Gray{90}), image.Point{}, draw.Src)
		require.Equal(t, Thermal, Classify(picture), "bounds %v", bounds)
	}
}

func BenchmarkClassify(b *testing.B) {
	gray := loadPicture(b, "../person/testdata/person-120px.jpg")
	for name, picture := range map[string]image.Image{"gray": gray, "palette": applyPalette(b, gray, ironbow)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Classify(picture)
			}
		})
	}
}
