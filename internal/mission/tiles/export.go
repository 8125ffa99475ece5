package tiles

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
)

// Exporter gives device exports the maps of a mission, as hard links where the file system has them. A map's file is
// only ever replaced, so no change reaches an export. It is safe for concurrent use.
type Exporter struct {
	mutex sync.Mutex
	// linkTargets holds, for each map, the mission's file or its latest copy.
	linkTargets []string
}

// NewExporter returns the exporter of the maps in directory, which may be absent.
func NewExporter(directory string) (*Exporter, error) {
	paths, err := ListFiles(directory)
	return &Exporter{linkTargets: paths}, err
}

// ExportMaps makes directory hold the mission's maps and no others.
func (e *Exporter) ExportMaps(directory string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previousPaths, err := ListFiles(directory)
	if err == nil && len(e.linkTargets) > 0 {
		err = os.MkdirAll(directory, 0o755)
	}
	for index := 0; err == nil && index < len(e.linkTargets); index++ {
		path := filepath.Join(directory, filepath.Base(e.linkTargets[index]))
		previousPaths = slices.DeleteFunc(previousPaths, func(previous string) bool { return previous == path })
		if linkFile(e.linkTargets[index], path) != nil { // another file system, one without links, or too many links
			if err = copyFile(e.linkTargets[index], path); err == nil {
				e.linkTargets[index] = path
			}
		}
	}
	for index := 0; err == nil && index < len(previousPaths); index++ {
		err = os.Remove(previousPaths[index])
	}
	return err
}

// linkFile replaces path atomically.
func linkFile(target, path string) error {
	target, err := filepath.EvalSymlinks(target)
	if err != nil {
		return err
	}
	temporaryPath := filepath.Join(filepath.Dir(path), ".link")
	// An interrupted export leaves the temporary name, and so does a rename between two links of one file.
	_ = os.Remove(temporaryPath)
	defer func() { _ = os.Remove(temporaryPath) }()
	if err := os.Link(target, temporaryPath); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func copyFile(sourcePath, path string) (err error) {
	input, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, input.Close()) }()
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pending.Cleanup()) }()
	if _, err := io.Copy(pending, input); err != nil {
		return err
	}
	return pending.CloseAtomicallyReplace()
}
