// Package bulletin spreads the mission authority's enrollments, revocations, team changes, versions and key bulletins to
// every node, and stores them. A handheld holds the key bulletins of the others too: it may bring a new group key into a
// part of the swarm that is cut off, where nobody could otherwise open its messages.
//
// A node that holds bulletins compares them, by setsync, with each neighbor that is not known to have them all, and sends
// what that lacks. This is anti-entropy and not a flood, so it also reaches a node that was away. Bulletins are signed,
// so no node needs to be trusted. A few new ones are also sent unasked (announcement.go), and a large key table is broadcast
// (key_broadcast.go). A mission without bulletins has no traffic.
package bulletin

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	kindSync      byte = iota + 1 // a packet of setsync
	kindBulletins                 // signed bulletins

	keyPrefix = "bulletin/"
	// sealingEpochKey has the keyring's GetSealingEpoch, unless that is 0.
	sealingEpochKey = "sealing-epoch"
	// syncInterval is the time between two comparisons with a neighbor, unless this node gets a new bulletin.
	syncInterval = 500 * time.Millisecond
	// maxBatchBytes bounds one datagram of bulletins, whose signatures take about 2 ms to verify.
	maxBatchBytes = 8 << 10
	// maxConfirmationCount bounds the table of confirmations. An evicted neighbor gets one more comparison.
	maxConfirmationCount = 4096
	// groupKeyTimeout is how long a handheld's own key bulletin may lag behind those of others before that is a fault.
	groupKeyTimeout = 10 * time.Second
	// keySpreadTime exceeds the broadcasts of a table for 16,700 handhelds on a busy channel.
	keySpreadTime = time.Minute
)

// Neighborhood is the part of link.Layer that a Replicator uses.
type Neighborhood interface{ GetNeighbors() []*link.Neighbor }

// Network is the part of route.Router that a Replicator uses.
type Network interface {
	mesh.Network
	IsFloodLink(drone mesh.NodeID) bool
}

// Config holds the dependencies of a Replicator.
type Config struct {
	Environment *mesh.Environment
	Keyring     *identity.Keyring
	Network     Network
	Links       Neighborhood
	Broadcaster Broadcaster
	Store       store.Store
}

// Replicator keeps the bulletins of a node's keyring equal to those of its neighbors and its store.
// To publish a bulletin, apply it to the keyring.
type Replicator struct {
	config Config
	// entries parallels the keyring's GetBulletins, and keyEntries its key bulletins.
	entries, keyEntries []entry
	keyEpoch            int
	keyEpochTime        time.Duration // when this run learned of keyEpoch
	items               *setsync.MemorySet
	byItem              map[setsync.Item]entry
	version             uint64 // counts the changes of items
	syncer              *setsync.Syncer
	transfers           ordered.Map[mesh.NodeID, *transfer]
	stored              map[uint64]bool
	storedSealingEpoch  int
	isStoreDue          bool
	confirmed           ordered.Map[mesh.Peer, uint64] // the latest version whose bulletins the peer holds
	postponements       map[mesh.Peer]postponement
	sources             map[uint64]mesh.NodeID // by ID, of the bulletins that have arrived since the latest addNewEntries
	usedEpoch           int                    // the keyring's GetUsedEpoch at the latest Tick
	broadcasts          keyBroadcasts
	nextSyncTime        time.Duration
	groupKeyTime        time.Duration // when the group key was last up to date
}

// entry is a bulletin with its ID. First and Last are zero unless it is a key bulletin.
type entry struct {
	identity.KeyBulletin
	id uint64
}

// isUrgentFor reports whether node needs the bulletin itself, or relays it to those that do.
func (e *entry) isUrgentFor(node mesh.NodeID) bool {
	return node.IsDrone() || e.First == 0 || e.First <= node && node <= e.Last
}

// getItem ranks revocations and key tables of several handhelds first, so that no backlog delays them.
func (e *entry) getItem() setsync.Item {
	item := setsync.Item{Time: 1, ID: string(wire.Buffer(nil).Fixed64(e.id))}
	if e.First != e.Last || identity.IsRevocation(e.Signed) {
		item.Time = 0
	}
	return item
}

