package attachment

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/duplicate"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// maxWaitingCount bounds the downloads of each priority. The holder of a further one announces it again.
	maxWaitingCount = 1 << 15
	maxSourceCount  = 24
	// openedWindowBytes bounds the requests in flight that users wait for. They are outside the adaptive window.
	openedWindowBytes = 128 << 10
	// assumedSizeBytes stands for the size of an attachment that has not been announced.
	assumedSizeBytes = 8 << 10
	// openedTimeout is when the next source is asked for an attachment that a user waits for.
	openedTimeout = 400 * time.Millisecond
	// silentTimeoutCount consecutive timeouts make a source count as unreachable until it is heard again.
	silentTimeoutCount = 4
	// burstTime is how far the requests may catch up with their pace.
	burstTime = 20 * time.Millisecond
)

// radioShares paces the requests that nobody waits for, as shares of the handheld's radio.
var radioShares = [priorityCount]float64{PriorityHigh: 0.7, PriorityNormal: 0.6, PriorityLow: 0.6}

// downloadState is the step of a download:
//
//	checking  → waiting    the disk lacks the attachment
//	waiting   → requested  the window has room
//	requested → waiting    after a timeout or an absence, with the next source first
//	any       → writing    the content has arrived
type downloadState uint8

const (
	downloadChecking downloadState = iota
	downloadWaiting
	downloadRequested
	downloadWriting
)

// download is an attachment that this handheld lacks.
type download struct {
	descriptor
	state   downloadState
	sources []mesh.NodeID // the first is asked next
	holders []mesh.NodeID // the sources that have announced it, and await a receipt
	// openedUntil is until when a user waits for it.
	openedUntil  time.Duration
	request      request // in downloadRequested
	stream       *incomingStream
	requestCount int
	timer        timer.Timer
}

type request struct {
	source      mesh.NodeID
	sentAt      time.Duration
	chargeBytes int
	isOpened    bool
}

type sourceState struct {
	baseline
	timeoutCount int
}

// downloader requests attachments, those that a user waits for first and then by priority.
type downloader struct {
	*port
	archive    *archive
	delivery   Delivery
	onReceived func(ID)

	downloads                    map[ID]*download
	waiting                      priorityQueue[*download]
	sources                      map[mesh.NodeID]*sourceState
	window                       requestWindow
	openedBytes, backgroundBytes int // in flight
	pacedUntil                   time.Duration
	requestTimer                 timer.Timer
}

func newDownloader(disk *archive, delivery Delivery, onReceived func(ID)) *downloader {
	d := &downloader{
		port: disk.port, archive: disk, delivery: delivery, onReceived: onReceived,
		downloads: map[ID]*download{}, sources: map[mesh.NodeID]*sourceState{},
	}
	d.requestTimer.Fire = d.requestWaiting
	d.handlers[kindAnnouncement], d.handlers[kindContent], d.handlers[kindAbsence] = d.handleAnnouncement, d.handleContent, d.handleAbsence
	d.handlers[kindStream] = d.handleStream
	return d
}

func (d *downloader) getSource(id mesh.NodeID) *sourceState {
	if d.sources[id] == nil {
		d.sources[id] = &sourceState{}
	}
	return d.sources[id]
}

// createDownload looks for the attachment on the disk before it is requested.
func (d *downloader) createDownload(described descriptor) *download {
	created := &download{descriptor: described}
	created.timer.Fire = func() { d.handleTimer(created) }
	d.downloads[described.id] = created
	d.timers.ScheduleAfter(&created.timer, 0)
	return created
}

// moveToFront returns at most maxSourceCount nodes, beginning with first.
func moveToFront(nodes []mesh.NodeID, first mesh.NodeID) []mesh.NodeID {
	nodes = slices.DeleteFunc(nodes, func(id mesh.NodeID) bool { return id == first })
	return slices.Insert(nodes[:min(len(nodes), maxSourceCount-1)], 0, first)
}

func (d *downloader) handleAnnouncement(holder mesh.NodeID, _ ID, reader *wire.Reader) {
	batchNumber, announced := reader.Uint(), make([]descriptor, reader.Count(maxAnnouncedCount))
	for index := range announced {
		announced[index] = descriptor{readID(reader), reader.Count(mesh.MaxPayloadBytes), readPriority(reader)}
	}
	if reader.Err() != nil {
		return
	}
	d.getSource(holder).timeoutCount = 0
	hasUnknownEntry := false
	for _, described := range announced {
		current := d.downloads[described.id]
		if current == nil && d.waiting[described.priority].Len() >= maxWaitingCount {
			continue
		}
		if current == nil {
			current, hasUnknownEntry = d.createDownload(described), true
		}
		current.descriptor = described
		current.sources, current.holders = moveToFront(current.sources, holder), moveToFront(current.holders, holder)
	}
	// The delay lets the acknowledgement share a datagram with the first request.
	d.queueRecord(holder, wire.Buffer{byte(kindAcknowledgement)}.Uint(batchNumber).Bool(hasUnknownEntry), announcementDelay)
}

