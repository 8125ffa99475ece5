package camera

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// An MJPEG or SEQ file may grow, and may exceed the limits of a job. It is therefore submitted in segments of whole
// images. A segment's digest covers the file from its start to the segment's last image, so it stays the same as the file grows.
const (
	maxSegmentBytes = 4 << 20
	// maxSegmentPixelCount fits a job's input even at two bytes a pixel.
	maxSegmentPixelCount = 7 << 20
	// maxPartialBytes is the longest segment of a JPEG file. The images that a truncated one embeds look like further frames.
	maxPartialBytes = 64 << 10
	// thumbnailTimeout is how long a photo waits for its thumbnail. Its report has the digest of the whole file, by which
	// the command post recognizes a later scan of the card.
	thumbnailTimeout = 10 * time.Second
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
	// hadPartialImage is set if that version ended with a part of an image, which was taken before submittedAt.
	hadPartialImage bool
	// pageDigests are those of the submitted pages of a TIFF file, in which a further page changes the earlier bytes.
	pageDigests []Digest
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
	pages                 []thermal.Page // nil if it is unreadable
	// isComplete describes the image itself. isIntact also requires that no remains of another one follow it.
	isComplete, isIntact bool
	lacksThumbnail       bool // set only for the first image of a file
	pageDigests          []Digest
}

// readWindow returns the bytes from the file's progress on: one more than a job may have, or else all that were listed.
func (f *watchedFile) readWindow() ([]byte, error) {
	source, err := os.Open(f.path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }() // it was only read
	var content bytes.Buffer
	p := f.progress
	if _, err := content.ReadFrom(io.NewSectionReader(source, p.segmentStart, min(p.offset+job.MaxInputBytes+1, f.sizeBytes)-p.segmentStart)); err != nil {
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
func (p recordingProgress) listSegmentImages(ctx context.Context, window []byte, isTIFF bool) (images []storedImage, err error) {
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
			image.pages, image.pageCount, image.pixelCount = file.Pages, len(file.Pages), file.GetPixelCount()
		}
		pageCount, pixelCount = pageCount+image.pageCount, pixelCount+image.pixelCount
		if len(images) > 0 && (image.Next > maxSegmentBytes || pageCount > thermal.MaxFrameCount || pixelCount > maxSegmentPixelCount) {
			break
		}
		prefix.Write(window[hashedEnd:image.End])
		hashedEnd, image.digest, image.isIntact = image.End, Digest(prefix.Sum(nil)), err == nil && file.IsComplete(ctx)
		image.isComplete = image.isIntact || image.End < image.Next && batch.IsDecodable(ctx, window[image.Start:image.End])
		if isTIFF && len(images) == 0 && err == nil {
			image.pageDigests = computePageDigests(ctx, file.Pages)
		}
		if len(images) == 0 && p.offset == 0 { // a truncated thumbnail is no part of imageRange
			whole, err := thermal.Open(window)
			image.lacksThumbnail = err == nil && whole.LacksThumbnail
		}
		images = append(images, image)
	}
	return images, ctx.Err()
}

// computePageDigests stops at a page that does not decode.
func computePageDigests(ctx context.Context, pages []thermal.Page) (digests []Digest) {
	for _, page := range pages {
		frame, err := page.Decode(ctx)
		if err != nil {
			break
		}
		samples, _ := binary.Append(nil, binary.LittleEndian, frame.Pixels) // they have a fixed size
		digests = append(digests, sha256.Sum256(samples))
	}
	return digests
}

// countReady returns the number of images that need not wait for the camera. A damaged one before the end of window never heals.
func (f *watchedFile) countReady(window []byte, images []storedImage) int {
	if timeoutAt := f.listedAt.Add(thumbnailTimeout); !f.isRecording() && images[0].lacksThumbnail && time.Now().Before(timeoutAt) {
		f.retryAt, f.isIncomplete = timeoutAt, true
		return 0
	}
	timeoutAt := f.listedAt.Add(batch.IncompleteTimeout)
	index := slices.IndexFunc(images, func(image storedImage) bool { return !image.isComplete && len(window)-image.Next < maxPartialBytes })
	if index < 0 || time.Now().After(timeoutAt) {
		return len(images)
	}
	if index == 0 {
		f.retryAt, f.isIncomplete = timeoutAt, true
		if f.progress.offset > 0 {
			f.progress.submittedAt, f.progress.hadPartialImage = f.modifiedAt, true
		}
	}
	return index
}

