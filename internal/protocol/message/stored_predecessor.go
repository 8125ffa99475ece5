package message

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// storedPredecessor is the latest Stored message that recipients lacked when a later one was created or became Stored.
// The records of the later one name it, so that a copySearch knows of it even if its drones are out of reach.
type storedPredecessor struct {
	id         ID
	recipients []mesh.NodeID // ascending
}

// updateStoredPredecessors sets m.storedPredecessors from the present ends of its streams.
func (b *outbox) updateStoredPredecessors(m *outgoing) {
	m.storedPredecessors = nil
	indexes := map[ID]int{}
	for _, recipient := range m.listAllRecipients() {
		id, exists := b.storedTails[streamKey{m.lane, recipient}]
		if !exists || id.Sequence >= m.id.Sequence {
			continue
		}
		if _, isListed := indexes[id]; !isListed {
			indexes[id] = len(m.storedPredecessors)
			m.storedPredecessors = append(m.storedPredecessors, storedPredecessor{id: id})
		}
		listed := &m.storedPredecessors[indexes[id]]
		listed.recipients = append(listed.recipients, recipient)
	}
	// The list must not keep a mayday out of a full store's reserve.
	for m.Urgent && len(m.Body) <= store.MaxUrgentBytes && len(m.storedPredecessors) > 0 && len(m.encode()) > store.MaxUrgentBytes-summaryBytes {
		m.storedPredecessors = m.storedPredecessors[:len(m.storedPredecessors)/2]
	}
}

// findStoredPredecessor returns the zero ID if p names none for recipient.
func (p *progress) findStoredPredecessor(recipient mesh.NodeID) ID {
	for _, predecessor := range p.storedPredecessors {
		if containsID(predecessor.recipients, recipient) {
			return predecessor.id
		}
	}
	return ID{}
}

func (p *progress) appendStoredPredecessors(record wire.Buffer) wire.Buffer {
	for _, predecessor := range p.storedPredecessors {
		record = appendRanges(appendPredecessor(record, p.id, predecessor.id), predecessor.recipients)
	}
	return record
}

// readStoredPredecessors reads to the end.
func (p *progress) readStoredPredecessors(reader *wire.Reader) {
	for reader.More() && reader.Err() == nil {
		p.storedPredecessors = append(p.storedPredecessors, storedPredecessor{readPredecessor(reader, p.id), readRanges(reader)})
	}
}
