package message

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// span holds the sequence numbers above after, up to and including last.
//
// A sender numbers all its messages in one sequence, so a stream has only some of the numbers. Each message therefore states a span that
// ends with it and holds no other message of its stream. A union of such spans names exactly its messages, and is one span if none is missing.
type span struct{ after, last uint64 }

func (s span) contains(sequence uint64) bool { return s.after < sequence && sequence <= s.last }

// touches reports whether the union of both spans is a span.
func (s span) touches(other span) bool { return s.after <= other.last && other.after <= s.last }

func (s span) unite(other span) span { return span{min(s.after, other.after), max(s.last, other.last)} }

// spanSet holds ascending spans that do not touch.
type spanSet []span

// findIndex returns the index of the first span that does not end below sequence.
func (s spanSet) findIndex(sequence uint64) int {
	index, _ := slices.BinarySearchFunc(s, sequence, func(a span, sequence uint64) int { return cmp.Compare(a.last, sequence) })
	return index
}

// findSpan returns the span that contains sequence.
func (s spanSet) findSpan(sequence uint64) (_ span, isFound bool) {
	if index := s.findIndex(sequence); index < len(s) && s[index].contains(sequence) {
		return s[index], true
	}
	return span{}, false
}

func (s spanSet) contains(sequence uint64) bool {
	_, isFound := s.findSpan(sequence)
	return isFound
}

// addSpan returns the union, and may modify s.
func (s spanSet) addSpan(added span) spanSet {
	start := s.findIndex(added.after)
	end := start
	for ; end < len(s) && s[end].touches(added); end++ {
		added = added.unite(s[end])
	}
	return slices.Replace(s, start, end, added)
}

func (s spanSet) appendTo(buffer wire.Buffer) wire.Buffer {
	var end uint64
	for _, current := range s {
		buffer, end = buffer.Uint(current.after-end).Uint(current.last-current.after), current.last
	}
	return buffer
}

// readSpanSet reads to the end.
func readSpanSet(reader *wire.Reader) (s spanSet) {
	for end := uint64(0); reader.More(); {
		after := end + reader.Uint()
		end = after + reader.Uint()
		s = append(s, span{after, end})
	}
	return s
}

// maxSpanExceptions bounds spanStarts.exceptions, so that the record and the envelope of a message to a large team stay small.
const maxSpanExceptions = 32

// spanStarts holds span.after of one message for each of its recipients. A start above the stream's previous message is safe too,
// and only leaves the recipient's spanSet with one span more.
type spanStarts struct {
	common     uint64
	exceptions []spanStart // each above common
}

type spanStart struct {
	recipient mesh.NodeID
	after     uint64
}

func (s *spanStarts) getStart(recipient mesh.NodeID) uint64 {
	for _, exception := range s.exceptions {
		if exception.recipient == recipient {
			return exception.after
		}
	}
	return s.common
}

// appendTo encodes each start as its distance from sequence, which is that of the message.
func (s *spanStarts) appendTo(buffer wire.Buffer, sequence uint64) wire.Buffer {
	buffer = buffer.Uint(sequence - s.common).Size(len(s.exceptions))
	for _, exception := range s.exceptions {
		buffer = buffer.Node(exception.recipient).Uint(sequence - exception.after)
	}
	return buffer
}

func readSpanStarts(reader *wire.Reader, sequence uint64) spanStarts {
	s := spanStarts{common: readSpanStart(reader, sequence)}
	for range reader.Count(maxSpanExceptions) {
		s.exceptions = append(s.exceptions, spanStart{reader.Node(), readSpanStart(reader, sequence)})
	}
	return s
}

func readSpanStart(reader *wire.Reader, sequence uint64) uint64 {
	distance := reader.Uint()
	if distance == 0 || distance > sequence {
		reader.Fail()
	}
	return sequence - distance
}

// streamID names the messages of one ID.Sender to one recipient.
type streamID struct {
	sender    mesh.Peer
	recipient mesh.NodeID
}

// streamEnds holds the latest sequence number of each stream of this run. No stream outlasts its run, so no loss of
// records can make a span too wide.
type streamEnds map[streamID]uint64

// appendMessage returns the starts of the new message id, and makes it the end of its streams.
func (e streamEnds) appendMessage(id ID, recipients []mesh.NodeID) spanStarts {
	starts := make([]spanStart, len(recipients))
	for index, recipient := range recipients {
		stream := streamID{id.Sender, recipient}
		starts[index], e[stream] = spanStart{recipient, e[stream]}, id.Sequence
	}
	if len(starts) == 0 {
		return spanStarts{}
	}
	slices.SortStableFunc(starts, func(a, b spanStart) int { return cmp.Compare(b.after, a.after) })
	common := starts[min(maxSpanExceptions, len(starts)-1)].after
	return spanStarts{common, slices.Clone(starts[:slices.IndexFunc(starts, func(s spanStart) bool { return s.after == common })])}
}
