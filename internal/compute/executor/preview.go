package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"math"

	"github.com/vuhara/swarmnet/internal/compute/jpegrows"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const previewQuality = 85

// EncodePreview returns a JPEG of one frame, as it was scanned, with a longer side of at most maxSide
// pixels. The input is the user's file or a Prepared.Input.
func EncodePreview(ctx context.Context, input []byte, frameIndex, maxSide int) (preview []byte, err error) {
	defer recoverPanic(&err)
	picture, err := RenderFrame(ctx, input, frameIndex, maxSide)
	if err != nil {
		return nil, err
	}
	return EncodePicture(picture), nil
}

// EncodePicture returns the preview of a result of RenderFrame.
func EncodePicture(picture *image.Gray) []byte { return jpegrows.EncodeGray(picture, previewQuality) }

// frameObserver gets the first frame of a file as it was decoded.
type frameObserver func(file *thermal.File, frame *thermal.Frame)

// newPictureObserver returns an observer that sets picture as RenderFrame would, or nil if maxSide is zero.
func newPictureObserver(maxSide int, picture **image.Gray) frameObserver {
	if maxSide == 0 {
		return nil
	}
	return func(file *thermal.File, frame *thermal.Frame) {
		*picture = frame.Resize(fitSize(file.Width, file.Height, maxSide)).Render()
	}
}

// EncodeAnnotated returns a PNG of one frame at the result's size, with a red outline around each of its detections.
func EncodeAnnotated(ctx context.Context, input []byte, frameIndex int, result Result) ([]byte, error) {
	picture, err := RenderFrame(ctx, input, frameIndex, thermal.MaxSide)
	if err != nil {
		return nil, err
	}
	canvas := image.NewRGBA(picture.Rect)
	draw.Draw(canvas, canvas.Rect, picture, image.Point{}, draw.Src)
	for _, detection := range result.Detections {
		if detection.Frame == frameIndex {
			inner := image.Rect(int(detection.XMin), int(detection.YMin), int(math.Ceil(detection.XMax)), int(math.Ceil(detection.YMax)))
			thermal.DrawOutline(canvas, inner.Inset(-1-result.Width/640), inner)
		}
	}
	var encoded bytes.Buffer
	err = png.Encode(&encoded, canvas)
	return encoded.Bytes(), err
}

// shownFrame is a frame that is not yet decoded.
type shownFrame struct {
	width, height int // at which it is shown
	pixelCount    int
	decode        func(context.Context) (*thermal.Frame, error)
	// quantizedRange is that of the original pixels, which quantized ones no longer reveal. It is nil for other frames.
	quantizedRange *person.Normalization
}

// RenderFrame is EncodePreview without the encoding.
func RenderFrame(ctx context.Context, input []byte, frameIndex, maxSide int) (*image.Gray, error) {
	listFrames := listFileFrames
	if _, isStream := rowstream.GetHeaderEnd(input); isStream {
		listFrames = listStreamFrames
	}
	frames, err := listFrames(input)
	if err != nil {
		return nil, err
	}
	if frameIndex < 0 || frameIndex >= len(frames) {
		return nil, fmt.Errorf("frame %d does not exist: the image has %d", frameIndex, len(frames))
	}
	shown := frames[frameIndex]
	release, err := acquireSlot(ctx, shown.pixelCount)
	if err != nil {
		return nil, err
	}
	defer release()
	frame, err := shown.decode(ctx)
	if err != nil {
		return nil, err
	}
	frame = frame.Resize(fitSize(shown.width, shown.height, maxSide))
	if levels := shown.quantizedRange; levels != nil && levels.Low < levels.High {
		return frame.RenderRange(float32(levels.Low), float32(levels.High)), nil
	}
	return frame.Render(), nil
}

func listFileFrames(input []byte) (frames []shownFrame, err error) {
	input, err = restoreInput(input)
	if err != nil {
		return nil, err
	}
	file, err := thermal.Open(input)
	if err != nil {
		return nil, err
	}
	for _, page := range file.Pages {
		frames = append(frames, shownFrame{file.Width, file.Height, page.Width * page.Height, page.Decode, nil})
	}
	return frames, nil
}

func listStreamFrames(input []byte) (frames []shownFrame, err error) {
	header, info, err := readStream(input)
	if err != nil {
		return nil, err
	}
	for index, layout := range header.Frames {
		pixelCount := layout.Width * layout.Height
		frames = append(frames, shownFrame{info.Width, info.Height, pixelCount, func(ctx context.Context) (*thermal.Frame, error) {
			frame := &thermal.Frame{Width: layout.Width, Height: layout.Height, IsRaw: info.Frames[index].IsRaw, Pixels: make([]uint16, 0, pixelCount)}
			for reader := rowstream.NewReader(rowstream.Source{Layout: layout, Data: input}); len(frame.Pixels) < pixelCount; {
				band, err := reader.ReadBand()
				err = errors.Join(err, ctx.Err())
				if err != nil {
					return nil, err
				}
				frame.Pixels = append(frame.Pixels, band...)
			}
			return frame, nil
		}, nil})
		if info.Frames[index].IsQuantized {
			frames[index].quantizedRange = info.Frames[index].Normalization
		}
	}
	return frames, nil
}
