package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

const (
	// PollInterval is the least time between two listings. Polling also works on the network and USB file systems of
	// cameras, which send no notifications.
	PollInterval = 100 * time.Millisecond
	// listingFactor times the duration of a listing passes until the next, which bounds the cost of a large directory.
	listingFactor = 10
	// maxListingInterval keeps a stalled listing from delaying the next one tenfold.
	maxListingInterval = 10 * time.Second
	// maxGrowthDelay is how long a file may wait for two listings that agree. A recording may grow between any two.
	maxGrowthDelay = time.Second
	// stallTimeout is how long a listing or a read may take before it is a fault.
	stallTimeout = 8 * time.Second
	// A file that cannot be read is tried again after a delay that doubles within these bounds.
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
)

// Directory submits each image, or else each video, that is or appears below Path once, the newest first. It never changes a file.
type Directory struct {
	Path   string
	Submit func(context.Context, Image) error
	// IsSubmitted reports whether an Image with this Digest has a job.
	IsSubmitted func(context.Context, Digest) (bool, error)
	// Segments remembers the images that were submitted together.
	Segments StateStore
	// Reports may be nil.
	Reports *ReportLog
	// Poses may be nil. A file is deferred while its telemetry is in transit, because Submit would block the older files meanwhile.
	Poses  *PoseHistory
	Logger *slog.Logger
	// Clips, if set, selects the videos. They have a Directory of their own, so that no image waits for a long one.
	Clips StateStore
	// SetFault gets the faults that arise while SubmitFiles blocks. It must be safe for concurrent use.
	SetFault func(error)

	files          map[string]*watchedFile // those of the latest listing, by path
	waiting        []*watchedFile          // oldest first
	decoderTimeout time.Duration           // defaultDecoderTimeout if it is zero
	blockedPaths   *sync.Map               // the videos that are being read; see runDetached
	nextListing    time.Time
	listingError   error
}

type watchedFile struct {
	path       string
	sizeBytes  int64
	modifiedAt time.Time
	listedAt   time.Time // when it first had this size and time
	changedAt  time.Time // when it was first listed with a change that has not been examined
	fault      error     // why a part of it was not scanned
	readError  error     // of the latest attempt
	retryAt    time.Time
	retryDelay time.Duration
	isDone     bool
	// isIncomplete is set once all but a partial image at its end has been submitted.
	isIncomplete bool
	progress     recordingProgress
	sidecar      sidecarVersion
	// sidecarDigest is that of a video's latest attempt. attemptCount counts its attempts without a readError.
	sidecarDigest string
	attemptCount  int
}

func (f *watchedFile) isTIFF() bool {
	return strings.HasPrefix(strings.ToLower(filepath.Ext(f.path)), ".tif")
}

// continueFrom takes over the state of previous, a shorter version of the file.
func (f *watchedFile) continueFrom(previous *watchedFile) {
	f.progress, f.readError = previous.progress.rewindSegment(), previous.readError
	if f.progress.offset > 0 {
		f.fault = previous.fault
	}
	if !previous.isDone && !previous.isIncomplete && previous.readError == nil && previous.sizeBytes > 0 {
		f.changedAt = previous.changedAt
	}
}

// setReadError records the outcome of an attempt to read or submit the file, and schedules the next one after an error.
func (f *watchedFile) setReadError(err error) {
	f.readError = nil
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.readError = fmt.Errorf("%s is not scanned: %w", f.path, err)
	}
	if err != nil {
		f.retryDelay = min(max(2*f.retryDelay, minRetryDelay), maxRetryDelay)
		f.retryAt = time.Now().Add(f.retryDelay)
	}
}

// watchForStall raises a fault unless stop is called soon. A call to a network file system may block for ever.
func (d *Directory) watchForStall(path string) (stop func() bool) {
	return time.AfterFunc(stallTimeout, func() {
		d.SetFault(fmt.Errorf("the file system has not answered a read of %s for %v", path, stallTimeout))
	}).Stop
}

