// Package bulletin spreads the mission authority's enrollments, revocations, team changes and key bulletins to
// every node, and stores them. A handheld holds the key bulletins of the others too: it may bring a new group key into a
// part of the swarm that is cut off, where nobody could otherwise open its messages.
//
// A node that holds bulletins offers their digest to each neighbor that has not confirmed it. A
// neighbor with another digest answers with its inventory and receives what it lacks. This is
// anti-entropy and not a flood, so it also reaches a node that was away. Bulletins are signed, so no
// node needs to be trusted. A mission without bulletins has no traffic.
package bulletin

import (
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
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	kindOffer         byte = iota + 1 // digest
	kindMatch                         // the offered digest
	kindInventory                     // the offered digest, then the ID of each bulletin held
	kindBulletins                     // signed bulletins
	kindInventoryPart                 // the offered digest, a modulus, a remainder, then each held ID that has that remainder

	keyPrefix     = "bulletin/"
	offerInterval = 500 * time.Millisecond
	// maxBatchBytes bounds one datagram of bulletins, whose signatures take about 2 ms to verify.
	maxBatchBytes = 8 << 10
	// maxInventoryCount is the number of IDs that fit into one datagram. Key bulletins come on top of identity.MaxBulletinCount.
	maxInventoryCount = 8000
	// maxConfirmationCount bounds the table of confirmations. An evicted neighbor gets one more offer.
	maxConfirmationCount = 4096
	// groupKeyTimeout is how long a handheld's own key bulletin may lag behind those of others before that is a fault.
	groupKeyTimeout = 10 * time.Second
)

// Neighborhood is the part of link.Layer that a Replicator uses.
type Neighborhood interface{ GetNeighbors() []*link.Neighbor }

// Config holds the dependencies of a Replicator.
type Config struct {
	Environment *mesh.Environment
	Keyring     *identity.Keyring
	Network     mesh.Network
	Links       Neighborhood
	Store       store.Store
}

// Replicator keeps the bulletins of a node's keyring equal to those of its neighbors and its store.
// To publish a bulletin, apply it to the keyring.
type Replicator struct {
	config Config
	// entries parallels the keyring's GetBulletins, and keyEntries its key bulletins.
	entries, keyEntries []entry
	keyEpoch            int
	digest              uint64 // XOR of the IDs of entries
	stored              map[uint64]bool
	isStoreDue          bool
	confirmed           ordered.Map[mesh.Peer, uint64] // the latest digest whose bulletins the peer holds
	nextOfferTime       time.Duration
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

// getPriority returns 1 for a revocation and for a key table of several handhelds, and otherwise 0.
func (e *entry) getPriority() int {
	if e.First != e.Last || identity.IsRevocation(e.Signed) {
		return 1
	}
	return 0
}

// NewReplicator applies the stored bulletins to the keyring.
func NewReplicator(config Config) *Replicator {
	r := &Replicator{config: config, stored: map[uint64]bool{}, groupKeyTime: config.Environment.Clock.Now()}
	for record, err := range config.Store.Read(store.KeyRange{Prefix: keyPrefix, IsResidentOnly: true}) {
		// The store reports a lost bulletin as a fault, and any neighbor supplies it again.
		if err == nil && r.applyBulletin(record.Value) {
			r.stored[computeID(record.Value)] = true
		}
	}
	config.Network.Handle(mesh.ProtocolBulletin, r.handleDatagram)
	return r
}

func computeID(signed []byte) uint64 {
	digest := sha256.Sum256(signed)
	return binary.LittleEndian.Uint64(digest[:])
}

// Tick stores new bulletins and sends the offers that are due.
func (r *Replicator) Tick() {
	now := r.config.Environment.Clock.Now()
	r.checkGroupKey(now)
	if !r.addNewEntries() && (now < r.nextOfferTime || len(r.entries)+len(r.keyEntries) == 0) {
		return
	}
	r.nextOfferTime = now + offerInterval
	if r.isStoreDue {
		r.storeBulletins()
	}
	digest := r.getDigest()
	for _, neighbor := range r.config.Links.GetNeighbors() {
		if r.confirmed.Get(neighbor.Peer) != digest {
			r.sendPayload(neighbor.Peer.ID, wire.Buffer{kindOffer}.Fixed64(digest))
		}
	}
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

// addNewEntries catches up with the keyring, and reports whether that has changed.
func (r *Replicator) addNewEntries() bool {
	bulletins := r.config.Keyring.GetBulletins()
	epoch, keyBulletins := r.config.Keyring.GetKeyBulletins()
	if len(bulletins) == len(r.entries) && epoch == r.keyEpoch && len(keyBulletins) == len(r.keyEntries) {
		return false
	}
	for _, signed := range bulletins[len(r.entries):] {
		id := computeID(signed)
		r.entries, r.digest = append(r.entries, entry{identity.KeyBulletin{Signed: signed}, id}), r.digest^id
	}
	if epoch != r.keyEpoch {
		r.keyEpoch, r.keyEntries = epoch, nil
	}
	for _, keys := range keyBulletins[len(r.keyEntries):] {
		r.keyEntries = append(r.keyEntries, entry{keys, computeID(keys.Signed)})
	}
	r.isStoreDue = true
	return true
}

// getDigest covers all bulletins of this node.
func (r *Replicator) getDigest() uint64 {
	digest := r.digest
	for index := range r.keyEntries {
		digest ^= r.keyEntries[index].id
	}
	return digest
}

func formatKey(id uint64) string { return fmt.Sprintf("%s%016x", keyPrefix, id) }

// NewStoreOperation returns the write from which NewReplicator recovers a verified bulletin.
func NewStoreOperation(signed []byte) store.Operation {
	return store.Operation{Key: formatKey(computeID(signed)), Value: signed, UseReserve: true}
}

// storeBulletins writes the new bulletins, and deletes the superseded ones.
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
				r.isStoreDue = true // written again with the next offers
			}
		}, NewStoreOperation(current.Signed))
	}
	for _, id := range slices.Sorted(maps.Keys(superseded)) {
		delete(r.stored, id)
		r.config.Store.Write(nil, store.Operation{Key: formatKey(id), Delete: true})
	}
}

