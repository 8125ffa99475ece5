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
func (w *watcher) saveSidecarCopy(path string, entry journalEntry) error {
	if entry.Sidecar.RecordingID == "" {
		return nil
	}
	for _, sidecarPath := range video.ListSidecarPaths(path) {
		content, err := input.ReadFile(sidecarPath, video.MaxSidecarBytes) // the scan reports a failed read
		if err == nil && fmt.Sprintf("%x", sha256.Sum256(content)) == entry.SidecarDigest {
			return secretfile.Write(w.getSidecarCopyPath(entry.Digest), content)
		}
	}
	return nil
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
