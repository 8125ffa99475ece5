package rowstream

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/compute/jpegrows"
)

var errCorruptBand = errors.New("the band contradicts the header")

type bandDecoder interface {
	decodeBand(pixels []uint16, band []byte) error
}

// Reader decodes the bands of one frame in order.
type Reader struct {
	source    Source
	bandIndex int
	pixels    []uint16
	jpeg      *jpegrows.Decoder
	decoder   bandDecoder
}

// NewReader reads nothing yet.
func NewReader(source Source) *Reader {
	r := &Reader{source: source, pixels: make([]uint16, BandRows*source.Width)}
	switch source.Encoding {
	case Predictive:
		r.decoder = &predictiveDecoder{width: source.Width}
	case Indexed:
		r.decoder = &indexedDecoder{width: source.Width}
	}
	return r
}

// ReadBand returns the rows of the next band, which are valid until the next call. The source's Data
// must be final up to the band's end.
func (r *Reader) ReadBand() (pixels []uint16, err error) {
	s := &r.source
	start, end := s.Start, s.BandEnds[r.bandIndex]
	if r.bandIndex > 0 {
		start = s.BandEnds[r.bandIndex-1]
	}
	pixels = r.pixels[:s.Width*min(BandRows, s.Height-r.bandIndex*BandRows)]
	switch {
	case r.decoder != nil:
		err = r.decoder.decodeBand(pixels, s.Data[start:end])
	case s.Encoding == JPEG:
		err = r.readJPEGBand(pixels)
	case end-start != 2*len(pixels):
		err = errCorruptBand
	case s.Encoding == BigEndian:
		ReadSamples(pixels, s.Data[start:end], binary.BigEndian)
	default:
		ReadSamples(pixels, s.Data[start:end], binary.LittleEndian)
	}
	r.bandIndex++
	if err != nil {
		return nil, fmt.Errorf("row stream band %d: %w", r.bandIndex-1, err)
	}
	return pixels, nil
}

func (r *Reader) readJPEGBand(pixels []uint16) (err error) {
	s := &r.source
	if r.jpeg == nil {
		r.jpeg, err = jpegrows.NewDecoder(s.Data[s.Start:s.BandEnds[len(s.BandEnds)-1]])
		if err != nil {
			return err
		}
	}
	if r.jpeg.Width != s.Width || r.jpeg.Height != s.Height {
		return errCorruptBand
	}
	luma, stride, err := r.jpeg.ReadLuma()
	for y := range len(pixels) / s.Width {
		WidenSamples(pixels[y*s.Width:][:s.Width], luma[y*stride:])
	}
	return err
}

// WidenSamples fills samples with the first 8-bit levels, scaled to 16 bits.
func WidenSamples(samples []uint16, levels []byte) {
	for index, level := range levels[:len(samples)] {
		samples[index] = uint16(level) * 257
	}
}
