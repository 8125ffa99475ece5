package tak

import "sync"

// maxCheckpointCount bounds the checkpoints of a silent device. A further one replaces the last.
const maxCheckpointCount = 256

// receiptTracker finds the inbox cursor up to which a device has had its events. A successful write is no evidence,
// and neither is an event that the device queued during an outage. The device's kernel must have acknowledged
// the bytes, and its application must then have sent an event on the open connection.
type receiptTracker struct {
	socket *countingSocket

	mutex          sync.Mutex
	contentBytes   uint64 // the stream offset after the latest event with content
	confirmedBytes uint64
	checkpoints    []checkpoint
	cursor         uint64
	marks          []writtenMark
}

// writtenMark says that mark was written before the stream offset.
type writtenMark struct {
	mark   pendingMark
	offset uint64
}

// checkpoint says that the inbox up to cursor was written before the stream offset.
type checkpoint struct{ cursor, offset uint64 }

// recordWrite must follow each write of an event, before the next write.
func (r *receiptTracker) recordWrite(eventType string) {
	if eventType == typePong || eventType == typeRescuer { // they stand for no entry of the inbox
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.contentBytes = r.socket.writtenBytes.Load()
}

// addCheckpoint records that the events of the inbox up to cursor were written.
func (r *receiptTracker) addCheckpoint(cursor uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkpoints = append(r.checkpoints[:min(len(r.checkpoints), maxCheckpointCount-1)], checkpoint{cursor, r.contentBytes})
}

// recordDeviceEvent confirms the bytes that the device has acknowledged.
func (r *receiptTracker) recordDeviceEvent() {
	acknowledgedBytes := r.socket.getAcknowledgedBytes()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.confirmedBytes = max(r.confirmedBytes, acknowledgedBytes)
}

// getCursor returns the cursor of the last confirmed checkpoint, or 0.
func (r *receiptTracker) getCursor() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.checkpoints) > 0 && r.checkpoints[0].offset <= r.confirmedBytes {
		r.cursor, r.checkpoints = r.checkpoints[0].cursor, r.checkpoints[1:]
	}
	return r.cursor
}

// addMark records that the event of mark was written.
func (r *receiptTracker) addMark(mark pendingMark) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.marks = append(r.marks[max(0, len(r.marks)+1-maxPendingMarks):], writtenMark{mark, r.contentBytes})
}

// takeConfirmedMarks returns the marks that the device has confirmed since the previous call.
func (r *receiptTracker) takeConfirmedMarks() (confirmed []pendingMark) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; len(r.marks) > 0 && r.marks[0].offset <= r.confirmedBytes; r.marks = r.marks[1:] {
		confirmed = append(confirmed, r.marks[0].mark)
	}
	return confirmed
}
