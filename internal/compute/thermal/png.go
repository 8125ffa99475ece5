package thermal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"image"
	"image/draw"
	"image/png"
	"slices"
)

// The layouts of the PNG specification, third edition.
const (
	pngChunkOverhead     = 12 // length, type and checksum
	pngHeaderBytes       = 13
	pngFrameControlBytes = 26

	disposeToBackground, disposeToPrevious = 1, 2
	blendOver                              = 1
)

// pngFile is a still or an animated PNG. The frames of an animation are drawn over each other.
type pngFile struct {
	data   []byte
	bounds image.Rectangle
	// chunks holds the contents of the chunks that apply to every frame, by type.
	chunks map[string][]byte
	frames []pngFrame
	// canvas is the output after the disposal of the first drawnCount frames.
	canvas     draw.Image
	drawnCount int
}

type pngFrame struct {
	region          image.Rectangle
	disposal, blend byte
	compressed      [][]byte
}

func openPNG(data []byte) (*File, int, error) {
	config, err := png.DecodeConfig(bytes.NewReader(data))
	if err != nil {
		return nil, len(pngSignature), fmt.Errorf("invalid or unsupported png header: %w", err)
	}
	p := &pngFile{bounds: image.Rect(0, 0, config.Width, config.Height), chunks: map[string][]byte{}}
	length := len(pngSignature)
	for chunkType := ""; chunkType != "IEND" && length+pngChunkOverhead <= len(data) && len(p.frames) <= MaxFrameCount; {
		contentBytes := binary.BigEndian.Uint32(data[length:])
		if int64(contentBytes) > int64(len(data)-length-pngChunkOverhead) {
			break
		}
		chunkType = string(data[length+4:][:4])
		p.addChunk(chunkType, data[length+8:][:contentBytes])
		length += pngChunkOverhead + int(contentBytes)
	}
	p.data = data[:length]
	file := &File{}
	for index := range max(len(p.frames), 1) {
		file.Pages = append(file.Pages, Page{Width: config.Width, Height: config.Height, decode: func(ctx context.Context) (*Frame, error) { return p.decodeFrame(ctx, index) }})
	}
	if control := p.chunks["acTL"]; control != nil && (p.chunks["IEND"] == nil || len(control) >= 4 && binary.BigEndian.Uint32(control) > uint32(len(p.frames))) {
		file.Pages = append(file.Pages, newUnreadablePage(errors.New("the animated png is truncated or lacks a frame")))
	}
	return file, length, nil
}

func (p *pngFile) addChunk(chunkType string, content []byte) {
	const sequenceNumberBytes = 4
	switch chunkType {
	case "IHDR", "PLTE", "tRNS", "eXIf", "acTL", "IEND":
		if p.chunks[chunkType] == nil {
			p.chunks[chunkType] = content
		}
	case "fcTL":
		var frame pngFrame
		if len(content) == pngFrameControlBytes {
			readPoint := func(offset int) image.Point {
				return image.Pt(int(binary.BigEndian.Uint32(content[offset:])), int(binary.BigEndian.Uint32(content[offset+4:])))
			}
			frame = pngFrame{region: image.Rectangle{Max: readPoint(4)}.Add(readPoint(12)), disposal: content[24], blend: content[25]}
		}
		p.frames = append(p.frames, frame)
	case "IDAT", "fdAT":
		if len(p.frames) == 0 { // an image that is no part of the animation
			p.frames = []pngFrame{{region: p.bounds, disposal: disposeToBackground}}
		}
		if chunkType == "fdAT" {
			content = content[min(sequenceNumberBytes, len(content)):]
		}
		frame := &p.frames[len(p.frames)-1]
		frame.compressed = append(frame.compressed, content)
	}
}

func (p *pngFile) decodeFrame(ctx context.Context, index int) (*Frame, error) {
	frame, err := p.renderFrame(ctx, index)
	if err != nil {
		return nil, fmt.Errorf("truncated, corrupt or unsupported png data: %w", err)
	}
	if index == 0 {
		exif, _ := readFirstDirectory(p.chunks["eXIf"])
		readMetadata(exif, p.data).describeFrame(frame)
	}
	return frame, nil
}

func (p *pngFile) renderFrame(ctx context.Context, index int) (rendered *Frame, err error) {
	if p.chunks["acTL"] == nil && len(p.frames) <= 1 {
		picture, err := png.Decode(cancelableReader{ctx, bytes.NewReader(p.data)})
		if err != nil {
			return nil, err
		}
		return convertPicture(picture), nil
	}
	if index < p.drawnCount {
		p.drawnCount = 0
	}
	for ; p.drawnCount <= index; p.drawnCount++ {
		frame := p.frames[p.drawnCount]
		picture, err := p.decodeRegion(ctx, frame)
		if err != nil {
			return nil, err
		}
		if p.drawnCount == 0 {
			p.canvas = newCanvas(picture, p.bounds)
		}
		restored, operator := newCanvas(p.canvas, frame.region), draw.Src
		if frame.disposal == disposeToPrevious {
			draw.Draw(restored, frame.region, p.canvas, frame.region.Min, draw.Src)
		}
		if frame.blend == blendOver {
			operator = draw.Over
		}
		draw.Draw(p.canvas, frame.region, picture, image.Point{}, operator)
		if p.drawnCount == index {
			rendered = convertPicture(p.canvas)
		}
		if frame.disposal != 0 {
			draw.Draw(p.canvas, frame.region, restored, frame.region.Min, draw.Src)
		}
	}
	return rendered, nil
}

// decodeRegion rewrites frame as a still PNG, which package image/png can decode.
func (p *pngFile) decodeRegion(ctx context.Context, frame pngFrame) (image.Image, error) {
	if frame.region.Empty() || !frame.region.In(p.bounds) || len(p.chunks["IHDR"]) != pngHeaderBytes {
		return nil, fmt.Errorf("the frame region %v is not within the image %v", frame.region, p.bounds)
	}
	order, encoded := binary.BigEndian, []byte(pngSignature)
	appendChunk := func(chunkType string, content []byte) {
		if content != nil {
			body := append([]byte(chunkType), content...)
			encoded = order.AppendUint32(append(order.AppendUint32(encoded, uint32(len(content))), body...), crc32.ChecksumIEEE(body))
		}
	}
	appendChunk("IHDR", append(order.AppendUint32(order.AppendUint32(nil, uint32(frame.region.Dx())), uint32(frame.region.Dy())), p.chunks["IHDR"][8:]...))
	appendChunk("PLTE", p.chunks["PLTE"])
	appendChunk("tRNS", p.chunks["tRNS"])
	appendChunk("IDAT", slices.Concat(frame.compressed...))
	appendChunk("IEND", []byte{})
	return png.Decode(cancelableReader{ctx, bytes.NewReader(encoded)})
}

// newCanvas returns a transparent or black image that holds the samples of picture without a loss that matters to a scan.
func newCanvas(picture image.Image, bounds image.Rectangle) draw.Image {
	switch picture.(type) {
	case *image.Gray16:
		return image.NewGray16(bounds)
	case *image.RGBA64, *image.NRGBA64:
		return image.NewRGBA64(bounds)
	}
	return image.NewRGBA(bounds)
}
