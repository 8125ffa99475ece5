package clips

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// Invariant: a failed read makes no video absent and changes no record. It is repeated, with a fault, until it succeeds.

// The keys of Library.faults, besides the IDs of videos.
const loadFaultKey, programsFaultKey, recordFaultPrefix = "load", "programs", "record/"

// immediateLoadCount is the number of attempts before the first request, which so does not notice a single failed read.
const immediateLoadCount = 3

// withdrawal identifies a batch of one user.
type withdrawal struct{ phone, batch string }

// loadState says which videos the disk may have that Library.entries lacks.
type loadState struct {
	isListed bool
	// unreadIDs names the directories whose records have not been read.
	unreadIDs []string
	// withdrawals are applied to those records once they are read.
	withdrawals map[withdrawal]bool
}

func (s loadState) isComplete() bool { return s.isListed && len(s.unreadIDs) == 0 }

// checkLoaded returns an error that wraps store.ErrUnreadable if the video with id may exist without an entry.
func (s loadState) checkLoaded(id string) error {
	if !s.isListed || slices.Contains(s.unreadIDs, id) {
		return fmt.Errorf("%w: the handheld has not yet read the records of its videos", store.ErrUnreadable)
	}
	return nil
}

// CheckListed returns an error that wraps store.ErrUnreadable while the disk cannot list the videos.
func (l *Library) CheckListed() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.load.checkLoaded("")
}

// setFaultLocked sets the part of the fault "videos" with key, or ends it if detail is empty.
func (l *Library) setFaultLocked(key, detail string) {
	if l.faults[key] == detail {
		return
	}
	if l.faults[key] = detail; detail == "" {
		delete(l.faults, key)
	}
	l.handheld.PostFault("videos", strings.Join(slices.Sorted(maps.Values(l.faults)), "; "))
}

func (l *Library) setFault(key, detail string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setFaultLocked(key, detail)
}

func (l *Library) retryLoad() {
	for isComplete := false; !isComplete && realtime.Sleep(l.ctx, retryInterval); {
		isComplete = l.loadVideos()
	}
}

// loadVideos adds the videos that l.load lacks, and reports whether none is left. Calls must not be concurrent.
func (l *Library) loadVideos() (isComplete bool) {
	l.mutex.Lock()
	ids, isListed := l.load.unreadIDs, l.load.isListed
	l.mutex.Unlock()
	if !isListed { // no upload begins until then
		children, err := os.ReadDir(l.directory)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			l.setFault(loadFaultKey, "the disk cannot list the uploaded videos, so none is scanned until it can: "+err.Error())
			return false
		}
		for _, child := range children {
			ids = append(ids, child.Name())
		}
	}
	var records []record
	var unreadIDs []string
	for _, id := range ids {
		if stored, err := l.readRecord(id); errors.Is(err, os.ErrNotExist) {
			l.removeFiles(id, "")
		} else if err != nil {
			unreadIDs = append(unreadIDs, id)
		} else {
			records = append(records, stored)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.load.isListed, l.load.unreadIDs = true, unreadIDs
	for _, stored := range records {
		if l.load.withdrawals[withdrawal{stored.SubmittedBy, stored.Batch}] {
			stored.ShouldReport, stored.IsWithdrawn = false, true
			if err := l.saveRecord(stored); err != nil {
				l.logger.Warn("the withdrawal of a video is not stored", "video", stored.ID, "error", err)
			}
		}
		l.addEntryLocked(stored)
	}
	slices.SortStableFunc(l.entries, func(a, b *entry) int { return a.SubmittedAt.Compare(b.SubmittedAt) })
	detail := ""
	if len(unreadIDs) > 0 {
		detail = "the disk cannot read the records of the videos " + strings.Join(unreadIDs, ", ") + ", so they are not scanned until it can"
	}
	l.setFaultLocked(loadFaultKey, detail)
	return l.load.isComplete()
}

// readRecord returns an error that wraps os.ErrNotExist for an upload that was not confirmed, and for a finished video
// whose record is lost. Any other error is that of a failed read.
func (l *Library) readRecord(id string) (stored record, err error) {
	if strings.HasPrefix(id, uploadPrefix) {
		return stored, os.ErrNotExist
	}
	content, err := os.ReadFile(l.getPath(id, recordName))
	if errors.Is(err, syscall.ENOTDIR) { // a stray file
		return stored, os.ErrNotExist
	}
	if err != nil {
		return stored, err
	}
	if err = json.Unmarshal(content, &stored); err == nil {
		return stored, nil
	}
	l.logger.Error("the record of a video is damaged", "video", id, "error", err)
	l.setFault(recordFaultPrefix+id, "the disk has lost the record of the video "+id+", which is scanned again for people, in the owner's name, unless it was finished")
	return l.rebuildRecord(id)
}

// rebuildRecord returns a record with the default options for a video whose own is lost, or an error if it has no clip.
func (l *Library) rebuildRecord(id string) (record, error) {
	info, err := os.Stat(l.getPath(id, clipName))
	if err != nil {
		return record{}, err
	}
	return record{ShouldReport: true, Video: client.Video{
		ID: id, State: client.VideoScanning, Kind: executor.DefaultKind, Name: "video", Batch: service.FormatBatchLabel("video", id), SubmittedAt: info.ModTime().UTC(),
	}}, nil
}
