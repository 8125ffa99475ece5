package camera

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/batch"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// An MJPEG or SEQ file may grow, and may exceed the limits of a job. It is therefore submitted in segments of whole
// images. A segment's digest covers the file from its start to the segment's last image, so it stays the same as the file grows.
const (
	maxSegmentBytes = 4 << 20
	// maxSegmentPixelCount fits a job's input even at two bytes a pixel.
	maxSegmentPixelCount = 7 << 20
	// stackSettleDelay is how long a multi-page TIFF file must be unchanged. A further page changes its earlier bytes.
	stackSettleDelay = 10 * time.Second
	// coarseTimeResolution is that of the modification times on a FAT card.
	coarseTimeResolution = 2 * time.Second
)

// recordingProgress says how much of a file has been submitted.
type recordingProgress struct {
	// offset is the start of the first image that may not have been submitted. prefix has hashed the bytes before it.
	offset int64
	prefix hash.Cloner
	// The digest of the latest segment shows whether a changed file has only grown. segmentPrefix is prefix at its start.
	segmentStart, segmentEnd int64
	segmentPrefix            hash.Cloner
	segmentDigest            Digest
	// submittedAt is the modification time of the latest version of the file that was submitted to its end, or zero.
	submittedAt time.Time
}

// rewindSegment returns the progress for a longer version of the file, in which the latest segment's last image may have grown a thumbnail.
func (p recordingProgress) rewindSegment() recordingProgress {
	p.offset, p.prefix = p.segmentStart, p.segmentPrefix
	return p
}

// storedImage is one image of a window of a file.
type storedImage struct {
	thermal.ImageRange
	digest                Digest
	pageCount, pixelCount int
	isComplete            bool
}

// readWindow returns the bytes from the file's progress on: one more than a job may have, or else all.
func (f *watchedFile) readWindow() ([]byte, error) {
	source, err := os.Open(f.path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }() // it was only read
	var content bytes.Buffer
	p := f.progress
	if _, err := content.ReadFrom(io.NewSectionReader(source, p.segmentStart, p.offset-p.segmentStart+job.MaxInputBytes+1)); err != nil {
		return nil, err
	}
	if segmentBytes := int(p.segmentEnd - p.segmentStart); segmentBytes > 0 && (content.Len() <= segmentBytes || sha256.Sum256(content.Bytes()[:segmentBytes]) != p.segmentDigest) {
		f.progress, f.fault = recordingProgress{}, nil
		return f.readWindow()
	}
	return content.Bytes()[p.offset-p.segmentStart:], nil
}

func (p recordingProgress) clonePrefix() hash.Cloner {
	if p.prefix == nil {
		return sha256.New().(hash.Cloner)
	}
	cloned, _ := p.prefix.Clone() // that of SHA-256 cannot fail
	return cloned
}

// listSegmentImages returns the first images of window, as many as one segment may have, and at least one.
func (p recordingProgress) listSegmentImages(ctx context.Context, window []byte) (images []storedImage, err error) {
	defer func() {
		if cause := recover(); cause != nil { // no file may end a drone's process
			err = fmt.Errorf("reading the file panicked: %v", cause)
		}
	}()
	prefix, hashedEnd, pageCount, pixelCount := p.clonePrefix(), 0, 0, 0
	for _, imageRange := range thermal.ListImageRanges(window) {
		image := storedImage{ImageRange: imageRange, pageCount: 1}
		file, err := thermal.Open(window[image.Start:image.Next])
		if err == nil {
			image.pageCount, image.pixelCount = len(file.Pages), file.GetPixelCount()
		}
		pageCount, pixelCount = pageCount+image.pageCount, pixelCount+image.pixelCount
		if len(images) > 0 && (image.Next > maxSegmentBytes || pageCount > thermal.MaxFrameCount || pixelCount > maxSegmentPixelCount) {
			break
		}
		prefix.Write(window[hashedEnd:image.End])
		hashedEnd, image.digest, image.isComplete = image.End, Digest(prefix.Sum(nil)), err == nil && file.IsComplete(ctx)
		images = append(images, image)
	}
	return images, ctx.Err()
}

// countSubmitted returns the number of images up to the last one that ends a submitted segment.
func (d *Directory) countSubmitted(ctx context.Context, images []storedImage) (int, error) {
	for index, image := range slices.Backward(images) {
		if isSubmitted, err := d.IsSubmitted(ctx, image.digest); isSubmitted || err != nil {
			return index + 1, err
		}
	}
	return 0, nil
}

