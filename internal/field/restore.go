package field

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
)

// stagingName is the subdirectory of the data directory that holds a restore until it is complete. The data directory
// itself may be a mount point, which no rename can replace.
const stagingName = ".restore-in-progress"

// movedNamesName lists the entries that a restore moves out of stagingName. Its removal completes the restore.
const movedNamesName = ".restore-entries"

// Restoration builds a data directory from a backup.
type Restoration struct {
	DataDirectory string // must be absent or empty
	// AcceptsLoss takes a copied directory that has lost records.
	AcceptsLoss bool
	// OnProgress is called with the count of the bytes that have been read, and the expected total.
	OnProgress func(doneBytes, totalBytes int64)
}

// RestoreResult describes a complete Restoration.
type RestoreResult struct {
	backup.Summary
	StoreNames []string `json:"stores"`
	// Losses describes what a copied directory has lost.
	Losses []string `json:"losses,omitempty"`
}

// RestoreArchive restores the output of swarmnet backup. After an error the data directory is as it was.
func (r Restoration) RestoreArchive(ctx context.Context, archive io.Reader) (result RestoreResult, _ error) {
	counter := &input.ProgressReader{Context: ctx, OnProgress: r.OnProgress}
	reader, err := backup.NewReader(counter.Wrap(archive))
	if err != nil {
		return result, err
	}
	counter.TotalBytes, result.StoreNames = reader.Header.EstimatedBytes, reader.Header.StoreNames
	err = r.buildDirectory(ctx, func(staging string) (err error) {
		result.Summary, err = reader.RestoreStores(
			func(name string) (store.Config, error) { return openStoreConfig(filepath.Join(staging, name)) },
			func(path string, data []byte) error {
				return appendToFile(filepath.Join(staging, path), bytes.NewReader(data))
			})
		for _, file := range result.SkippedFiles {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(staging, file.Path)))
		}
		return cmp.Or(err, writeNames(filepath.Join(staging, restoredStoresName), result.StoreNames))
	})
	return result, err
}

// RestoreCopy restores a copy of a data directory, which it does not change. After an error the data directory is as it was.
func (r Restoration) RestoreCopy(ctx context.Context, source string) (result RestoreResult, err error) {
	entries, err := os.ReadDir(source)
	if err != nil {
		return result, err
	}
	for _, entry := range entries {
		if !storeDirectoryPattern.MatchString(entry.Name()) {
			continue
		}
		lock, err := host.OpenDirectory(filepath.Join(source, entry.Name()))
		if errors.Is(err, host.ErrDirectoryLocked) {
			err = fmt.Errorf("%w; use swarmnet backup for a running node", err)
		}
		if err != nil {
			return result, err
		}
		defer func() { _ = lock.Close() }() // nothing was written
		result.StoreNames = append(result.StoreNames, entry.Name())
	}
	if len(result.StoreNames) == 0 {
		return result, fmt.Errorf("%s is not a copy of a data directory: it has no subdirectory with a name such as 0123456789abcdef-h0", source)
	}
	listed, err := listFiles(source, func(path string) bool {
		return path == stagingName || path == movedNamesName || path == restoredStoresName
	})
	if err != nil {
		return result, err
	}
	counter := &input.ProgressReader{Context: ctx, OnProgress: r.OnProgress, TotalBytes: sumFileBytes(listed)}
	err = r.buildDirectory(ctx, func(staging string) error {
		for _, file := range listed {
			err := file.readContent(source, func(path string, content io.Reader) error {
				return appendToFile(filepath.Join(staging, path), counter.Wrap(content))
			})
			if err != nil {
				return err
			}
			if !slices.Contains(result.StoreNames, filepath.Dir(file.path)) {
				result.FileCount++
			}
		}
		return cmp.Or(r.adoptStores(staging, &result), writeNames(filepath.Join(staging, restoredStoresName), result.StoreNames))
	})
	return result, err
}

