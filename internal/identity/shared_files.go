package identity

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"
)

// sharedFiles writes the public files that all exports have, whose size grows with the number of devices. Equal files
// are hard links to one copy. Such a file is only ever replaced, so no change of one export reaches another. It is safe
// for concurrent use, and the zero value is empty.
type sharedFiles struct {
	latest sync.Map // of sharedFile, by the file's name
}

type sharedFile struct {
	path    string
	content []byte
}

// writeFile replaces path atomically. It writes a copy where the file system has no links, or no further one.
func (s *sharedFiles) writeFile(path string, content []byte) error {
	name := filepath.Base(path)
	if stored, isFound := s.latest.Load(name); isFound && bytes.Equal(stored.(sharedFile).content, content) {
		temporaryPath := filepath.Join(filepath.Dir(path), "."+name+".link")
		_ = os.Remove(temporaryPath) // only an interrupted export leaves one
		if os.Link(stored.(sharedFile).path, temporaryPath) == nil {
			return os.Rename(temporaryPath, path)
		}
	}
	err := renameio.WriteFile(path, content, publicMode)
	if err == nil {
		s.latest.Store(name, sharedFile{path, content})
	}
	return err
}
