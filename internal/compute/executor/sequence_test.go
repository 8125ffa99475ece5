package executor

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/color"
	"image/jpeg"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// scanLocalAndPrepared requires the same output from file and from its upload.
func scanLocalAndPrepared(t *testing.T, file []byte) Result {
	t.Helper()
	output, err := Execute(t.Context(), KindPerson, file)
	require.NoError(t, err)
	result, err := ParseResult(KindPerson, output)
	require.NoError(t, err)
	require.Equal(t, result, scanPrepared(t, file, PrepareOptions{}))
	return result
}

func scanPrepared(t *testing.T, file []byte, options PrepareOptions) Result {
	t.Helper()
	prepared, err := Prepare(t.Context(), KindPerson, file, options)
	require.NoError(t, err)
	output, err := Execute(t.Context(), KindPerson, prepared.Input)
	require.NoError(t, err)
	result, err := ParseResult(KindPerson, output)
	require.NoError(t, err)
	return result
}

func loadEmptyPicture(t *testing.T) *image.Gray {
	picture, err := jpeg.Decode(bytes.NewReader(sampledata.EmptyImage))
	require.NoError(t, err)
	return picture.(*image.Gray)
}

func encodeWords(words ...int) (encoded []byte) {
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(word))
	}
	return encoded
}

// encodeAnimation returns an APNG that draws each frame at its bounds. All but the first are then removed again.
func encodeAnimation(t *testing.T, frames ...image.Image) []byte {
	const headerEnd, disposeToPrevious = 33, 2
	file := encodePicture(t, "png", frames[0])[:headerEnd]
	appendChunk := func(chunkType string, content []byte) {
		body := append([]byte(chunkType), content...)
		file = slices.Concat(file, encodeWords(len(content)), body, encodeWords(int(crc32.ChecksumIEEE(body))))
	}
	appendChunk("acTL", encodeWords(len(frames), 0))
	for index, frame := range frames {
		var compressed []byte
		for rest := encodePicture(t, "png", frame)[headerEnd:]; len(rest) > 0; rest = rest[12+binary.BigEndian.Uint32(rest):] {
			compressed = append(compressed, rest[8:][:binary.BigEndian.Uint32(rest)]...)
		}
		bounds := frame.Bounds()
		appendChunk("fcTL", append(encodeWords(max(2*index-1, 0), bounds.Dx(), bounds.Dy(), bounds.Min.X, bounds.Min.Y, 0), byte(min(index, 1)*disposeToPrevious), 0))
		if index == 0 {
			appendChunk("IDAT", compressed)
		} else {
			appendChunk("fdAT", append(encodeWords(2*index), compressed...))
		}
	}
	return append(file, "\x00\x00\x00\x00IEND\xaeB`\x82"...)
}

// encodeMultiPicture returns the empty image with an index that lists a second image of this type and length, and then the person's.
func encodeMultiPicture(pictureType, length int) []byte {
	index := slices.Concat([]byte("MPF\x00MM\x00*\x00\x00\x00\x08\x00\x01\xb0\x02\x00\x07"), encodeWords(32, 26, 0, 0x030000, 0, 0, 0, pictureType, length, 0, 0))
	return slices.Concat([]byte{0xff, 0xd8, 0xff, 0xe2, 0, byte(2 + len(index))}, index, sampledata.EmptyImage[2:], sampledata.PersonImage)
}

// addTIFFEntry appends an entry to the directory that ends a file of package tiff.
func addTIFFEntry(file []byte, tag, fieldType uint16, count, value int) []byte {
	order := binary.LittleEndian
	directory := file[order.Uint32(file[4:]):]
	entryCount := order.Uint16(directory)
	edited := append(order.AppendUint16(slices.Clone(file), entryCount+1), directory[2:][:12*entryCount]...)
	order.PutUint32(edited[4:], uint32(len(file)))
	return order.AppendUint64(order.AppendUint32(order.AppendUint16(order.AppendUint16(edited, tag), fieldType), uint32(count)), uint64(value))
}