func (r Restoration) adoptStores(staging string, result *RestoreResult) error {
	for _, name := range slices.Clone(result.StoreNames) {
		if drone, isCamera := strings.CutSuffix(name, "cam"); isCamera && !slices.Contains(result.StoreNames, drone) {
			result.StoreNames = append(result.StoreNames, drone) // the copy lacks it, which AdoptCopy reports
		}
	}
	for _, name := range result.StoreNames {
		if err := detectOlderCopy(filepath.Join(staging, name)); err != nil {
			return err
		}
		config, err := openStoreConfig(filepath.Join(staging, name))
		if err != nil {
			return err
		}
		loss, err := backup.AdoptCopy(config, r.AcceptsLoss, &result.Summary)
		if errors.Is(err, backup.ErrIncompleteCopy) {
			err = fmt.Errorf("%w; use another backup, or --accept-loss to restore what remains", err)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if loss != "" {
			result.Losses = append(result.Losses, name+": "+loss)
		}
	}
	return nil
}

func openStoreConfig(path string) (store.Config, error) {
	fileSystem, err := host.OpenDirectory(path)
	return store.Config{FileSystem: fileSystem, Entropy: rand.Reader, CapacityBytes: maxStoreMB << 20}, err
}

// appendToFile creates a file that only its owner can access, as the token file must be.
func appendToFile(path string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

// buildDirectory calls fill with an empty directory, and then moves its contents to the data directory.
func (r Restoration) buildDirectory(ctx context.Context, fill func(staging string) error) (err error) {
	_, statErr := os.Stat(r.DataDirectory)
	directory, err := host.OpenDirectory(r.DataDirectory) // the lock excludes a second restore
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := removeMovedEntries(r.DataDirectory); err != nil {
		return err
	}
	names, err := directory.List()
	if err != nil {
		return err
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return name == stagingName || name == lostAndFoundName }); len(names) > 0 {
		return fmt.Errorf("the data directory %s is not empty (it has %s): stop the node and move that directory away first", r.DataDirectory, names[0])
	}
	staging := filepath.Join(r.DataDirectory, stagingName)
	err = errors.Join(os.RemoveAll(staging), os.Mkdir(staging, 0o700)) // it remains after a killed restore
	if err == nil {
		err = fill(staging)
	}
	if err == nil {
		err = cmp.Or(syncStaging(staging), ctx.Err())
	}
	if err == nil {
		if err := moveToParent(staging); err != nil {
			return err // staging remains, so no node starts with a part of the files
		}
	}
	err = errors.Join(err, os.RemoveAll(staging), directory.Sync())
	if err == nil {
		err = errors.Join(os.Remove(filepath.Join(r.DataDirectory, movedNamesName)), directory.Sync())
	}
	if err != nil && errors.Is(statErr, fs.ErrNotExist) {
		_ = os.Remove(r.DataDirectory) // an empty directory does no harm
	}
	return err
}

// syncStaging syncs the files. If root restores, they get the owner of the data directory.
func syncStaging(staging string) error {
	parent, err := os.Stat(filepath.Dir(staging))
	if err != nil {
		return err
	}
	owner := parent.Sys().(*syscall.Stat_t)
	return filepath.WalkDir(staging, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && os.Geteuid() == 0 && owner.Uid != 0 {
			err = os.Chown(path, int(owner.Uid), int(owner.Gid))
		}
		return errors.Join(err, identity.SyncPath(path))
	})
}

func moveToParent(staging string) error {
	parent := filepath.Dir(staging)
	entries, err := os.ReadDir(staging)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	// The list is complete before it gets its name, and a kill leaves nothing outside staging until then.
	if list := filepath.Join(staging, movedNamesName); err == nil {
		if err = cmp.Or(writeNames(list, names), identity.SyncPath(list)); err == nil {
			err = cmp.Or(os.Rename(list, filepath.Join(parent, movedNamesName)), identity.SyncPath(parent))
		}
	}
	for index := 0; index < len(names) && err == nil; index++ {
		err = os.Rename(filepath.Join(staging, names[index]), filepath.Join(parent, names[index]))
	}
	return err
}

func writeNames(path string, names []string) error {
	encoded, _ := json.Marshal(names) // strings always encode
	return os.WriteFile(path, encoded, 0o600)
}

// readNames is the inverse of writeNames. It omits a name that is no entry of a directory.
func readNames(path string) (names []string, _ error) {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &names)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "." || !filepath.IsLocal(name) || name != filepath.Base(name) }), err
}

// removeMovedEntries deletes what a killed restore has moved to dataDirectory. No node has started on that.
func removeMovedEntries(dataDirectory string) error {
	names, err := readNames(filepath.Join(dataDirectory, movedNamesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = os.MkdirAll(filepath.Join(dataDirectory, stagingName), 0o700) // no node starts on the empty directory either
	}
	for _, name := range names {
		err = cmp.Or(err, os.RemoveAll(filepath.Join(dataDirectory, name)))
	}
	if err = cmp.Or(err, identity.SyncPath(dataDirectory)); err != nil {
		return err
	}
	return os.Remove(filepath.Join(dataDirectory, movedNamesName))
}

// rejectPartialRestore keeps a node from starting with nothing, or with a part of its backup.
func rejectPartialRestore(dataDirectory string) error {
	for _, name := range []string{stagingName, movedNamesName} {
		if _, err := os.Lstat(filepath.Join(dataDirectory, name)); err == nil {
			return fmt.Errorf("a restore into %s is running or was interrupted: let it finish, or repeat it", dataDirectory)
		}
	}
	return nil
}
