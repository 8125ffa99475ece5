package video

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	// clipFilter keeps the frames of a clip at sampleInterval. Reader does that for a stream, whose frames may arrive in bursts.
	clipFilter     = `select='isnan(prev_selected_t)+gte(abs(t-prev_selected_t),%v)',`
	rtpLossWarning = "RTP: missed"
	// frameTypeFilter logs the type of each frame of an RTSP stream.
	frameTypeFilter = "showinfo=checksum=0,"
	// timestampFilter prints each frame's timestamp in milliseconds to standard error, in order with the decoder's errors.
	// It then renumbers the frames, because the muxer rejects equal timestamps.
	timestampFilter = `settb=1/1000,metadata=add:key=sampled:value=1,metadata=print:key=sampled:direct=1:file='pipe\:2',setpts=100*N/TB`
)

var (
	timestampPattern = regexp.MustCompile(`frame:(\d+) +pts:(\S+) +pts_time:\S+\s*$`)
	frameTypePattern = regexp.MustCompile(` iskey:([01]) type:(.)`)
	levelPattern     = regexp.MustCompile(`\[(info|warning|error|fatal|panic)\] `)
	trackPattern     = regexp.MustCompile(`^\[info\] +Stream #0:\d+\S*: Video: `)
	// damageWarningPattern matches the warnings that mean a concealed, skipped or lost part of a frame.
	damageWarningPattern = regexp.MustCompile(`corrupt decoded frame|Error parsing NAL unit|undecodable NALU|` + rtpLossWarning)
)

var errSequenceRestart = errors.New("the stream's RTP sequence numbers have stepped back")

// sample is a decoded frame.
type sample struct {
	picture   *image.YCbCr
	timestamp time.Duration
	decodedAt time.Time
	// lag bounds the time for which the link has queued a frame of an MJPEG stream.
	lag time.Duration
	// followsError is set if ffmpeg reported an error since the previous sample.
	followsError bool
	// followsLoss is set if that error, or a later one, is a missing RTP packet.
	followsLoss bool
	// isKey and isIntra are set only for an RTSP stream. A frame with isIntra refers to no other, and none after one with isKey to an earlier one.
	isKey, isIntra bool
	// mayLackReference is set for a stream whose decoder, unlike that of H.264, outputs frames before its picture is whole.
	mayLackReference bool
	// isRescaled is set from the first change of the frame size or pixel format on. ffmpeg converts such frames to the
	// size of the first, in which a person may be too small.
	isRescaled bool
	// isClipped is set if the 8 bits of picture cannot show all parts of a frame of 16-bit counts with their contrast.
	isClipped bool
	// trackCount is the number of video tracks of a stream, or zero for a clip.
	trackCount int
}

// decodeSamples calls visit with the samples of source. A picture is valid until the next call has returned. The
// error is not nil if ffmpeg failed, or reported an error after the last sample.
func decodeSamples(ctx context.Context, source string, hasCounts bool, visit func(sample)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	filter, pixelFormat, logLevel := timestampFilter, "yuvj420p", "info" // only this level lists a stream's tracks
	if !IsStream(source) {
		filter, logLevel = fmt.Sprintf(clipFilter, sampleInterval.Seconds())+filter, "warning"
	}
	if IsRTSP(source) {
		filter = frameTypeFilter + filter
	}
	if hasCounts {
		pixelFormat = "gray16le"
	}
	input := source
	if IsStream(source) && !IsRTSP(source) {
		input = downloadSource
	}
	command, release, err := newCommand(ctx, "ffmpeg", input, "-loglevel", "repeat+level+"+logLevel, "-map", "0:V:0", "-filter_threads", "1", "-vf", filter,
		"-fps_mode", "passthrough", "-pix_fmt", pixelFormat, "-strict", "unofficial", "-flush_packets", "1", "-f", "yuv4mpegpipe", "pipe:1")
	if err != nil {
		return err
	}
	defer release()
	var stream download
	if input == downloadSource {
		if err := stream.startCopy(ctx, source, command); err != nil {
			return err
		}
	}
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
		lastMessage = readLog(log, announced, cancel)
	}()
	readErr := readPictures(bufio.NewReader(pictures), hasCounts, func(picture *image.YCbCr, isClipped bool) {
		watchdog.Reset(streamTimeout)
		reportProgress(ctx)
		next := <-announced
		if next.isRescaled && IsStream(source) { // a new connection has the new size
			cancel(errors.New(reasonRescaled))
		}
		next.picture, next.isClipped, next.lag = picture, isClipped, time.Duration(stream.lag.Load())
		visit(next)
	})
	_ = pictures.Close() // after a read error, this ends ffmpeg
	for range announced {
		readErr = cmp.Or(readErr, io.ErrUnexpectedEOF)
	}
	err = cmp.Or(command.Wait(), readErr)
	switch downloadErr := stream.stopCopy(); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case downloadErr != nil:
		return downloadErr
	case checkSignal(err) != nil:
		return checkSignal(err)
	case lastMessage != "":
		return newUnreadableError(lastMessage)
	case err != nil:
		return newUnreadableError(err.Error())
	}
	return nil
}

