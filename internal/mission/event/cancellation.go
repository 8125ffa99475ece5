package event

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// MatchCancellations returns, by the ID of each mayday of records that has ended, the first of records that cancels it.
// Its time is linear if few maydays stay open.
func MatchCancellations(records []*Record) map[message.ID]*Record {
	open, endedBy := map[mesh.Peer][]*Record{}, map[message.ID]*Record{}
	for _, record := range records {
		if record.Kind == KindMayday {
			open[record.ID.Sender] = append(open[record.ID.Sender], record)
		}
	}
	for _, maydays := range open {
		slices.SortFunc(maydays, func(a, b *Record) int { return cmp.Compare(a.ID.Sequence, b.ID.Sequence) })
	}
	for _, cancellation := range records {
		for index := 0; cancellation.Kind == KindCancellation && index < len(cancellation.Names); index++ {
			latest := cancellation.Names[index]
			maydays, end := open[latest.Sender], 0
			for end < len(maydays) && maydays[end].ID.Sequence <= latest.Sequence {
				end++
			}
			start := end // maydays[start:] stay open
			for _, mayday := range slices.Backward(maydays[:end]) {
				if cancellation.Cancels(&mayday.Event) {
					endedBy[mayday.ID] = cancellation
				} else {
					start--
					maydays[start] = mayday
				}
			}
			open[latest.Sender] = maydays[start:]
		}
	}
	return endedBy
}
