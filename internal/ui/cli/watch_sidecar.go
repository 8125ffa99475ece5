package cli

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

// getSidecarCopyPath returns where the telemetry file of the video with videoDigest is kept until a scan is complete.
// A frame's idempotency key depends on its telemetry, so a repeated scan without that file would report its sightings again.
func (w *watcher) getSidecarCopyPath(videoDigest string) string {
	return strings.TrimSuffix(w.journal.Name(), ".txt") + "-" + videoDigest + ".srt"
}

// saveSidecarCopy copies the telemetry file that entry describes, if it has positions and is still beside the video at path.
// copyPath is empty if it makes no copy.
func (w *watcher) saveSidecarCopy(path string, entry journalEntry) (copyPath string, _ error) {
	if entry.Sidecar.RecordingID == "" {
		return "", nil
	}
	for _, sidecarPath := range video.ListSidecarPaths(path) {
		content, err := input.ReadFile(sidecarPath, video.MaxSidecarBytes) // the scan reports a failed read
		if err == nil && fmt.Sprintf("%x", sha256.Sum256(content)) == entry.SidecarDigest {
			copyPath = w.getSidecarCopyPath(entry.Digest)
			if err := secretfile.Write(copyPath, content); err != nil {
				return "", err
			}
			break
		}
	}
	return copyPath, nil
}

// findSidecarCopy returns the path and the digest of a readable copy, or else empty strings.
func (w *watcher) findSidecarCopy(videoDigest string) (path, digest string) {
	path = w.getSidecarCopyPath(videoDigest)
	digest, err := computeFileDigest(path)
	if err != nil {
		return "", ""
	}
	return path, digest
}

// mayResumeRescan reports whether the video with digest is finished, but a later scan may have begun with the copy and is not.
func (w *watcher) mayResumeRescan(digest string) bool {
	w.mutex.Lock()
	mayBeOpen := w.isFinished[digest] && (w.isSidecarScanOpen[digest] || len(w.unconfirmedRequests[digest]) > 0)
	w.mutex.Unlock()
	if !mayBeOpen {
		return false
	}
	copyPath, _ := w.findSidecarCopy(digest)
	return copyPath != ""
}
