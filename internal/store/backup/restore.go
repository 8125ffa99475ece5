package backup

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/store"
)

// ErrIncompleteCopy is wrapped by the error for a copied store that lacks records.
var ErrIncompleteCopy = errors.New("the copy is damaged or incomplete")

// RestoreStores writes each store of the backup to the empty file system of openStore, and marks it as restored. It passes
// the files to appendToFile. After an error the caller discards all of that.
func (r *Reader) RestoreStores(openStore func(name string) (store.Config, error), appendToFile func(path string, data []byte) error) (Summary, error) {
	var importers []*store.Importer
	summary, err := r.ReadContents(Sink{
		AppendToFile: appendToFile,
		AddRecord:    func(record store.SnapshotRecord) error { return importers[len(importers)-1].AddRecord(record) },
		BeginStore: func(name string) error {
			config, err := openStore(name)
			if err != nil {
				return err
			}
			importer, err := store.OpenImporter(config)
			if err == nil {
				importers = append(importers, importer)
			}
			return err
		},
	})
	for _, importer := range importers {
		if err == nil {
			err = importer.MarkRestored()
		}
		err = cmp.Or(err, importer.Close())
	}
	return summary, err
}

// AdoptCopy counts in summary every record of the copied store in the file system of config, and marks that store as restored.
// It returns a description of what the copy has lost, which is an error unless acceptsLoss. It changes the copy even then.
func AdoptCopy(config store.Config, acceptsLoss bool, summary *Summary) (loss string, _ error) {
	err := store.RecordMissingFiles(config)
	if err == nil && acceptsLoss {
		err = store.ForgetClose(config.FileSystem)
	}
	if err != nil {
		return "", errors.Join(err, config.FileSystem.Close())
	}
	importer, err := store.OpenImporter(config)
	if errors.Is(err, store.ErrMixedBackup) {
		err = fmt.Errorf("%w: its files are from different runs of the node", ErrIncompleteCopy)
	}
	if err != nil {
		return "", err
	}
	snapshot := importer.TakeSnapshot()
	err = errors.Join(snapshot.VisitRecords(func(record store.SnapshotRecord) error {
		summary.AddRecord(record)
		return nil
	}), snapshot.Close())
	if loss = snapshot.GetLoss(); err == nil && loss != "" && !acceptsLoss {
		err = fmt.Errorf("%w: %s", ErrIncompleteCopy, loss)
	}
	if err == nil {
		err = importer.MarkRestored()
	}
	return loss, errors.Join(err, importer.Close())
}
