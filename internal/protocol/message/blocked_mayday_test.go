package message

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// storeMaydayBehindAPartition stores a text on the unreachable drones 0 and 1, and then another text and a mayday on drones 2 and 3.
func storeMaydayBehindAPartition(t *testing.T, recipientIndices ...int) (s *swarm, first, mayday ID) {
	s = newSwarm(t, 1, 4, 2)
	_, ids := s.storeOutOfReach(1)
	s.Connect(mesh.DroneID(2), mesh.DroneID(3))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
	s.sendText(0, "1", 1)
	return s, ids[0], s.waitForState(s.sendRequest(0, buildRepeatedMayday(recipientIndices...)), Stored).ID
}

func TestRecipientRepeatsAMaydayWhoseSenderHasLostItsContent(t *testing.T) {
	s, first, mayday := storeMaydayBehindAPartition(t, 1)
	for _, id := range []ID{first, mayday} {
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, id.Sequence), Delete: true})
	}
	s.restartWithoutRecords()
	s.connectThroughOtherDrones()
	require.Equal(t, []string{"repeat of " + mayday.String()}, s.readBodies(1))
}

func TestRecipientRepeatsABlockedMaydayOnceAndSkipsNoMessage(t *testing.T) {
	for _, recipientIndices := range [][]int{{1}, nil} {
		s, _, mayday := storeMaydayBehindAPartition(t, recipientIndices...)
		s.handhelds[0].Crash()
		s.Run(time.Minute)
		s.connectThroughOtherDrones()
		s.restartHandheld(1, nil)
		s.Run(time.Minute)
		require.Equal(t, []string{"repeat of " + mayday.String(), "1 (early)", "mayday (early)"}, s.readBodies(1))
		require.True(t, s.handhelds[1].ReadInbox(0, 1)[0].IsRepeat)
		s.ConnectAll()
		s.waitUntilIdle()
		require.Equal(t, []string{"repeat of " + mayday.String(), "1 (early)", "mayday (early)", "0", "1", "mayday"}, s.readBodies(1))
	}
}

func TestRepeatsOfTheRecipientAndTheSenderMakeOneEntry(t *testing.T) {
	s, first, mayday := storeMaydayBehindAPartition(t, 1)
	s.Isolate(mesh.HandheldID(0))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.restartWithoutContent(first) // the sender now repeats the mayday too
	require.Equal(t, "repeat of "+mayday.String(), s.readBodies(1)[0])
	s.restartHandheld(1, nil)
	s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
	s.Run(10 * time.Second)
	require.True(t, s.listSent(0)[0].IsRepeat)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"repeat of " + mayday.String(), "1 (early)", "mayday (early)", "0", "1", "mayday"}, s.readBodies(1))
}

func TestRestartAfterManyEntriesCausesNoSecondRepeat(t *testing.T) {
	s, first, mayday := storeMaydayBehindAPartition(t, 1)
	s.Isolate(mesh.HandheldID(0))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.restartWithoutContent(first) // the sender now repeats the mayday too
	repeatBody := "repeat of " + mayday.String()
	require.Equal(t, repeatBody, s.readBodies(1)[0])
	for range recentDeliveryCount {
		s.sendText(1, "local", 1)
	}
	s.Run(5 * time.Second)
	s.restartHandheld(1, nil)
	s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
	s.Run(10 * time.Second)
	s.ConnectAll()
	s.waitUntilIdle()
	bodies := s.readBodies(1)
	require.Contains(t, bodies, "mayday")
	require.NotContains(t, bodies[1:], repeatBody)
}

func TestFullDiskRepeatsAMaydayBehindUrgentTextsThatDoNotFit(t *testing.T) {
	for _, textCount := range []int{0, 2 * urgentPushRank} {
		s := newFullReserveSwarm(t)
		for range textCount {
			s.sendUrgentText(0, 1)
		}
		entryCount, mayday := len(s.readBodies(1)), s.sendRequest(0, buildRepeatedMayday(1))
		s.Run(6 * time.Second)
		require.Equal(t, []string{"repeat of " + mayday.String()}, s.readBodies(1)[entryCount:], "textCount %d", textCount)
		s.handhelds[1].Disk.LimitBytes = 0
		s.waitForState(mayday, Delivered)
		require.Len(t, s.readBodies(1), int(mayday.Sequence)+1)
	}
}

