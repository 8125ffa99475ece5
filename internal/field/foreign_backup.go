package field

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// restoredStoresName lists the stores of a restore, until a node has used them. No backup is thus ignored in silence.
	restoredStoresName = "restored.stores"
	// importBatchBytes of a predecessor's events are written at a time.
	importBatchBytes = 256 << 10
)

// findForeignBackup returns the name of a restored store that belongs to another device or mission, or "".
func (p *process) findForeignBackup(dataDirectory string) string {
	names, _ := readNames(filepath.Join(dataDirectory, restoredStoresName)) // it exists only after a restore
	id := p.keyring.GetSelf().ID
	names = slices.DeleteFunc(names, func(name string) bool {
		_, err := os.Stat(filepath.Join(dataDirectory, name))
		return errors.Is(err, fs.ErrNotExist) || !storeDirectoryPattern.MatchString(name)
	})
	if len(names) == 0 || slices.Contains(names, p.getStoreName(id)) {
		return ""
	}
	// A copied directory may also have the stores of earlier missions and IDs.
	isCurrent := func(name string) bool { return strings.HasPrefix(name, p.keyring.GetRoster().GetFingerprint()) }
	if slices.ContainsFunc(names, isCurrent) {
		names = slices.DeleteFunc(names, func(name string) bool { return !isCurrent(name) })
	}
	return slices.MaxFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
}

// useRestoredStores gives handheld the mission log of a backup of a handheld that it has replaced. Any other backup
// of another device is the fault "backup". handheld is nil on a drone.
func (p *process) useRestoredStores(dataDirectory string, handheld *service.Handheld) {
	p.tasks.Go(func() {
		var err error
		if name := p.findForeignBackup(dataDirectory); name != "" {
			if err = p.importPredecessor(p.ctx, filepath.Join(dataDirectory, name), handheld); err != nil {
				err = fmt.Errorf("the restored backup %s is not in use: %w; restore it on its own device, or delete that directory, and restart", filepath.Join(dataDirectory, name), err)
			}
		}
		if err != nil {
			p.loop.Post(func() { p.setFault("backup", err) })
		} else {
			_ = os.Remove(filepath.Join(dataDirectory, restoredStoresName)) // otherwise the next start repeats this
		}
	})
}

func (p *process) importPredecessor(ctx context.Context, directory string, handheld *service.Handheld) error {
	fingerprint, device, _ := strings.Cut(filepath.Base(directory), "-")
	id, _ := mesh.ParseNodeID(device) // an invalid ID is no predecessor
	switch {
	case fingerprint != p.keyring.GetRoster().GetFingerprint():
		return errors.New("it is from another mission")
	case handheld == nil:
		return fmt.Errorf("it is from %s, and a drone can use only its own backup", device)
	case !handheld.GetRoster().IsPredecessor(id, handheld.GetContact().ID):
		return fmt.Errorf("it is from %s, which this handheld has not replaced", device)
	}
	config, err := openStoreConfig(directory)
	if err != nil {
		return err
	}
	source, err := store.OpenImporter(config)
	if err != nil {
		return err
	}
	snapshot := source.TakeSnapshot()
	eventCount, err := importEvents(ctx, snapshot, handheld)
	if err = errors.Join(err, snapshot.Close(), source.Close()); err == nil && eventCount == 0 {
		return errors.New("it has no incident, sector or task in the format of the mission log, and a replacement can use nothing else")
	}
	if err == nil {
		p.logger.Warn("took the incidents, sectors and tasks of the replaced handheld's backup; its inbox, outbox, jobs, pictures and phones cannot be used", "device", device, "event_count", eventCount)
	}
	return err
}

func importEvents(ctx context.Context, snapshot *store.Snapshot, handheld *service.Handheld) (eventCount int, _ error) {
	var batch [][]byte
	var batchBytes int
	err := snapshot.VisitRecords(func(record store.SnapshotRecord) (err error) {
		if record.IsLost || !replica.IsEventKey(record.Key) {
			return nil
		}
		batch, batchBytes, eventCount = append(batch, slices.Clone(record.Value)), batchBytes+len(record.Value), eventCount+1
		if batchBytes >= importBatchBytes {
			err, batch, batchBytes = handheld.Log.AdoptEvents(ctx, batch), nil, 0
		}
		return err
	})
	if err != nil {
		return eventCount, err
	}
	return eventCount, handheld.Log.AdoptEvents(ctx, batch)
}

// hasForeignCredentials reports whether the device starts for the first time on the data of another handheld or a revoked device, or on another one's backup.
func (p *process) hasForeignCredentials(dataDirectory string) bool {
	if _, err := os.Stat(filepath.Join(dataDirectory, p.getStoreName(p.keyring.GetSelf().ID))); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	for _, certificate := range slices.AppendSeq(p.keyring.ListRevoked(), p.keyring.All()) {
		isForeign := p.keyring.IsRevoked(certificate.ID) || certificate.ID.IsHandheld() && p.keyring.GetSelf().ID.IsHandheld()
		if _, err := os.Stat(filepath.Join(dataDirectory, p.getStoreName(certificate.ID))); err == nil && isForeign {
			return true
		}
	}
	return p.findForeignBackup(dataDirectory) != ""
}
