package executor

import (
	"context"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
)

// appendDefect appends the fields that the scan process needs.
func appendDefect(buffer wire.Buffer, defect workmodel.Defect) wire.Buffer {
	return buffer.Bool(defect.IsBlank).Uint(defect.BitFlips.Seed).Size(defect.BitFlips.WeightCount).Size(defect.BitFlips.ActivationInterval)
}

func readDefect(reader *wire.Reader) workmodel.Defect {
	return workmodel.Defect{IsBlank: reader.Bool(), BitFlips: person.BitFlips{Seed: reader.Uint(), WeightCount: reader.Size(), ActivationInterval: reader.Size()}}
}

// blankScanner replaces each pixel by zero, which is the effect of workmodel.Defect.IsBlank.
type blankScanner struct{ frameScanner }

func (s blankScanner) AddRows(ctx context.Context, pixels []uint16) error {
	return s.frameScanner.AddRows(ctx, make([]uint16, len(pixels)))
}
