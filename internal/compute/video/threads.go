package video

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

// Several decoder threads give the frames of one thread only until the first damage: they conceal it differently in each
// run, and a frame's idempotency key depends on its pixels. A frame is decoded before it is announced, so every frame
// that precedes the decoder's first message is intact. At that message, one thread decodes the clip again.
// That holds only for decoders that report every concealment. The one for HEVC does not.

// maxThreadCount bounds the decoder's memory, which is 419 MB for a 4K clip.
const maxThreadCount = 4

var (
	errPossibleDamage = errors.New("the decoder has printed a message")
	// messagePattern matches a warning, an error, or any line of a decoder or a demuxer. One that interrupts another
	// thread's line lacks its prefix, so the usual words count too.
	messagePattern = regexp.MustCompile(`(?i)\[(warning|error|fatal|panic)\]| @ |conceal|corrupt|error|invalid|missing`)
	// decoderPattern matches the line that names the decoder, which precedes the first frame.
	decoderPattern = regexp.MustCompile(`Stream #\S+ -> #\S+ \((\w+) `)
	// threadedDecoders report every concealment.
	threadedDecoders = []string{"h264", "mpeg4"}
	// harmlessPattern matches the one warning of an intact clip.
	harmlessPattern = regexp.MustCompile(`^(\[swscaler @ \w+\] )+\[warning\] deprecated pixel format used[\w ,]*\n$`)
)

// decodeSamples calls visit with the samples of source. A picture is valid until the next call has returned. The
// error is not nil if ffmpeg failed, or reported an error after the last sample.
func decodeSamples(ctx context.Context, source string, hasCounts bool, visit func(sample)) error {
	visitedCount := 0
	if threadCount := min(runtime.GOMAXPROCS(0), maxThreadCount); threadCount > 1 && !IsStream(source) {
		err := runDecoder(ctx, source, hasCounts, threadCount, func(next sample) {
			visitedCount++
			visit(next)
		})
		if err == nil || ctx.Err() != nil || errors.Is(err, ErrDecoderKilled) {
			return err
		}
	}
	var mismatchErr error
	err := runDecoder(ctx, source, hasCounts, 1, func(next sample) {
		if visitedCount--; visitedCount < 0 {
			visit(next)
		} else if next.followsError {
			mismatchErr = newUnreadableError("a frame that was read as intact is damaged")
		}
	})
	return cmp.Or(err, mismatchErr)
}

// readCleanLog is readLog up to the first message, and reports whether there was none.
func readCleanLog(log io.Reader, announced chan<- sample) bool {
	clean := &cleanLines{source: bufio.NewReader(log)}
	return readLog(clean, announced) == "" && !clean.hasMessage
}

// cleanLines reads the lines of a clip's log that matter to readLog, and ends before the first message, or at a decoder that is not among threadedDecoders.
type cleanLines struct {
	source     *bufio.Reader
	pending    strings.Reader
	hasMessage bool
}

func (c *cleanLines) Read(buffer []byte) (int, error) {
	for c.pending.Len() == 0 {
		line, err := c.source.ReadString('\n')
		c.hasMessage = c.hasMessage || messagePattern.MatchString(line) && !harmlessPattern.MatchString(line)
		if decoder := decoderPattern.FindStringSubmatch(line); decoder != nil && !slices.Contains(threadedDecoders, decoder[1]) {
			c.hasMessage = true
		}
		if c.hasMessage || err != nil {
			return 0, io.EOF
		}
		if timestampPattern.MatchString(line) {
			c.pending.Reset(line)
		}
	}
	return c.pending.Read(buffer)
}