func (r *Replicator) sendPayload(destination mesh.NodeID, payload wire.Buffer) {
	r.config.Network.Send(destination, mesh.ProtocolBulletin, mesh.ClassUrgent, payload)
}

func (r *Replicator) applyBulletin(signed []byte) (isValid bool) {
	_, err := r.config.Keyring.ApplyBulletin(signed)
	if err != nil {
		r.config.Environment.Counters["bulletin_invalid"]++
	}
	return err == nil
}

func (r *Replicator) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	kind := reader.Byte()
	if kind == kindBulletins {
		for isValid := len(payload) <= maxBatchBytes; isValid && reader.More(); {
			isValid = r.applyBulletin(reader.Bytes())
		}
		return
	}
	digest := reader.Fixed64()
	switch {
	case reader.Err() != nil:
		r.config.Environment.Counters["bulletin_invalid"]++
	case kind == kindOffer && digest == r.getDigest():
		r.confirmPeer(origin)
		r.sendPayload(origin.ID, wire.Buffer{kindMatch}.Fixed64(digest))
	case kind == kindOffer:
		r.sendInventory(origin.ID, digest)
	case kind == kindMatch && digest == r.getDigest():
		r.confirmPeer(origin)
	case kind == kindInventory:
		r.sendMissingBulletins(origin, reader, 1, 0)
	case kind == kindInventoryPart:
		if modulus, remainder := reader.Uint(), reader.Uint(); remainder < modulus {
			r.sendMissingBulletins(origin, reader, modulus, remainder)
		}
	}
}

// sendInventory lists all held IDs, in several parts if they exceed one datagram. IDs are hashes, so the parts
// are nearly equal, and each has about half of maxInventoryCount at most.
func (r *Replicator) sendInventory(destination mesh.NodeID, offeredDigest uint64) {
	held := slices.Concat(r.keyEntries, r.entries)
	parts := []wire.Buffer{wire.Buffer{kindInventory}.Fixed64(offeredDigest)}
	if len(held) > maxInventoryCount {
		parts = make([]wire.Buffer, 2*len(held)/maxInventoryCount+1)
		for index := range parts {
			parts[index] = wire.Buffer{kindInventoryPart}.Fixed64(offeredDigest).Size(len(parts)).Size(index)
		}
	}
	for _, current := range held {
		index := current.id % uint64(len(parts))
		parts[index] = parts[index].Fixed64(current.id)
	}
	for _, part := range parts {
		r.sendPayload(destination, part)
	}
}

func (r *Replicator) confirmPeer(peer mesh.Peer) {
	r.confirmed.Set(peer, r.getDigest())
	r.confirmed.Trim(maxConfirmationCount, nil)
}

// sendMissingBulletins sends one batch: first the revocations and their key tables, which a backlog must not delay, and then
// the newest. Key bulletins that a handheld only carries for others follow in a lower class, where they delay no mayday.
func (r *Replicator) sendMissingBulletins(peer mesh.Peer, inventory *wire.Reader, modulus, remainder uint64) {
	isHeld := map[uint64]bool{}
	for inventory.More() {
		isHeld[inventory.Fixed64()] = true
	}
	missing := slices.DeleteFunc(slices.Concat(r.keyEntries, r.entries), func(current entry) bool { return isHeld[current.id] || current.id%modulus != remainder })
	if len(missing) == 0 {
		if modulus == 1 { // a part confirms nothing; the digests will match
			r.confirmPeer(peer)
		}
		return
	}
	class := mesh.ClassBulk
	if urgent := slices.DeleteFunc(slices.Clone(missing), func(current entry) bool { return !current.isUrgentFor(peer.ID) }); len(urgent) > 0 {
		missing, class = urgent, mesh.ClassUrgent
	}
	slices.SortStableFunc(missing, func(a, b entry) int { return a.getPriority() - b.getPriority() })
	batch := wire.Buffer{kindBulletins}
	for _, current := range slices.Backward(missing) {
		if len(batch)+binary.MaxVarintLen16+len(current.Signed) <= maxBatchBytes {
			batch = batch.Bytes(current.Signed)
		}
	}
	r.config.Network.Send(peer.ID, mesh.ProtocolBulletin, class, batch)
}
