package message

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// setPhoneReader makes the owner a reader of every entry, and "Ana" a reader or a former one.
func setPhoneReader(recipient *testHandheld, isPaired bool) {
	readers, formerReaders := []string{"", "Ana"}, []string(nil)
	if !isPaired {
		readers, formerReaders = readers[:1], readers[1:]
	}
	recipient.SetReaders(func(Delivery) []string { return readers })
	recipient.SetFormerReaders(func(Delivery) []string { return formerReaders })
}

func TestEntriesOfAFormerReaderNeverFillTheStore(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.CapacityBytes = 4 << 20
	s.restartHandheld(1, virtual.NewDisk())
	recipient := s.handhelds[1]
	setPhoneReader(recipient, false)
	recipient.ObserveInbox(func(delivery Delivery) { recipient.Acknowledge("", delivery.Cursor) })
	for range 300 {
		s.waitForState(s.sendText(0, strings.Repeat("x", 40_000), 1), Delivered)
	}
	require.Greater(t, recipient.Store.GetUnusedBytes(), s.CapacityBytes/16)
	require.Greater(t, len(s.readBodies(1)), 40)
	_, hasGap := recipient.ResolveCursor("Ana", 0)
	require.True(t, hasGap)
}

// The oracle: a read omits an entry only together with a gap, and has a gap only if it omits one.
func TestRandomPairingsSkipNoEntryWithoutAGap(t *testing.T) {
	gapCount, returnCount := 0, 0
	for seed := range uint64(12) {
		s := newSwarm(t, seed, 2, 2, func(s *swarm) { s.tuning = Tuning{InboxRetentionMessages: 3, InboxRetentionBytes: 800} })
		random, isPaired, sentCount := rand.New(rand.NewPCG(seed, 651)), true, 0
		var cursor uint64
		var entries []uint64 // the cursors after cursor that the inbox has ever had
		startRecipient := func() {
			setPhoneReader(s.handhelds[1], isPaired)
			s.handhelds[1].ObserveInbox(func(delivery Delivery) { entries = append(entries, delivery.Cursor) })
		}
		readAsPhone := func() {
			_, hasGap := s.handhelds[1].ResolveCursor("Ana", cursor)
			var actual []uint64
			for _, delivery := range s.handhelds[1].ReadInbox(cursor, 1000) {
				actual, cursor = append(actual, delivery.Cursor), delivery.Cursor
			}
			require.Equal(t, !slices.Equal(entries, actual), hasGap, "seed %d", seed)
			if entries = nil; hasGap {
				gapCount++
			} else if len(actual) > 3 {
				returnCount++
			}
			s.handhelds[1].Acknowledge("Ana", cursor)
		}
		startRecipient()
		for range 150 {
			switch choice := random.IntN(20); {
			case choice < 2:
				isPaired = !isPaired
				setPhoneReader(s.handhelds[1], isPaired)
			case choice == 2:
				s.Run(3 * time.Second)
				s.restartHandheld(1, nil)
				startRecipient()
			case choice < 8 && isPaired:
				readAsPhone()
			default:
				s.sendText(0, fmt.Sprint("text ", sentCount), 1)
				sentCount++
			}
			_, last := s.handhelds[1].GetInboxRange()
			s.handhelds[1].Acknowledge("", last)
			s.Run(200 * time.Millisecond)
		}
	}
	require.Positive(t, gapCount, "no seed exceeded the limit of the compacted entries")
	require.Positive(t, returnCount, "no seed kept more entries than the inbox's limit")
}
