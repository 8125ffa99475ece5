package link

import (
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// queueCount is the number of a link's queues, which are indexed by the result of getQueueClass.
const queueCount = mesh.ClassDeferred

func getQueueClass(class mesh.Class) mesh.Class {
	if class == mesh.ClassDeferred {
		return mesh.ClassMessage
	}
	return class
}

// queueLimitBytes bounds each class's queue on one link. A full queue refuses new datagrams. An
// empty queue accepts a datagram of any size.
var queueLimitBytes = [queueCount]int{32 << 10, 256 << 10, 512 << 10, 1 << 20, 512 << 10, 512 << 10}

// queueEntryBytes is charged against the limit for each datagram, which bounds the number of small ones.
const queueEntryBytes = 64

// datagram is a copy of the caller's data, retained until all of it is acknowledged.
type datagram struct {
	data           []byte
	next           *datagram
	queueTime      time.Duration
	class          mesh.Class
	isBeacon       bool
	isRedundant    bool   // from SendRedundantly
	isOverhearable bool   // from SendOverhearable
	isWithdrawn    bool   // by Handler.HandleStalled or CancelDatagrams, so the link sends it no more
	isCollected    bool   // by collectDatagrams
	id             uint32 // of a fragmented datagram
	sentBytes      int
	referenceCount int // one for the queue and one for each unacknowledged frame
}

var datagramPool = sync.Pool{New: func() any { return new(datagram) }}

func newDatagram(class mesh.Class, header, payload []byte) *datagram {
	d := datagramPool.Get().(*datagram)
	*d = datagram{data: append(append(d.data[:0], header...), payload...), class: class}
	return d
}

func (d *datagram) isFragmented() bool { return len(d.data) > PacketDatagramBytes }

// getNextFrameBytes returns the length of the frame that carries the next unsent part.
func (d *datagram) getNextFrameBytes() int {
	if d.isFragmented() {
		return frameHeaderBytes + fragmentHeaderBytes + min(fragmentBytes, len(d.data)-d.sentBytes)
	}
	return frameHeaderBytes + len(d.data)
}

func (d *datagram) releaseReference() {
	d.referenceCount--
	if d.referenceCount == 0 && !d.isFragmented() {
		datagramPool.Put(d)
	}
}

// queue holds the datagrams of one class that await their first transmission, in FIFO order.
type queue struct {
	head, tail   *datagram
	length       int
	backlogBytes int
}

func (q *queue) hasCapacity(class mesh.Class, length, minLimitBytes int) bool {
	return q.head == nil || q.backlogBytes+q.length*queueEntryBytes+length <= max(queueLimitBytes[getQueueClass(class)], minLimitBytes)
}

func (q *queue) pushDatagram(d *datagram) {
	d.next, d.sentBytes, d.referenceCount, d.isCollected = nil, 0, 1, false
	if q.head == nil {
		q.head = d
	} else {
		q.tail.next = d
	}
	q.tail = d
	q.length++
	q.backlogBytes += len(d.data)
}

// takeFrame removes the next frame of the first datagram.
func (q *queue) takeFrame() frame {
	d := q.head
	taken := frame{datagram: d, offset: int32(d.sentBytes), length: int32(len(d.data))}
	if d.isFragmented() {
		taken.length = int32(min(fragmentBytes, len(d.data)-d.sentBytes))
	}
	d.sentBytes += int(taken.length)
	q.backlogBytes -= int(taken.length)
	if d.sentBytes < len(d.data) {
		d.referenceCount++
	} else { // the frame takes over the queue's reference
		q.head, d.next = d.next, nil
		q.length--
	}
	return taken
}

// HasUnacknowledged reports whether a datagram of class that was queued at queuedBy or earlier is still queued or in flight.
func (n *Neighbor) HasUnacknowledged(class mesh.Class, queuedBy time.Duration) bool {
	class = getQueueClass(class)
	if n.session != nil {
		for _, sent := range n.session.sender.window {
			for _, f := range sent.frames {
				if getQueueClass(f.datagram.class) == class && !f.datagram.isWithdrawn { // the oldest, because each class is transmitted in order
					return f.datagram.queueTime <= queuedBy
				}
			}
		}
	}
	head := n.queues[class].head
	return head != nil && head.queueTime <= queuedBy
}

// offerDatagrams passes each unacknowledged datagram of n to Handler.HandleStalled once.
func (n *Neighbor) offerDatagrams() {
	var datagrams []*datagram // the Handler may add to the queues
	for _, sent := range n.session.sender.window {
		for _, f := range sent.frames {
			if !f.datagram.isFragmented() || !slices.Contains(datagrams, f.datagram) {
				datagrams = append(datagrams, f.datagram)
			}
		}
	}
	for class := range n.queues {
		for d := n.queues[class].head; d != nil; d = d.next {
			if d.sentBytes == 0 {
				datagrams = append(datagrams, d)
			}
		}
	}
	for _, d := range datagrams {
		d.isWithdrawn = d.isWithdrawn || !d.isBeacon && (d.class == mesh.ClassUrgent || !n.radio.isCollapsed()) && n.local.handler.HandleStalled(n, d.class, d.data)
	}
	for class := range n.queues {
		n.queues[class].removeWithdrawn()
	}
}

func (q *queue) removeWithdrawn() {
	next := &q.head
	for q.tail = nil; *next != nil; {
		if d := *next; d.isWithdrawn {
			*next, q.length, q.backlogBytes = d.next, q.length-1, q.backlogBytes-(len(d.data)-d.sentBytes)
		} else {
			q.tail, next = d, &d.next
		}
	}
}

// collectDatagrams removes and returns all unacknowledged datagrams of n: those in flight, then the queued ones.
func (n *Neighbor) collectDatagrams() []*datagram {
	var datagrams []*datagram
	collect := func(d *datagram) {
		if !d.isCollected && !d.isWithdrawn {
			d.isCollected = true
			datagrams = append(datagrams, d)
		}
	}
	if n.session != nil {
		n.session.sender.abandonSegments(collect)
	}
	for class := range n.queues {
		for d := n.queues[class].head; d != nil; d = d.next {
			collect(d)
		}
		n.queues[class] = queue{}
	}
	n.urgentLeadBytes = 0
	return datagrams
}
