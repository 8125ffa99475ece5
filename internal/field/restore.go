package field

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
		return err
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
	listed, err := listFiles(source, func(path string, _ fs.FileInfo) bool { return path == stagingName })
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
		return r.adoptStores(staging, &result)
	})
	return result, err
}

func (r Restoration) adoptStores(staging string, result *RestoreResult) error {
	for _, name := range result.StoreNames {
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
	entries, err := os.ReadDir(staging)
	for index := 0; index < len(entries) && err == nil; index++ {
		name := entries[index].Name()
		err = os.Rename(filepath.Join(staging, name), filepath.Join(filepath.Dir(staging), name))
	}
	return err
}

// rejectPartialRestore keeps a node from starting with nothing, or with a part of its backup.
func rejectPartialRestore(dataDirectory string) error {
	if _, err := os.Lstat(filepath.Join(dataDirectory, stagingName)); err == nil {
		return fmt.Errorf("a restore into %s is running or was interrupted: let it finish, or empty that directory and repeat it", dataDirectory)
	}
	return nil
}
