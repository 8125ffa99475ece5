package message

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	lineageKey = "m/L"
	// restoreKey is for store.FindPendingRestore.
	restoreKey = "m/R"
)

// lineage is a random number that a handheld draws on an empty disk, and again after a restore. The counters of two
// runs give their order only within one lineage.
type lineage uint32

// senderRun is the run that created a message. It is zero in formats 1 to 4.
type senderRun struct {
	mesh.Run
	lineage lineage
}

func (r senderRun) appendTo(buffer wire.Buffer) wire.Buffer {
	return buffer.Run(r.Run).Uint(uint64(r.lineage))
}

func readSenderRun(reader *wire.Reader) senderRun {
	return senderRun{reader.Run(), lineage(reader.Uint())}
}

// loadLineage returns that of disk, and whether this is the first run after a restore.
func loadLineage(self mesh.Peer, disk store.Store) (_ lineage, isRestored bool) {
	acknowledgement, isRestored := store.FindPendingRestore(disk, restoreKey)
	if value, err := disk.Get(lineageKey); err == nil && !isRestored {
		return lineage(openRecord(value).Uint()), false
	}
	drawn := lineage(self.Incarnation >> 36) // four bytes as a varint
	operations := []store.Operation{{Key: lineageKey, Value: beginRecord().Uint(uint64(drawn)), UseReserve: true}}
	if isRestored {
		operations = append(operations, acknowledgement)
	}
	disk.Write(nil, operations...)
	return drawn, isRestored
}