// openAttachment gives id the highest priority for timeout. It asks sources after the holders that have announced it.
func (d *downloader) openAttachment(id ID, sources []mesh.NodeID, timeout time.Duration) {
	opened := d.downloads[id]
	if opened == nil && d.waiting[priorityOpened].Len() >= maxWaitingCount {
		return
	}
	if opened == nil {
		opened = d.createDownload(descriptor{id, assumedSizeBytes, PriorityLow})
	}
	for _, source := range sources {
		if source != d.Self.ID && len(opened.sources) < maxSourceCount && !slices.Contains(opened.sources, source) {
			opened.sources = append(opened.sources, source)
		}
	}
	wasOpened := d.isOpened(opened)
	opened.openedUntil = max(opened.openedUntil, d.Clock.Now()+timeout)
	if !wasOpened && (opened.state == downloadWaiting || opened.state == downloadRequested) {
		opened.requestCount = 0
		d.setState(opened, downloadWaiting)
	}
}

func (d *downloader) isOpened(current *download) bool {
	return current.openedUntil != 0 && d.Clock.Now() < current.openedUntil
}

// setState leaves the present state, and enqueues current if the new one is downloadWaiting.
func (d *downloader) setState(current *download, state downloadState) {
	if current.state == downloadRequested {
		d.chargeRequest(current.request, -1)
		d.closeStream(current)
	}
	d.waiting.removeEntry(current.id)
	d.timers.Cancel(&current.timer)
	current.state = state
	switch {
	case state == downloadRequested:
		return
	case state == downloadWaiting && d.isOpened(current):
		d.waiting[priorityOpened].Set(current.id, current)
	case state == downloadWaiting:
		d.waiting[current.priority].Set(current.id, current)
	}
	d.timers.ScheduleWithin(&d.requestTimer, 0)
}

func (d *downloader) chargeRequest(charged request, sign int) {
	if charged.isOpened {
		d.openedBytes += sign * charged.chargeBytes
	} else {
		d.backgroundBytes += sign * charged.chargeBytes
	}
}

func (d *downloader) removeDownload(removed *download) {
	d.setState(removed, downloadWriting)
	delete(d.downloads, removed.id)
}

func (d *downloader) requestWaiting() {
	isReachable := func(source mesh.NodeID) bool { return d.getSource(source).timeoutCount < silentTimeoutCount }
	limitBytes := d.window.getLimitBytes() + int(heldBytesPerSecond*d.getPathDelay().Seconds())
	for id, next := range d.waiting.iterateEntries() {
		switch isOpened := d.isOpened(next); {
		case isOpened && d.openedBytes >= openedWindowBytes:
			return
		case isOpened && len(next.sources) > 0:
			d.sendRequest(next, next.sources[0])
		case !slices.ContainsFunc(next.holders, isReachable):
			d.removeDownload(next) // a holder that returns announces it again
		case d.waiting[priorityOpened].Has(id):
			d.setState(next, downloadWaiting)
		case d.openedBytes+d.backgroundBytes >= limitBytes, d.delivery == DeliveryOnDemand && next.priority > PriorityHigh:
			return
		case d.Clock.Now() < d.pacedUntil:
			d.timers.ScheduleWithin(&d.requestTimer, d.pacedUntil-d.Clock.Now())
			return
		default:
			d.pacedUntil = max(d.pacedUntil, d.Clock.Now()-burstTime) + time.Duration(float64(d.getAirtime(next.sizeBytes))/radioShares[next.priority])
			d.sendRequest(next, next.holders[slices.IndexFunc(next.holders, isReachable)])
		}
	}
}

func (d *downloader) getTimeout(isOpened bool) time.Duration {
	if isOpened {
		return openedTimeout + d.getPathDelay()/2 + 4*d.getAirtime(d.openedBytes)
	}
	return max(minRetryInterval+d.getPathDelay(), 4*d.window.latency) + 4*d.getAirtime(d.openedBytes+d.backgroundBytes)
}

func (d *downloader) sendRequest(current *download, source mesh.NodeID) {
	d.setState(current, downloadRequested)
	current.request = request{source, d.Clock.Now(), current.sizeBytes, d.isOpened(current)}
	d.chargeRequest(current.request, 1)
	d.timers.ScheduleAfter(&current.timer, d.ComputeBackoff(d.getTimeout(current.request.isOpened), current.requestCount/len(current.sources), maxRetryInterval))
	current.requestCount++
	d.Counters["attachment_requests"]++
	d.queueRecord(source, beginRecord(kindRequest, current.id).Bool(current.request.isOpened), 0)
}