// submitSegment submits the next images of a file, or skips those that have a job. It returns only the errors that
// would hit the next file too.
func (d *Directory) submitSegment(ctx context.Context, file *watchedFile) (isSkipped bool, err error) {
	stopWatch := d.watchForStall(file.path)
	window, err := file.readWindow()
	stopWatch()
	var images []storedImage
	if err == nil {
		images, err = file.progress.listSegmentImages(ctx, window, file.isTIFF() && file.progress.offset == 0)
	}
	if file.setReadError(err); err != nil {
		return false, nil
	}
	if images[0].Next > job.MaxInputBytes {
		file.isDone, file.fault = true, fmt.Errorf("%s is not scanned from byte %d on: an image there has over %d bytes", file.path, file.progress.offset, job.MaxInputBytes)
		return false, nil
	}
	count, err := d.countSubmitted(ctx, images)
	if err == nil && count == 0 && file.progress.offset == 0 && images[0].End < len(window) { // earlier releases knew a file by all of its bytes
		file.isDone, err = d.IsSubmitted(ctx, sha256.Sum256(window))
	}
	switch {
	case err != nil || file.isDone:
		return false, err
	case count > 0:
		file.advanceProgress(window, images[:count])
		return true, nil
	}
	return false, d.submitImages(ctx, file, window, d.Reports.alignSegment(images[:file.countReady(window, images)]))
}

func (d *Directory) submitImages(ctx context.Context, file *watchedFile, window []byte, images []storedImage) error {
	if len(images) == 0 {
		return nil
	}
	err := d.Submit(ctx, d.describeSegment(file, window, images, d.countScannedPages(ctx, file, images[0].pageDigests)))
	switch {
	case errors.Is(err, ErrImageRejected):
		file.setReadError(err)
	case err != nil:
		return err
	default:
		d.saveDigests(listDigests(images))
		d.savePageDigests(ctx, images[0].pageDigests)
		file.advanceProgress(window, images)
	}
	return nil
}

// describeSegment dates the segment by the file's modification time, which is that of the file's last image.
func (d *Directory) describeSegment(file *watchedFile, window []byte, images []storedImage, scannedPageCount int) Image {
	last, progress := images[len(images)-1], file.progress
	name, _ := filepath.Rel(d.Path, file.path) // the file is below the directory
	segment := Image{Name: name, File: window[:last.Next], Digest: last.digest, PageDigests: images[0].pageDigests, WrittenAt: file.modifiedAt}
	if progress.offset > 0 {
		segment.Name = fmt.Sprintf("%s#byte=%d", name, progress.offset)
	}
	hasGrown := progress.offset > 0 && !progress.submittedAt.IsZero()
	if scannedPageCount > 0 {
		segment.ScannedFrameCount, hasGrown = scannedPageCount, !progress.submittedAt.IsZero()
	}
	isLastFrame := len(images) == 1 && file.countExposures(last.pages[scannedPageCount:]) <= 1 && last.Next == len(window)
	switch {
	case isLastFrame && (progress.offset == 0 || hasGrown && !progress.hadPartialImage):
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

func (f *watchedFile) isRecording() bool {
	return slices.Contains([]string{".mjpg", ".mjpeg", ".seq"}, strings.ToLower(filepath.Ext(f.path)))
}

// countExposures counts data outside every image as a lost frame only in a recording. In a photo it is the vendor's.
func (f *watchedFile) countExposures(pages []thermal.Page) (count int) {
	for _, page := range pages {
		if !page.IsExtraBand && (f.isRecording() || !page.IsUnreadData) {
			count++
		}
	}
	return count
}

// advanceProgress records that images, the first ones of window, have a job.
func (f *watchedFile) advanceProgress(window []byte, images []storedImage) {
	if slices.ContainsFunc(images, func(image storedImage) bool { return !image.isIntact }) {
		f.fault = fmt.Errorf("%s is damaged or in an unsupported format, so people in it may be missed; `swarmnet scan` names the cause", f.path)
	}
	segment := window[:images[len(images)-1].Next]
	f.progress.pageDigests = images[0].pageDigests
	if len(segment) == len(window) { // offset stays, because the start of a further image is not known yet
		f.isDone, f.progress.submittedAt, f.progress.hadPartialImage = true, f.modifiedAt, false
		return
	}
	p := &f.progress
	p.segmentStart, p.segmentEnd, p.segmentPrefix, p.segmentDigest = p.offset, p.offset+int64(len(segment)), p.prefix, sha256.Sum256(segment)
	p.offset, p.prefix = p.segmentEnd, p.clonePrefix()
	p.prefix.Write(segment)
	f.retryAt = time.Time{}
}
