package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// The lengths of the prefixes that identify files. Reading whole files would delay the first job of a large card.
const imagePrefixBytes, videoPrefixBytes = 16 << 10, 1 << 20

// batchManifest lists the files of a batch that commands with one idempotency key have submitted.
// Invariant: one command has named all of FileIDs, so a batch never joins cards that each have a file of their own.
type batchManifest struct {
	Label   string   `json:"label"`
	FileIDs []string `json:"files"` // sorted and unique; see identifyFile
}

// assignBatchLabel sets the default label of the jobs of paths. With an idempotency key, it continues an earlier
// batch to which files were only added, or from which files were only removed. It reports the latter case.
func (o *submitOptions) assignBatchLabel(command *cobra.Command, paths []string) (hasOtherFiles bool) {
	name := filepath.Base(filepath.Dir(getAbsolutePath(video.RedactSource(paths[0]))))
	if o.request.IdempotencyKey == "" {
		o.request.Batch = service.FormatBatchLabel(name, "")
		return false
	}
	var fileIDs []string
	for _, path := range paths {
		if command.Context().Err() != nil {
			return false // no job will start
		}
		fileIDs = append(fileIDs, identifyFile(path))
	}
	slices.Sort(fileIDs)
	fileIDs = slices.Compact(fileIDs)
	batchKey := o.deriveKey(fmt.Sprint(fileIDs))
	manifest := batchManifest{Label: service.FormatBatchLabel(name, batchKey), FileIDs: fileIDs}
	if err := manifest.mergeWithStored(o.deriveKey(""), batchKey); err != nil {
		command.PrintErrf("warning: the file list of batch %q is not saved, so a later command with further files starts another batch: %v\n", manifest.Label, err)
	}
	o.request.Batch = manifest.Label
	return len(manifest.FileIDs) > len(fileIDs)
}

// mergeWithStored adopts the label of the batch that m continues, and stores the longer of the two file lists. A
// new batch is stored as fileName. The manifests lie beside the profile, because a card may be read-only.
func (m *batchManifest) mergeWithStored(directoryName, fileName string) error {
	profilePath, err := client.GetProfilePath()
	if err != nil {
		return err
	}
	directory := filepath.Join(filepath.Dir(profilePath), "batches", directoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if earlier, earlierName := findNestedManifest(directory, m.FileIDs); len(earlier.FileIDs) >= len(m.FileIDs) {
		*m = earlier
		return nil
	} else if earlierName != "" {
		m.Label, fileName = earlier.Label, earlierName
	}
	encoded, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return secretfile.Write(filepath.Join(directory, fileName), encoded)
}

// findNestedManifest returns the manifest in directory that is the closest subset or superset of fileIDs, and its
// file name, or zero values. It skips an unreadable manifest, which can only cause a separate batch.
func findNestedManifest(directory string, fileIDs []string) (closest batchManifest, fileName string) {
	entries, _ := os.ReadDir(directory)
	minDifference := math.MaxInt
	for _, entry := range entries {
		var stored batchManifest
		encoded, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		isTemporary := entry.Name()[0] == '.' // left by an interrupted write, and possibly outdated
		if isTemporary || err != nil || json.Unmarshal(encoded, &stored) != nil || len(stored.FileIDs) == 0 {
			continue
		}
		difference := max(len(stored.FileIDs)-len(fileIDs), len(fileIDs)-len(stored.FileIDs))
		if difference < minDifference && (isSubset(stored.FileIDs, fileIDs) || isSubset(fileIDs, stored.FileIDs)) {
			closest, fileName, minDifference = stored, entry.Name(), difference
		}
	}
	return closest, fileName
}

func isSubset(subset, sortedSet []string) bool {
	return !slices.ContainsFunc(subset, func(element string) bool {
		_, isFound := slices.BinarySearch(sortedSet, element)
		return !isFound
	})
}

// identifyFile returns a digest of the absolute path and the content of a file, or of the URL of a stream.
func identifyFile(path string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %s", getAbsolutePath(path), identifyContent(path)))
	return fmt.Sprintf("%x", digest[:16])
}

// identifyContent returns a digest of the start of the regular file at path, which tells two cards with equal paths
// apart. It omits the size of a video, whose scan can be resumed once its copy is complete.
func identifyContent(path string) string {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return ""
	}
	file, err := os.Open(path)
	if err != nil {
		return "" // the scan reports the error
	}
	defer func() { _ = file.Close() }()
	prefixBytes, sizeBytes := int64(imagePrefixBytes), info.Size()
	if video.IsVideo(path) {
		prefixBytes, sizeBytes = videoPrefixBytes, 0
	}
	prefix, _ := io.ReadAll(io.LimitReader(file, prefixBytes))
	return fmt.Sprintf("%d %x", sizeBytes, sha256.Sum256(prefix))
}

func getAbsolutePath(path string) string {
	if absolutePath, err := filepath.Abs(path); err == nil && !video.IsStream(path) {
		return absolutePath
	}
	return path
}

// printBatchLabels names the batches of the survivor reports of paths. Resumed jobs keep their label, and the
// withdrawal of such a batch can end findings in files that this command does not have.
func (o *submitOptions) printBatchLabels(command *cobra.Command, paths, labels []string, hasOtherFiles bool) {
	for _, label := range labels {
		if label == o.request.Batch && !hasOtherFiles || o.request.Batch == "" && video.IsVideo(paths[0]) {
			command.PrintErrf("The survivor reports form the batch %q.\n", label)
		} else {
			command.PrintErrf("Survivor reports are in the earlier batch %q, whose withdrawal may also end the findings of other files.\n", label)
		}
	}
}
