package peer

import (
	"context"
	"math"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/bench/tunnel"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
)

const (
	// The channels of the Wi-Fi model have the backplane's ports from firstChannelPort.
	firstChannelPort = firstBackplanePort - 100
	// A handheld compares the drones' distances every roamingInterval.
	roamingInterval = time.Second
	// pathLossSlopeDB is the loss between a drone and a handheld for each tenfold of their distance.
	pathLossSlopeDB = 22
)

// listChannelAddresses returns nil for a scenario without a Wi-Fi profile.
func (p *process) listChannelAddresses() (addresses []netip.AddrPort) {
	for index := range p.scenario.GetWiFiProfile() {
		addresses = append(addresses, netip.AddrPortFrom(p.Backplane, uint16(firstChannelPort+index)))
	}
	return addresses
}

// runChannels simulates the channels of the scenario's Wi-Fi profile until ctx ends.
func (p *process) runChannels(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range p.listChannelAddresses() {
		group.Go(func() error {
			air, err := emulator.NewAir(p.getEmulatorConfig(), index)
			if err != nil {
				return err
			}
			defer func() { _ = air.Close() }()
			for err == nil && ctx.Err() == nil {
				err = air.RunStep()
			}
			return err
		})
	}
	return group.Wait()
}

// openWiFiRadio must be called before the loop runs.
func (p *process) openWiFiRadio(id mesh.NodeID) *tunnel.WiFiRadio {
	opened, err := tunnel.NewWiFiRadio(id, p.emulator.GetRadio(id), p.AccessBackoffDB)
	p.failOnError(err)
	if id.IsHandheld() {
		p.followNearestDrone(id, opened, 0)
	}
	return opened
}

// followNearestDrone keeps a handheld on the channel of its nearest drone. It reads the trace, so the handheld
// needs no scan, which favors the peers. current is 0 at the start.
func (p *process) followNearestDrone(handheld mesh.NodeID, handheldRadio *tunnel.WiFiRadio, current mesh.NodeID) {
	now := p.getTraceTime()
	position, best, bestM := p.trace.GetPosition(handheld, now), current, math.Inf(1)
	for index := range p.trace.DroneCount {
		drone := mesh.DroneID(index)
		distanceM := p.trace.GetPosition(drone, now).Distance(position)
		if drone == current {
			distanceM /= math.Pow(10, p.RoamingHysteresisDB/pathLossSlopeDB)
		}
		if distanceM < bestM {
			best, bestM = drone, distanceM
		}
	}
	if best != current {
		p.failOnError(handheldRadio.TuneToDrone(best))
	}
	p.loop.After(roamingInterval, func() { p.followNearestDrone(handheld, handheldRadio, best) })
}
