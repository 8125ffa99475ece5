package thermal

import (
	"context"
	"errors"
	"fmt"
	"image"
	"image/color"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
)

// This package reads TIFF itself. golang.org/x/image/tiff refuses temperatures, reads only the first
// page, cannot be canceled, and buffers a whole strip at up to eight bytes a pixel.

const (
	photometricWhiteIsZero = 0
	photometricBlackIsZero = 1
	photometricRGB         = 2
	photometricPalette     = 3

	// subfileIsDerived holds the bits of NewSubfileType for a reduced resolution and a transparency mask.
	subfileIsDerived = 0b101
	// maxDirectoryCount leaves room for the overviews of every page.
	maxDirectoryCount = 4 * MaxFrameCount
	maxChannelCount   = 4
)

// imageCountPattern matches the description of an ImageJ stack, which may have one directory for all of its images.
var imageCountPattern = regexp.MustCompile(`(?m)^images=(\d+)$`)

// openTIFF lists the directories and subdirectories that are no thumbnails, overviews or masks. The length
// ends with the last data that a directory refers to, since the format does not record its own.
func openTIFF(data []byte) (file *File, length int, err error) {
	first, err := readFirstDirectory(data)
	if err != nil {
		return nil, len(data), err
	}
	file = &File{}
	usage, directoryCount, smallestPageBytes := newTIFFUsage(), 0, len(data)
	offsets, declaredCount := []uint32{first.order.Uint32(data[4:])}, int(first.getValue(tagImageDepth, 1))
	budget := blockBudget{byteCount: 2 * len(data), pixelCount: 2 * MaxTotalPixelCount}
	for index := 0; index < len(offsets) && len(file.Pages) <= MaxFrameCount; index++ {
		directory, err := readDirectory(data, first.order, int(offsets[index]))
		if err != nil {
			file.Pages = append(file.Pages, newUnreadablePage(err))
			continue
		}
		blockBytes := usage.addDirectory(directory)
		if directory.getValue(tagNewSubfileType, 0)&subfileIsDerived == 0 {
			page, err := newTIFFPage(directory, &budget)
			if err != nil {
				return nil, len(data), err
			}
			file.Pages = append(append(file.Pages, Page{Width: page.width, Height: page.height, decode: page.decode}), page.listExtraBands()...)
			directoryCount, smallestPageBytes = directoryCount+1, min(smallestPageBytes, blockBytes)
		}
		for _, offset := range append(directory.getValues(tagSubdirectories, maxDirectoryCount), uint32(directory.nextOffset)) {
			if offset != 0 && !slices.Contains(offsets, offset) {
				offsets = append(offsets, offset)
			}
		}
		if len(offsets) > maxDirectoryCount {
			return nil, len(data), fmt.Errorf("TIFF has more than %d directories", maxDirectoryCount)
		}
	}
	if len(file.Pages) == 0 {
		return nil, len(data), errors.New("the TIFF file's pages are only thumbnails, as in a camera's raw format")
	}
	if match := imageCountPattern.FindStringSubmatch(first.getText(tagImageDescription)); match != nil {
		declaredCount, _ = strconv.Atoi(match[1]) // an overflow gives the largest integer
	}
	if declaredCount > max(directoryCount, 1) {
		file.Pages = append(file.Pages, newUnreadablePage(fmt.Errorf("the TIFF stack has %d images but %d directories; save it with one page per image", declaredCount, directoryCount)))
	} else if usage.end-usage.byteCount >= max(smallestPageBytes/2, maxUnreadBytes) { // a page to which no directory links
		file.Pages = append(file.Pages, newUnreadablePage(errUnreadData))
	}
	return file, usage.end, nil
}

type tiffPage struct {
	*tiffDirectory
	width, height, channelCount         int
	format                              sampleFormat
	photometric, compression, predictor uint32
	blockLayout
	// band is the index of the channel that a gray page shows.
	band int
}

