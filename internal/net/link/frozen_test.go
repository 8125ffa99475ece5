package link

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// frozenNode is a Layer whose keys and session index are constant, with its radio and its Handler.
type frozenNode struct {
	*Layer
	Handler
	incoming, outgoing [][]byte
	events             []string
}

func newFrozenNode(t *testing.T, scheduler *virtual.Scheduler, self mesh.Peer, hasFastAES bool) *frozenNode {
	n, source := &frozenNode{}, frozen.ConstantSource(self.Incarnation)
	environment := virtual.NewProcess(scheduler, nil, 1).NewEnvironment(self.ID, mesh.Counters{})
	environment.Self, environment.Entropy, environment.Random = self, source, rand.New(source)
	layer, err := New(Config{Environment: environment, Keyring: frozen.NewKeyring(t, self.ID), Radio: (*frozenRadio)(n)})
	require.NoError(t, err)
	n.Layer, layer.handshaker.hasFastAES = layer, hasFastAES
	layer.SetHandler(n)
	layer.SetBroadcastHandler(func(kind Interface, data []byte, _ float64) bool {
		n.addEvent("broadcast %d: %s", kind, data)
		return true
	})
	return n
}

type frozenRadio frozenNode

func (r *frozenRadio) Send(_ radio.Address, data []byte, _ radio.Marking) {
	r.outgoing = append(r.outgoing, slices.Clone(data))
}

func (r *frozenRadio) Poll(receive func(radio.Packet)) {
	for _, data := range r.incoming {
		receive(radio.Packet{Source: 1, Data: slices.Clone(data)})
	}
	r.incoming = nil
}

func (n *frozenNode) addEvent(format string, arguments ...any) {
	if event := fmt.Sprintf(format, arguments...); !slices.Contains(n.events, event) {
		n.events = append(n.events, event)
	}
}

func (n *frozenNode) AppendBeacon(buffer []byte, _ Interface) []byte {
	return fmt.Append(buffer, "after ", n.now.Truncate(time.Second))
}
func (n *frozenNode) HandleBeacon(_ *Neighbor, payload []byte) { n.addEvent("beacon: %s", payload) }
func (n *frozenNode) HandleLinkUp(up *Neighbor)                { n.addEvent("link to %v", up.Peer) }
func (n *frozenNode) HandleDatagram(_ *Neighbor, class mesh.Class, data []byte) {
	n.addEvent("class %d: %s", class, data)
}

var frozenFragmented, frozenSplit = bytes.Repeat([]byte("fragments "), 150), bytes.Repeat([]byte("pieces "), 100)

// recordConversation returns the packets of a handheld that sends every kind of datagram to a drone.
func recordConversation(t *testing.T, hasFastAES bool) (recording wire.Buffer) {
	scheduler := &virtual.Scheduler{}
	handheld, drone := newFrozenNode(t, scheduler, frozen.Handheld, hasFastAES), newFrozenNode(t, scheduler, frozen.Drone, hasFastAES)
	runFor := func(duration time.Duration) {
		for range duration / mesh.TickInterval {
			scheduler.Advance(mesh.TickInterval)
			for _, n := range []*frozenNode{handheld, drone} {
				n.Receive()
				n.Transmit()
			}
			for _, packet := range handheld.outgoing {
				recording = recording.Bytes(packet)
			}
			drone.incoming, handheld.incoming, handheld.outgoing, drone.outgoing = handheld.outgoing, drone.outgoing, nil, nil
		}
	}
	runFor(500 * time.Millisecond)
	to := handheld.GetNeighbor(frozen.Drone.ID)
	for class := range mesh.ClassCount {
		handheld.Send(to, class, []byte("data"), nil)
	}
	drone.Send(drone.GetNeighbor(frozen.Handheld.ID), mesh.ClassUrgent, []byte("causes an acknowledgement"), nil)
	handheld.Send(to, mesh.ClassMessage, frozenFragmented, nil)
	runFor(600 * time.Millisecond)
	handheld.SendOverhearable(to, []byte("overhearable"), nil)
	handheld.Broadcast(InterfaceAccess, []byte("wave"))
	runFor(100 * time.Millisecond)
	to.isSplitting, to.sentCount = true, 1
	handheld.Send(to, mesh.ClassUrgent, frozenSplit, nil)
	runFor(700 * time.Millisecond)
	return recording
}

// A drone of today answers the recorded handshake with the recorded bytes, and reads all that followed it.
func TestFrozenConversation(t *testing.T) {
	for name, hasFastAES := range map[string]bool{"AES": true, "ChaCha20": false} {
		scheduler := &virtual.Scheduler{}
		drone := newFrozenNode(t, scheduler, frozen.Drone, hasFastAES)
		packetTypes := map[byte]bool{}
		recording := frozen.LoadBytes(t, "packets with "+name, func() []byte { return recordConversation(t, hasFastAES) })
		for reader := wire.NewReader(recording); reader.More(); {
			packet := reader.Bytes()
			drone.incoming, packetTypes[packet[0]] = [][]byte{packet}, true
			scheduler.Advance(mesh.TickInterval)
			drone.Receive()
		}
		require.Equal(t, map[byte]bool{0x70: true, 0x72: true, 0x73: true, 0x78: true, 0x7a: true, 0x7b: true}, packetTypes)
		expected := []string{
			fmt.Sprintf("link to %v", frozen.Handheld), "beacon: after 0s", "beacon: after 1s", "broadcast 1: wave",
			"class 2: " + string(frozenFragmented), "class 3: overhearable", "class 1: " + string(frozenSplit),
		}
		for class := range 7 {
			expected = append(expected, fmt.Sprintf("class %d: data", class))
		}
		require.ElementsMatch(t, expected, drone.events, frozen.Advice)
		require.Zero(t, drone.environment.Counters["link_rejected_packets"], frozen.Advice)
		response := slices.IndexFunc(drone.outgoing, func(packet []byte) bool { return packet[0] == packetResponse })
		frozen.CheckBytes(t, "response with "+name, drone.outgoing[response])
	}
}

func TestFrozenAcknowledgement(t *testing.T) {
	r := receiver{echo: 0x0102}
	for _, sequence := range []uint16{0, 1, 4, 5, 6, 300} {
		r.acceptSequence(sequence)
	}
	frozen.CheckBytes(t, "acknowledgement", r.appendAck(nil, 20*time.Millisecond, 1e6, 7*time.Millisecond))
	frozen.CheckBytes(t, "late acknowledgement", r.appendAck(nil, time.Second, 1e9, time.Second))
	frozen.CheckBytes(t, "acknowledgement delays", []byte{encodeAckDelay(30 * time.Millisecond), encodeAckDelay(500 * time.Millisecond)})
}
