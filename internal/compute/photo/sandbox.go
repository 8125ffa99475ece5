package photo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const sandboxRole = "photo"

// maxAttemptCount is finite because a file may crash the converter every time.
const maxAttemptCount = 2

// ErrConverterUnavailable is wrapped by the error for a child process that did not start or was stalled. A retry may succeed.
var ErrConverterUnavailable = errors.New("the photo converter is unavailable")

// sandboxLimits admit the largest pictures that decode accepts.
var sandboxLimits = sandbox.Limits{MemoryBytes: 768 << 20, StepTimeout: time.Minute}

// decoderSlot admits one decoder at a time, which bounds their memory.
var decoderSlot = make(chan struct{}, 1)

func init() {
	sandbox.ServeIfChild(sandboxRole, func(ctx context.Context, request, file []byte, wait sandbox.WaitFunc) ([]byte, error) {
		if err := wait(len(file), 1); err != nil {
			return nil, err
		}
		limits := wire.NewReader(request)
		picture, err := shrinkInProcess(ctx, file, limits.Size())
		if err != nil {
			return nil, err
		}
		thumbnail, err := shrinkInProcess(ctx, picture, limits.Size())
		return wire.Buffer{}.Bytes(picture).Bytes(thumbnail).Text(formatOriginalSize(file, picture)), err
	})
}

// Shrunk holds two upright JPEGs of a photo, without metadata.
type Shrunk struct {
	Picture, Thumbnail []byte
	OriginalSize       string // such as "4960x3508"; empty if Picture has as many pixels as the photo
}

// Shrink converts file to a picture and a thumbnail of at most limitBytes and thumbnailBytes. It is
// deterministic. A child process decodes the file, and its memory is returned when it exits.
func Shrink(ctx context.Context, file []byte, limitBytes, thumbnailBytes int) (Shrunk, error) {
	select {
	case decoderSlot <- struct{}{}:
		defer func() { <-decoderSlot }()
	case <-ctx.Done():
		return Shrunk{}, ctx.Err()
	}
	process := sandbox.Process{Role: sandboxRole, Limits: sandboxLimits}
	defer process.Close()
	output, err := runConverter(ctx, &process, sandbox.Execution{Request: wire.Buffer{}.Size(limitBytes).Size(thumbnailBytes), Input: file})
	if err != nil {
		return Shrunk{}, err
	}
	reader := wire.NewReader(output)
	return Shrunk{reader.Bytes(), reader.Bytes(), reader.Text()}, reader.Err()
}

// runConverter returns ErrUnreadable only if the child rejects the input, or dies in each of maxAttemptCount attempts.
func runConverter(ctx context.Context, process *sandbox.Process, execution sandbox.Execution) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		output, _, err := process.Step(ctx, &execution, len(execution.Input), 1)
		switch {
		case err == nil || ctx.Err() != nil:
			return output, ctx.Err()
		case errors.Is(err, job.ErrExecutorUnavailable) || errors.Is(err, job.ErrExecutorStalled):
			return nil, fmt.Errorf("%w: %w", ErrConverterUnavailable, err)
		case !errors.Is(err, job.ErrExecutorDied) || attempt == maxAttemptCount:
			return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
}
