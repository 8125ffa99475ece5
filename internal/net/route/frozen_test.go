package route

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

const frozenTime = time.Minute

var frozenLocation = location{time: 400, cell: cell{-3, 700}, anchor: 200, epoch: 0x0102, hasPosition: true, isStandIn: true}

func TestFrozenEnvelopes(t *testing.T) {
	destination := mesh.HandheldID(2)
	opener := sealer{keyring: frozen.NewKeyring(t, destination)}
	for name, protocol := range map[string]mesh.Protocol{"sealed": mesh.ProtocolMessage, "delivery": mesh.ProtocolDelivery, "later format": 0x7f} {
		origin := sealer{self: frozen.Drone, keyring: frozen.NewKeyring(t, frozen.Drone.ID), sequence: 299}
		e, err := origin.sealEnvelope(destination, protocol, []byte("payload"))
		require.NoError(t, err)
		e.progress = progress{trace: []mesh.NodeID{2, 130, 7}, remaining: 300, detourCount: 2, visitCount: 1, blocked: blockedLinks{{3, 140}}}
		e.originLocation, e.destinationLocation = location{anchor: 2, isAbsent: true}, frozenLocation
		recorded := frozen.CheckBytes(t, name+" envelope", append(e.appendHeader(nil, frozenTime), e.body...))

		decoded, err := readEnvelope(recorded[1:], nil, frozenTime)
		require.NoError(t, err, frozen.Advice)
		payload, err := opener.openEnvelope(&decoded)
		require.NoError(t, err, frozen.Advice)
		require.Equal(t, []any{e.progress, protocol, destination, "payload"}, []any{decoded.progress, decoded.protocol, decoded.destination, string(payload)}, frozen.Advice)
	}
}

func TestFrozenRecords(t *testing.T) {
	frozen.CheckCodec(t, "location", frozenLocation,
		func(l location) wire.Buffer { return appendLocation(nil, l, frozenTime) },
		func(reader *wire.Reader) location { return readLocation(reader, frozenTime+locationTimeUnit) }) // a hop adds one unit of age
	fix := geo.Fix{Valid: true, Position: geo.Point{X: 1200, Y: -300}, Velocity: geo.Point{X: 10, Y: -4}}
	frozen.CheckCodec(t, "motion", predict.Motion{Fix: fix, Time: frozenTime, TurnIn: 5 * time.Second, NextVelocity: geo.Point{Y: 12}},
		func(motion predict.Motion) wire.Buffer { return appendMotion(nil, &motion) },
		func(reader *wire.Reader) predict.Motion { return readMotion(reader, frozenTime) })
	frozen.CheckCodec(t, "estimate", predict.Estimate{Index: 3, Value: 1.5, Weight: 20},
		func(estimate predict.Estimate) wire.Buffer { return appendEstimate(nil, estimate) }, readEstimate)
	frozen.CheckCodec(t, "registration progress", registrationProgress{remainingHopCount: 5, isUrgent: true},
		func(p registrationProgress) wire.Buffer { return p.appendTo(nil) }, readRegistrationProgress)
	frozen.CheckCodec(t, "link list", linkList{sequence: 300, isUrgent: true, position: geo.Point{X: 400, Y: -60}, links: []listedLink{{3, 40}, {200, 130}}},
		func(l linkList) wire.Buffer {
			l.encode(frozen.Drone.ID)
			return l.encoded
		},
		func(reader *wire.Reader) linkList {
			_, l := readLinkList(reader, nil)
			return l
		})
}

// Drones that disagree on a handheld's rendezvous drones do not find its record.
func TestFrozenRendezvousDrones(t *testing.T) {
	var r ring
	for index := range 150 {
		r.drones = append(r.drones, mesh.DroneID(index))
	}
	slices.SortFunc(r.drones, compareRingPositions)
	var assigned wire.Buffer
	for index := range 20 {
		for _, drone := range r.getReplicas(mesh.HandheldID(131 * index)) {
			assigned = assigned.Size(int(drone))
		}
	}
	frozen.CheckBytes(t, "rendezvous drones", assigned)
}

func TestFrozenWave(t *testing.T) {
	drone := newOfflineRouter(t, mesh.DroneID(0))
	drone.environment.Self.Incarnation, drone.isShared = frozen.Drone.Incarnation, true
	recorded := frozen.CheckBytes(t, "wave", drone.sealPacket(mesh.ProtocolAllHands, []byte("mayday"), false))
	handheld, received := newOfflineRouter(t, mesh.HandheldID(0)), ""
	handheld.Handle(mesh.ProtocolAllHands, func(_ mesh.Peer, payload []byte) { received = string(payload) })
	require.True(t, handheld.handleBroadcast(0, recorded, 0), frozen.Advice)
	require.Equal(t, "mayday", received, frozen.Advice)
}