func (d *downloader) handleTimer(current *download) {
	if current.state == downloadChecking {
		d.archive.loadContent(current.id, func(_ []byte, err error) { d.finishCheck(current, err == nil) })
		return
	}
	if current.stream.checkProgress() {
		d.timers.ScheduleAfter(&current.timer, d.getStallTimeout())
		return
	}
	if !current.request.isOpened {
		d.Counters["attachment_request_timeouts"]++
		d.getSource(current.request.source).timeoutCount++
		d.window.resizeBy(-float64(current.sizeBytes) / 2)
	}
	d.tryNextSource(current)
}

func (d *downloader) finishCheck(current *download, isOnDisk bool) {
	switch {
	case current.state != downloadChecking:
	case isOnDisk:
		// The record may not be synced yet, and a receipt must not precede that.
		d.setState(current, downloadWriting)
		d.archive.store.Write(func(err error) { d.finishWrite(current, err) }, d.archive.encodeUsage())
	default:
		d.setState(current, downloadWaiting)
	}
}

func (d *downloader) tryNextSource(current *download) {
	for _, nodes := range [][]mesh.NodeID{current.sources, current.holders} {
		if index := slices.Index(nodes, current.request.source); index >= 0 {
			copy(nodes[index:], nodes[index+1:])
			nodes[len(nodes)-1] = current.request.source
		}
	}
	d.setState(current, downloadWaiting)
}

func (d *downloader) handleAbsence(source mesh.NodeID, id ID, reader *wire.Reader) {
	otherSource, current := reader.Node(), d.downloads[id]
	if reader.Err() != nil || current == nil || current.state != downloadRequested || current.request.source != source {
		return
	}
	current.holders = slices.DeleteFunc(current.holders, func(holder mesh.NodeID) bool { return holder == source })
	isNewSource := otherSource != 0 && otherSource != d.Self.ID && !slices.Contains(current.sources, otherSource)
	if isNewSource {
		current.sources = moveToFront(current.sources, otherSource)
	}
	if isNewSource || !current.request.isOpened || current.requestCount%len(current.sources) != 0 {
		d.tryNextSource(current)
		return
	}
	// Every source has been asked, so the next round waits for the timer, outside the window.
	d.chargeRequest(current.request, -1)
	current.request.chargeBytes = 0
	d.timers.ScheduleWithin(&d.requestTimer, 0)
}

func (d *downloader) handleContent(source mesh.NodeID, id ID, reader *wire.Reader) {
	d.receiveContent(source, id, reader.Bytes())
}

func (d *downloader) receiveContent(source mesh.NodeID, id ID, ciphertext []byte) {
	if computeID(ciphertext) != id {
		d.CountUnreadable("attachment_malformed")
		return
	}
	current, state, now := d.downloads[id], d.getSource(source), d.Clock.Now()
	state.timeoutCount = 0
	if current == nil && d.delivery.isPushed(PriorityHigh) {
		current = d.createDownload(descriptor{id: id})
		current.holders = []mesh.NodeID{source}
	}
	if current == nil || current.state == downloadWriting {
		d.Counters["attachment_duplicates"]++
		return
	}
	// The answer to a repeated request may belong to an earlier one (Karn's algorithm).
	if current.state == downloadRequested && current.requestCount == 1 && !current.request.isOpened {
		d.window.addSample(&state.baseline, now, now-current.request.sentAt, len(ciphertext), 2*d.backgroundBytes > d.window.getLimitBytes())
	}
	d.setState(current, downloadWriting)
	current.sizeBytes = len(ciphertext)
	content := store.Operation{Key: getContentKey(id), Value: bytes.Clone(ciphertext), Archive: true}
	d.archive.retainContent(current.descriptor, content, func(err error) { d.finishWrite(current, err) })
}

// finishWrite leaves an attachment that the disk has refused with its holders, which announce it again.
func (d *downloader) finishWrite(current *download, err error) {
	d.removeDownload(current)
	if err != nil {
		d.Counters["attachment_writes_refused"]++
		for _, holder := range current.holders {
			d.getSource(holder).timeoutCount = silentTimeoutCount
		}
		return
	}
	if duplicate.AllowsReceipts(d.Environment) {
		for _, holder := range current.holders {
			d.queueRecord(holder, beginRecord(kindReceipt, current.id), sharingDelay)
		}
	}
	d.onReceived(current.id)
}
