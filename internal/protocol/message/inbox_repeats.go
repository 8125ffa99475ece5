package message

import (
	"crypto/sha256"

	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// repeatKeyPrefix precedes the cursor of a repeat. The value is its ID and its repeatKey, which must outlast the entry.
	repeatKeyPrefix = "m/K/"
	// maxRepeatKeys bounds inbox.repeats. A mayday whose key is dropped may get a second repeat.
	maxRepeatKeys = 4096
)

// repeatKey is the same for all repeats of one mayday, whose bodies name it.
type repeatKey struct {
	sender   Phone
	sentAtMs int64
	digest   [sha256.Size]byte
}

// takenRepeat identifies the entry of a repeat.
type takenRepeat struct {
	id     ID
	cursor uint64
}

func getRepeatKey(repeat *Delivery) repeatKey {
	return repeatKey{repeat.getAuthor(), repeat.SentAt.UnixMilli(), sha256.Sum256(repeat.Body)}
}

func (b *inbox) loadRepeats() {
	for record := range readResident(b.store, repeatKeyPrefix) {
		reader := openRecord(record.Value)
		id := readID(reader)
		key := repeatKey{sender: Phone{id.Sender.ID, reader.Text()}, sentAtMs: reader.Int()}
		copy(key.digest[:], reader.Bytes())
		b.repeats.Set(key, takenRepeat{id, parseKeyNumber(record.Key)})
	}
}

// recordRepeat notes entry if it is a repeat. At the start, that covers the latest entries whose key is damaged, or
// was not stored by an earlier release.
func (b *inbox) recordRepeat(entry *Delivery) {
	if entry.IsRepeat {
		b.repeats.Set(getRepeatKey(entry), takenRepeat{entry.ID, entry.Cursor})
	}
}

// storeRepeat notes the new entry if it is a repeat, and adds its key to batch.
func (b *inbox) storeRepeat(entry *Delivery, batch *inboxBatch) {
	if !entry.IsRepeat {
		return
	}
	b.recordRepeat(entry)
	key := getRepeatKey(entry)
	value := appendID(beginRecord(), entry.ID).Text(key.sender.Callsign).Int(key.sentAtMs).Bytes(key.digest[:])
	batch.operations = append(batch.operations, store.Operation{Key: formatKey(repeatKeyPrefix, entry.Cursor), Value: value})
	batch.rollbacks = append(batch.rollbacks, func() { b.repeats.Delete(key) })
	batch.callbacks = append(batch.callbacks, b.trimRepeats)
}

func (b *inbox) trimRepeats() {
	b.repeats.Trim(maxRepeatKeys, func(_ repeatKey, oldest takenRepeat) {
		b.store.Write(nil, store.Operation{Key: formatKey(repeatKeyPrefix, oldest.cursor), Delete: true})
	})
}

// hasEqualRepeat reports whether a recent entry, synced or not, differs from repeat only in its ID.
func (b *inbox) hasEqualRepeat(repeat *Delivery) bool {
	id := b.repeats.Get(getRepeatKey(repeat)).id
	return id != ID{} && b.contains(id)
}
