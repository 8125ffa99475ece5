package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/service"
)

// batchManifest lists the files of a batch that commands with one idempotency key have submitted.
// Invariant: one command has named all of FileIDs, so a batch never joins cards that each have a file of their own.
type batchManifest struct {
	Label   string   `json:"label"`
	FileIDs []string `json:"files"` // sorted and unique; see identifyFile
	// Extents has an entry for each of FileIDs.
	Extents map[string]fileExtent `json:"extents"`
	// IsSingleFile marks a batch whose Label names its only file. It takes no other file, whose findings its withdrawal would end.
	IsSingleFile bool `json:"is_single_file,omitempty"`
}

// assignBatchLabel sets the default label of the jobs of paths. With an idempotency key, it continues an earlier
// batch whose files were only added or completed, or only removed. It reports the latter case.
func (o *submitOptions) assignBatchLabel(command *cobra.Command, paths []string, isSingleFile bool) (hasOtherFiles bool) {
	name := filepath.Base(paths[0])
	if !isSingleFile {
		name = filepath.Base(filepath.Dir(getAbsolutePath(video.RedactSource(paths[0]))))
	}
	if o.request.IdempotencyKey == "" {
		o.request.Batch = service.FormatBatchLabel(name, "")
		return false
	}
	extents, pathsByID := map[string]fileExtent{}, map[string]string{}
	for _, path := range paths {
		if command.Context().Err() != nil {
			return false // no job will start
		}
		fileID, extent := identifyFile(path, math.MaxInt64)
		extents[fileID], pathsByID[extent.PathID] = extent, path
	}
	fileIDs := slices.Sorted(maps.Keys(extents))
	batchKey := o.deriveKey(fmt.Sprint(fileIDs))
	directory, err := createManifestDirectory(o.deriveKey(""))
	for err == nil { // a batch that began with equal files may have completed them since
		if _, err := os.Stat(filepath.Join(directory, batchKey)); err != nil {
			break
		}
		batchKey = o.deriveKey(batchKey)
	}
	manifest := batchManifest{Label: service.FormatBatchLabel(name, batchKey), FileIDs: fileIDs, Extents: extents, IsSingleFile: isSingleFile}
	if err == nil {
		err = manifest.mergeWithStored(directory, batchKey, pathsByID)
	}
	if err != nil {
		command.PrintErrf("warning: the file list of batch %q is not saved, so a later command with further files starts another batch: %v\n", manifest.Label, err)
	}
	o.request.Batch = manifest.Label
	return len(manifest.FileIDs) > len(fileIDs)
}

// createManifestDirectory returns the directory for the manifests of one key. It lies beside the profile, because a
// card may be read-only.
func createManifestDirectory(name string) (string, error) {
	profilePath, err := client.GetProfilePath()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(filepath.Dir(profilePath), "batches", name)
	return directory, os.MkdirAll(directory, 0o700)
}

// mergeWithStored adopts the label of the batch that m continues, and stores m unless that batch has all of its
// files. A new batch is stored as fileName. pathsByID holds the paths of m by fileExtent.PathID.
func (m *batchManifest) mergeWithStored(directory, fileName string, pathsByID map[string]string) error {
	if earlier, earlierName := findNestedManifest(directory, m.FileIDs, pathsByID); len(subtractSet(m.FileIDs, earlier.FileIDs)) == 0 {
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
func findNestedManifest(directory string, fileIDs []string, pathsByID map[string]string) (closest batchManifest, fileName string) {
	entries, _ := os.ReadDir(directory)
	minDifference := math.MaxInt
	for _, entry := range entries {
		var stored batchManifest
		encoded, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		isTemporary := entry.Name()[0] == '.' // left by an interrupted write, and possibly outdated
		if isTemporary || err != nil || json.Unmarshal(encoded, &stored) != nil || len(stored.FileIDs) == 0 {
			continue
		}
		removedIDs, addedIDs := subtractSet(stored.FileIDs, fileIDs), subtractSet(fileIDs, stored.FileIDs)
		if stored.IsSingleFile && len(addedIDs) > 0 {
			continue
		}
		difference := len(removedIDs) + len(addedIDs)
		if difference < minDifference && (len(removedIDs) == 0 || len(addedIDs) == 0 || stored.areFilesCompleted(removedIDs, pathsByID)) {
			closest, fileName, minDifference = stored, entry.Name(), difference
		}
	}
	return closest, fileName
}

// areFilesCompleted reports whether each of m's files in the sorted fileIDs is a prefix of the present file at its
// path. An empty file or a header is a prefix on any card, so m must also have another file with content.
func (m *batchManifest) areFilesCompleted(fileIDs []string, pathsByID map[string]string) bool {
	hasUnchangedFile := slices.ContainsFunc(subtractSet(m.FileIDs, fileIDs), func(fileID string) bool { return m.Extents[fileID].SizeBytes > 0 })
	return hasUnchangedFile && !slices.ContainsFunc(fileIDs, func(fileID string) bool {
		stored := m.Extents[fileID]
		prefixID, prefix := identifyFile(pathsByID[stored.PathID], stored.SizeBytes)
		return prefixID != fileID || prefix != stored
	})
}

// subtractSet returns the elements that sortedSet lacks.
func subtractSet(elements, sortedSet []string) []string {
	return slices.DeleteFunc(slices.Clone(elements), func(element string) bool {
		_, isFound := slices.BinarySearch(sortedSet, element)
		return isFound
	})
}

// printBatchLabels names the batches of the survivor reports of paths. Resumed jobs keep their label, and the
// withdrawal of such a batch can end findings in files that this command does not have.
func (o *submitOptions) printBatchLabels(command *cobra.Command, paths, labels []string, hasOtherFiles bool) {
	for _, label := range labels {
		switch {
		case label == "" && o.request.Batch == "":
		case label == "":
			command.PrintErrln("warning: survivor reports of an earlier command are in no batch, so `swarmnet withdraw` leaves them open.")
		case label == o.request.Batch && !hasOtherFiles || o.request.Batch == "" && video.IsVideo(paths[0]):
			command.PrintErrf("The survivor reports form the batch %q.\n", label)
		default:
			command.PrintErrf("Survivor reports are in the earlier batch %q, whose withdrawal may also end the findings of other files.\n", label)
		}
	}
}
