package jpegrows

import (
	"context"
	"errors"
	"image"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/zerorun"
)

// BandRows is the height of a band, a multiple of every supported minimum coded unit.
const BandRows = 16

var errCorrupt = errors.New("the image data is truncated or damaged")

// Decoder returns the bands of one file in order.
type Decoder struct {
	*header
	scan      scan
	dataStart int // the offset of the entropy-coded data
	rowCount  int // rows that were read
	band      []byte
}

// NewDecoder parses the header. Only that and the bands that are read need to be final in file. It returns
// ErrUnsupported unless the file is one interleaved, Huffman-coded, 8-bit scan of gray or YCbCr.
func NewDecoder(file []byte) (*Decoder, error) {
	h := newHeader()
	for segment := range ListSegments(file) {
		if segment.Marker == MarkerStartOfScan {
			s, isValid := h.readScan(file, segment)
			if isValid && len(s.components) == len(h.components) && h.hasBands() {
				return &Decoder{header: h, scan: s, dataStart: s.reader.offset}, nil
			}
			break
		}
		if !h.readSegment(segment) {
			break
		}
	}
	return nil, ErrUnsupported
}

// hasBands reports whether the first component is the luma of whole bands, at one of the common sampling ratios.
func (h *header) hasBands() bool {
	return !h.isProgressive && !h.isRGB && max(h.maxHorizontal, h.maxVertical)*blockSide <= BandRows &&
		!slices.ContainsFunc(h.components[1:], func(c *component) bool { return c.horizontal*c.vertical > 1 })
}

// getStride returns the width of the luma plane, which is padded to whole minimum coded units.
func (d *Decoder) getStride() int {
	unitWidth := blockSide * d.components[0].horizontal
	return (d.Width + unitWidth - 1) / unitWidth * unitWidth
}

// ReadLuma returns the next band's luma, which is valid until the next call.
func (d *Decoder) ReadLuma() (samples []byte, stride int, err error) {
	if d.band == nil {
		d.band = make([]byte, BandRows*d.getStride())
	}
	return d.band, d.getStride(), d.readBand([3][]byte{d.band})
}

// ReadPicture decodes all bands. It also returns, for each band, how many bytes of the file a decoder
// has examined after it.
func (d *Decoder) ReadPicture(ctx context.Context) (picture image.Image, bandEnds []int, err error) {
	bandCount, luma := (d.Height+BandRows-1)/BandRows, d.components[0]
	var planes [3][]byte
	var bandBytes [3]int
	for index, c := range d.components {
		bandBytes[index] = BandRows * d.getStride() * c.horizontal * c.vertical / (luma.horizontal * luma.vertical)
		planes[index] = make([]byte, bandCount*bandBytes[index])
	}
	for band := range bandCount {
		if err := errors.Join(ctx.Err(), d.readBand([3][]byte{planes[0][band*bandBytes[0]:], planes[1][band*bandBytes[1]:], planes[2][band*bandBytes[2]:]})); err != nil {
			return nil, nil, err
		}
		bandEnds = append(bandEnds, min(d.scan.reader.offset+2, len(d.scan.reader.file))) // the reader may have looked at a marker
	}
	bounds := image.Rect(0, 0, d.Width, d.Height)
	if len(d.components) == 1 {
		return &image.Gray{Pix: planes[0], Stride: d.getStride(), Rect: bounds}, bandEnds, nil
	}
	ratio := [2][2]image.YCbCrSubsampleRatio{
		{image.YCbCrSubsampleRatio444, image.YCbCrSubsampleRatio440}, {image.YCbCrSubsampleRatio422, image.YCbCrSubsampleRatio420},
	}[luma.horizontal-1][luma.vertical-1]
	return &image.YCbCr{
		Y: planes[0], Cb: planes[1], Cr: planes[2], YStride: d.getStride(), CStride: d.getStride() / luma.horizontal, SubsampleRatio: ratio, Rect: bounds,
	}, bandEnds, nil
}

// IsIntact reports, after the last band, whether the picture was decoded from exactly the scan's data. Zeros or
// misaligned bits are valid Huffman codes, so damaged data often decodes without an error.
func (d *Decoder) IsIntact() bool {
	// Optimized tables may encode a flat area as zeros. With others, zeros decode to a pattern that no camera sees.
	isZeroFlat := !slices.ContainsFunc(d.components, func(c *component) bool { return byte(c.dcTable.lookup[0])|byte(c.acTable.lookup[0]) != 0 })
	return d.scan.isFullyRead() && (isZeroFlat || zerorun.FindRuns(d.scan.reader.file, d.dataStart, d.scan.reader.offset) == nil)
}

// readBand writes the next band to the start of each plane that is not empty.
func (d *Decoder) readBand(planes [3][]byte) error {
	luma := d.components[0]
	columnCount := d.getStride() / (blockSide * luma.horizontal)
	for row := 0; row < BandRows/(blockSide*luma.vertical) && d.rowCount < d.Height; row++ {
		for column := range columnCount {
			if !d.readUnit(planes, row, column, columnCount) {
				return errCorrupt
			}
		}
		d.rowCount += blockSide * luma.vertical
	}
	return nil
}

// readUnit decodes one minimum coded unit, whose row and column count such units.
func (d *Decoder) readUnit(planes [3][]byte, row, column, columnCount int) (isValid bool) {
	if !d.scan.beginUnit() {
		return false
	}
	for index, c := range d.components {
		stride := columnCount * c.horizontal * blockSide
		for y := row * c.vertical; y < (row+1)*c.vertical; y++ {
			for x := column * c.horizontal; x < (column+1)*c.horizontal; x++ {
				var block [blockSize]int32
				indexBits := d.scan.reader.readBlock(c, &block)
				if indexBits < 0 {
					return false
				}
				if len(planes[index]) > 0 {
					transformBlock(&block, indexBits, planes[index][(y*stride+x)*blockSide:], stride)
				}
			}
		}
	}
	return !d.scan.reader.isOverrun()
}