func TestPersonInTheSecondFrameIsFoundInEveryContainer(t *testing.T) {
	empty, person, boundary := loadEmptyPicture(t), loadPersonPicture(t), []byte("\r\n--frame\r\nContent-Type: image/jpeg\r\n\r\n")
	for name, file := range map[string][]byte{
		"MJPEG":                    slices.Concat(sampledata.EmptyImage, sampledata.PersonImage, make([]byte, 5), sampledata.EmptyImage),
		"HTTP multipart":           slices.Concat(boundary, sampledata.EmptyImage, boundary, sampledata.PersonImage, boundary),
		"truncated first frame":    slices.Concat(sampledata.EmptyImage[:len(sampledata.EmptyImage)/2], sampledata.PersonImage),
		"MPO":                      encodeMultiPicture(0x020002, len(sampledata.PersonImage)),
		"obsolete thumbnail entry": encodeMultiPicture(0x010001, 900),
		"APNG":                     encodeAnimation(t, empty, person.SubImage(image.Rect(200, 100, 500, 400)), empty.SubImage(image.Rect(0, 0, 9, 9))),
		"concatenated PNG":         slices.Concat(encodePicture(t, "png", empty), encodePicture(t, "png", person)),
		"concatenated TIFF":        slices.Concat(encodePicture(t, "tiff", empty), encodePicture(t, "tiff", person)),
	} {
		t.Run(name, func(t *testing.T) {
			result := scanLocalAndPrepared(t, file)
			require.Len(t, result.Detections, 1)
			require.Equal(t, 1, result.Detections[0].Frame)
		})
	}
}

func TestFileIsNotClearedOnAPartOfIt(t *testing.T) {
	empty, person := loadEmptyPicture(t), loadPersonPicture(t)
	animation, emptyTIFF, description := encodeAnimation(t, empty, person), encodePicture(t, "tiff", empty), "ImageJ=1.54\nimages=2\n\x00"
	for name, file := range map[string][]byte{
		"truncated JPEG header":   slices.Concat(sampledata.EmptyImage, sampledata.PersonImage[:40]),
		"truncated JPEG scan":     slices.Concat(sampledata.EmptyImage, sampledata.PersonImage[:2000]),
		"damaged start of image":  slices.Concat(sampledata.EmptyImage, sampledata.PersonImage[10:], sampledata.EmptyImage),
		"zeroed JPEG headers":     slices.Concat(sampledata.EmptyImage, make([]byte, 4096), sampledata.PersonImage[4096:], sampledata.EmptyImage),
		"JPEG with a video":       slices.Concat(sampledata.EmptyImage, []byte("\x00\x00\x00\x0cftypmp42\x00\x00\x10\x00moov\x00\x00\x00\x6cmvhd")),
		"JPEG with a damaged PNG": slices.Concat(sampledata.EmptyImage, encodePicture(t, "png", person)[1:]),
		"truncated APNG":          animation[:bytes.LastIndex(animation, []byte("fcTL"))],
		"ImageJ stack":            addTIFFEntry(slices.Concat(emptyTIFF, []byte(description)), 270, 2, len(description), len(emptyTIFF)),
		"TIFF volume":             addTIFFEntry(emptyTIFF, 32997, 4, 1, 2),
		"unreadable subdirectory": addTIFFEntry(emptyTIFF, 330, 13, 1, 1<<24),
	} {
		t.Run(name, func(t *testing.T) {
			result := scanLocalAndPrepared(t, file)
			require.Equal(t, VerdictInconclusive, result.GetVerdictIgnoringResolution())
			require.Contains(t, result.Warnings[0], "frame 2: ")
		})
	}
}

func TestThumbnailAndTrailingDataAreNoFrames(t *testing.T) {
	result := scanLocalAndPrepared(t, append(encodeMultiPicture(0x010001, len(sampledata.PersonImage)), "debug log \xff\xd8\xff\x01 of the camera"...))
	require.Equal(t, []any{VerdictNobodyFound, 0}, []any{result.GetVerdictIgnoringResolution(), result.FrameCount})
	for _, name := range []string{"dji-h20t-rjpeg.jpg", "dji-m30t-dji_0013_r.jpg", "dji-m3t-dji_0002_r.jpg", "dji-m4t-dji_0002_r.jpg", "dji-xts-dji_0002_r.jpg"} {
		file, err := openFile(sampledata.ReadFile(t, "thermal-formats/"+name))
		require.NoError(t, err)
		require.Len(t, file.Pages, 1, name)
	}
}

func TestPersonIsFoundInARainbowJPEGLocallyAndAfterUpload(t *testing.T) {
	gray := loadPersonPicture(t)
	picture := &image.Paletted{Pix: gray.Pix, Stride: gray.Stride, Rect: gray.Rect}
	for level := range 256 {
		getChannel := func(peak int) uint8 { return uint8(min(max(384-4*max(level-peak, peak-level), 0), 255)) }
		picture.Palette = append(picture.Palette, color.RGBA{getChannel(192), getChannel(128), getChannel(64), 255})
	}
	result := scanLocalAndPrepared(t, encodePicture(t, "jpeg", picture))
	require.Len(t, result.Detections, 1)
	require.Greater(t, result.Detections[0].GetIoU(scanLocalAndPrepared(t, sampledata.PersonImage).Detections[0]), 0.7)
}
