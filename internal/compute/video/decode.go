package video

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// sampleFilter keeps about ten frames a second, and prints each one's timestamp in milliseconds to standard error,
// in order with the decoder's errors. It then renumbers them, because the muxer rejects equal timestamps.
const sampleFilter = `select='isnan(prev_selected_t)+gte(abs(t-prev_selected_t),0.09)',settb=1/1000,` +
	`metadata=add:key=sampled:value=1,metadata=print:key=sampled:direct=1:file='pipe\:2',setpts=100*N/TB`

var timestampPattern = regexp.MustCompile(`frame:(\d+) +pts:(\S+) +pts_time:\S+\s*$`)

// sample is a decoded frame.
type sample struct {
	picture   *image.YCbCr
	timestamp time.Duration
	// followsError is set if ffmpeg reported an error since the previous sample.
	followsError bool
	// isRescaled is set from the first change of the frame size or pixel format on. ffmpeg converts such frames to the
	// size of the first, in which a person may be too small.
	isRescaled bool
}

// decodeSamples calls visit with the samples of source. A picture is valid until the next call has returned. The
// error is not nil if ffmpeg failed, or reported an error after the last sample.
func decodeSamples(ctx context.Context, source string, visit func(sample)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	command, release, err := newCommand(ctx, "ffmpeg", source, "-map", "0:V:0", "-filter_threads", "1", "-vf", sampleFilter,
		"-fps_mode", "passthrough", "-pix_fmt", "yuvj420p", "-flush_packets", "1", "-f", "yuv4mpegpipe", "pipe:1")
	if err != nil {
		return err
	}
	defer release()
	pictures, picturesErr := command.StdoutPipe()
	log, logErr := command.StderrPipe()
	if err := errors.Join(picturesErr, logErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	watchdog := time.AfterFunc(streamTimeout, func() {
		if IsStream(source) {
			cancel(fmt.Errorf("the stream delivered no frame for %v", streamTimeout))
		}
	})
	defer watchdog.Stop()
	announced, lastMessage := make(chan sample, 1024), ""
	go func() {
		defer close(announced)
		lastMessage = readLog(log, announced)
	}()
	readErr := readPictures(bufio.NewReader(pictures), func(picture *image.YCbCr) {
		watchdog.Reset(streamTimeout)
		next := <-announced
		if next.isRescaled && IsStream(source) { // a new connection has the new size
			cancel(errors.New(reasonRescaled))
		}
		next.picture = picture
		visit(next)
	})
	_ = pictures.Close() // after a read error, this ends ffmpeg
	for range announced {
		readErr = cmp.Or(readErr, io.ErrUnexpectedEOF)
	}
	err = cmp.Or(command.Wait(), readErr)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case lastMessage != "":
		return fmt.Errorf("unreadable video: %s", lastMessage)
	case err != nil:
		return fmt.Errorf("ffmpeg: %w", err)
	}
	return nil
}

// readLog sends a sample without a picture for each timestamp. It returns the first error message after the last one.
func readLog(log io.Reader, announced chan<- sample) (message string) {
	formatCount := 0
	for reader := bufio.NewReader(log); ; {
		line, err := reader.ReadString('\n')
		if match := timestampPattern.FindStringSubmatch(line); match != nil {
			if match[1] == "0" { // the filters restart with each format
				formatCount++
			}
			milliseconds, parseErr := strconv.ParseInt(match[2], 10, 64)
			announced <- sample{timestamp: time.Duration(milliseconds) * time.Millisecond, followsError: message != "" || parseErr != nil, isRescaled: formatCount > 1}
			message = ""
		} else if !strings.HasSuffix(line, "sampled=1\n") {
			message = cmp.Or(message, cleanMessage(line))
		}
		if err != nil {
			return message
		}
	}
}

// readPictures parses YUV4MPEG2 with 4:2:0 subsampling into two alternating buffers.
func readPictures(reader *bufio.Reader, visit func(*image.YCbCr)) error {
	header, err := reader.ReadString('\n')
	if err != nil {
		return errors.New("the video has no frame")
	}
	var width, height int
	if _, err := fmt.Sscanf(header, "YUV4MPEG2 W%d H%d", &width, &height); err != nil {
		return fmt.Errorf("parse the header %q: %w", header, err)
	}
	bounds := image.Rect(0, 0, width, height)
	picture, spare := image.NewYCbCr(bounds, image.YCbCrSubsampleRatio420), image.NewYCbCr(bounds, image.YCbCrSubsampleRatio420)
	for ; ; picture, spare = spare, picture {
		if _, err := reader.ReadString('\n'); errors.Is(err, io.EOF) {
			return nil
		}
		for _, plane := range [][]byte{picture.Y, picture.Cb, picture.Cr} {
			if _, err := io.ReadFull(reader, plane); err != nil {
				return err
			}
		}
		visit(picture)
	}
}
