package camera

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// clipSettleDelay is how long a video must be unchanged. A camera writes in bursts, and its subtitle file last.
	clipSettleDelay = 3 * time.Second
	// clipStatePrefix and a digest of a video's content name its clipState. With a digest of its name, size and time, they
	// name a copy of its final state, which spares a restart the reading of the file.
	clipStatePrefix = "camera-video/"
)

// StateStore is the part of service.RecordStore that remembers the submitted videos, so that a restart does not decode them again.
type StateStore interface {
	LoadState(ctx context.Context, name string) ([]byte, error)
	SaveState(name string, value []byte)
}

// clipState says how much of a video has been submitted. The frames' own digests cannot: those of a damaged video
// differ in each decoding, and those of a copy differ without its subtitles.
type clipState struct {
	// NextOffset is past that of every submitted frame.
	NextOffset time.Duration `json:"next_offset_ns,omitempty"`
	IsDone     bool          `json:"done,omitempty"`
	// Fault says why a part was not scanned.
	Fault string `json:"fault,omitempty"`
	// Gaps are the parts that no reading has covered. The decoder does not tell a read error from damage, so a video's
	// content is never done while it has any. A file is, once a further reading has repeated them.
	Gaps []video.Gap `json:"gaps,omitempty"`
	// SidecarDigest identifies the telemetry file of the submitted frames. It is empty if one of them had none, and nil if that is unknown.
	SidecarDigest *string `json:"sidecar_digest,omitempty"`
}

// lacksSidecar reports whether file has a telemetry file that a submitted frame did not have.
func (s clipState) lacksSidecar(file *watchedFile) bool {
	return s.SidecarDigest != nil && file.sidecarDigest != "" && *s.SidecarDigest != file.sidecarDigest
}

func (d *Directory) loadClipState(ctx context.Context, name string) (state clipState, err error) {
	encoded, err := d.Clips.LoadState(ctx, name)
	if len(encoded) > 0 && json.Unmarshal(encoded, &state) != nil {
		state.IsDone = true // earlier releases stored only a mark
	}
	return state, err
}

func (d *Directory) saveClipState(name string, state clipState) {
	encoded, _ := json.Marshal(state) // no field can fail
	d.Clips.SaveState(name, encoded)
}

// submitClip submits the selected frames of a complete video. It sets file.fault if a part cannot be read.
func (d *Directory) submitClip(ctx context.Context, file *watchedFile) error {
	name := service.ShortenName(filepath.Base(file.path))
	fileStateName := fmt.Sprintf("%s%.16x", clipStatePrefix, sha256.Sum256(fmt.Appendln(nil, name, file.sizeBytes, file.modifiedAt.UnixNano())))
	state, err := d.loadClipState(ctx, fileStateName)
	if err := cmp.Or(err, video.CheckPrograms()); err != nil {
		return err
	}
	sidecar, err := readUnlessStalled(ctx, d, file.path, func(func()) fileDigest { return identifySidecar(ctx, file.path) })
	if err != nil {
		file.setReadError(err)
		return nil
	}
	file.sidecarDigest = sidecar.digest
	if !state.IsDone || state.lacksSidecar(file) {
		if d.isOriginalWaiting(file) {
			file.retryAt = time.Now()
			return nil
		}
		age, paths := time.Since(file.listedAt), append(video.ListSidecarPaths(file.path), file.path)
		isIncomplete, err := readUnlessStalled(ctx, d, file.path, func(func()) bool {
			return age < clipSettleDelay || age < batch.IncompleteTimeout && (slices.ContainsFunc(paths, batch.IsOpenForWriting) || !video.IsReadable(ctx, file.path))
		})
		if err != nil {
			file.setReadError(err)
			return nil
		}
		if isIncomplete {
			file.retryAt = time.Now().Add(clipSettleDelay)
			return nil
		}
		state, err = d.submitFrames(ctx, file, name)
		if file.setReadError(err); err != nil {
			return nil
		}
		if state.IsDone {
			d.saveClipState(fileStateName, state)
		}
	}
	// After the last attempt, a state without IsDone leaves the video to the next start.
	file.attemptCount++
	file.isDone, file.fault = state.IsDone || file.attemptCount == video.MaxDecoderAttemptCount, nil
	file.retryAt = time.Now().Add(minRetryDelay << (file.attemptCount - 1))
	if state.Fault != "" {
		file.fault = fmt.Errorf("%s: %s", file.path, state.Fault)
	}
	if errors.Is(sidecar.err, video.ErrForeignSidecar) {
		file.fault = errors.Join(file.fault, fmt.Errorf("%s: %w", file.path, sidecar.err))
	}
	return nil
}

// sidecarVersion is what a listing shows of a video's telemetry file. It is zero without one.
type sidecarVersion struct {
	path                    string
	sizeBytes, modifiedAtNS int64
}

// fileDigest is the outcome of reading a file.
type fileDigest struct {
	digest string
	err    error
}

// identifySidecar returns the digest "" without a usable file. A read error counts as a change, so that the video's reader tries again.
func identifySidecar(ctx context.Context, clipPath string) fileDigest {
	content, err := video.Sidecar{}.ReadUsable(ctx, clipPath)
	switch {
	case content != nil:
		return fileDigest{fmt.Sprintf("%x", sha256.Sum256(content)), err}
	case err == nil || errors.Is(err, video.ErrForeignSidecar):
		return fileDigest{"", err}
	}
	return fileDigest{"unreadable", err}
}

func getSidecarVersion(clipPath string) sidecarVersion {
	for _, path := range video.ListSidecarPaths(clipPath) {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			return sidecarVersion{path, info.Size(), info.ModTime().UnixNano()}
		}
	}
	return sidecarVersion{}
}

// isOriginalWaiting reports whether file may be a copy of a video that has more telemetry and awaits its first attempt.
func (d *Directory) isOriginalWaiting(file *watchedFile) bool {
	for _, other := range d.files {
		if other.sidecar.sizeBytes > file.sidecar.sizeBytes && other.sizeBytes == file.sizeBytes && other.attemptCount == 0 && other.readError == nil {
			return true
		}
	}
	return false
}

// submitFrames returns an error if the file or the store cannot be read, or a frame cannot be submitted. It returns a
// state without IsDone if another attempt may decode more of the video.
func (d *Directory) submitFrames(ctx context.Context, file *watchedFile, name string) (clipState, error) {
	content, err := readUnlessStalled(ctx, d, file.path, func(onProgress func()) (content fileDigest) {
		content.digest, content.err = batch.ComputeFileDigestWithProgress(ctx, file.path, onProgress)
		return content
	})
	if err := cmp.Or(err, content.err); err != nil {
		return clipState{}, err
	}
	stateName := clipStatePrefix + content.digest
	state, err := d.loadClipState(ctx, stateName)
	if state.IsDone && !state.lacksSidecar(file) || err != nil {
		return state, err
	}
	if state.lacksSidecar(file) {
		state = clipState{}
	}
	reading := clipReading{directory: d, file: file, name: name, digest: content.digest, stateName: stateName, state: state}
	return reading.submitMissingFrames(ctx)
}
