package link

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// bandShift is the position in an address of the index of the node's radio.
const bandShift = 32

// multibandPort is a node's bandCount radios in one role. Each reaches the other nodes' radios of the same index.
type multibandPort struct {
	node      *testNode
	bandCount int
	isDropped func(source mesh.NodeID, band int, isBroadcast bool) bool
}

func (p multibandPort) Send(destination radio.Address, data []byte, _ radio.Marking) {
	isBroadcast := destination >= radio.BroadcastAccess
	for band := range p.bandCount {
		prefix := radio.Address(band) << bandShift
		for _, receiver := range p.node.fixture.nodes {
			if receiver != p.node && (isBroadcast || destination == prefix|radio.Address(receiver.self)) && !p.isDropped(p.node.self, band, isBroadcast) {
				receiver.injectPackets(radio.Packet{Source: prefix | radio.Address(p.node.self), Data: bytes.Clone(data)})
			}
		}
	}
}

func (multibandPort) Poll(func(radio.Packet)) {}

// transmitterFault makes all radios of node but intactBand lose what they send.
type transmitterFault struct {
	node                            mesh.NodeID
	bandCount, intactBand           int
	sparesBroadcasts, precedesStart bool
}

func TestLinkUsesTheOnlyRadioThatWorksInBothDirections(t *testing.T) {
	for _, bandCount := range []int{2, 3} {
		for variant := range 8 * bandCount {
			fault := transmitterFault{[]mesh.NodeID{d(0), h(0)}[variant&1], bandCount, variant / 8, variant&2 != 0, variant&4 != 0}
			for _, pair := range [][2]mesh.NodeID{{h(0), d(0)}, {d(0), h(0)}} {
				for _, hasSurvey := range []bool{false, true} {
					t.Run(fmt.Sprintf("%+v from %s survey %v", fault, pair[0], hasSurvey), func(t *testing.T) {
						f := newFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1, hasSurvey: hasSurvey})
						f.checkDeliveryDespite(fault, f.getNode(pair[0]), f.getNode(pair[1]))
					})
				}
			}
		}
	}
}

func (f *fixture) checkDeliveryDespite(fault transmitterFault, sender, receiver *testNode) {
	isActive := fault.precedesStart
	for _, n := range f.nodes {
		n.port = multibandPort{n, fault.bandCount, func(source mesh.NodeID, band int, isBroadcast bool) bool {
			return isActive && source == fault.node && band != fault.intactBand && (!isBroadcast || !fault.sparesBroadcasts)
		}}
	}
	f.runUntil(5*time.Second, f.isConnected)
	f.run(3 * time.Second)
	isActive = true
	isQueued := false
	f.runUntil(2*time.Second, func() bool {
		if !isQueued || len(sender.undelivered) > 0 {
			sender.undelivered, isQueued = nil, sender.sendTo(receiver.self, mesh.ClassUrgent, []byte("mayday"))
		}
		return len(receiver.received) > 0
	})
	f.run(3 * time.Second)
	clear(f.counters)
	f.measureUpload(sender.self, receiver.self, imageBytes)
	f.measureUpload(receiver.self, sender.self, imageBytes)
	require.Zero(f, f.counters["link_breaks"])
}

func TestKnownIssueOneWayRadiosGiveNoLink(t *testing.T) {
	knownissue.Expect(t, "a device whose one radio only sends and whose other radio only receives has no link")
	f := newFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1})
	for band, n := range f.nodes {
		n.port = multibandPort{n, 2, func(_ mesh.NodeID, usedBand int, _ bool) bool { return usedBand != band }}
	}
	f.runUntil(30*time.Second, f.isConnected)
	require.True(t, f.getNode(h(0)).sendTo(d(0), mesh.ClassUrgent, []byte("mayday")))
	f.runUntil(2*time.Second, func() bool { return len(f.getNode(d(0)).received) > 0 })
}
