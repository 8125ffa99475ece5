package field

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// lostAndFoundName is in the root of a file system, and unreadable for other users than root.
const lostAndFoundName = "lost+found"

// listedFile is a regular file, with its path below the listed directory.
type listedFile struct {
	path      string
	sizeBytes int64
}

// listFiles returns the regular files below directory, except those within an excluded entry. It follows links.
func listFiles(directory string, isExcluded func(path string) bool) (listed []listedFile, _ error) {
	for pending := []string{"."}; len(pending) > 0; pending = pending[1:] {
		entries, err := os.ReadDir(filepath.Join(directory, pending[0]))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			path := filepath.Join(pending[0], entry.Name())
			switch info, err := os.Stat(filepath.Join(directory, path)); {
			case errors.Is(err, fs.ErrNotExist), path == lostAndFoundName:
			case err != nil:
				return nil, err
			case isExcluded(path):
			case info.IsDir():
				pending = append(pending, path)
			case info.Mode().IsRegular():
				listed = append(listed, listedFile{path, info.Size()})
			}
		}
	}
	return listed, nil
}

func sumFileBytes(listed []listedFile) (totalBytes int64) {
	for _, file := range listed {
		totalBytes += file.sizeBytes
	}
	return totalBytes
}

// readContent passes the file to consume, up to the size that it has when it is opened.
func (f listedFile) readContent(directory string, consume func(path string, content io.Reader) error) error {
	file, err := os.Open(filepath.Join(directory, f.path))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = consume(f.path, io.LimitReader(file, info.Size()))
	}
	return errors.Join(err, file.Close())
}
