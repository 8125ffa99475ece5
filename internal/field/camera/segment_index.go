package camera

import (
	"bytes"
	"context"
	"fmt"
	"slices"
)

// A job's key names only the last image of its segment. A partial copy of a recording may lack that one, and a TIFF file may
// gain pages. The digests of all that was submitted together are therefore stored under the first one.
const (
	segmentStatePrefix = "camera-segment/"
	storedDigestBytes  = 12
)

func formatSegmentName(first Digest) string { return fmt.Sprintf("%s%.16x", segmentStatePrefix, first) }

func listDigests(images []storedImage) (digests []Digest) {
	for _, image := range images {
		digests = append(digests, image.digest)
	}
	return digests
}

func encodeDigests(digests []Digest) (encoded []byte) {
	for _, digest := range digests {
		encoded = append(encoded, digest[:storedDigestBytes]...)
	}
	return encoded
}

// countCommonDigests returns the length of the common prefix.
func countCommonDigests(encoded []byte, digests []Digest) (count int) {
	for count < len(digests) && bytes.HasPrefix(encoded[count*storedDigestBytes:], digests[count][:storedDigestBytes]) {
		count++
	}
	return count
}

func (d *Directory) saveDigests(digests []Digest) {
	if len(digests) > 1 {
		d.Segments.SaveState(formatSegmentName(digests[0]), encodeDigests(digests))
	}
}

// savePageDigests also stores a single page, because the file's own digest changes with the second one.
func (d *Directory) savePageDigests(ctx context.Context, digests []Digest) {
	if len(digests) > 0 && d.countSavedDigests(ctx, digests) < len(digests) {
		d.Segments.SaveState(formatSegmentName(digests[0]), encodeDigests(digests))
	}
}

// countSavedDigests counts an unreadable record as none, which costs at most a second report.
func (d *Directory) countSavedDigests(ctx context.Context, digests []Digest) int {
	encoded, _ := d.Segments.LoadState(ctx, formatSegmentName(digests[0]))
	return countCommonDigests(encoded, digests)
}

// countSubmitted returns the number of images, from the first on, that have a job.
func (d *Directory) countSubmitted(ctx context.Context, images []storedImage) (int, error) {
	for index, image := range slices.Backward(images) {
		if isSubmitted, err := d.IsSubmitted(ctx, image.digest); isSubmitted || err != nil {
			return index + 1, err
		}
	}
	return d.countSavedDigests(ctx, listDigests(images)), nil
}

// countScannedPages returns the number of pages that a shorter version of a TIFF file had. It leaves the last one to scan.
func (d *Directory) countScannedPages(ctx context.Context, file *watchedFile, pageDigests []Digest) int {
	if len(pageDigests) < 2 {
		return 0
	}
	earlier := pageDigests[:len(pageDigests)-1]
	return max(d.countSavedDigests(ctx, earlier), countCommonDigests(encodeDigests(file.progress.pageDigests), earlier))
}
