package message

import (
	"time"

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

// appendShortRun omits the run's nonce if it is the incarnation of id, as it is for the handheld's owner. It must be the last field.
func appendShortRun(buffer wire.Buffer, run senderRun, id ID) wire.Buffer {
	buffer = buffer.Uint(run.Counter).Uint(uint64(run.lineage))
	if run.Nonce == uint64(id.Sender.Incarnation) {
		return buffer
	}
	return buffer.Fixed64(run.Nonce)
}

func readShortRun(reader *wire.Reader, id ID) senderRun {
	run := senderRun{mesh.Run{Counter: reader.Uint(), Nonce: uint64(id.Sender.Incarnation)}, lineage(reader.Uint())}
	if reader.More() {
		run.Nonce = reader.Fixed64()
	}
	return run
}

// diskOrigin describes the start at which a disk got its lineage.
type diskOrigin struct {
	lineage lineage
	// createdAt is the time of day of the first start on a blank or restored disk. It is the Unix epoch for an inbox of formats 1 to 4.
	createdAt              time.Time
	isFirstRun, isRestored bool // this run is that start, and follows a restore
}

// loadDiskOrigin must precede the first write of the inbox.
func loadDiskOrigin(p *port, disk store.Store) diskOrigin {
	acknowledgement, isRestored := store.FindPendingRestore(disk, restoreKey)
	if value, err := disk.Get(lineageKey); err == nil && !isRestored {
		reader := openRecord(value)
		return diskOrigin{lineage: lineage(reader.Uint()), createdAt: time.UnixMilli(reader.Int())}
	}
	origin := diskOrigin{lineage(p.Self.Incarnation >> 36), p.Clock.WallTime(), true, isRestored} // the lineage has four bytes as a varint
	if !isRestored {
		for range readResident(disk, streamPrefix) {
			origin.createdAt, origin.isFirstRun = time.UnixMilli(0), false
			break
		}
	}
	operations := []store.Operation{{Key: lineageKey, Value: beginRecord().Uint(uint64(origin.lineage)).Int(origin.createdAt.UnixMilli()), UseReserve: true}}
	if isRestored {
		operations = append(operations, acknowledgement)
	}
	disk.Write(nil, operations...)
	return origin
}
