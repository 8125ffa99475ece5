// Package batch lists the files of a memory card, has the swarm scan them, and writes one row per file.
package batch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

// ErrNoImages is wrapped by the error for directories that hold no image.
var ErrNoImages = errors.New("no image found")

// ListFiles replaces each directory among arguments by the images and videos below it, in lexical order. It returns a
// row for every other entry, so that none is passed over in silence. A row has an Error if the entry could not be read.
func ListFiles(arguments []string) (paths []string, skipped []Row, err error) {
	for _, argument := range arguments {
		if info, err := os.Stat(argument); err != nil || !info.IsDir() {
			paths = append(paths, argument) // a missing file is reported with the results
			continue
		}
		// The separator makes WalkDir follow an argument that is a symbolic link. The function returns no error.
		_ = filepath.WalkDir(argument+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
			path = filepath.Clean(path)
			switch {
			case err != nil:
				skipped = append(skipped, Row{File: path, Error: err.Error()})
			case path == filepath.Clean(argument):
			case strings.HasPrefix(entry.Name(), "."): // such as the "._" files that macOS writes to a card
				skipped = append(skipped, Row{File: path, SkipReason: "hidden"})
				if entry.IsDir() {
					return fs.SkipDir
				}
			case entry.IsDir():
			case !slices.Contains(thermal.FileExtensions, strings.ToLower(filepath.Ext(path))) && !video.IsVideo(path):
				skipped = append(skipped, Row{File: path, SkipReason: "not an image extension"})
			default:
				if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
					skipped = append(skipped, Row{File: path, SkipReason: "not a regular file"})
				} else {
					paths = append(paths, path)
				}
			}
			return nil
		})
	}
	if len(paths) == 0 && len(arguments) > 0 {
		err = fmt.Errorf("%w in %s: expected one of the extensions %s", ErrNoImages, strings.Join(arguments, ", "), strings.Join(slices.Concat(thermal.FileExtensions, video.FileExtensions), " "))
	}
	return paths, removeSidecars(skipped, paths), err
}

// removeSidecars removes the rows of the subtitle files that are read with a video of paths.
func removeSidecars(skipped []Row, paths []string) []Row {
	isSidecar := map[string]bool{}
	for _, path := range paths {
		if video.IsVideo(path) {
			for _, sidecar := range video.ListSidecarPaths(path) {
				isSidecar[sidecar] = true
			}
		}
	}
	return slices.DeleteFunc(skipped, func(row Row) bool { return isSidecar[row.File] })
}