// SubmitFiles lists the directory if that is due, and submits waiting files until the next listing is. It must be
// called every PollInterval. An error lasts until its cause ends, and loses no file.
func (d *Directory) SubmitFiles(ctx context.Context) error {
	if start := time.Now(); !start.Before(d.nextListing) {
		stopWatch := d.watchForStall(d.Path)
		d.listingError = d.listFiles(start)
		stopWatch()
		d.nextListing = time.Now().Add(min(max(PollInterval/2, listingFactor*time.Since(start)), maxListingInterval))
	}
	for len(d.waiting) > 0 {
		newest := d.waiting[len(d.waiting)-1]
		d.waiting = d.waiting[:len(d.waiting)-1]
		if err := d.submitFile(ctx, newest); err != nil {
			waitingCount := len(d.waiting) + 1
			d.waiting, d.nextListing = nil, d.nextListing.Add(time.Second)
			d.listingError = fmt.Errorf("%d files wait in %s: %w", waitingCount, d.Path, err)
		} else if !newest.isDone && newest.retryAt.IsZero() { // it has a further segment
			d.waiting = append(d.waiting, newest)
		}
		if time.Now().After(d.nextListing) {
			break
		}
	}
	return d.listingError
}

// listFiles makes the files wait that are as the previous listing found them, or that have grown for maxGrowthDelay.
func (d *Directory) listFiles(now time.Time) (listingError error) {
	d.waiting = nil
	if info, err := os.Stat(d.Path); err != nil || !info.IsDir() {
		return fmt.Errorf("camera is %q, expected a directory: %w", d.Path, cmp.Or(err, errors.New("it is a file")))
	}
	paths, skipped, _ := batch.ListFiles([]string{d.Path}) // the camera may have written nothing yet
	files := make(map[string]*watchedFile, len(d.files))
	for _, row := range skipped {
		if row.Error != "" {
			listingError = errors.New(row.Error)
			continue
		}
		if d.files[row.File] == nil && d.Clips == nil {
			d.Logger.Info("camera file is not scanned", "file", row.File, "reason", row.SkipReason)
		}
		files[row.File] = &watchedFile{isDone: true}
	}
	for _, path := range paths {
		if video.IsVideo(path) != (d.Clips != nil) {
			continue
		}
		info, err := os.Stat(path)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				listingError = cmp.Or(listingError, err)
			}
			continue
		}
		file, sidecar := d.files[path], sidecarVersion{}
		if d.Clips != nil {
			sidecar = getSidecarVersion(path)
		}
		switch {
		case file == nil || file.sizeBytes != info.Size() || !file.modifiedAt.Equal(info.ModTime()) || file.sidecar != sidecar:
			changed := &watchedFile{path: path, sizeBytes: info.Size(), modifiedAt: info.ModTime(), listedAt: now, changedAt: now, sidecar: sidecar}
			if file != nil && file.sizeBytes < info.Size() {
				changed.continueFrom(file)
			}
			if now.Sub(changed.changedAt) >= maxGrowthDelay {
				d.waiting = append(d.waiting, changed)
			}
			file = changed
		case file.sizeBytes == 0:
			if now.Sub(file.listedAt) >= batch.IncompleteTimeout {
				file.readError = fmt.Errorf("%s is empty; the camera's card may be full", path)
			}
		case !file.isDone && now.After(file.retryAt) && (d.Poses == nil || d.Poses.GetPendingDelay(file.listedAt) == 0):
			d.waiting = append(d.waiting, file)
		}
		files[path], listingError = file, cmp.Or(listingError, file.readError, file.fault)
	}
	d.files = files
	slices.SortStableFunc(d.waiting, func(a, b *watchedFile) int { return a.modifiedAt.Compare(b.modifiedAt) })
	return listingError
}

// submitFile returns only the errors that would hit the next file too.
func (d *Directory) submitFile(ctx context.Context, file *watchedFile) error {
	if d.Clips != nil {
		return d.submitClip(ctx, file)
	}
	// After a change, a recording first skips up to two segments again. A listing between those would rewind it for ever.
	const maxSegmentCount = 3
	for range maxSegmentCount {
		if isSkipped, err := d.submitSegment(ctx, file); !isSkipped || file.isDone {
			return err
		}
	}
	return nil
}
