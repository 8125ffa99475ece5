package camera

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
)

// entryFormat ends with text, so that a torn line does not parse.
const entryFormat = "%s %d bytes"

// pageStatePrefix and a job's key name the log's keys for the TIFF pages that the job scans.
const pageStatePrefix = "camera-pages/"

// ReportLog lists the images whose survivor report has reached the command posts. The camera's store belongs to one
// device ID, but this file to the mission, so a drone that is enrolled again does not repeat those reports. It is safe for
// concurrent use.
type ReportLog struct {
	path  string
	mutex sync.Mutex
	// sizesByKey has the bytes of each job's file, because a segment's key says only where it ends.
	sizesByKey map[string]int
}

// LoadReportLog reads the file at path, which need not exist. It returns a usable log also with an error, since a lost
// entry costs only a second report.
func LoadReportLog(path string) (*ReportLog, error) {
	log := &ReportLog{path: path, sizesByKey: map[string]int{}}
	content, err := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		key, sizeBytes := "", 0
		if _, err := fmt.Sscanf(line, entryFormat, &key, &sizeBytes); err == nil {
			log.sizesByKey[key] = sizeBytes
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return log, err
}

// getReportedBytes returns the size of the reported Image with digest, or zero. The log may be nil.
func (l *ReportLog) getReportedBytes(digest Digest) int {
	return l.getSize(formatKey(digest))
}

func (l *ReportLog) getSize(key string) int {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sizesByKey[key]
}

// selectPages returns the indexes of the frames of image that have a job or a delivered report, and the keys of its other
// pages. A page's key also covers the pages before it.
func (l *ReportLog) selectPages(image Image) (skippedFrames []int, pageKeys []string) {
	for index := range image.PageDigests {
		key := fmt.Sprintf("page/%.16x", sha256.Sum256(encodeDigests(image.PageDigests[:index+1])))
		if index < image.ScannedFrameCount || l.getSize(key) > 0 {
			skippedFrames = append(skippedFrames, index)
		} else {
			pageKeys = append(pageKeys, key)
		}
	}
	return skippedFrames, pageKeys
}

// alignSegment cuts images at the first bound of a reported segment, so that the recording is divided there as it was before.
func (l *ReportLog) alignSegment(images []storedImage) []storedImage {
	for index, last := range images {
		if sizeBytes := l.getReportedBytes(last.digest); sizeBytes > 0 {
			if start := slices.IndexFunc(images, func(image storedImage) bool { return image.Start == last.Next-sizeBytes }); start > 0 {
				return images[:start]
			}
			return images[:index+1]
		}
	}
	return images
}

func (l *ReportLog) addEntry(key string, sizeBytes int) error {
	if l.getSize(key) == sizeBytes {
		return nil
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n"+entryFormat, key, sizeBytes)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sizesByKey[key] = sizeBytes
	return nil
}