// readLog sends a sample without a picture for each timestamp. It returns the first error message after the last one.
// It calls cancel if ffmpeg discards a stream's packets, as it does for good after their sequence numbers have stepped back.
func readLog(log io.Reader, announced chan<- sample, cancel func(error)) (message string) {
	const maxDiscardedCount = 4 // without a frame between them
	discardedCount := 0
	formatCount, trackCount, isInputListed, isError := 0, 0, false, true
	var isKey, isIntra, followsLoss, mayLackReference bool
	for reader := bufio.NewReader(log); ; {
		line, err := reader.ReadString('\n')
		if match := timestampPattern.FindStringSubmatch(line); match != nil {
			if match[1] == "0" { // the filters restart with each format
				formatCount++
			}
			milliseconds, parseErr := strconv.ParseInt(match[2], 10, 64)
			announced <- sample{
				timestamp: time.Duration(milliseconds) * time.Millisecond, decodedAt: time.Now(), followsError: message != "" || parseErr != nil,
				followsLoss: followsLoss, isKey: isKey, isIntra: isIntra, mayLackReference: mayLackReference, isRescaled: formatCount > 1, trackCount: trackCount,
			}
			message, isKey, isIntra, followsLoss, discardedCount = "", false, false, false, 0
		} else if !strings.HasSuffix(line, "sampled=1\n") {
			if level := levelPattern.FindStringSubmatch(line); level != nil { // another line continues the previous one
				isError = level[1] != "warning" && level[1] != "info"
			}
			if frameType := frameTypePattern.FindStringSubmatch(line); frameType != nil {
				isKey, isIntra = frameType[1] == "1", frameType[1] == "1" || frameType[2] == "I"
			}
			if strings.Contains(line, "RTP: dropping old packet") {
				if discardedCount++; discardedCount > maxDiscardedCount {
					cancel(errSequenceRestart)
				}
			}
			followsLoss = followsLoss || strings.Contains(line, rtpLossWarning)
			isInputListed = isInputListed || strings.Contains(line, "Stream mapping:")
			if !isInputListed && trackPattern.MatchString(line) {
				trackCount++
				mayLackReference = mayLackReference || !strings.Contains(line, "Video: h264")
			}
			if isError || damageWarningPattern.MatchString(line) {
				message = cmp.Or(message, cleanMessage(levelPattern.ReplaceAllString(line, "")))
			}
		}
		if err != nil {
			return message
		}
	}
}

// readPictures parses YUV4MPEG2 with 4:2:0 subsampling, or else with 16-bit counts, into two alternating buffers.
func readPictures(reader *bufio.Reader, hasCounts bool, visit func(picture *image.YCbCr, isClipped bool)) error {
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
	readPicture := readPlanes
	if hasCounts {
		readPicture = readCounts
	}
	for ; ; picture, spare = spare, picture {
		if _, err := reader.ReadString('\n'); errors.Is(err, io.EOF) {
			return nil
		}
		isClipped, err := readPicture(reader, picture)
		if err != nil {
			return err
		}
		visit(picture, isClipped)
	}
}

func readPlanes(reader io.Reader, picture *image.YCbCr) (isClipped bool, err error) {
	for _, plane := range [][]byte{picture.Y, picture.Cb, picture.Cr} {
		if _, err := io.ReadFull(reader, plane); err != nil {
			return false, err
		}
	}
	return false, nil
}

// readCounts stretches the contrast as a scan does that of a raw image. The high 8 bits alone would show next to nothing.
func readCounts(reader io.Reader, picture *image.YCbCr) (isClipped bool, err error) {
	const neutralChroma = 128
	frame := thermal.Frame{Width: picture.Rect.Dx(), Height: picture.Rect.Dy(), IsRaw: true, Pixels: make([]uint16, len(picture.Y))}
	if err := binary.Read(reader, binary.LittleEndian, frame.Pixels); err != nil {
		return false, err
	}
	copy(picture.Y, frame.Render().Pix)
	for index := range picture.Cb {
		picture.Cb[index], picture.Cr[index] = neutralChroma, neutralChroma
	}
	return frame.HasClippedRegion() || len(frame.ListIntensityRanges()) > 1 || frame.HasSpotOnStrip(), nil
}
