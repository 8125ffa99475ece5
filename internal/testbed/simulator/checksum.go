package simulator

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// JobKind is the job kind of a scenario without jobs.images. Its result is a checksum of the input followed
// by a random number, so it costs almost no real time, and no two executions agree.
const JobKind = "checksum"

// outputBytes is the typical size of a detector's result.
const outputBytes = 400

// A result has the checksum, the random number from nonceOffset and, if it is partial, the part from partOffset. From errorOffset
// it has zeros, unless a defect has changed the scan of any part. Such a result has no people.
const nonceOffset, partOffset, errorOffset = crc32.Size, crc32.Size + 8, outputBytes - 8

// A generated input has the checksum of its pixels behind pixelMarker, as a row stream has in its metadata.
const (
	pixelMarker                               = "crc:"
	markerOffset, checksumOffset, pixelOffset = 8, 12, 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// newChecksumScans returns the scans of JobKind. Rows arrive in proportion to bytes.
func newChecksumScans(jobs *scenario.Jobs) *scans {
	return &scans{
		kind: JobKind, hasRandomOutputs: true, execute: executeChecksum, merge: MergeOutputs, imaging: checksumImaging, checks: checksumChecks{},
		newInputs: func() workload.Inputs { return inputs{jobs, map[uint64][]byte{}} },
		countRows: func(_ *executor.RowCounter, task *job.Task, availableBytes int) int {
			return workmodel.GetRowCount(task.Work) * availableBytes / len(task.Input)
		},
	}
}

// executeChecksum has no weights, so flipped bits of either kind change its result without an error.
func executeChecksum(task job.Task, defect workmodel.Defect, random *rand.Rand) ([]byte, error) {
	pixels := task.Input[min(pixelOffset, len(task.Input)):]
	if defect.IsBlank {
		pixels = make([]byte, len(pixels))
	}
	if len(pixels) > 0 && string(task.Input[markerOffset:checksumOffset]) == pixelMarker && !bytes.HasPrefix(task.Input[checksumOffset:], computeDigest(pixels)) {
		return nil, job.ErrInputMismatch
	}
	var nonce uint64
	if task.Rank != job.IdleRank && task.Kind == JobKind { // the checks leave the drone's random numbers to the protocols
		nonce = random.Uint64()
	}
	output := binary.LittleEndian.AppendUint64(computeDigest(task.Input), nonce)
	if !task.Part.IsWhole() {
		output = append(output, byte(task.Part.Index), byte(task.Part.Count), byte(task.Part.Shift))
	}
	output = append(output, make([]byte, outputBytes-len(output))...)
	if defect.IsBlank || defect.BitFlips != (person.BitFlips{}) {
		binary.LittleEndian.PutUint64(output[errorOffset:], defect.BitFlips.Seed|1)
	}
	return output, nil
}

func isWrongOutput(output []byte) bool { return binary.LittleEndian.Uint64(output[errorOffset:]) != 0 }

// checksumChecks implements checks for JobKind.
type checksumChecks struct{}

func (checksumChecks) IsRepeatable(_ string, work job.Work) bool {
	return !workmodel.NeedsLongDecoding(work)
}

// Summarize leaves out the random number, which is the testbed's means to tell executions apart. Nine right results in
// ten count as empty too, as in a real search, so that the order of repeats cannot tell the wrong ones.
func (checksumChecks) Summarize(_ string, output []byte) job.Summary {
	isEmpty := isWrongOutput(output) || output[0]%10 != 0
	return job.Summary{Digest: job.ComputeDigest(slices.Concat(output[:nonceOffset], output[errorOffset:])), IsEmpty: isEmpty}
}

// GetKnownScan has the size of the detector's.
func (c checksumChecks) GetKnownScan() (job.Task, uint64) {
	task, _ := executor.Checks{}.GetKnownScan()
	expected, _ := executeChecksum(task, workmodel.Defect{}, nil) // the input has no pixelMarker
	return task, c.Summarize(task.Kind, expected).Digest
}

// MergeOutputs is the job.MergeFunc of JobKind. It fails unless it gets each part of one input once.
func MergeOutputs(_ string, partialOutputs [][]byte) ([]byte, error) {
	merged := make([]byte, outputBytes)
	for index, partial := range partialOutputs {
		if len(partial) != outputBytes || !bytes.HasPrefix(partial, partialOutputs[0][:crc32.Size]) ||
			int(partial[partOffset]) != index || int(partial[partOffset+1]) != len(partialOutputs) || partial[partOffset+2] != partialOutputs[0][partOffset+2] {
			return nil, fmt.Errorf("partial output %d of %d belongs to another input or part", index, len(partialOutputs))
		}
		copy(merged, partial[:crc32.Size])
		if isWrongOutput(partial) {
			copy(merged[errorOffset:], partial[errorOffset:])
		}
		subtle.XORBytes(merged[crc32.Size:], merged[crc32.Size:partOffset], partial[crc32.Size:partOffset])
	}
	return merged, nil
}

func computeDigest(input []byte) []byte {
	return binary.LittleEndian.AppendUint32(nil, crc32.Checksum(input, castagnoli))
}

// inputs implements workload.Inputs for JobKind. It remembers the digest of each input by seed.
type inputs struct {
	jobs    *scenario.Jobs
	digests map[uint64][]byte
}

func (inputs) GetKind() string { return JobKind }

func (i inputs) Generate(seed uint64, sizeBytes int) []byte {
	// Each chunk has words of its own, so a misplaced or missing one changes the digest. The zeros between them
	// take no memory on a virtual disk.
	const wordDistance = 512
	input := make([]byte, max(sizeBytes, 1)+7)
	for offset, word := 0, seed; offset+8 <= len(input); offset, word = offset+wordDistance, word+0x9e3779b97f4a7c15 {
		binary.LittleEndian.PutUint64(input[offset:], word)
	}
	input = input[:len(input)-7]
	uploaded := i.getUploadedPrefix(input)
	if len(uploaded) > pixelOffset {
		copy(uploaded[markerOffset:], pixelMarker+string(computeDigest(uploaded[pixelOffset:])))
	}
	i.digests[seed] = computeDigest(uploaded)
	return input
}

// getUploadedPrefix stands for the coded image, and has its size.
func (i inputs) getUploadedPrefix(input []byte) []byte {
	if !i.jobs.Compress {
		return input
	}
	return input[:min(synthetic.EstimateCodedBytes(len(input), i.jobs.NoiseCounts), len(input))]
}

func (i inputs) Prepare(_ context.Context, input []byte, _ executor.PrepareOptions) (executor.Prepared, error) {
	return executor.Prepared{Input: i.getUploadedPrefix(input), Work: workmodel.DescribeRawFrame(len(input))}, nil
}

func (inputs) GetPreparationTime(uint64) time.Duration { return 0 }

func (i inputs) Check(seed uint64, _ int, output []byte) error {
	if len(output) != outputBytes || i.digests[seed] == nil || !bytes.HasPrefix(output, i.digests[seed]) {
		return errors.New("result does not start with the checksum of the input")
	}
	if isWrongOutput(output) {
		return errors.New("result is that of a defective scan")
	}
	return nil
}
