package video

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	jpegQuality = 95
	// streamQueueLength is the number of selected frames of a stream that may wait for Reader.OnFrame.
	streamQueueLength = 64
	// damageDuration is the least time that is assumed from a decoding error to the next key frame.
	damageDuration = 2 * time.Second
)

// ErrStreamEnded is returned when a camera closes its stream.
var ErrStreamEnded = errors.New("the stream has ended")

// Frame is a selected frame.
type Frame struct {
	// Offset is the time since the start of the video. PreviousOffset is that of the previous selected frame.
	Offset, PreviousOffset time.Duration
	IsFirst                bool
	// ReceivedAt is zero for a clip.
	ReceivedAt time.Time
	// MaxDelay is how long a stall or a slow link may have held back a stream's frame before ReceivedAt.
	MaxDelay time.Duration
	// IsFrozen is set if the picture is older than the frame, so that the pose at the time of the frame does not describe it.
	IsFrozen bool
	// JPEG has a clip's telemetry as XMP.
	JPEG []byte
	// ClipDuration is zero if it is unknown.
	ClipDuration time.Duration

	pixelDigest [sha256.Size]byte
	shift       *geo.Point // of the picture since the previous selected frame, or nil if that is unknown
}

// FormatName appends the frame's offset to name as a media fragment, as in "clip.mp4#t=12.3".
func (f Frame) FormatName(name string) string {
	return fmt.Sprintf("%s#t=%.1f", name, f.Offset.Seconds())
}

// FormatSource returns the service.Labels.Source of the frame in the clip whose file has videoDigest, or "" if that is empty.
// It depends on the frame's pixels and offset, and not on its telemetry.
func (f Frame) FormatSource(videoDigest string) string {
	if videoDigest == "" {
		return ""
	}
	return fmt.Sprintf("%s/%d/%.8x", videoDigest, f.Offset.Milliseconds(), f.pixelDigest)
}

// NameResolution is the step to which FormatName rounds an offset.
const NameResolution = 100 * time.Millisecond

// RoundOffset returns offset as the name of its frame has it.
func RoundOffset(offset time.Duration) time.Duration {
	_, rounded := ParseFrameName(Frame{Offset: offset}.FormatName(""))
	return rounded
}

// ParseFrameName reverses FormatName. It returns zero values for another name.
func ParseFrameName(frameName string) (name string, offset time.Duration) {
	index := strings.LastIndex(frameName, "#t=")
	if index < 0 {
		return "", 0
	}
	return frameName[:index], convertSeconds(parseNumber(frameName[index+len("#t="):]))
}

// Reader selects the frames of one clip or of one connection to a stream.
type Reader struct {
	Source  string
	Sidecar Sidecar
	// OnFrame gets the frames in order. While it blocks, a clip waits, and a stream loses the frames beyond streamQueueLength.
	OnFrame func(Frame)
	// OnGap gets the parts that could not be read. It may run concurrently with OnFrame.
	OnGap func(Gap)
	// FindCamera, if set, returns the camera of a stream's frame, or nil.
	FindCamera func(receivedAt time.Time) *thermal.Camera

	requiredOffsets  map[time.Duration]bool
	clip             clipInfo
	isStream         bool
	startedAt        time.Time
	queue            chan Frame
	clock            streamClock
	latest, selected view
	latestPicture    *image.YCbCr
	isLatestImpaired bool
	damageEnd        time.Duration // of the errors that a clip's decoder has reported
	integrity        streamIntegrity
	freeze           freezeDetector
	stale            staleView
}

// ReadFrames returns the video's duration after the last call of OnFrame. The error of a stream is never nil.
func (r *Reader) ReadFrames(ctx context.Context) (duration time.Duration, err error) {
	r.isStream, r.startedAt, r.queue = IsStream(r.Source), time.Now(), make(chan Frame, streamQueueLength)
	if !r.isStream {
		r.queue = make(chan Frame)
		r.clip, err = probeClip(ctx, r.Source)
		if err == nil {
			err = r.clip.loadTelemetry(ctx, r.Source, r.Sidecar)
		}
		if err != nil {
			return 0, err
		}
	}
	for _, gap := range r.clip.gaps {
		r.OnGap(gap)
	}
	var consumer sync.WaitGroup
	consumer.Go(func() {
		for frame := range r.queue {
			r.OnFrame(frame)
		}
	})
	defer consumer.Wait()
	defer close(r.queue)
	err = decodeSamples(ctx, r.Source, r.clip.hasCounts, r.addSample)
	if r.latest != r.selected && ctx.Err() == nil {
		r.selectLatest()
	}
	duration = max(r.clip.duration, r.latest.offset)
	switch {
	case r.isStream && err == nil:
		err = ErrStreamEnded
	case r.isStream:
	case ctx.Err() != nil:
		r.OnGap(newGap(r.latest.offset, duration, reasonInterrupted))
	case err != nil || duration-r.latest.offset > maxFrameInterval:
		r.OnGap(newGap(r.latest.offset, duration, reasonTruncated))
	}
	return duration, err
}