// NewReplicator applies the stored bulletins to the keyring.
func NewReplicator(config Config) *Replicator {
	r := &Replicator{config: config, stored: map[uint64]bool{}, groupKeyTime: config.Environment.Clock.Now(), items: setsync.NewMemorySet(), byItem: map[setsync.Item]entry{}}
	r.syncer = r.newSyncer()
	for record, err := range config.Store.Read(store.KeyRange{Prefix: sealingEpochKey, IsResidentOnly: true}) {
		if err == nil {
			r.storedSealingEpoch = wire.NewReader(record.Value).Size()
		}
	}
	config.Keyring.RaiseSealingEpoch(r.storedSealingEpoch)
	var bulletins [][]byte
	for record, err := range config.Store.Read(store.KeyRange{Prefix: keyPrefix, IsResidentOnly: true}) {
		if err == nil { // the store reports a lost bulletin as a fault, and any neighbor supplies it again
			bulletins = append(bulletins, bytes.Clone(record.Value))
		}
	}
	// An earlier epoch may have this handheld's only entry, and is ignored after a later one.
	slices.SortStableFunc(bulletins, func(a, b []byte) int { return identity.GetKeyEpoch(a) - identity.GetKeyEpoch(b) })
	for _, signed := range bulletins {
		if _, isValid := r.applyBulletin(signed); isValid {
			r.stored[computeID(signed)] = true
		}
	}
	r.addNewEntries() // before any link, so that they are not announced
	config.Network.Handle(mesh.ProtocolBulletin, r.handleDatagram)
	config.Broadcaster.SetBulletinObserver(r.observeBroadcast)
	return r
}

func computeID(signed []byte) uint64 {
	digest := sha256.Sum256(signed)
	return binary.LittleEndian.Uint64(digest[:])
}

// Tick stores new bulletins and compares them with those of the neighbors.
func (r *Replicator) Tick() {
	now := r.config.Environment.Clock.Now()
	r.checkGroupKey(now)
	if self := r.config.Environment.Self.ID; self.IsDrone() && r.config.Keyring.IsRevoked(self) { // a handheld's message endpoint reports its own
		r.config.Environment.SetFault("revoked", "the mission has revoked this drone")
	}
	if r.addNewEntries(); len(r.byItem) == 0 {
		return
	}
	// A broadcast may have come from another partition, so the first use of its key ends the reliance on broadcasts.
	if epoch := r.config.Keyring.GetUsedEpoch(); epoch != r.usedEpoch {
		r.usedEpoch, r.postponements, r.nextSyncTime = epoch, nil, now
	}
	if now >= r.nextSyncTime {
		r.nextSyncTime = now + syncInterval
		if r.isStoreDue {
			r.storeBulletins()
		}
		for _, neighbor := range r.config.Links.GetNeighbors() {
			r.startSync(neighbor.Peer)
		}
	}
	r.sendTransfers(now)
	r.sendKeyBroadcasts(now)
	r.syncer.Tick()
}

// MayDronesLackSealingKey reports whether no linked drone is known to have the table of the group key with which this handheld seals,
// or that table may still be spreading. Drones could then store a message that its recipients cannot open.
func (r *Replicator) MayDronesLackSealingKey() bool {
	r.addNewEntries()
	epoch := r.config.Keyring.GetSealingEpoch()
	return epoch > 0 && (epoch < r.keyEpoch || r.config.Environment.Clock.Now()-r.keyEpochTime < keySpreadTime || !slices.ContainsFunc(r.config.Links.GetNeighbors(), func(neighbor *link.Neighbor) bool {
		return neighbor.Peer.ID.IsDrone() && r.confirmed.Get(neighbor.Peer) == r.version
	}))
}

// checkGroupKey sets the fault group_key while this handheld cannot open the messages that others send to all hands.
func (r *Replicator) checkGroupKey(now time.Duration) {
	detail := ""
	if !r.config.Keyring.IsGroupKeyOutdated() {
		r.groupKeyTime = now
	} else if now-r.groupKeyTime >= groupKeyTimeout {
		detail = "this handheld lacks the latest group key, so maydays and other messages to all hands wait: the operator must run swarmnet publish"
	}
	r.config.Environment.SetFault("group_key", detail)
}

