package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/vuhara/swarmnet/internal/compute/video"
)

// The lengths of the parts that identify files. Reading whole files would delay the first job of a large card.
const imagePrefixBytes, videoPrefixBytes, suffixBytes = 16 << 10, 1 << 20, 4 << 10

// fileExtent describes where a file ended, by which a later command recognizes that it has only grown.
type fileExtent struct {
	PathID    string `json:"path"` // a digest, because a URL may contain a password
	SizeBytes int64  `json:"size"`
	SuffixID  string `json:"suffix"` // a digest of the last suffixBytes
}

// identifyFile returns a digest of the absolute path and the content of a file, or of the URL of a stream. It
// ignores the content after maxBytes.
func identifyFile(path string, maxBytes int64) (fileID string, extent fileExtent) {
	contentID, extent := identifyContent(path, maxBytes)
	extent.PathID = formatShortDigest([]byte(getAbsolutePath(path)))
	return formatShortDigest(fmt.Appendf(nil, "%q %s", getAbsolutePath(path), contentID)), extent
}

// identifyContent returns a digest of the start of the regular file at path, which tells two cards with equal paths
// apart. It omits the size of a video, whose scan can be resumed once its copy is complete. It ignores the content
// after maxBytes, and returns zero values for an empty or unreadable file. extent has no PathID.
func identifyContent(path string, maxBytes int64) (contentID string, extent fileExtent) {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || min(info.Size(), maxBytes) <= 0 {
		return "", extent
	}
	file, err := os.Open(path)
	if err != nil {
		return "", extent // the scan reports the error
	}
	defer func() { _ = file.Close() }()
	extent.SizeBytes = min(info.Size(), maxBytes)
	prefixBytes, sizeBytes := int64(imagePrefixBytes), extent.SizeBytes
	if video.IsVideo(path) {
		prefixBytes, sizeBytes = videoPrefixBytes, 0
	}
	suffixOffset := max(0, extent.SizeBytes-suffixBytes)
	prefix, _ := io.ReadAll(io.LimitReader(file, min(prefixBytes, extent.SizeBytes)))
	suffix, _ := io.ReadAll(io.NewSectionReader(file, suffixOffset, extent.SizeBytes-suffixOffset))
	extent.SuffixID = formatShortDigest(suffix)
	return fmt.Sprintf("%d %x", sizeBytes, sha256.Sum256(prefix)), extent
}

func formatShortDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return fmt.Sprintf("%x", digest[:16])
}

func getAbsolutePath(path string) string {
	if absolutePath, err := filepath.Abs(path); err == nil && !video.IsStream(path) {
		return absolutePath
	}
	return path
}
