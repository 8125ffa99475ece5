package field

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
)

// A store reuses the names of its files, so an older copy that is put over it can replace all of them. Each start and stop
// therefore raises a number, first in the content of runCounterName, and then in the name of an empty file. Such a copy
// lowers the content, and leaves that name.
const runCounterName, runMarkerExtension = "run.counter", ".run"

// listRunMarkers returns the names of the markers in the store's directory, and the highest number among them.
func listRunMarkers(directory string) (names []string, lastNumber uint64) {
	entries, _ := os.ReadDir(directory) // the store reports a directory that it cannot read
	for _, entry := range entries {
		text, isMarker := strings.CutSuffix(entry.Name(), runMarkerExtension)
		if number, err := strconv.ParseUint(text, 10, 63); isMarker && err == nil {
			names, lastNumber = append(names, entry.Name()), max(lastNumber, number)
		}
	}
	return names, lastNumber
}

// detectOlderCopy makes the next opening of the store in directory report a loss, if an older copy was put over it.
func detectOlderCopy(directory string) error {
	content, _ := os.ReadFile(filepath.Join(directory, runCounterName))
	counter, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 63)
	if _, lastNumber := listRunMarkers(directory); err != nil || counter >= lastNumber {
		return nil // an absent or damaged counter shows nothing
	}
	fileSystem, err := host.OpenDirectory(directory)
	if err != nil {
		return err
	}
	return errors.Join(store.RecordLoss(fileSystem, "an older copy was put over the store's directory"), fileSystem.Close())
}

// advanceRunMarker needs the lock of the store in directory.
func advanceRunMarker(directory string) error {
	names, lastNumber := listRunMarkers(directory)
	err := secretfile.Write(filepath.Join(directory, runCounterName), fmt.Appendln(nil, lastNumber+1))
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, fmt.Sprint(lastNumber+1, runMarkerExtension)), nil, secretfile.Mode)
	}
	for index := 0; index < len(names) && err == nil; index++ {
		err = os.Remove(filepath.Join(directory, names[index]))
	}
	return err
}

// markRun advances the marker of the open store in directory, without delaying the start, and again before the store is closed.
func (p *process) markRun(directory string) {
	advance := func() {
		if err := advanceRunMarker(directory); err != nil {
			p.logger.Warn("cannot number this run, so a copy that is put over the store may raise no fault", "error", err.Error())
		}
	}
	p.tasks.Go(advance)
	p.closers = append(p.closers, func() error {
		advance()
		return nil
	})
}
