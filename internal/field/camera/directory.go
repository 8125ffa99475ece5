package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/compute/batch"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	// PollInterval is the least time between two listings. Polling also works on the network and USB file systems of
	// cameras, which send no notifications.
	PollInterval = 100 * time.Millisecond
	// listingFactor times the duration of a listing passes until the next, which bounds the cost of a large directory.
	listingFactor = 10
)

// Directory submits each image, or else each video, that is or appears below Path once, the newest first. It never changes a file.
type Directory struct {
	Path   string
	Submit func(context.Context, Image) error
	Logger *slog.Logger
	// Clips, if set, selects the videos. They have a Directory of their own, so that no image waits for a long one.
	Clips StateStore
	// SetFault is Stream.SetFault for the frames of videos.
	SetFault func(error)

	files        map[string]*watchedFile // those of the latest listing, by path
	waiting      []*watchedFile          // oldest first
	nextListing  time.Time
	listingError error
}

type watchedFile struct {
	path       string
	sizeBytes  int64
	modifiedAt time.Time
	listedAt   time.Time // when it first had this size and time
	fault      error     // why a part of a video was not scanned
	// retryAt is set once the file has failed to decode.
	retryAt time.Time
	isDone  bool
}

// SubmitFiles lists the directory if that is due, and submits waiting files until the next listing is. It must be
// called every PollInterval. An error lasts until its cause ends, and loses no file.
func (d *Directory) SubmitFiles(ctx context.Context) error {
	if start := time.Now(); !start.Before(d.nextListing) {
		d.listingError = d.listFiles(start)
		d.nextListing = start.Add(max(PollInterval/2, listingFactor*time.Since(start)))
	}
	for len(d.waiting) > 0 {
		newest := d.waiting[len(d.waiting)-1]
		d.waiting = d.waiting[:len(d.waiting)-1]
		if err := d.submitFile(ctx, newest); err != nil {
			waitingCount := len(d.waiting) + 1
			d.waiting, d.nextListing = nil, d.nextListing.Add(time.Second)
			d.listingError = fmt.Errorf("%d files wait in %s: %w", waitingCount, d.Path, err)
		}
		if time.Now().After(d.nextListing) {
			break
		}
	}
	return d.listingError
}

// listFiles makes the files wait that are as the previous listing found them.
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
		if err != nil || info.Size() == 0 {
			continue // it was deleted, or has just been created
		}
		file := d.files[path]
		if file == nil || file.sizeBytes != info.Size() || !file.modifiedAt.Equal(info.ModTime()) {
			file = &watchedFile{path: path, sizeBytes: info.Size(), modifiedAt: info.ModTime(), listedAt: now}
		} else if !file.isDone && now.After(file.retryAt) {
			d.waiting = append(d.waiting, file)
		}
		files[path], listingError = file, cmp.Or(listingError, file.fault)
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
	content, err := input.ReadFile(file.path, job.MaxInputBytes)
	if err != nil {
		d.Logger.Warn("camera file cannot be read", "file", file.path, "error", err.Error())
	}
	if err != nil || file.retryAt.IsZero() && !batch.IsDecodable(ctx, content) {
		file.retryAt, file.isDone = time.Now().Add(batch.IncompleteTimeout), errors.Is(err, input.ErrTooLarge)
		return nil
	}
	name, _ := filepath.Rel(d.Path, file.path) // the file is below the directory
	err = d.Submit(ctx, Image{Name: name, File: content, WrittenAt: file.modifiedAt})
	file.isDone = err == nil
	return err
}
