package message

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// setEvent gives request an event of sizeBytes.
func setEvent(request *Request, sizeBytes int) {
	request.BuildEvent = func(_ ID, _ time.Time, maxBytes int) ([]byte, []store.Operation, error) {
		if sizeBytes > maxBytes {
			return nil, nil, NewOversizeError(sizeBytes - maxBytes)
		}
		return make([]byte, sizeBytes), nil, nil
	}
}

// Each request has the largest event that Send accepts. The last recipients are absent, so their slots stay.
func TestLargestAcceptedMessagesArrive(t *testing.T) {
	const handheldCount, presentCount = 200, 3
	for seed := range uint64(4) {
		s, random := newSwarm(t, seed, 2, handheldCount), rand.New(rand.NewPCG(seed, 625))
		for _, absent := range s.handhelds[1+presentCount:] {
			absent.Crash()
		}
		s.sendText(0, "direct", listIndices(1, 1+maxSealedSlots)...)
		s.restartHandheld(0, nil)
		s.sendText(0, "direct", listIndices(1, 1+maxSealedSlots)...)
		var ids []ID
		for _, recipientCount := range []int{0, 1, maxSealedSlots, maxSealedSlots + 1, handheldCount - 1, 1 + random.IntN(handheldCount-1)} {
			request := buildRequest("", listIndices(1, 1+recipientCount)...)
			if request.Body = make([]byte, random.IntN(MaxAllHandsBodyBytes)); random.IntN(2) == 0 {
				request.Urgent, request.BuildRepeatBody = true, func(original ID) []byte { return append(slices.Clone(request.Body), original.String()...) }
			}
			for range random.IntN(MaxRecipientPhones) {
				request.NamedPhones = append(request.NamedPhones, Phone{mesh.HandheldID(1), strings.Repeat("p", 32)})
			}
			setEvent(&request, mesh.MaxPayloadBytes)
			_, err := s.handhelds[0].Send(request)
			require.ErrorIs(t, err, ErrInvalidRequest)
			request.BuildEvent = func(_ ID, _ time.Time, maxBytes int) ([]byte, []store.Operation, error) {
				return make([]byte, maxBytes), nil, nil
			}
			ids = append(ids, s.sendRequest(0, request))
		}
		last := s.sendText(0, "last", 1)
		s.waitForState(last, Delivered)
		var listed []ID
		for _, delivery := range s.handhelds[1].ReadInbox(0, 100) {
			if require.Empty(t, delivery.Flag); len(delivery.Event) > 0 && !delivery.IsRepeat {
				listed = append(listed, delivery.ID)
			}
		}
		require.Equal(t, ids, listed, "seed %d", seed)
		s.waitUntil("the repeats and their originals are stored", func() bool {
			return !slices.ContainsFunc(s.listSent(0), func(status Status) bool { return status.State != Stored && status.State != Delivered })
		})
	}
}

func TestMaydayOmitsTheSlotsThatDoNotFit(t *testing.T) {
	const handheldCount = 800
	s := newSwarm(t, 1, 2, handheldCount)
	for _, absent := range s.handhelds[2:] {
		absent.Crash()
	}
	s.sendText(0, "direct", listIndices(2, handheldCount)...)
	mayday := buildRepeatedMayday()
	setEvent(&mayday, maxVariableBytes-600)
	s.waitForState(s.sendRequest(0, mayday), Stored)
	s.waitUntil("the mayday has arrived", func() bool { return slices.Contains(s.readBodies(1), "mayday") })
}

func TestOversizedMessageOfAnEarlierReleaseIsRejectedAndBlocksNothing(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	sender := mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}
	for index, content := range []Content{{Body: []byte("oversized"), Event: bytes.Repeat([]byte{1}, mesh.MaxPayloadBytes)}, {Body: []byte("later")}} {
		record := appendRanges(appendID(beginRecord(), ID{sender, uint64(index + 1)}).Text(""), []mesh.NodeID{mesh.HandheldID(1)})
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(legacyRequestPrefix, uint64(index+1)), Value: appendContent(record, content, time.UnixMilli(1))})
	}
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	s.waitUntilIdle()
	s.restartHandheld(0, nil)
	status := s.getStatus(ID{sender, 1})
	require.Equal(t, Rejected, status.State)
	require.Contains(t, status.Detail, "exceeds a datagram")
	require.Equal(t, []string{"later"}, s.readBodies(1))
	require.Equal(t, []string{formatLossNotice(status.ID, mesh.HandheldID(1))}, s.readBodies(0))
}

// The message has no other recipient, so only the backlog holds it.
func TestOversizedMessageOfAnEarlierReleaseBlocksNoBacklog(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	sender, recipients := mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}, []mesh.NodeID{mesh.HandheldID(1)}
	for index, content := range []Content{{Body: []byte("earlier")}, {Body: []byte("oversized"), Event: make([]byte, mesh.MaxPayloadBytes)}, {Body: []byte("later")}} {
		m := &outgoing{progress: progress{id: ID{sender, uint64(index + 1)}, state: Delivered}, Request: Request{Content: content}, sentAt: time.UnixMilli(1)}
		m.starts.common = uint64(index)
		m.setRecipients(recipients, recipients)
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, m.id.Sequence), Value: m.encode(), Archive: true})
	}
	s.handhelds[0].Store.Write(nil, (&backlog{streamKey: streamKey{recipient: recipients[0]}, lastSequence: 3}).encode())
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	s.waitUntilIdle()
	s.restartHandheld(0, nil)
	status := s.getStatus(ID{sender, 2})
	require.Equal(t, []any{Rejected, true, recipients}, []any{status.State, status.IsUnsendable, status.Undelivered})
	require.Equal(t, []string{"earlier", "later"}, s.readBodies(1))
	require.Equal(t, []string{formatLossNotice(status.ID, recipients[0])}, s.readBodies(0))
}

func TestCameraCannotSendToAllHands(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	keyring, err := s.drones[0].keyring.NewCameraKeyring()
	require.NoError(t, err)
	node := s.AddNode(mesh.DroneID(0).GetCamera())
	store.StartRun(node.Environment, node.Store)
	camera, err := NewEndpoint(EndpointConfig{Environment: node.Environment, Network: floodingNetwork{node.Network, node.Environment.Self.ID, s}, Keyring: keyring, Store: node.Store})
	require.NoError(t, err)
	_, err = camera.Send(buildRepeatedMayday())
	require.ErrorIs(t, err, ErrInvalidRequest)
	require.Zero(t, camera.GetOpenCount())
	_, err = camera.Send(buildRepeatedMayday(1))
	require.NoError(t, err)
}
