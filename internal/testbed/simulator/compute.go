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
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/model/gray"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// JobKind is the only job kind of a simulated drone. Its result is a checksum of the input followed
// by a random number, so it costs almost no real time, and no two executions agree.
const JobKind = "checksum"

// outputBytes is the typical size of a detector's result.
const outputBytes = 400

// blankOffset is that of the byte of a result that is 1 if the drone saw a blank image in any part. Such a result has no people.
const blankOffset = outputBytes - 1

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// runner implements job.Runner on virtual time. Rows arrive in proportion to bytes. A skewed clock does not change its speed.
type runner struct {
	process  *virtual.Process
	random   *rand.Rand
	pace     workmodel.Pace
	faults   *gray.Drone
	schedule workmodel.Schedule[*execution]
	running  *workmodel.Piece[*execution]
}

func newRunner(drone *machine, pace workmodel.Pace) *runner {
	return &runner{process: drone.process, random: drone.random, pace: pace, faults: drone.grayFaults}
}

type execution struct {
	runner   *runner
	progress workmodel.Progress
	isBlank  bool
	done     func([]byte, error)
}

func (r *runner) GetKinds() []string { return []string{JobKind} }

func (r *runner) Estimate(_ string, work job.Work, part job.Part) job.Estimate {
	return r.pace.Estimate(work, part)
}

func (r *runner) Start(task job.Task, done func([]byte, error)) job.Execution {
	defect := r.faults.DrawDefect()
	started := &execution{runner: r, isBlank: defect.IsBlank, done: done, progress: workmodel.Progress{
		Task: task, Estimate: r.pace.Estimate(task.Work, task.Part).Total, Duration: defect.ScaleDuration(r.pace.GetDuration(task.JobID, task.Work, task.Part)),
	}}
	r.schedule.Add(started)
	started.Advance(task.AvailableBytes)
	return started
}

// startPiece occupies the processor if it is idle and any execution can make progress.
func (r *runner) startPiece() {
	if r.running != nil {
		return
	}
	piece, isFound := r.schedule.StartPiece(r.process.GetTrueTime())
	if !isFound {
		return
	}
	r.running = &piece
	r.process.After(max(piece.EndTime-r.process.GetTrueTime(), 0), func() {
		if r.running != &piece {
			return
		}
		r.running = nil
		if piece.IsLast {
			piece.Execution.finishExecution()
		}
		r.startPiece()
	})
}

func (e *execution) finishExecution() {
	e.runner.schedule.Remove(e)
	task := e.progress.Task
	output := binary.LittleEndian.AppendUint64(computeDigest(task.Input), e.runner.random.Uint64())
	if !task.Part.IsWhole() {
		output = append(output, byte(task.Part.Index), byte(task.Part.Count), byte(task.Part.Shift))
	}
	output = append(output, make([]byte, outputBytes-len(output))...)
	if e.isBlank {
		output[blankOffset] = 1
	}
	e.done(output, nil)
}

func (e *execution) GetProgress() *workmodel.Progress { return &e.progress }

func (e *execution) Advance(availableBytes int) {
	task := &e.progress.Task
	if e.progress.SetArrivedRows(workmodel.GetRowCount(task.Work)*availableBytes/len(task.Input), e.runner.process.GetTrueTime()) {
		e.runner.startPiece()
	}
}

func (e *execution) GetRemaining() time.Duration {
	return e.progress.GetRemaining(e.runner.process.GetTrueTime())
}

func (e *execution) GetRecord() *audit.Work {
	return e.progress.GetRecord(0, e.runner.process.GetTrueTime())
}

func (e *execution) Stop() {
	r := e.runner
	r.schedule.Remove(e)
	if r.running != nil && r.running.Execution == e {
		r.running = nil
		r.startPiece()
	}
}

// MergeOutputs is the job.MergeFunc of JobKind. It fails unless it gets each part of one input once.
func MergeOutputs(_ string, partialOutputs [][]byte) ([]byte, error) {
	const partOffset = crc32.Size + 8
	merged := make([]byte, outputBytes)
	for index, partial := range partialOutputs {
		if len(partial) != outputBytes || !bytes.HasPrefix(partial, partialOutputs[0][:crc32.Size]) ||
			int(partial[partOffset]) != index || int(partial[partOffset+1]) != len(partialOutputs) || partial[partOffset+2] != partialOutputs[0][partOffset+2] {
			return nil, fmt.Errorf("partial output %d of %d belongs to another input or part", index, len(partialOutputs))
		}
		copy(merged, partial[:crc32.Size])
		merged[blankOffset] |= partial[blankOffset]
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
	i.digests[seed] = computeDigest(i.getUploadedPrefix(input))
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

func (i inputs) Check(seed uint64, _ int, output []byte) error {
	if len(output) != outputBytes || i.digests[seed] == nil || !bytes.HasPrefix(output, i.digests[seed]) {
		return errors.New("result does not start with the checksum of the input")
	}
	if output[blankOffset] != 0 {
		return errors.New("result is that of a blank image")
	}
	return nil
}
