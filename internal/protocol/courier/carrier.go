package courier

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// keyPrefix precedes the text of an ID. The value is formatVersion and the signed parcel.
	keyPrefix = "courier/"
	// maxCarriedCount bounds the carried parcels to 4 MiB. Only maydays may take the second half.
	maxCarriedCount = 512
	// maxSubmissionsPerPass leaves a returning handheld's link to its own messages too.
	maxSubmissionsPerPass = 16
)

func formatKey(id ID) string { return keyPrefix + mesh.FormatItemID("m", id.Sender, id.Sequence) }

// GetCarriedCount returns the number of other handhelds' messages that this one carries.
func (e *Endpoint) GetCarriedCount() int { return e.carried.Len() }

// loadParcels skips a damaged record, because the sender and other carriers have the message too.
func (e *Endpoint) loadParcels() {
	for record, err := range e.Store.Read(store.KeyRange{Prefix: keyPrefix, IsResidentOnly: true}) {
		if err != nil || len(record.Value) == 0 || record.Value[0] != formatVersion {
			continue
		}
		if p, isValid := decodeParcel(record.Value[1:]); isValid {
			e.addParcel(&p, record.Value[1:], UnknownAge).isSynced = true
		}
	}
}

func (e *Endpoint) addParcel(p *Parcel, signed []byte, age time.Duration) *parcelState {
	added := &parcelState{Parcel: *p, signed: signed, createdAt: e.Environment.Clock.Now() - age, attempts: map[mesh.NodeID]*attempt{}}
	e.carried.Set(p.ID, added)
	return added
}

func (e *Endpoint) hasCapacity(p *Parcel) bool {
	limit, senderLimit, senderCount := maxCarriedCount/2, maxParcelsPerSender, 0
	if p.IsMayday {
		limit, senderLimit = 2*limit, 2*senderLimit
	}
	for id := range e.carried.All() {
		if id.Sender.ID == p.ID.Sender.ID {
			senderCount++
		}
	}
	return e.carried.Len() < limit && senderCount < senderLimit
}

// takeParcel answers origin only once the parcel is synced.
func (e *Endpoint) takeParcel(origin mesh.NodeID, p *Parcel, signed []byte, age time.Duration) {
	self := e.Environment.Self.ID
	if known := e.carried.Get(p.ID); known != nil {
		if known.isSynced {
			sendAnswer(e.Network, origin, kindCarried, p.ID)
		}
		return
	}
	if p.ID.Sender.ID == self || !isAuthentic(e.Keyring, p, signed) {
		return
	}
	value := append([]byte{formatVersion}, signed...)
	*p, _ = decodeParcel(value[1:]) // the datagram is valid only during the call
	if len(p.Recipients) == 0 || slices.Contains(p.Recipients, self) {
		e.Messages.OpenParcel(&Parcel{p.ID, p.IsMayday, p.Recipients, bytes.Clone(p.Data)}, age)
	}
	if !e.hasCapacity(p) {
		e.Environment.Counters["courier_parcels_refused"]++
		return
	}
	added := e.addParcel(p, value[1:], age)
	e.Store.Write(func(err error) {
		switch {
		case e.carried.Get(p.ID) != added:
		case err != nil:
			e.carried.Delete(p.ID)
		default:
			e.Environment.Counters["courier_parcels_taken"]++
			added.isSynced = true
			sendAnswer(e.Network, origin, kindCarried, p.ID)
		}
	}, store.Operation{Key: formatKey(p.ID), Value: value, SyncNow: true})
}

func (e *Endpoint) releaseParcel(id ID) {
	if e.carried.Has(id) {
		e.carried.Delete(id)
		e.Store.Write(nil, store.Operation{Key: formatKey(id), Delete: true})
	}
}

// passOnCarriedParcels submits the parcels to a drone, maydays first. Without one, it gives each to the peers among its recipients,
// or among the command posts if it is to all hands.
func (e *Endpoint) passOnCarriedParcels(links []mesh.Link, peers []mesh.NodeID, now time.Duration) {
	e.selectDrone(links)
	posts := slices.DeleteFunc(slices.Clone(peers), func(id mesh.NodeID) bool {
		certificate, _ := e.Keyring.GetCertificate(id)
		return certificate.Role != identity.RoleCommandPost
	})
	submissionCount := 0
	for _, isMayday := range [...]bool{true, false} {
		for id, p := range e.carried.All() {
			switch current := p.attempts[e.drone]; {
			case p.IsMayday != isMayday:
			case e.Keyring.IsRevoked(id.Sender.ID):
				e.releaseParcel(id)
			case e.drone == 0:
				e.sendToRecipients(p, peers, posts, now)
			case submissionCount < maxSubmissionsPerPass && (current == nil || now >= current.dueAt):
				submissionCount++
				e.sendIfDue(p, e.drone, now)
			}
		}
	}
}

// selectDrone keeps a drone that has not refused for long, because only the one that took a message knows its second copy.
func (e *Endpoint) selectDrone(links []mesh.Link) {
	const maxAttemptCount = 3
	hasFailed := false
	for _, p := range e.carried.All() {
		if current := p.attempts[e.drone]; current != nil && current.count > maxAttemptCount {
			hasFailed = len(links) > 1
		}
	}
	if !hasFailed && slices.ContainsFunc(links, func(link mesh.Link) bool { return link.Peer.ID == e.drone }) {
		return
	}
	for _, p := range e.carried.All() {
		delete(p.attempts, e.drone)
	}
	if e.drone = 0; len(links) > 0 {
		e.drone = links[e.Environment.Random.IntN(len(links))].Peer.ID
	}
}

func (e *Endpoint) sendToRecipients(p *parcelState, peers, posts []mesh.NodeID, now time.Duration) {
	recipients := p.Recipients
	if len(recipients) == 0 {
		recipients = posts
	}
	for _, id := range recipients {
		if _, isInReach := slices.BinarySearch(peers, id); isInReach && id != p.ID.Sender.ID {
			e.sendIfDue(p, id, now)
		}
	}
}
