package attachment

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// A relay forwards a datagram only once it has all of it, so an attachment that a user waits for is streamed
// in chunks. The others are single datagrams, which need no status traffic.
const (
	minStreamBytes = 4 * mesh.PacketPayloadBytes
	// maxStreamCount bounds the streams that a node sends. A further answer is one datagram.
	maxStreamCount = 16
	// streamDueTime ranks a stream among the uploads of jobs.
	streamDueTime = time.Second
)

func (p *port) streamContent(requester mesh.NodeID, id ID, ciphertext []byte) {
	outgoing := p.transfers.Send(requester, transfer.WrapBlob(ciphertext), p.Clock.Now()+streamDueTime)
	p.streamCount++
	p.queueRecord(requester, beginRecord(kindStream, id).Size(len(ciphertext)).Uint(uint64(outgoing.ID)), 0)
	p.monitorStream(outgoing)
}

// monitorStream closes outgoing once it is delivered or its receiver is silent.
func (p *port) monitorStream(outgoing *transfer.Outgoing) {
	if now := p.Clock.Now(); !outgoing.IsDelivered() && now-outgoing.GetHeardAt() < 2*minRetryInterval {
		p.timers.Add(now+sharingDelay/4, func() { p.monitorStream(outgoing) })
		return
	}
	outgoing.Close()
	p.streamCount--
}

// incomingStream is the stream of a download.
type incomingStream struct {
	*transfer.Incoming
	blob         *transfer.Blob
	missingBytes int // at the latest check
}

func (d *downloader) handleStream(source mesh.NodeID, id ID, reader *wire.Reader) {
	sizeBytes, stream, current := reader.Count(mesh.MaxPayloadBytes), transfer.StreamID(reader.Uint()), d.downloads[id]
	if reader.Err() != nil || sizeBytes == 0 || current == nil || current.state != downloadRequested || current.stream != nil {
		return
	}
	var blob *transfer.Blob
	blob = transfer.NewBlob(sizeBytes, func() { d.receiveContent(source, id, blob.GetData()) })
	current.stream = &incomingStream{d.transfers.Accept(source, stream, blob), blob, blob.GetMissingBytes()}
	d.timers.ScheduleAfter(&current.timer, d.getStallTimeout())
}

// getStallTimeout leaves a stream the time to repair a lost chunk over a long path.
func (d *downloader) getStallTimeout() time.Duration { return 2 * d.getTimeout(true) }

// checkProgress reports whether chunks have arrived since the previous call. It accepts nil.
func (s *incomingStream) checkProgress() (hasProgress bool) {
	if s == nil {
		return false
	}
	hasProgress, s.missingBytes = s.blob.GetMissingBytes() < s.missingBytes, s.blob.GetMissingBytes()
	return hasProgress
}

// closeStream leaves the stream of current the time to report its completion.
func (d *downloader) closeStream(current *download) {
	if current.stream != nil {
		d.timers.Add(d.Clock.Now()+sharingDelay, current.stream.Close)
		current.stream = nil
	}
}
