package attachment

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/store"
)

// EndpointConfig holds an Endpoint's dependencies.
type EndpointConfig struct {
	Environment *mesh.Environment
	Network     mesh.Network
	Transfers   *transfer.Manager
	Keyring     *identity.Keyring
	Store       store.Store
	Tuning      Tuning
	// GetPathDelay is optional. It returns the measured round trip of a long path, which a handheld's own link does not show.
	GetPathDelay func() time.Duration
	// ListDirectPeers is optional. It returns the handhelds that are reached without a drone.
	ListDirectPeers func() []mesh.NodeID
}

// Event is a change of an attachment on one handheld.
type Event uint8

// The events.
const (
	// Stored means that an attachment of this handheld is on two drones, or on the disk of every recipient.
	Stored Event = iota + 1
	// Received means that an announced or fetched attachment is on this handheld's disk. It may recur.
	Received
)

// Endpoint sends, receives and keeps the attachments of one handheld.
type Endpoint struct {
	Sealer
	archive    *archive
	uploader   *uploader
	downloader *downloader
	observers  []func(ID, Event)
}

// NewEndpoint registers an Endpoint for mesh.ProtocolAttachment, and resumes the uploads in config.Store.
func NewEndpoint(config EndpointConfig) *Endpoint {
	self := config.Environment.Self.ID
	e := &Endpoint{Sealer: Sealer{self, config.Keyring.DeriveOwnKey("attachment")}}
	p := newPort(config.Environment, config.Network, config.Transfers)
	p.handlers[kindRequest], p.getMeasuredDelay = e.handleRequest, config.GetPathDelay
	e.archive = newArchive(p, config.Store, cmp.Or(config.Tuning.RetentionBytes, defaultRetentionBytes))
	e.uploader = newUploader(e.archive, config.Keyring.IsRevoked, func(id ID) { e.notifyObservers(id, Stored) })
	if config.ListDirectPeers != nil {
		e.uploader.listDirectPeers = config.ListDirectPeers
	}
	e.downloader = newDownloader(e.archive, config.Tuning.Delivery, func(id ID) { e.notifyObservers(id, Received) })
	return e
}

// Observe calls observer with each later event.
func (e *Endpoint) Observe(observer func(ID, Event)) { e.observers = append(e.observers, observer) }

func (e *Endpoint) notifyObservers(id ID, event Event) {
	for _, observer := range e.observers {
		observer(id, event)
	}
}

// Tick runs the timers.
func (e *Endpoint) Tick() { e.archive.timers.Tick() }

// Send writes sealed to the store, ahead of the message that will name it, and delivers it to its recipients
// across restarts and lost coverage. It returns ErrQueueFull, or store.ErrFull while the disk takes nothing.
func (e *Endpoint) Send(sealed Sealed) error { return e.uploader.addAttachment(sealed) }

// IsQueued reports whether an attachment of Send is not yet stored. The detail is the latest obstacle, if any.
func (e *Endpoint) IsQueued(id ID) (isQueued bool, detail string) {
	if queued := e.uploader.uploads.Get(id); queued != nil {
		return true, queued.detail
	}
	return false, ""
}

// GetQueuedCount returns the number of attachments of which IsQueued holds.
func (e *Endpoint) GetQueuedCount() int { return e.uploader.uploads.Len() }

// GetOpenCount returns the number of attachments that the handheld has yet to upload or download.
func (e *Endpoint) GetOpenCount() int {
	return e.uploader.uploads.Len() - e.uploader.lostCount + len(e.downloader.downloads)
}

// GetCiphertext reads an attachment as store.Store.Get does.
func (e *Endpoint) GetCiphertext(id ID) ([]byte, error) {
	ciphertext, err := e.archive.store.Get(getContentKey(id))
	if err != nil {
		return nil, fmt.Errorf("read attachment %s: %w", id, err)
	}
	return ciphertext, nil
}

// Fetch requests an attachment ahead of all others, for up to timeout. The event Received follows once it is on
// the disk, also if it was there before. It asks the nodes that have announced it, then the sender, then
// recipients, then the drones in range, and last others. Many recipients do not displace the drones.
func (e *Endpoint) Fetch(reference Reference, recipients []mesh.NodeID, timeout time.Duration, others ...mesh.NodeID) {
	firstCount := min(len(recipients), maxSourceCount/4)
	sources := slices.Concat([]mesh.NodeID{reference.Sender}, recipients[:firstCount])
	for _, link := range e.archive.network.GetDroneLinks() {
		sources = append(sources, link.Peer.ID)
	}
	e.downloader.openAttachment(reference.ID, slices.Concat(sources, recipients[firstCount:], others), timeout)
}

func (e *Endpoint) handleRequest(requester mesh.NodeID, id ID, reader *wire.Reader) {
	isOpened := reader.Bool()
	if reader.Err() != nil {
		return
	}
	e.archive.loadContent(id, func(ciphertext []byte, _ error) { // the requester tries another source whatever the error
		var holder mesh.NodeID
		if awaited := e.downloader.downloads[id]; awaited != nil && len(awaited.holders) > 0 {
			holder = awaited.holders[0]
		}
		e.archive.answerRequest(requester, id, isOpened, ciphertext, holder)
	})
}
