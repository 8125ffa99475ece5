package jpegrows

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func encodeNoise(tb testing.TB, picture draw.Image, quality int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	for y := range picture.Bounds().Dy() {
		for x := range picture.Bounds().Dx() {
			picture.Set(x, y, color.RGBA{uint8(3 * x), uint8(random.IntN(1 + 4*y)), uint8(255 * (x / 5 % 2)), 255})
		}
	}
	var encoded bytes.Buffer
	require.NoError(tb, jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: quality}))
	return encoded.Bytes()
}

func readPicture(tb testing.TB, file []byte) (image.Image, []int, error) {
	decoder, err := NewDecoder(file)
	if err != nil {
		return nil, nil, err
	}
	return decoder.ReadPicture(tb.Context())
}

func getSamples(picture image.Image, x, y int) [3]int {
	if ycbcr, hasChroma := picture.(*image.YCbCr); hasChroma {
		pixel := ycbcr.YCbCrAt(x, y)
		return [3]int{int(pixel.Y), int(pixel.Cb), int(pixel.Cr)}
	}
	if rgba, isRGB := picture.(*image.RGBA); isRGB {
		pixel := rgba.RGBAAt(x, y)
		return [3]int{int(pixel.R), int(pixel.G), int(pixel.B)}
	}
	return [3]int{int(picture.(*image.Gray).GrayAt(x, y).Y)}
}

// checkFile compares the picture with the standard library's, and each band with one that is decoded
// while the rest of the file is still garbage.
func checkFile(t *testing.T, file []byte) {
	expected, err := jpeg.Decode(bytes.NewReader(file))
	require.NoError(t, err)
	picture, bandEnds, err := readPicture(t, file)
	require.NoError(t, err)
	require.Equal(t, expected.Bounds(), picture.Bounds())

	growing := bytes.Repeat([]byte{0xff}, len(file))
	copy(growing, file[:bandEnds[0]])
	decoder, err := NewDecoder(growing)
	require.NoError(t, err)
	for band, end := range bandEnds {
		copy(growing, file[:end])
		luma, stride, err := decoder.ReadLuma()
		require.NoError(t, err)
		for y := band * BandRows; y < min((band+1)*BandRows, decoder.Height); y++ {
			for x := range decoder.Width {
				actual, reference := getSamples(picture, x, y), getSamples(expected, x, y)
				for index := range actual {
					if difference := actual[index] - reference[index]; max(difference, -difference) > 1 || int(luma[y%BandRows*stride+x]) != actual[0] {
						t.Fatalf("pixel %d, %d is %v with the luma %d in its band, expected %v", x, y, actual, luma[y%BandRows*stride+x], reference)
					}
				}
			}
		}
	}
}

func TestBandsMatchTheStandardDecoder(t *testing.T) {
	for _, bounds := range []image.Rectangle{image.Rect(0, 0, 1, 1), image.Rect(0, 0, 64, 48), image.Rect(0, 0, 75, 57)} {
		for _, quality := range []int{5, 75, 100} {
			checkFile(t, encodeNoise(t, image.NewGray(bounds), quality))
			checkFile(t, encodeNoise(t, image.NewRGBA(bounds), quality))
		}
	}
}

func TestBandsOfCameraFilesMatchTheStandardDecoder(t *testing.T) {
	for _, name := range []string{"dji-xts-dji_0002_r.jpg", "dji-h20t-rjpeg.jpg", "flir-sc660-rjpeg.jpg"} { // the first has restart markers
		checkFile(t, sampledata.ReadFile(t, "thermal-formats/"+name))
	}
}

func TestEveryTruncationOfTheDataIsAnError(t *testing.T) {
	file := encodeNoise(t, image.NewRGBA(image.Rect(0, 0, 32, 32)), 75)
	for length := range len(file) - 2 {
		_, _, err := readPicture(t, file[:length])
		require.Error(t, err, "%d of %d bytes", length, len(file))
	}
}

func FuzzDecoder(f *testing.F) {
	gray := encodeNoise(f, image.NewGray(image.Rect(0, 0, 16, 24)), 50)
	f.Add(gray)
	f.Add(slices.Concat(gray[:2], []byte{0xff, markerRestartInterval, 0, 4, 0, 1}, gray[2:]))
	f.Add(encodeNoise(f, image.NewRGBA(image.Rect(0, 0, 20, 20)), 90))
	f.Fuzz(func(t *testing.T, file []byte) {
		if decoder, err := NewDecoder(file); err == nil && decoder.Width*decoder.Height < 1<<18 {
			if picture, bandEnds, err := decoder.ReadPicture(t.Context()); err == nil {
				require.True(t, slices.IsSorted(append(bandEnds, len(file))))
				picture.At(decoder.Width-1, decoder.Height-1)
			}
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	file := sampledata.ReadFile(b, "thermal/val/0_100_30_0_03306.jpg")
	b.Run("bands", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = readPicture(b, file)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			_, _ = jpeg.Decode(bytes.NewReader(file))
		}
	})
}
