package message

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
)

// fillDisk leaves the disk of a handheld without free space.
func (s *swarm) fillDisk(index int) {
	handheld := s.handhelds[index]
	handheld.Disk.LimitBytes = handheld.Disk.GetSizeBytes()
	s.Run(2 * time.Second)
	for count := 0; handheld.Store.GetUnusedBytes() > 0; count++ {
		handheld.Store.Write(nil, store.Operation{Key: fmt.Sprint("filler/", count), Value: make([]byte, 1000)})
		s.Run(10 * time.Millisecond)
	}
}

func buildKeyedRequest(key string) Request {
	request := buildRequest("text", 1)
	request.IdempotencyKey = key
	return request
}

func TestRefusedMessagesDoNotResetTheSequence(t *testing.T) {
	for _, retainedCount := range []int{0, 10} {
		s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.tuning.SentRetentionMessages = retainedCount })
		var last ID
		for number := range 5 {
			last = s.sendRequest(0, buildKeyedRequest(fmt.Sprint(number)))
		}
		s.waitUntilIdle()
		s.fillDisk(0)
		for range 2 * minSentCount {
			s.waitForState(s.sendText(0, strings.Repeat("x", 40_000), 1), Rejected)
		}
		s.Run(3 * time.Second)
		s.handhelds[0].Disk.LimitBytes = 0
		s.restartHandheld(0, nil)
		require.Greater(t, s.sendText(0, "text", 1).Sequence, last.Sequence)
		require.Equal(t, last, s.sendRequest(0, buildKeyedRequest("4")))
	}
}

func TestKeyOfAReusedSequenceNumberReturnsNoOtherMessage(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	id := s.sendRequest(0, buildKeyedRequest("new"))
	s.handhelds[0].Store.Write(nil, store.Operation{Key: idempotencyPrefix + "old", Value: beginRecord().Uint(id.Sequence), Archive: true})
	_, err := s.handhelds[0].Send(buildKeyedRequest("old"))
	require.ErrorIs(t, err, ErrKeyConflict)
}

// newFullReserveSwarm fills the disk of handheld 1, and its reserve with the urgent texts of handheld 0.
func newFullReserveSwarm(t *testing.T) *swarm {
	s := newSwarm(t, 1, 2, 3)
	s.fillDisk(1)
	for isDelivered, count := true, 0; isDelivered; count++ {
		require.Less(t, count, 1000, "the reserve does not fill")
		id := s.sendUrgentText(0, 1)
		isDelivered = s.RunUntil(10*time.Second, func() bool { return s.getStatus(id).State == Delivered })
	}
	return s
}

func (s *swarm) sendUrgentText(sender, recipient int) ID {
	request := buildRequest(strings.Repeat("x", 2<<10), recipient)
	request.Urgent = true
	return s.sendRequest(sender, request)
}

func sendMaydayAfterUrgentTexts(t *testing.T, sender, recipient int) {
	s, request := newFullReserveSwarm(t), buildRepeatedMayday(recipient)
	request.Body = make([]byte, 4<<10)
	s.waitForState(s.sendRequest(sender, request), Delivered)
}

func TestUrgentTextsOfOthersLeaveAFullDiskSpaceForItsOwnMayday(t *testing.T) {
	sendMaydayAfterUrgentTexts(t, 1, 2)
}

func TestUrgentTextsLeaveAFullDiskSpaceForAnIncomingMayday(t *testing.T) {
	sendMaydayAfterUrgentTexts(t, 2, 1)
}

func TestFullDisksTakeAMaydayOf4KiB(t *testing.T) {
	for _, recipients := range [][]int{{1}, nil} {
		s := newSwarm(t, 1, 2, 2)
		s.fillDisk(0)
		s.fillDisk(1)
		request := buildRequest(strings.Repeat("x", 4<<10), recipients...)
		request.Urgent, request.ContentType, request.SenderPhone = true, strings.Repeat("t", MaxContentTypeBytes), "Anna"
		s.waitForState(s.sendRequest(0, request), Delivered)
	}
}

func TestOwnUrgentTextsLeaveAFullDiskSpaceForMaydays(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.fillDisk(1)
	var textCount int
	for ; textCount < 1000; textCount++ {
		id := s.sendUrgentText(1, 0)
		if !s.RunUntil(10*time.Second, func() bool { return s.getStatus(id).State == Delivered }) {
			break
		}
	}
	require.Positive(t, textCount)
	require.Less(t, textCount, 1000, "the reserve never filled")
	for _, pair := range [][2]int{{2, 1}, {1, 2}} {
		request := buildRepeatedMayday(pair[1])
		request.Body = make([]byte, 4<<10)
		s.waitForState(s.sendRequest(pair[0], request), Delivered)
	}
}
