package message

import (
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// A repeat is added as soon as its mayday is known, so it can follow a later mayday or cancellation of its author.
// Invariant: such a repeat has Delivery.IsSuperseded. See journal/bugs/bug-629-flags-after-a-lost-disk.md.

// latestMaydayPrefix precedes a person. The value is their maydayPosition.
const latestMaydayPrefix = "m/M/"

// maydayPosition identifies a mayday or cancellation. Sequence numbers give the order only within one lineage.
type maydayPosition struct {
	lineage  lineage
	sequence uint64
}

// latestMaydays has each person's latest mayday or cancellation of which the inbox has an entry or a repeat.
type latestMaydays struct {
	maydayPositions map[Phone]maydayPosition
	findOriginal    func(body []byte) (ID, bool) // see EndpointConfig.FindOriginal
}

func (b *inbox) loadLatestMaydays() {
	b.maydayPositions = map[Phone]maydayPosition{}
	for record := range readResident(b.store, latestMaydayPrefix) {
		reader := openRecord(record.Value)
		author := Phone{reader.Node(), reader.Text()}
		b.maydayPositions[author] = maydayPosition{lineage(reader.Uint()), reader.Uint()}
	}
}

// advanceLatestMayday notes, in the next write, the mayday or cancellation entry. It reports whether the inbox has a later one.
func (b *inbox) advanceLatestMayday(entry *Delivery) (isSuperseded bool) {
	if b.findOriginal == nil {
		return false
	}
	author, position := entry.getAuthor(), maydayPosition{entry.senderRun.lineage, entry.ID.Sequence}
	if original, isCopy := b.findOriginal(entry.Body); isCopy && original.Sender.ID == author.Handheld {
		position.sequence = original.Sequence
	} else if entry.IsRepeat {
		return false
	}
	latest := b.maydayPositions[author]
	if latest.lineage == position.lineage && latest.sequence >= position.sequence {
		return latest.sequence > position.sequence
	}
	batch := b.getQueuedBatch()
	b.maydayPositions[author] = position
	batch.rollbacks = append(batch.rollbacks, func() { b.maydayPositions[author] = latest })
	batch.operations = append(batch.operations, store.Operation{
		Key:   string(wire.Buffer(latestMaydayPrefix).Node(author.Handheld).Text(author.Callsign)),
		Value: beginRecord().Node(author.Handheld).Text(author.Callsign).Uint(uint64(position.lineage)).Uint(position.sequence),
	})
	return false
}
