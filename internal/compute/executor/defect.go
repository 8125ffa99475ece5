package executor

import (
	"context"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// withBlankPixels returns d with the effect of workmodel.Defect.IsBlank.
func (d Detector) withBlankPixels() Detector {
	newScanner := d.newScanner
	d.newScanner = func(info frameInfo, part job.Part, minConfidence float64) (frameScanner, error) {
		scanner, err := newScanner(info, part, minConfidence)
		return blankScanner{scanner}, err
	}
	return d
}

// blankScanner replaces each pixel by zero.
type blankScanner struct{ frameScanner }

func (s blankScanner) AddRows(ctx context.Context, pixels []uint16) error {
	return s.frameScanner.AddRows(ctx, make([]uint16, len(pixels)))
}
