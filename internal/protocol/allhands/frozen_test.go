package allhands

import (
	"testing"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenRecords(t *testing.T) {
	id, age := ID{frozen.Handheld, 300}, Age{1500 * time.Millisecond, true}
	entry := Entry{
		ID: id, Priority: PriorityUrgent, SentAt: time.UnixMilli(1_800_000_000_000), Data: []byte("envelope"),
		Predecessor: ID{mesh.Peer{ID: frozen.Handheld.ID, Incarnation: 0x3132333435363738}, 7},
	}
	var sparse, dense Recipients
	sparse.Add(mesh.HandheldID(300))
	for index := 0; index < 40; index += 2 {
		dense.Add(mesh.HandheldID(index))
	}
	for _, sample := range []struct {
		name string
		record
	}{
		{"entry", record{kind: kindEntry, flags: flagDurable | flagCollecting, Entry: entry, age: age, pending: sparse, root: 200}},
		{"state", record{kind: kindState, flags: flagFlooded | flagUnknown, Entry: Entry{ID: id}, pending: dense, partner: 3}},
		{"query", record{kind: kindQuery, flags: flagConfirmation, Entry: Entry{ID: id}}},
		{"request", record{kind: kindRequest, flags: flagUrgent, Entry: Entry{ID: id}}},
		{"offer", record{kind: kindOffer, Entry: Entry{ID: id}}},
		{"delivery", record{kind: kindDelivery, flags: flagRequested | flagPredecessorDelivered, Entry: Entry{Data: entry.Data}, age: age}},
		{"receipt", record{kind: kindReceipt, Entry: Entry{ID: id}}},
		{"covered", record{kind: kindCovered, covered: []mesh.NodeID{3, 200}}},
		{"sync", record{kind: kindSync, flags: flagDurable, Entry: Entry{Data: []byte("packet")}}},
		{"third copy", record{kind: kindThirdCopy, Entry: Entry{ID: id}}},
	} {
		frozen.CheckCodec(t, sample.name, sample.record, func(r record) wire.Buffer { return appendRecord(nil, &r) }, readRecord)
	}
	frozen.CheckBytes(t, "submission", EncodeSubmission(entry, sparse))
	frozen.CheckBytes(t, "key in a comparison", id.appendKey(nil))
}
