package attachment

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// recordKind begins each record of a datagram. An ID follows it in all kinds but the first two.
type recordKind byte

const (
	kindAnnouncement    recordKind = iota + 1 // a batch of attachments that the sender holds for the receiver
	kindAcknowledgement                       // of an announcement
	kindSubmission                            // take this attachment into custody
	kindStored                                // it is on two drones, or on the disk of every recipient
	kindRefusal                               // of a submission
	kindRequest
	kindContent
	kindStream       // the content follows as a stream
	kindAbsence      // the answer to a request for an attachment that the sender lacks
	kindReceipt      // the attachment is on the sender's disk, or on three drones if the sender is a drone
	kindNoticeAnswer // to a drone's kindReceipt
)

// transferClass is that of the attachments that nobody waits for.
const transferClass = mesh.ClassBackground

// sharingDelay is how long a record that nobody waits for may wait to share a datagram.
const sharingDelay = 200 * time.Millisecond

// recordHandler reads the rest of a record, and acts on it only if reader has no error.
type recordHandler func(origin mesh.NodeID, id ID, reader *wire.Reader)

// port sends and receives the records of one node, and runs its timers.
type port struct {
	*mesh.Environment
	network     mesh.Network
	transfers   *transfer.Manager
	streamCount int
	timers      mesh.Timers
	handlers    map[recordKind]recordHandler
	batches     map[mesh.NodeID]*recordBatch
	// getMeasuredDelay is EndpointConfig.GetPathDelay, or nil.
	getMeasuredDelay func() time.Duration
}

// recordBatch holds the small records that wait for one destination.
type recordBatch struct {
	records wire.Buffer
	timer   timer.Timer
}

func newPort(environment *mesh.Environment, network mesh.Network, transfers *transfer.Manager) *port {
	p := &port{Environment: environment, timers: mesh.NewTimers(environment), network: network, transfers: transfers, handlers: map[recordKind]recordHandler{}, batches: map[mesh.NodeID]*recordBatch{}}
	network.Handle(mesh.ProtocolAttachment, p.handleDatagram)
	return p
}

func beginRecord(kind recordKind, id ID) wire.Buffer {
	return append(wire.Buffer{byte(kind)}, id[:]...)
}

func readID(reader *wire.Reader) (id ID) {
	copy(id[:], reader.Raw(idBytes))
	return id
}

func (p *port) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	for reader.More() {
		kind, id := recordKind(reader.Byte()), ID{}
		if kind > kindAcknowledgement {
			id = readID(reader)
		}
		if handler := p.handlers[kind]; handler != nil && reader.Err() == nil {
			handler(origin.ID, id, reader)
		} else {
			reader.Fail()
		}
	}
	if reader.Err() != nil {
		p.CountUnreadable("attachment_malformed")
	}
}

// sendDatagram ignores a full queue or a missing route, which the timeout of each exchange covers.
func (p *port) sendDatagram(destination mesh.NodeID, class mesh.Class, records wire.Buffer) {
	p.network.Send(destination, mesh.ProtocolAttachment, class, records)
}

// queueRecord sends a small record within delay, together with the others for destination.
func (p *port) queueRecord(destination mesh.NodeID, record wire.Buffer, delay time.Duration) {
	batch := p.batches[destination]
	if batch != nil && len(batch.records)+len(record) > mesh.PacketPayloadBytes {
		p.flushRecords(destination)
		batch = nil
	}
	if batch == nil {
		batch = &recordBatch{timer: timer.Timer{Fire: func() { p.flushRecords(destination) }}}
		p.batches[destination] = batch
	}
	batch.records = append(batch.records, record...)
	p.timers.ScheduleWithin(&batch.timer, delay)
}

func (p *port) flushRecords(destination mesh.NodeID) {
	batch := p.batches[destination]
	delete(p.batches, destination)
	p.timers.Cancel(&batch.timer)
	p.sendDatagram(destination, mesh.ClassMessage, batch.records)
}

// answerRequest sends ciphertext or, if that is nil, the name of a node that may have it.
func (p *port) answerRequest(requester mesh.NodeID, id ID, isOpened bool, ciphertext []byte, otherSource mesh.NodeID) {
	if ciphertext == nil {
		p.queueRecord(requester, beginRecord(kindAbsence, id).Node(otherSource), 0)
		return
	}
	p.Counters["attachment_transmissions"]++
	switch {
	case !isOpened:
		p.sendDatagram(requester, transferClass, beginRecord(kindContent, id).Bytes(ciphertext))
	case len(ciphertext) < minStreamBytes || p.streamCount >= maxStreamCount:
		p.sendDatagram(requester, mesh.ClassMessage, beginRecord(kindContent, id).Bytes(ciphertext))
	default:
		p.streamContent(requester, id, ciphertext)
	}
	p.WakeBy(0)
}

// getPathDelay returns what the links' batches add to the round trip of a long path. It is 0 unless the channel is contended.
func (p *port) getPathDelay() time.Duration {
	delay := mesh.LongPathDelayCount * p.network.GetHeldDelay()
	if delay > 0 && p.getMeasuredDelay != nil {
		delay = max(delay, p.getMeasuredDelay())
	}
	return min(delay, maxRetryInterval/2)
}

// getAirtime returns the time that sizeBytes take on the node's fastest link, or 0 without coverage.
func (p *port) getAirtime(sizeBytes int) (airtime time.Duration) {
	links := p.network.GetDroneLinks()
	for index := range links {
		if current := links[index].GetAirtime(sizeBytes); index == 0 || current < airtime {
			airtime = current
		}
	}
	return airtime
}