// listExtraBands returns a gray page for each channel beyond the picture's own, unless it is alpha.
func (p *tiffPage) listExtraBands() (pages []Page) {
	const unspecifiedData, unassociatedAlpha = 0, 2
	firstBand, meanings := 1, p.getValues(tagExtraSamples, maxChannelCount)
	if p.photometric == photometricRGB {
		firstBand, meanings = 3, append(meanings, unassociatedAlpha) // some writers of RGBA omit the tag
	}
	for band := firstBand; band < p.channelCount; band++ {
		if index := band - firstBand; index >= len(meanings) || meanings[index] == unspecifiedData {
			extra := *p
			extra.band, extra.photometric = band, photometricBlackIsZero
			pages = append(pages, Page{Width: p.width, Height: p.height, decode: extra.decode, IsExtraBand: true})
		}
	}
	return pages
}

// getNoData returns the declared value of missing samples, or NaN.
func (p *tiffPage) getNoData() float64 {
	value, err := strconv.ParseFloat(p.getText(tagGDALNoData), 64)
	if err != nil {
		return math.NaN()
	}
	return value
}

func newTIFFPage(directory *tiffDirectory, budget *blockBudget) (*tiffPage, error) {
	p := &tiffPage{
		tiffDirectory: directory,
		width:         int(directory.getValue(tagImageWidth, 0)),
		height:        int(directory.getValue(tagImageLength, 0)),
		channelCount:  int(directory.getValue(tagSamplesPerPixel, 1)),
		format:        sampleFormat{directory.getValue(tagSampleFormat, sampleUnsigned), directory.getValue(tagBitsPerSample, 1)},
		photometric:   directory.getValue(tagPhotometric, photometricBlackIsZero),
		compression:   directory.getValue(tagCompression, compressionNone),
		predictor:     directory.getValue(tagPredictor, predictorNone),
	}
	if err := checkDimensions(p.width, p.height); err != nil {
		return nil, err
	}
	if err := p.checkSamples(); err != nil {
		return nil, err
	}
	return p, p.readBlockLayout(budget)
}

func (p *tiffPage) checkSamples() error {
	if p.getValue(tagFillOrder, 1) != 1 && !p.isFax() {
		return errors.New("TIFF with reversed bits (FillOrder 2) is unsupported")
	}
	if p.getValue(tagPlanarConfiguration, 1) != 1 && p.channelCount > 1 {
		return errors.New("TIFF with separate color planes (PlanarConfiguration 2) is unsupported")
	}
	isSupported := p.format.kind == sampleUnsigned && p.format.bitCount <= 16 && bits.OnesCount32(p.format.bitCount) == 1
	switch p.photometric {
	case photometricWhiteIsZero, photometricBlackIsZero:
		isSupported = isSupported || sampleConverters[p.format] != nil && p.channelCount == 1
	case photometricRGB:
		isSupported = isSupported && p.format.bitCount >= 8 && p.channelCount >= 3
	default:
		isSupported = isSupported && p.format.bitCount <= 8 && p.photometric == photometricPalette
	}
	if !isSupported || p.channelCount < 1 || p.channelCount > maxChannelCount || p.predictor > predictorFloat ||
		p.format.bitCount < 8 && (p.predictor > predictorNone || p.channelCount > 1) || p.isFax() && p.format.bitCount != 1 {
		return fmt.Errorf("unsupported TIFF samples (SampleFormat %d, %d bits, %d channels, Photometric %d, Predictor %d); expected gray, RGB or a palette "+
			"of up to 16 bits, or one channel of 32-bit integers or of 32- or 64-bit floating point", p.format.kind, p.format.bitCount, p.channelCount, p.photometric, p.predictor)
	}
	return nil
}

