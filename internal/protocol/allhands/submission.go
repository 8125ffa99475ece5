package allhands

import "github.com/vuhara/swarmnet/internal/base/wire"

// A submission can also come from another handheld, which has carried it; see package courier.

// EncodeSubmission returns a form of entry and its pending recipients that other handhelds store.
func EncodeSubmission(entry Entry, pending Recipients) []byte {
	return appendRecipients(appendEntry(appendID(nil, entry.ID), &entry), pending)
}

// DecodeSubmission is the inverse of EncodeSubmission. The entry's Data aliases data. After an error the results are zero.
func DecodeSubmission(data []byte) (Entry, Recipients, error) {
	reader := wire.NewReader(data)
	entry, pending := readEntry(reader, readID(reader)), readRecipients(reader)
	if reader.Err() != nil {
		return Entry{}, nil, reader.Err()
	}
	return entry, pending, nil
}

// Submit takes an entry that its sender has signed, as if the sender had submitted it.
func (l *Log) Submit(entry Entry, age Age, pending Recipients) {
	l.handleSubmission(&record{kind: kindEntry, flags: flagConfirmation, Entry: entry, age: age, pending: pending})
}

// IsStored reports whether this drone and a neighbor have synced the entry id, or no recipient lacks it.
func (l *Log) IsStored(id ID) bool {
	if e := l.entries.Get(id); e != nil {
		return e.isSynced && e.partner != 0
	}
	_, isKnown := l.findPending(id)
	return isKnown
}
