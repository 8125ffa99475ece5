package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"

	"golang.org/x/sys/cpu"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// Checks implements the methods of job.VerifiableRunner that need no state, for the built-in kinds.
type Checks struct{}

// GetBuildID includes the processor's features. The networks compute the same bits everywhere, but the floating-point
// expressions behind them round differently with fused multiply-add.
func (Checks) GetBuildID() uint64 {
	return job.ComputeDigest(fmt.Append(nil, getProgramIdentity(), runtime.Version(), runtime.GOARCH, cpu.X86.HasFMA, uint64(knownOutputDigest)))
}

// IsRepeatable is false for an external command, which need not be deterministic.
func (Checks) IsRepeatable(kind string, work job.Work) bool {
	_, isBuiltIn := detectors[kind]
	return isBuiltIn && !workmodel.NeedsLongDecoding(work)
}

// Summarize implements job.VerifiableRunner.
func (Checks) Summarize(_ string, output []byte) job.Summary {
	return job.Summary{Digest: job.ComputeDigest(output), IsEmpty: bytes.Contains(output, []byte(`"detections":[]`))}
}

// startScanner returns a scanner that fails with job.ErrInputMismatch or job.ErrCorruptWeights instead of giving a wrong output.
func (d Detector) startScanner(info frameInfo, part job.Part) (frameScanner, error) {
	scanner, err := d.newScanner(d, info, part)
	scanner = &checkedScanner{frameScanner: scanner, expectedChecksum: info.PixelChecksum}
	if d.defect.IsBlank {
		scanner = blankScanner{scanner}
	}
	return scanner, err
}

// checkedScanner reads each band once more after the detector, so it also finds pixels that changed while they were in use.
type checkedScanner struct {
	frameScanner
	checksum, expectedChecksum uint32
}

func (s *checkedScanner) AddRows(ctx context.Context, pixels []uint16) error {
	err := s.frameScanner.AddRows(ctx, pixels)
	s.checksum = updatePixelChecksum(s.checksum, pixels)
	return err
}

func (s *checkedScanner) getOutput(ctx context.Context) ([]byte, error) {
	if s.expectedChecksum != 0 && s.checksum != s.expectedChecksum {
		return nil, job.ErrInputMismatch
	}
	output, err := s.frameScanner.getOutput(ctx)
	if errors.Is(err, person.ErrCorruptWeights) {
		err = job.ErrCorruptWeights
	}
	return output, err
}

// updatePixelChecksum adds pixels, in little-endian order, to a CRC-32.
func updatePixelChecksum(checksum uint32, pixels []uint16) uint32 {
	return crc32.Update(checksum, crc32.IEEETable, rowstream.GetSampleBytes(pixels))
}

// checkErrors lists the errors that the scan process returns by index, before the output. Its other errors are only
// text, which an input could imitate.
var checkErrors = []error{nil, job.ErrInputMismatch, job.ErrCorruptWeights}

func encodeReply(output []byte, err error) ([]byte, error) {
	index := slices.IndexFunc(checkErrors, func(listed error) bool { return errors.Is(err, listed) })
	if index < 0 {
		return nil, err
	}
	return append([]byte{byte(index)}, output...), nil
}

func decodeReply(reply []byte) ([]byte, error) {
	if len(reply) == 0 || int(reply[0]) >= len(checkErrors) {
		return nil, fmt.Errorf("%w: its reply is malformed", job.ErrExecutorDied)
	}
	return reply[1:], checkErrors[reply[0]]
}
