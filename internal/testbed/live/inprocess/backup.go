package inprocess

import (
	"crypto/rand"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// Backup holds the records of one handheld. The zero value stands for a blank disk.
type Backup struct{ records []store.Operation }

// replacedDisk is the state of a handheld whose disk ReplaceDisk has replaced.
type replacedDisk struct {
	restoreID []byte
	pending   *Backup // until the next start has written it
}

type restoredStore struct {
	store.Store
	restoreID []byte
}

func (s restoredStore) GetRestoreID() []byte { return s.restoreID }

// CreateBackup returns the present records of a handheld.
func (s *Swarm) CreateBackup(callsign string) (backup Backup) {
	disk := s.disks[s.GetHandheld(callsign).GetContact().ID]
	s.CallOnLoop(func() { backup.records = s.listRecords(disk) })
	return backup
}

func (s *Swarm) listRecords(disk store.Store) (records []store.Operation) {
	isResident := map[string]bool{}
	for record, err := range disk.Read(store.KeyRange{IsResidentOnly: true}) {
		isResident[record.Key] = err == nil
	}
	for record, err := range disk.Read(store.KeyRange{}) {
		require.NoError(s.t, err)
		records = append(records, store.Operation{Key: record.Key, Value: append([]byte{}, record.Value...), Archive: !isResident[record.Key]})
	}
	return records
}

// ReplaceDisk is Restart with backup as the disk of a handheld, marked as swarmnet restore does.
func (s *Swarm) ReplaceDisk(callsign string, backup Backup) {
	replaced := &replacedDisk{pending: &backup}
	if backup.records != nil {
		replaced.restoreID = []byte(rand.Text())
	}
	s.replacedDisks[s.GetHandheld(callsign).GetContact().ID] = replaced
	s.Restart()
}

// prepareDisk returns the store with which the node id starts.
func (s *Swarm) prepareDisk(id mesh.NodeID, disk store.Store) store.Store {
	s.disks[id] = disk
	replaced := s.replacedDisks[id]
	if replaced == nil {
		return disk
	}
	if replaced.pending != nil {
		for _, record := range s.listRecords(disk) {
			disk.Write(nil, store.Operation{Key: record.Key, Delete: true, Archive: record.Archive})
		}
		disk.Write(nil, replaced.pending.records...)
		replaced.pending = nil
	}
	return restoredStore{disk, replaced.restoreID}
}
