// Package clips keeps the videos that a handheld's users have uploaded, and has the swarm scan them.
//
// Each video has a directory with its record and, until it is finished, its files. After a restart the scan begins
// again, and finds the jobs of its earlier frames by their idempotency keys.
package clips

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/service"
)

// docs/video.md states these limits.
const (
	maxDecodingCount = 3
	maxScanningCount = 64
	maxFinishedCount = 100
)

const recordName, clipName, telemetryName = "record.json", "clip", "clip.srt"

// record is the stored state of a video.
type record struct {
	client.Video
	// RequestDigest identifies the files and the options, for a request that repeats an idempotency key.
	RequestDigest string `json:"request_digest"`
	// ClipDigest is empty in the records of earlier releases.
	ClipDigest   string `json:"clip_sha256,omitempty"`
	ShouldReport bool   `json:"report"`
	// FinishSequence exceeds that of each video that finished earlier. It is zero in the records of earlier releases.
	FinishSequence uint64 `json:"finish_sequence,omitempty"`
	// FrameJobIDs names the jobs of a finished video, whose corrections it follows.
	FrameJobIDs []string `json:"frame_job_ids,omitempty"`
}

type entry struct {
	record   // guarded by Library.mutex
	stopScan context.CancelFunc
	ended    chan struct{} // closed once no scan runs
	// isOutcomeSaved is false while the next start would scan the video. It is guarded by Library.mutex.
	isOutcomeSaved bool
	submitted      client.Video // the state before the scan
}

// Library holds the videos of one handheld. It is safe for concurrent use.
type Library struct {
	handheld  *service.Handheld
	directory string
	logger    *slog.Logger
	decoders  *semaphore.Weighted
	ctx       context.Context
	scans     sync.WaitGroup

	mutex   sync.Mutex
	entries []*entry // oldest first
	load    loadState
	faults  map[string]string // the parts of the fault "videos"
}

// Open resumes the unfinished videos in directory, which need not exist. Scans run until ctx ends.
func Open(ctx context.Context, handheld *service.Handheld, directory string, logger *slog.Logger) *Library {
	l := &Library{handheld: handheld, directory: directory, logger: logger, decoders: semaphore.NewWeighted(maxDecodingCount), ctx: ctx}
	l.faults, l.load.withdrawals = map[string]string{}, map[withdrawal]bool{}
	for range immediateLoadCount {
		if l.loadVideos() {
			return l
		}
	}
	l.scans.Go(l.retryLoad)
	return l
}

// AwaitScans returns when the context of Open has ended all scans.
func (l *Library) AwaitScans() { l.scans.Wait() }

func (l *Library) getPath(id, name string) string { return filepath.Join(l.directory, id, name) }

// removeFiles takes the name "" for the video's directory.
func (l *Library) removeFiles(id string, names ...string) {
	for _, name := range names {
		err := os.RemoveAll(l.getPath(id, name))
		if err != nil {
			l.logger.Warn("a file of a video cannot be removed", "error", err)
		}
	}
}

func (l *Library) saveRecord(stored record) error {
	content, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return wrapDiskError(secretfile.Write(l.getPath(stored.ID, recordName), content))
}

func (l *Library) addEntryLocked(stored record) {
	ctx, stopScan := context.WithCancel(l.ctx)
	added := &entry{record: stored, submitted: stored.Video, stopScan: stopScan, ended: make(chan struct{}), isOutcomeSaved: stored.State == client.VideoFinished}
	l.entries = append(l.entries, added)
	l.scans.Go(func() {
		defer close(added.ended)
		defer stopScan()
		if stored.State == client.VideoFinished || l.scanVideo(ctx, added, stored) {
			l.removeFiles(stored.ID, clipName, telemetryName)
		}
	})
}

func (l *Library) removeEntryLocked(removed *entry) {
	l.entries = slices.DeleteFunc(l.entries, func(other *entry) bool { return other == removed })
	l.removeFiles(removed.ID, "")
	l.setFaultLocked(removed.ID, "")
}

func (l *Library) selectEntriesLocked(state client.VideoState) []*entry {
	return slices.DeleteFunc(slices.Clone(l.entries), func(other *entry) bool { return other.State != state })
}

func (l *Library) findEntryLocked(user service.User, id string) (*entry, error) {
	for _, found := range l.entries {
		if found.ID == id && user.CanSee(found.SubmittedBy) {
			return found, nil
		}
	}
	return nil, cmp.Or(l.load.checkLoaded(id), fmt.Errorf("video %q %w", id, service.ErrNotFound))
}

func (l *Library) findEntry(user service.User, id string) (*entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findEntryLocked(user, id)
}

// ListVideos returns the videos that user may see, newest first.
func (l *Library) ListVideos(user service.User) (videos []client.Video) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, listed := range slices.Backward(l.entries) {
		if user.CanSee(listed.SubmittedBy) {
			videos = append(videos, l.applyCorrections(listed.record))
		}
	}
	return videos
}

// AwaitVideo returns a video once it is finished, or after timeout.
func (l *Library) AwaitVideo(ctx context.Context, user service.User, id string, timeout time.Duration) (client.Video, error) {
	found, err := l.findEntry(user, id)
	if err != nil {
		return client.Video{}, err
	}
	select {
	case <-found.ended:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.applyCorrections(found.record), ctx.Err()
}

// StopVideo begins to finish a video, whose rest becomes a gap.
func (l *Library) StopVideo(user service.User, id string) error {
	found, err := l.findEntry(user, id)
	if err == nil {
		found.stopScan()
	}
	return err
}

// DeleteVideo deletes the record of a finished video. Its jobs and their reports remain.
func (l *Library) DeleteVideo(user service.User, id string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, err := l.findEntryLocked(user, id)
	if err != nil {
		return err
	}
	if found.State != client.VideoFinished {
		return fmt.Errorf("%w: video %s is %s; stop it first", service.ErrConflict, id, found.State)
	}
	l.removeEntryLocked(found)
	return nil
}

// SuppressReports marks the user's own videos with the label batch as withdrawn, so that their remaining frames send no reports.
// It returns the number of those videos.
func (l *Library) SuppressReports(user service.User, batch string) (videoCount int, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.load.isComplete() {
		l.load.withdrawals[withdrawal{user.Phone, batch}] = true
	}
	for _, scanning := range l.entries {
		if scanning.Batch == batch && scanning.SubmittedBy == user.Phone {
			videoCount++
			scanning.ShouldReport, scanning.IsWithdrawn = false, true
			stored := scanning.record
			if stored.State == client.VideoFinished && !scanning.isOutcomeSaved {
				stored.Video = scanning.submitted
				stored.IsWithdrawn = true
			}
			err = errors.Join(err, l.saveRecord(stored))
		}
	}
	return videoCount, err
}
