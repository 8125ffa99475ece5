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
	// minSenderShare is the number of texts, and of maydays, that any sender may leave with a carrier that is not full.
	minSenderShare = 32
	// maxSubmissionsPerPass leaves a returning handheld's link to its own messages too.
	maxSubmissionsPerPass = 16
	// A drone that has two copies releases a parcel at its second submission. After maxPromptSubmissionCount, the carrier also delivers it.
	maxPromptSubmissionCount = 2
	// reopenInterval is shorter than the time for which an inbox buffers a blocked message.
	reopenInterval = 2 * time.Second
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
	added.isInboxPending = e.isRecipient(p)
	e.carried.Set(p.ID, added)
	return added
}

func (e *Endpoint) isRecipient(p *Parcel) bool {
	return len(p.Recipients) == 0 || slices.Contains(p.Recipients, e.Environment.Self.ID)
}

// hasCapacity gives one sender minSenderShare parcels, or as many as remain free for the others. Its texts do not count against its maydays.
func (e *Endpoint) hasCapacity(p *Parcel) bool {
	freeCount, senderCount := maxCarriedCount/2-e.carried.Len(), 0
	if p.IsMayday {
		freeCount += maxCarriedCount / 2
	}
	for id, other := range e.carried.All() {
		if id.Sender.ID == p.ID.Sender.ID && other.IsMayday == p.IsMayday {
			senderCount++
		}
	}
	return freeCount > 0 && senderCount < max(freeCount, minSenderShare)
}

// openParcel gives p to the inbox, and reports whether that may still lack it.
func (e *Endpoint) openParcel(p *Parcel, age time.Duration) (isPending bool) {
	return e.Messages.OpenParcel(&Parcel{p.ID, p.IsMayday, p.Recipients, bytes.Clone(p.Data)}, age)
}

// reopenParcels repeats the parcels that the inbox lacks. This handheld has confirmed them, so no carrier repeats them.
func (e *Endpoint) reopenParcels(now time.Duration) {
	if now < e.reopenTime {
		return
	}
	e.reopenTime = now + reopenInterval
	for id, p := range e.carried.All() {
		if p.isInboxPending && !e.Keyring.IsRevoked(id.Sender.ID) {
			p.isInboxPending = e.openParcel(&p.Parcel, min(now-p.createdAt, UnknownAge))
		}
	}
}

// takeParcel answers origin only once the parcel is synced.
func (e *Endpoint) takeParcel(origin mesh.NodeID, p *Parcel, signed []byte, age time.Duration) {
	if known := e.carried.Get(p.ID); known != nil {
		known.recordConfirmation(origin)
		if known.isSynced {
			sendAnswer(e.Network, origin, kindCarried, p.ID)
		}
		return
	}
	if p.ID.Sender.ID == e.Environment.Self.ID || !isAuthentic(e.Keyring, p, signed) {
		return
	}
	value := append([]byte{formatVersion}, signed...)
	*p, _ = decodeParcel(value[1:]) // the datagram is valid only during the call
	if e.isRecipient(p) {
		e.openParcel(p, age)
	}
	if !e.hasCapacity(p) {
		e.Environment.Counters["courier_parcels_refused"]++
		return
	}
	added := e.addParcel(p, value[1:], age)
	added.source = origin
	added.recordConfirmation(origin)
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

// passOnCarriedParcels submits the maydays, or else the other parcels, to a drone. Until one has released a parcel, the carrier also
// gives it to its recipients.
func (e *Endpoint) passOnCarriedParcels(isMayday bool, peers []mesh.NodeID, now time.Duration) {
	submissionCount := 0
	for id, p := range e.carried.All() {
		if p.IsMayday != isMayday {
			continue
		}
		if e.Keyring.IsRevoked(id.Sender.ID) {
			e.releaseParcel(id)
			continue
		}
		if e.drone != 0 && submissionCount < maxSubmissionsPerPass && e.sendIfDue(p, e.drone, now) {
			submissionCount++
			p.submissionCount++
		}
		if e.drone == 0 || p.submissionCount > maxPromptSubmissionCount {
			e.sendToRecipients(p, peers, now)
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

// sendToRecipients sends p at once to the named recipients among peers, or to the command posts if it is to all hands. The other peers, and
// the recipients behind a drone, get it at the rate of offerParcel, and only once the source of p, which serves them, is out of reach.
func (e *Endpoint) sendToRecipients(p *parcelState, peers []mesh.NodeID, now time.Duration) {
	isPeer := func(id mesh.NodeID) bool {
		_, isFound := slices.BinarySearch(peers, id)
		return isFound
	}
	recipients := p.Recipients
	if len(recipients) == 0 {
		recipients = e.listPosts(now)
	}
	for _, id := range recipients {
		if isPeer(id) {
			e.sendIfDue(p, id, now)
		}
	}
	if isPeer(p.source) {
		return
	}
	if e.drone != 0 {
		e.offerParcel(p, recipients, now)
	}
	if len(p.Recipients) == 0 {
		e.offerParcel(p, e.rankedPeers, now)
	}
}

// listPosts returns the command posts as of the latest reopenInterval.
func (e *Endpoint) listPosts(now time.Duration) []mesh.NodeID {
	if now >= e.postsExpiryTime {
		e.posts, e.postsExpiryTime = e.posts[:0], now+reopenInterval
		for certificate := range e.Keyring.All() {
			if certificate.Role == identity.RoleCommandPost {
				e.posts = append(e.posts, certificate.ID)
			}
		}
	}
	return e.posts
}
