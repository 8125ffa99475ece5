package executor

import (
	"context"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// minQuantizedJPEGBits per pixel is the size from which a JPEG's quantized form can be smaller. Trying the others
// would double their preparation, and save less than 0.1% of their bytes; see journal/quantized-upload.md.
const minQuantizedJPEGBits = 2

// encodeFrame returns the smallest form of frame that gives its exact result: the file's own JPEG data, the
// samples, or the intensities that the person detector tells apart. It records the last choice in info.
func encodeFrame(ctx context.Context, frame *thermal.Frame, info *frameInfo, options PrepareOptions) (exact *rowstream.Source, err error) {
	exact = frame.Source
	if exact == nil || exact.Encoding != rowstream.JPEG {
		exact, err = rowstream.Compress(ctx, frame.Pixels, frame.Width, frame.Height)
	} else if 8*len(exact.Data) < minQuantizedJPEGBits*len(frame.Pixels) {
		return exact, nil
	}
	if err != nil || info.Normalization == nil || options.HasFullCounts {
		return exact, err
	}
	pixels := person.Quantize(frame, info.listNormalizations())
	quantized, err := rowstream.CompressIndexed(ctx, pixels, frame.Width, frame.Height)
	if err != nil || len(quantized.Data) >= len(exact.Data) {
		return exact, err
	}
	info.IsQuantized, info.PixelChecksum = true, updatePixelChecksum(0, pixels)
	return quantized, nil
}