// addNewEntries catches up with the keyring.
func (r *Replicator) addNewEntries() {
	bulletins := r.config.Keyring.GetBulletins()
	epoch, keyBulletins := r.config.Keyring.GetKeyBulletins()
	hasNewKeys := epoch != r.keyEpoch || len(keyBulletins) != len(r.keyEntries)
	if len(bulletins) == len(r.entries) && !hasNewKeys {
		return
	}
	added := bulletins[len(r.entries):]
	for _, signed := range added {
		r.entries = append(r.entries, r.addEntry(identity.KeyBulletin{Signed: signed}))
		if identity.IsUnknownBulletin(signed) {
			r.config.Environment.CountUnreadable("bulletin_unknown_kinds")
		}
	}
	if epoch != r.keyEpoch {
		for _, superseded := range r.keyEntries {
			r.items.Remove(superseded.getItem())
			delete(r.byItem, superseded.getItem())
		}
		r.keyEpoch, r.keyEntries, r.keyEpochTime = epoch, nil, r.config.Environment.Clock.Now()
		r.resetKeyBroadcasts()
	}
	previousKeyCount := len(r.keyEntries)
	for _, keys := range keyBulletins[previousKeyCount:] {
		r.keyEntries = append(r.keyEntries, r.addEntry(keys))
	}
	r.queueKeyBroadcasts(r.keyEntries[previousKeyCount:])
	r.announceBulletins(added, r.keyEntries[previousKeyCount:])
	r.sources = nil
	r.isStoreDue, r.version, r.nextSyncTime = true, r.version+1, r.config.Environment.Clock.Now()
}

func (r *Replicator) addEntry(bulletin identity.KeyBulletin) entry {
	added := entry{bulletin, computeID(bulletin.Signed)}
	r.items.Add(added.getItem())
	r.byItem[added.getItem()] = added
	return added
}

func formatKey(id uint64) string { return fmt.Sprintf("%s%016x", keyPrefix, id) }

// NewStoreOperation returns the write from which NewReplicator recovers a verified bulletin.
func NewStoreOperation(signed []byte) store.Operation {
	return store.Operation{Key: formatKey(computeID(signed)), Value: signed, UseReserve: true}
}

// storeBulletins writes the new bulletins, and deletes the superseded ones once this handheld has its entry of the latest epoch.
func (r *Replicator) storeBulletins() {
	r.isStoreDue = false
	superseded := maps.Clone(r.stored)
	for _, current := range slices.Concat(r.entries, r.keyEntries) {
		delete(superseded, current.id)
		if r.stored[current.id] {
			continue
		}
		r.stored[current.id] = true
		r.config.Store.Write(func(err error) {
			if err != nil {
				delete(r.stored, current.id)
				r.isStoreDue = true // written again with the next comparisons
			}
		}, NewStoreOperation(current.Signed))
	}
	if epoch := r.config.Keyring.GetSealingEpoch(); epoch > r.storedSealingEpoch {
		r.storedSealingEpoch = epoch
		r.config.Store.Write(nil, store.Operation{Key: sealingEpochKey, Value: wire.Buffer(nil).Size(epoch), UseReserve: true})
	}
	if r.config.Keyring.IsGroupKeyOutdated() {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(superseded)) {
		delete(r.stored, id)
		r.config.Store.Write(nil, store.Operation{Key: formatKey(id), Delete: true})
	}
}

func (r *Replicator) applyBulletin(signed []byte) (isNew, isValid bool) {
	isNew, err := r.config.Keyring.ApplyBulletin(signed)
	if err != nil {
		r.config.Environment.Counters["bulletin_invalid"]++
	}
	return isNew, err == nil
}

func (r *Replicator) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch reader.Byte() {
	case kindSync:
		r.addNewEntries()
		r.syncer.Handle(origin.ID, reader.Rest())
	case kindBulletins:
		for isValid := len(payload) <= maxBatchBytes; isValid && reader.More(); {
			signed, isNew := reader.Bytes(), false
			if isNew, isValid = r.applyBulletin(signed); isNew {
				r.recordSource(signed, origin.ID)
			}
		}
	default:
		r.config.Environment.CountUnreadable("bulletin_invalid")
	}
}
