package video

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os/exec"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// download passes the bytes of an MJPEG stream from one ffmpeg process, the HTTP client, to another that decodes them. A
// single process would not show when each byte arrives.
type download struct {
	lag    atomic.Int64 // of the backlogMeter
	cancel context.CancelFunc
	copier errgroup.Group
}

// startCopy connects source to the standard input of decoder, which has not started yet.
func (d *download) startCopy(ctx context.Context, source string, decoder *exec.Cmd) error {
	input, err := decoder.StdinPipe()
	if err != nil {
		return err
	}
	ctx, d.cancel = context.WithCancel(ctx)
	d.copier.Go(func() error {
		defer func() { _ = input.Close() }() // the decoder's end may have closed it
		return d.copyStream(ctx, source, input)
	})
	return nil
}

// stopCopy returns the error with which the stream has ended, if any.
func (d *download) stopCopy() error {
	if d.cancel != nil {
		d.cancel()
	}
	return d.copier.Wait()
}

// copyStream returns when source or ctx ends, or when decoder takes no more data.
func (d *download) copyStream(ctx context.Context, source string, decoder io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command, release, err := newCommand(ctx, "ffmpeg", source, "-map", "0", "-c", "copy", "-flush_packets", "1", "-f", "data", "pipe:1")
	if err != nil {
		return err
	}
	defer release()
	var log bytes.Buffer // without a decoder, only the end of the stream causes a message
	command.Stderr = &log
	content, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	if d.copyChunks(content, decoder) != nil {
		cancel()
	}
	err = command.Wait()
	switch {
	case ctx.Err() != nil:
		return nil
	case log.Len() > 0:
		return cmp.Or(checkSignal(err), newUnreadableError(log.String()))
	}
	return cmp.Or(checkSignal(err), err)
}

// copyChunks returns only an error of decoder. The exit status of content's writer shows any other.
func (d *download) copyChunks(content io.Reader, decoder io.Writer) error {
	var meter backlogMeter
	for buffer, previousEnd := make([]byte, downloadChunkBytes), time.Now(); ; {
		start := time.Now()
		length, _ := content.Read(buffer)
		if length == 0 {
			return nil
		}
		end := time.Now()
		meter.addChunk(buffer[:length], end.Sub(start), end.Sub(previousEnd))
		d.lag.Store(int64(meter.lag))
		if _, err := decoder.Write(buffer[:length]); err != nil {
			return err
		}
		previousEnd = end
	}
}
