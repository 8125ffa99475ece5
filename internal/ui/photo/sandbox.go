package photo

import (
	"context"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
)

const sandboxRole = "photo"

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
		return wire.Buffer{}.Bytes(picture).Bytes(thumbnail), err
	})
}

// Shrink returns two upright JPEGs of file, of at most limitBytes and thumbnailBytes, without metadata. It is
// deterministic. A child process decodes the file, and its memory is returned when it exits.
func Shrink(ctx context.Context, file []byte, limitBytes, thumbnailBytes int) (picture, thumbnail []byte, err error) {
	select {
	case decoderSlot <- struct{}{}:
		defer func() { <-decoderSlot }()
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	process := sandbox.Process{Role: sandboxRole, Limits: sandboxLimits}
	defer process.Close()
	output, _, err := process.Step(ctx, &sandbox.Execution{Request: wire.Buffer{}.Size(limitBytes).Size(thumbnailBytes), Input: file}, len(file), 1)
	switch {
	case ctx.Err() != nil:
		return nil, nil, ctx.Err()
	case err != nil:
		return nil, nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	reader := wire.NewReader(output)
	return reader.Bytes(), reader.Bytes(), reader.Err()
}
