package allhands

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The entries stay open, because one of their recipients never starts.
func TestNewEntriesEnterAnotherPartitionAtOnceBehindAnyBacklog(t *testing.T) {
	for seed := range uint64(4) {
		s, random := newLine(t, 4, 4, 0), rand.New(rand.NewPCG(seed, 623))
		publishEntries := func(count int) (ids []ID) {
			for range count {
				ids = append(ids, s.publishEntry(0, Priority(random.IntN(int(priorityCount))), 10, true).ID)
			}
			s.waitUntil(time.Minute, "the entries are stored", s.handhelds[0].sent[ids[count-1]].isStored)
			s.Run(10 * time.Second)
			return ids
		}
		publishEntries(1000 + random.IntN(500))
		s.Disconnect(d(1), d(2))
		missing := publishEntries(3 + random.IntN(300))
		s.Isolate(h(0))
		s.Run(time.Second)
		s.Connect(h(0), d(3))
		s.Run(2 * time.Second)
		for _, id := range missing {
			require.True(t, s.handhelds[3].hasReceived(id), "seed %d: %s of priority %d", seed, id, s.handhelds[0].sent[id].Priority)
		}
	}
}
