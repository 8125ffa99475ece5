package jpegrows

import (
	"bytes"
	"image"
	"image/jpeg"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateNoisyPicture returns a noisy gradient with a checkerboard of full contrast and a flat stripe.
func generateNoisyPicture(width, height int) *image.Gray {
	picture, random := image.NewGray(image.Rect(0, 0, width, height)), rand.New(rand.NewPCG(1, 1))
	for index := range picture.Pix {
		switch x, y := index%width, index/width; x / 16 {
		case 2:
			picture.Pix[index] = uint8((x + y) % 2 * 255)
		case 3:
			picture.Pix[index] = 255
		default:
			picture.Pix[index] = uint8((x+y)%200 + random.IntN(40))
		}
	}
	return picture
}

// measureCodingError returns the mean absolute difference between the pixels of original and of file.
func measureCodingError(t *testing.T, original *image.Gray, file []byte) (meanError float64) {
	decoded, err := jpeg.Decode(bytes.NewReader(file))
	require.NoError(t, err)
	require.Equal(t, original.Rect, decoded.Bounds())
	for index, expected := range original.Pix {
		actual := decoded.(*image.Gray).GrayAt(index%original.Stride, index/original.Stride).Y
		meanError += math.Abs(float64(expected)-float64(actual)) / float64(len(original.Pix))
	}
	return meanError
}

func TestEncoderMatchesTheStandardLibraryInErrorAndSize(t *testing.T) {
	for _, size := range []image.Point{{1, 1}, {7, 23}, {16, 16}, {65, 9}, {331, 250}} {
		picture := generateNoisyPicture(size.X, size.Y)
		for _, quality := range []int{20, 70, 85, 100} {
			var expected bytes.Buffer
			require.NoError(t, jpeg.Encode(&expected, picture, &jpeg.Options{Quality: quality}))
			actual := EncodeGray(picture, quality)
			require.InEpsilon(t, expected.Len(), len(actual), 0.02, "%v at quality %d", size, quality)
			require.InDelta(t, measureCodingError(t, picture, expected.Bytes()), measureCodingError(t, picture, actual), 0.2, "%v at quality %d", size, quality)
		}
	}
}

func BenchmarkEncodeGray(b *testing.B) {
	gray := generateNoisyPicture(640, 512)
	b.Run("own", func(b *testing.B) {
		for b.Loop() {
			EncodeGray(gray, 85)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, jpeg.Encode(io.Discard, gray, &jpeg.Options{Quality: 85}))
		}
	})
}

func TestColorEncoderMatchesTheStandardLibraryInErrorAndSize(t *testing.T) {
	for _, side := range []int{1, 17, 40, 96} {
		picture := image.NewYCbCr(image.Rect(0, 0, side, side), image.YCbCrSubsampleRatio420)
		picture.Y, picture.Cb = generateNoisyPicture(side, side).Pix, generateNoisyPicture(picture.CStride, picture.CStride).Pix
		for index := range picture.Cr {
			picture.Cr[index] = uint8(255 - index/picture.CStride*4)
		}
		measureError := func(file []byte) (sum float64) {
			decoded, err := jpeg.Decode(bytes.NewReader(file))
			require.NoError(t, err)
			for index := range picture.Y {
				expected, actual := picture.YCbCrAt(index%side, index/side), decoded.(*image.YCbCr).YCbCrAt(index%side, index/side)
				sum += math.Abs(float64(expected.Y)-float64(actual.Y)) + math.Abs(float64(expected.Cb)-float64(actual.Cb)) + math.Abs(float64(expected.Cr)-float64(actual.Cr))
			}
			return sum / float64(len(picture.Y))
		}
		var expected bytes.Buffer
		require.NoError(t, jpeg.Encode(&expected, picture, &jpeg.Options{Quality: 70}))
		actual := EncodeYCbCr(picture, 70)
		require.InEpsilon(t, expected.Len(), len(actual), 0.05, "side %d", side)
		require.InDelta(t, measureError(expected.Bytes()), measureError(actual), 0.5, "side %d", side)
	}
}
