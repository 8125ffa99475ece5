package clips

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	uploadPrefix = "upload-"
	// reservedBytes of the disk stay free for the handheld's jobs and messages.
	reservedBytes = 1 << 30
	// chunkBytes are written between two syncs, so that the store's syncs never wait for a whole video.
	chunkBytes = 8 << 20
)

// Request holds the options of a video's scan.
type Request struct {
	Kind, Name, Batch, IdempotencyKey string
	IsUrgent, ShouldReport            bool
}

// Upload collects the files of one video.
type Upload struct {
	library   *Library
	directory string
	digests   map[string][]byte // by file name
}

func wrapDiskError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: the handheld's disk refused the video: %w", store.ErrFull, err)
}

func (l *Library) checkSpace(sizeBytes int64) error {
	var usage unix.Statfs_t
	err := unix.Statfs(l.directory, &usage)
	if freeBytes := usage.Bavail * uint64(usage.Bsize); err == nil && freeBytes < uint64(sizeBytes+reservedBytes) {
		err = fmt.Errorf("%d MiB are free, and %d MiB must stay free", freeBytes>>20, reservedBytes>>20)
	}
	return err
}

// NewUpload begins an upload of sizeBytes, or of -1 if the size is unknown. The caller must call Close.
func (l *Library) NewUpload(sizeBytes int64) (*Upload, error) {
	if err := l.CheckListed(); err != nil {
		return nil, err
	}
	upload := &Upload{library: l, digests: map[string][]byte{}}
	err := cmp.Or(os.MkdirAll(l.directory, 0o700), l.checkSpace(sizeBytes))
	if err == nil {
		upload.directory, err = os.MkdirTemp(l.directory, uploadPrefix)
	}
	return upload, wrapDiskError(err)
}

// Close removes the files unless Submit has taken them.
func (u *Upload) Close() { u.library.removeFiles(filepath.Base(u.directory), "") }

// WriteClip stores the video file.
func (u *Upload) WriteClip(content io.Reader) error { return u.writeFile(clipName, content) }

// WriteTelemetry stores the video's subtitle file.
func (u *Upload) WriteTelemetry(content io.Reader) error { return u.writeFile(telemetryName, content) }

func (u *Upload) writeFile(name string, content io.Reader) error {
	if u.digests[name] != nil {
		return fmt.Errorf("%w: expected one video and at most one telemetry file", job.ErrInvalidRequest)
	}
	file, err := os.Create(filepath.Join(u.directory, name))
	if err != nil {
		return wrapDiskError(err)
	}
	defer func() { _ = file.Close() }() // Sync reports the errors
	for digest := sha256.New(); ; {
		_, copyErr := io.CopyN(io.MultiWriter(file, digest), content, chunkBytes)
		if _, isWriteError := errors.AsType[*os.PathError](copyErr); isWriteError {
			return wrapDiskError(copyErr)
		}
		if copyErr != nil && !errors.Is(copyErr, io.EOF) {
			return fmt.Errorf("%w: read body: %w", job.ErrInvalidRequest, copyErr)
		}
		err = cmp.Or(file.Sync(), u.library.checkSpace(0))
		if err != nil || copyErr != nil {
			u.digests[name] = digest.Sum(nil)
			return wrapDiskError(err)
		}
	}
}

// computeRequestDigest takes the SHA-256 digests of a video's files by their names.
func computeRequestDigest(kind string, digests map[string][]byte) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %v", kind, digests)))
}

// Submit returns the video's ID once its scan will survive a restart.
func (u *Upload) Submit(user service.User, request Request) (id string, err error) {
	info, err := os.Stat(filepath.Join(u.directory, clipName))
	if err != nil || info.Size() == 0 {
		return "", fmt.Errorf("%w: the video is missing or empty", job.ErrInvalidRequest)
	}
	l := u.library
	id = fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q %q", user.Phone, cmp.Or(request.IdempotencyKey, rand.Text()))))
	requestDigest := computeRequestDigest(request.Kind, u.digests)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	existing, _ := l.findEntryLocked(user, id) // nil for a new video
	switch {
	case l.load.checkLoaded(id) != nil:
		return "", l.load.checkLoaded(id)
	case existing != nil && existing.RequestDigest != requestDigest:
		return "", job.ErrKeyConflict
	case existing != nil && request.ShouldReport && !existing.ShouldReport && !existing.IsWithdrawn:
		return "", service.ErrJobSendsNoReport
	case existing != nil || l.ctx.Err() != nil:
		return id, l.ctx.Err()
	case len(l.selectEntriesLocked(client.VideoScanning)) >= maxScanningCount:
		return "", fmt.Errorf("%w: %d videos are unfinished", job.ErrTooManyJobs, maxScanningCount)
	}
	name := cmp.Or(request.Name, "video")
	added := record{RequestDigest: requestDigest, ClipDigest: fmt.Sprintf("%x", u.digests[clipName]), ShouldReport: request.ShouldReport, Video: client.Video{
		ID: id, State: client.VideoScanning, Kind: request.Kind, Name: name, Batch: cmp.Or(request.Batch, service.FormatBatchLabel(name, "")),
		SubmittedBy: user.Phone, SubmittedAt: time.Now().UTC(), Urgent: request.IsUrgent,
	}}
	err = wrapDiskError(cmp.Or(os.Rename(u.directory, l.getPath(id, "")), identity.SyncDirectory(l.getPath(id, "")), identity.SyncPath(filepath.Dir(l.directory))))
	if err == nil {
		err = l.saveRecord(added)
	}
	if err != nil {
		l.removeFiles(id, "")
		return "", err
	}
	l.addEntryLocked(added)
	return id, nil
}
