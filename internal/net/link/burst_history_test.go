package link

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// queuedPort keeps each access category's packets in order, and lets the categories overtake each other.
type queuedPort struct {
	rolePort
	queues *[radio.CategoryCount][]func()
}

func (p queuedPort) Send(destination radio.Address, data []byte, marking radio.Marking) {
	data = bytes.Clone(data)
	p.queues[marking.Category] = append(p.queues[marking.Category], func() { p.rolePort.Send(destination, data, marking) })
}

func TestSharedLinkDeliversOrReturnsEveryDatagramInRandomHistories(t *testing.T) {
	for index := range uint64(40) {
		t.Run(fmt.Sprint(index), func(t *testing.T) { checkSharedLinkHistory(t, *seed*1000+index) })
	}
}

func checkSharedLinkHistory(t *testing.T, seed uint64) {
	f, air := newFixture(t, fixtureOptions{droneCount: 2, hasSurvey: true, hasNoHints: true, seed: seed}), &roleAir{signalDBm: -70}
	var queues [2][radio.CategoryCount][]func()
	var loss float64
	var pausedCategory radio.Category
	for index, n := range f.nodes {
		n.port, n.widthsMHz = queuedPort{rolePort{n, air}, &queues[index]}, [...]int{20, 80, 80}
		n.canReroute = func([]byte) bool { return f.random.IntN(2) == 0 }
	}
	run := func(duration time.Duration) {
		for end := f.now + duration; f.now < end; f.runTick() {
			for index := range 2 * radio.CategoryCount {
				q := &queues[index%2][index/2]
				for count := f.random.IntN(40); count > 0 && len(*q) > 0 && index/2 != pausedCategory; count, *q = count-1, (*q)[1:] {
					if f.random.Float64() >= loss {
						(*q)[0]()
					}
				}
			}
		}
	}
	resetFaults := func() {
		loss, pausedCategory, air.isThirdSilent, f.nodes[0].isPaused = 0, radio.CategoryCount, false, false
	}
	resetFaults()
	run(2 * time.Second)
	lengths := []int{4, 40, 700, PacketDatagramBytes, PacketDatagramBytes + 1, 9000, MaxDatagramBytes}
	var sent [][]byte
	for range 300 {
		switch f.random.IntN(26) {
		case 0:
			loss = []float64{0.05, 0.5, 1}[f.random.IntN(3)]
		case 1:
			pausedCategory = radio.Category(f.random.IntN(int(radio.CategoryCount)))
		case 2:
			air.isThirdSilent = true
		case 3:
			f.nodes[0].isPaused = true
		case 4:
			f.otherBusyShare, f.thirdBusyShare = f.random.Float64(), f.random.Float64()
		case 5, 6, 7:
			resetFaults()
		case 8:
			run(time.Duration(f.random.IntN(1500)) * millisecond)
		case 9, 10:
			index := f.random.IntN(2)
			if neighbor := f.nodes[index].GetNeighbor(d(1 - index)); neighbor != nil {
				neighbor.SetAccessPath(f.random.IntN(3) > 0)
			}
		default:
			source, class := f.random.IntN(2), mesh.Class(f.random.IntN(int(mesh.ClassCount)))
			for range 1 + f.random.IntN(2)*f.random.IntN(20) {
				if data := makeNumberedDatagram(len(sent), lengths[f.random.IntN(1+f.random.IntN(len(lengths)))]); f.getNode(d(source)).sendTo(d(1-source), class, data) {
					sent = append(sent, data)
				}
			}
		}
		run(time.Duration(f.random.IntN(40)) * millisecond)
	}
	resetFaults()
	run(15 * time.Second)

	receivedCounts, returnedCounts := make([]int, len(sent)), make([]int, len(sent))
	for index, n := range f.nodes {
		for _, datagram := range n.received {
			require.Equal(t, sent[readNumber(datagram.data)], datagram.data)
			receivedCounts[readNumber(datagram.data)]++
		}
		for _, datagram := range n.undelivered {
			require.Equal(t, sent[readNumber(datagram.data)], datagram.data)
			returnedCounts[readNumber(datagram.data)]++
		}
		neighbor := n.GetNeighbor(d(1 - index))
		require.NotNil(t, neighbor)
		require.Empty(t, neighbor.session.sender.window)
		require.False(t, neighbor.hasBacklog() || neighbor.IsStalled())
	}
	for number := range sent {
		received, returned := receivedCounts[number], returnedCounts[number]
		require.True(t, received+returned > 0 && received <= 1 && returned <= 1, "datagram %d: received %d times, returned %d times", number, received, returned)
	}
}
