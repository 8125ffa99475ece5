package event

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// originalVersion begins an entry of message.Content.Event that names the first sending of a copy. It has the layout of
// a record and a version that no event has, and it comes last, so the releases that do not know it ignore it.
const originalVersion = 0

// Original is the message of which another is a copy.
type Original struct {
	ID     message.ID
	SentAt time.Time
}

// MarkAsCopy returns content with original, unless it already names one.
func MarkAsCopy(content message.Content, original Original) message.Content {
	if _, isCopy := FindOriginal(content); !isCopy {
		entry := AppendID(wire.Buffer{originalVersion}, original.ID).Int(original.SentAt.UnixMilli())
		content.Event = wire.Buffer(slices.Clone(content.Event)).Bytes(entry).Bool(false)
	}
	return content
}

// FindOriginal is the inverse of MarkAsCopy.
func FindOriginal(content message.Content) (_ Original, isCopy bool) {
	for reader := wire.NewReader(content.Event); reader.More(); {
		entry := wire.NewReader(reader.Bytes())
		if reader.Bool() {
			reader.Bytes()
		}
		if entry.Byte() == originalVersion {
			original := Original{ReadID(entry), time.UnixMilli(entry.Int()).UTC()}
			return original, entry.Err() == nil && original.SentAt.Year() >= 0 && original.SentAt.Year() <= 9999
		}
	}
	return Original{}, false
}