// countReady returns the number of images that need not wait for the camera.
func (f *watchedFile) countReady(images []storedImage) int {
	age := time.Since(f.listedAt)
	if age >= batch.IncompleteTimeout {
		return len(images)
	}
	for index, image := range images {
		switch {
		case !image.isComplete:
			f.retryAt = f.listedAt.Add(batch.IncompleteTimeout)
			return index
		case f.isTIFF() && (image.pageCount > 1 && age < stackSettleDelay || batch.IsOpenForWriting(f.path)):
			f.retryAt = time.Now().Add(time.Second)
			return index
		}
	}
	return len(images)
}

// submitSegment submits the next images of a file, or skips those that have a job. It returns only the errors that
// would hit the next file too.
func (d *Directory) submitSegment(ctx context.Context, file *watchedFile) error {
	stopWatch := d.watchForStall(file.path)
	window, err := file.readWindow()
	stopWatch()
	var images []storedImage
	if err == nil {
		images, err = file.progress.listSegmentImages(ctx, window)
	}
	if file.setReadError(err); err != nil {
		return nil
	}
	if images[0].Next > job.MaxInputBytes {
		file.isDone, file.fault = true, fmt.Errorf("%s is not scanned from byte %d on: an image there has over %d bytes", file.path, file.progress.offset, job.MaxInputBytes)
		return nil
	}
	count, err := d.countSubmitted(ctx, images)
	if err == nil && count == 0 && file.progress.offset == 0 && images[0].End < len(window) { // earlier releases knew a file by all of its bytes
		file.isDone, err = d.IsSubmitted(ctx, sha256.Sum256(window))
	}
	if err != nil || file.isDone {
		return err
	}
	if count == 0 {
		count = file.countReady(images)
		if count == 0 {
			return nil
		}
		err = d.Submit(ctx, d.describeSegment(file, window, images[:count]))
	}
	switch {
	case errors.Is(err, ErrImageRejected):
		file.setReadError(err)
	case err != nil:
		return err
	default:
		file.advanceProgress(window, images[:count])
	}
	return nil
}

// describeSegment dates the segment by the file's modification time, which is that of the file's last image.
func (d *Directory) describeSegment(file *watchedFile, window []byte, images []storedImage) Image {
	last, progress := images[len(images)-1], file.progress
	name, _ := filepath.Rel(d.Path, file.path) // the file is below the directory
	segment := Image{Name: name, File: window[:last.Next], Digest: last.digest, WrittenAt: file.modifiedAt}
	if progress.offset > 0 {
		segment.Name = fmt.Sprintf("%s#byte=%d", name, progress.offset)
	}
	hasGrown := progress.offset > 0 && !progress.submittedAt.IsZero()
	isLastFrame := len(images) == 1 && last.pageCount == 1 && last.Next == len(window)
	switch {
	case isLastFrame && (progress.offset == 0 || hasGrown):
	case hasGrown:
		segment.MaxEarlier = max(file.modifiedAt.Sub(progress.submittedAt), 0)
	default:
		segment.IsTimeEstimated = true
	}
	if file.modifiedAt.Nanosecond() == 0 { // systems disagree on the direction of rounding
		segment.MaxEarlier += coarseTimeResolution
		segment.MaxLater = min(coarseTimeResolution, max(file.listedAt.Sub(file.modifiedAt), 0))
	}
	return segment
}

// advanceProgress records that images, the first ones of window, have a job.
func (f *watchedFile) advanceProgress(window []byte, images []storedImage) {
	if slices.ContainsFunc(images, func(image storedImage) bool { return !image.isComplete }) {
		f.fault = fmt.Errorf("%s is damaged or in an unsupported format, so people in it may be missed; `swarmnet scan` names the cause", f.path)
	}
	segment := window[:images[len(images)-1].Next]
	if len(segment) == len(window) { // offset stays, because the start of a further image is not known yet
		f.isDone, f.progress.submittedAt = true, f.modifiedAt
		return
	}
	p := &f.progress
	p.segmentStart, p.segmentEnd, p.segmentPrefix, p.segmentDigest = p.offset, p.offset+int64(len(segment)), p.prefix, sha256.Sum256(segment)
	p.offset, p.prefix = p.segmentEnd, p.clonePrefix()
	p.prefix.Write(segment)
	f.retryAt = time.Time{}
}