func TestMaydayIsNotRefusedTogetherWithAnUrgentText(t *testing.T) {
	s := newFullReserveSwarm(t)
	s.Isolate(mesh.HandheldID(1))
	for index, body := range [][]byte{make([]byte, 4<<10), []byte("mayday")} {
		id := ID{mesh.Peer{ID: mesh.HandheldID(2), Incarnation: mesh.Incarnation(index)}, 1}
		s.handhelds[1].receiver.appendArrival(&arrival{
			summary: summary{id: id, isUrgent: true, isMayday: index == 1}, delivery: Delivery{ID: id, Content: Content{Body: body}},
		})
	}
	s.Run(time.Second)
	require.True(t, slices.Contains(s.readBodies(1), "mayday"))
}

func TestEnvelopeWithAnAlteredMaydayFlagIsMalformed(t *testing.T) {
	for _, recipientIndices := range [][]int{{1}, {1, 2}, nil} {
		s := newSwarm(t, 1, 2, 3)
		s.Isolate(mesh.HandheldID(1))
		sender := s.handhelds[0].sender
		altered := *sender.getEnvelope(sender.findOpen(s.waitForState(s.sendText(0, "text", recipientIndices...), Stored).ID))
		altered.isMayday = true
		require.Error(t, s.handhelds[1].receiver.takeEnvelope(replyTarget{id: mesh.DroneID(0)}, &altered, offer{}, false))
	}
}

func TestRecipientRepeatsABlockedMaydayFromEitherOfItsDrones(t *testing.T) {
	for _, recipientIndices := range [][]int{{1}, nil} {
		for _, reachedIndex := range []int{2, 3} {
			s, _, mayday := storeMaydayBehindAPartition(t, recipientIndices...)
			s.handhelds[0].Crash()
			s.Isolate(mesh.DroneID(5 - reachedIndex))
			s.Connect(mesh.DroneID(reachedIndex), mesh.HandheldID(1))
			s.Run(blockedTimeout - time.Second)
			require.Equal(t, []string{"repeat of " + mayday.String()}, s.readBodies(1), "drone %d", reachedIndex)
		}
	}
}

// The recipient learns of the maydays in the order of droneIndexes. A program that reads only the inbox takes the last entry that is not superseded.
func TestRepeatOfAnEarlierMaydayAfterThatOfALaterOneIsSuperseded(t *testing.T) {
	for _, droneIndexes := range [][]int{{4, 2}, {2, 4}} {
		for restartCount := range 2 {
			s, sender, recipient := newSwarm(t, 1, 6, 2), mesh.HandheldID(0), mesh.HandheldID(1)
			for index := range s.drones {
				s.Isolate(mesh.DroneID(index))
			}
			var ids []ID
			for index, request := range []Request{buildRequest("text", 1), buildRepeatedMayday(1), buildRepeatedMayday(1)} {
				s.Isolate(sender)
				s.Connect(sender, mesh.DroneID(2*index))
				s.Connect(mesh.DroneID(2*index), mesh.DroneID(2*index+1))
				request.IdempotencyKey = ""
				ids = append(ids, s.waitForState(s.sendRequest(0, request), Stored).ID)
			}
			s.handhelds[0].Crash()
			var expected, actual [][]any
			for _, index := range droneIndexes {
				for range restartCount {
					s.restartHandheld(1, nil)
				}
				s.Connect(recipient, mesh.DroneID(index))
				s.Run(12 * time.Second)
				expected = append(expected, []any{"repeat of " + ids[index/2].String(), index < droneIndexes[0]})
			}
			for _, entry := range s.handhelds[1].ReadInbox(0, 10) {
				actual = append(actual, []any{string(entry.Body), entry.IsSuperseded})
			}
			require.Equal(t, expected, actual, "restartCount %d", restartCount)
		}
	}
}