func (r *Reader) addSample(next sample) {
	offset, playTime, previousOffset := next.timestamp, next.timestamp, r.latest.offset
	if r.isStream {
		previousOffset = r.clock.offset
		if IsRTSP(r.Source) {
			r.clock.addTimestampedFrame(next.decodedAt, next.timestamp, r.startedAt)
		} else {
			r.clock.addFrame(getArrivalTime(next.timestamp))
			r.clock.lag = next.lag
		}
		offset, playTime = r.clock.offset, r.clock.playTime
		next.followsError = next.followsError && r.latestPicture != nil // a stream is joined between two key frames
		if IsRTSP(r.Source) && !r.integrity.addSample(next, playTime) {
			return
		}
	} else if next.followsError {
		r.damageEnd = max(r.damageEnd, r.clip.findDamageEnd(offset))
	}
	switch {
	case next.isRescaled:
		r.OnGap(newGap(previousOffset, offset, reasonRescaled))
	case next.followsError:
		r.OnGap(newGap(previousOffset, r.clip.findDamageEnd(offset), reasonDamaged))
	case offset-previousOffset > maxFrameInterval:
		r.OnGap(newGap(previousOffset, offset, "the video has no frames"))
	case r.integrity.isDamaged:
		r.OnGap(newGap(previousOffset, offset, reasonDamaged))
	case next.isClipped:
		r.OnGap(newGap(previousOffset, offset, reasonClipped))
	case next.trackCount > 1:
		r.OnGap(newGap(previousOffset, offset, fmt.Sprintf("the stream has %d video tracks, and only the first is read", next.trackCount)))
	}
	r.latestPicture, r.isLatestImpaired = next.picture, r.isImpaired(next, offset)
	if r.isStream && r.latest.detail != nil && playTime-r.latest.playTime < sampleInterval {
		return
	}
	camera := r.clip.telemetry.findCapture(offset).getCamera(next.picture.Rect)
	r.stale.addSample(camera, r.isDamaged(next, offset))
	if r.FindCamera != nil {
		camera = r.FindCamera(r.clock.receivedAt)
	}
	means := computeMeans(next.picture)
	r.latest = view{offset, playTime, means.computeDetail(), means.computeTexture(), camera}
	r.checkFreeze(means)
	if r.latest.needsScan(r.selected) || r.requiredOffsets[RoundOffset(offset)] {
		r.selectLatest()
	}
}

func getArrivalTime(timestamp time.Duration) time.Time {
	if receivedAt := time.Unix(0, int64(timestamp)); time.Since(receivedAt).Abs() <= streamTimeout {
		return receivedAt
	}
	return time.Now()
}

func (r *Reader) selectLatest() {
	frame := Frame{Offset: r.latest.offset, PreviousOffset: r.selected.offset, ReceivedAt: r.clock.receivedAt, MaxDelay: r.clock.getMaxDelay(), ClipDuration: r.clip.duration}
	if frame.IsFirst = r.selected.detail == nil; !frame.IsFirst {
		frame.shift = r.selected.findShift(r.latest, 2*maxShift, minTrackingCorrelation)
	}
	frame.pixelDigest = sha256.Sum256(r.latestPicture.Y)
	captured := r.clip.telemetry.findCapture(frame.Offset)
	captured.isUnverified = r.clip.isUnverified
	if captured.camera != nil {
		captured.camera.PositionErrorM = r.stale.distanceM
	}
	if frame.IsFrozen = r.freeze.isFrozen; frame.IsFrozen && captured.camera != nil {
		captured.camera = &thermal.Camera{Position: captured.camera.Position}
	}
	var flagNames []string
	if r.isLatestImpaired || frame.IsFrozen {
		flagNames = append(flagNames, thermal.VideoGapProperty)
	}
	frame.JPEG, r.selected = encodeJPEG(r.latestPicture, captured.formatXMP(flagNames...)), r.latest
	if r.isStream && len(r.queue) == cap(r.queue) {
		r.OnGap(newGap(frame.PreviousOffset, frame.Offset, "the scans are slower than the stream"))
		return
	}
	r.queue <- frame
}

func encodeJPEG(picture image.Image, xmp string) []byte {
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: jpegQuality}) // an oversized picture yields no data, which fails its scan
	const startOfImage, app1Marker = "\xff\xd8", "\xff\xe1"
	segment := "http://ns.adobe.com/xap/1.0/\x00" + xmp
	header := binary.BigEndian.AppendUint16([]byte(startOfImage+app1Marker), uint16(len(segment)+2))
	return slices.Concat(header, []byte(segment), bytes.TrimPrefix(encoded.Bytes(), []byte(startOfImage)))
}