func (p *tiffPage) decode(ctx context.Context) (frame *Frame, err error) {
	if start, isPlain := p.findPlainSamples(); isPlain {
		frame = newRawFrame(p.file, start, p.width, p.height, p.order)
	} else if convertSample := sampleConverters[p.format]; convertSample != nil {
		frame, err = p.decodeMeasurements(ctx, convertSample)
	} else {
		frame, err = p.decodePicture(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("truncated, corrupt or unsupported tiff data: %w", err)
	}
	if p.hasZeroedData() {
		frame.MissWarning = zeroFilledWarning
	}
	_, xmp := p.getField(tagXMP)
	readMetadata(p.tiffDirectory, xmp[:min(len(xmp), maxXMPBytes)]).describeFrame(frame)
	frame.MapWidthM = p.getPixelSize() * float64(frame.Width)
	return frame, nil
}

func (p *tiffPage) decodeMeasurements(ctx context.Context, convertSample func(uint64) float64) (*Frame, error) {
	values, sign := make([]float32, p.width*p.height), 1.0
	if p.photometric == photometricWhiteIsZero {
		sign = -1
	}
	noData := float32(p.getNoData())
	err := p.readRows(ctx, func(left, y int, samples []uint64) {
		for x, sample := range samples {
			value := convertSample(sample)
			if float32(value) == noData {
				value = math.NaN()
			}
			values[y*p.width+left+x] = float32(sign * value)
		}
	})
	if err != nil {
		return nil, err
	}
	return quantizeMeasurements(values, p.width)
}

func (p *tiffPage) decodePicture(ctx context.Context) (*Frame, error) {
	picture, setPixel := p.newPicture()
	err := p.readRows(ctx, func(left, y int, samples []uint64) {
		for index := y*p.width + left; len(samples) > 0; index, samples = index+1, samples[p.channelCount:] {
			setPixel(index, samples[p.band:])
		}
	})
	if err != nil {
		return nil, err
	}
	return convertPicture(picture), nil
}

// newPicture returns an empty picture for the page's samples. It ignores extra channels.
func (p *tiffPage) newPicture() (picture image.Image, setPixel func(index int, samples []uint64)) {
	bounds, maxSample := image.Rect(0, 0, p.width, p.height), uint64(1)<<p.format.bitCount-1
	inversion, levelScale := uint64(0), 0xff/maxSample
	if p.photometric == photometricWhiteIsZero {
		inversion = maxSample
	}
	switch {
	case p.photometric == photometricPalette:
		palette := make(color.Palette, maxSample+1)
		colorMap := append(p.getValues(tagColorMap, 3*len(palette)), make([]uint32, 3*len(palette))...)
		for index := range palette {
			palette[index] = color.RGBA64{uint16(colorMap[index]), uint16(colorMap[len(palette)+index]), uint16(colorMap[2*len(palette)+index]), 0xffff}
		}
		paletted := image.NewPaletted(bounds, palette)
		return paletted, func(index int, samples []uint64) { paletted.Pix[index] = byte(samples[0] & maxSample) }
	case p.photometric == photometricRGB && p.format.bitCount == 8:
		colored := image.NewRGBA(bounds)
		return colored, func(index int, samples []uint64) {
			*(*[4]byte)(colored.Pix[4*index:]) = [4]byte{byte(samples[0]), byte(samples[1]), byte(samples[2]), 0xff}
		}
	case p.photometric == photometricRGB:
		colored := image.NewRGBA64(bounds)
		return colored, func(index int, samples []uint64) {
			colored.SetRGBA64(index%p.width, index/p.width, color.RGBA64{uint16(samples[0]), uint16(samples[1]), uint16(samples[2]), 0xffff})
		}
	case p.format.bitCount == 16:
		gray := image.NewGray16(bounds)
		return gray, func(index int, samples []uint64) {
			gray.Pix[2*index], gray.Pix[2*index+1] = byte((samples[0]^inversion)>>8), byte(samples[0]^inversion)
		}
	}
	gray := image.NewGray(bounds)
	return gray, func(index int, samples []uint64) { gray.Pix[index] = byte((samples[0] ^ inversion) * levelScale) }
}
