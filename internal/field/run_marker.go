package field

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
)

// A store reuses the names of its files, so an older copy that is put over it can replace all of them. Each start, stop and
// runMarkerInterval therefore raises a number, first in the content of runCounterName, and then in the name of an empty file.
// Such a copy lowers the content, and leaves that name.
const runCounterName, runMarkerExtension = "run.counter", ".run"

// runMarkerInterval is the age from which a snapshot of the present run is detected.
const runMarkerInterval = time.Minute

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

// hasOlderCopy reports whether the counter in directory is below a marker. An absent or damaged counter shows nothing.
func hasOlderCopy(directory string) bool {
	_, lastNumber := listRunMarkers(directory)
	content, _ := os.ReadFile(filepath.Join(directory, runCounterName))
	counter, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 63)
	return err == nil && counter < lastNumber
}

// detectOlderCopy makes the next opening of the store in directory report a loss, if an older copy was put over it.
func detectOlderCopy(directory string) error {
	if !hasOlderCopy(directory) {
		return nil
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

// markRun advances the marker of the open store in directory, without delaying the start, then once per runMarkerInterval,
// and before the store is closed. After a copy was put over the running store, it leaves the marker for the next start.
func (p *process) markRun(directory string) {
	advance := func() {
		if err := advanceRunMarker(directory); err != nil {
			p.logger.Warn("cannot number this run, so a copy that is put over the store may raise no fault", "error", err.Error())
		}
	}
	advanceUnlessCopied := func() {
		if !hasOlderCopy(directory) {
			advance()
		}
	}
	p.tasks.Go(func() {
		for advance(); ; advanceUnlessCopied() {
			select {
			case <-p.ctx.Done():
				return
			case <-time.After(runMarkerInterval):
			}
		}
	})
	p.closers = append(p.closers, func() error {
		advanceUnlessCopied()
		return nil
	})
}
