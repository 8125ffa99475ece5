package launcher

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	maxHandheldsPerProcess = 50
	// A run without a base port takes blocks of ports below the ephemeral range. The launcher keeps the
	// first port of each block bound, which reserves the block while one of its processes is down.
	firstAutomaticPort, endAutomaticPort = 20480, 32768
	portsPerBlock                        = 64
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// listProcesses returns one assignment for each drone, and one for each 50 handhelds of a group. A group
// that sends more than twice the average gets proportionally fewer per process, because one event loop does
// the work of all its handhelds.
func listProcesses(s *scenario.Scenario) (assignments []process.Assignment) {
	for index := range s.GetDroneCount() {
		assignments = append(assignments, process.Assignment{First: mesh.DroneID(index), Count: 1})
	}
	meanWeight := 0.0
	for _, group := range s.Handhelds {
		meanWeight += group.MessageWeight * float64(group.Count) / float64(s.GetHandheldCount())
	}
	first := mesh.HandheldID(0)
	for _, group := range s.Handhelds {
		perProcess := maxHandheldsPerProcess
		if group.MessageWeight > 2*meanWeight {
			perProcess = max(1, int(maxHandheldsPerProcess*meanWeight/group.MessageWeight))
		}
		for remaining := group.Count; remaining > 0; remaining -= perProcess {
			count := min(remaining, perProcess)
			assignments = append(assignments, process.Assignment{First: first, Count: count})
			first += mesh.NodeID(count)
		}
	}
	return assignments
}

// placeProcesses gives every process of the run its address, and creates this host's children.
func (l *launcher) placeProcesses(ctx context.Context) (err error) {
	assignments := listProcesses(l.Scenario)
	hostIndexes := make([]int, len(assignments))
	portCount := len(assignments) + len(l.Scenario.GetWiFiProfile())
	var ports []uint16
	addresses := []netip.Addr{loopback}
	if len(l.Cluster.Hosts) > 0 {
		hostIndexes = l.Cluster.assignHosts(l.Scenario.GetDroneCount(), len(assignments))
		addresses, err = l.Cluster.resolveHosts(ctx)
		if err != nil {
			return err
		}
	}
	if basePort := l.Cluster.getBasePort(); basePort == 0 {
		ports, err = l.reservePorts(portCount)
	} else {
		ports, err = listPorts(basePort, portCount)
		if l.Cluster.isMultiHost() {
			l.clockAddress = netip.AddrPortFrom(addresses[0], basePort)
		}
	}
	if err != nil {
		return err
	}
	for index := range assignments {
		assignments[index].Address = netip.AddrPortFrom(addresses[hostIndexes[index]], ports[index])
		if assignments[index].First.IsDrone() {
			l.droneHosts = append(l.droneHosts, hostIndexes[index])
		}
		if hostIndexes[index] == l.Cluster.Index {
			l.children = append(l.children, &child{Assignment: assignments[index]})
			if assignments[index].First.IsDrone() {
				l.record.Drones = append(l.record.Drones, assignments[index].First)
			}
		}
	}
	for index, port := range ports[len(assignments):portCount] {
		l.spec.AirAddresses = append(l.spec.AirAddresses, netip.AddrPortFrom(addresses[l.Cluster.getAirHost(index)], port))
	}
	l.spec.Assignments, l.record.Address = assignments, addresses[l.Cluster.Index].String()
	if l.Cluster.isMultiHost() && l.Cluster.Index == 0 {
		return l.serveClock()
	}
	return nil
}

// listPorts returns the count ports after basePort. They are distinct across hosts, so that two
// entries of the host list may name one machine.
func listPorts(basePort uint16, count int) (ports []uint16, err error) {
	if int(basePort)+count > 65535 {
		return nil, fmt.Errorf("--base-port %d leaves fewer than the %d ports that the processes need", basePort, count)
	}
	for index := range count {
		ports = append(ports, basePort+1+uint16(index))
	}
	return ports, nil
}

// reservePorts returns at least count free loopback ports that no other run will take.
func (l *launcher) reservePorts(count int) (ports []uint16, err error) {
	bindPort := func(port int) (*net.UDPConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, uint16(port))))
	}
	for block := firstAutomaticPort; block < endAutomaticPort && len(ports) < count; block += portsPerBlock {
		var reservation *net.UDPConn
		reservation, err = bindPort(block)
		if err != nil {
			continue
		}
		l.closers = append(l.closers, reservation.Close)
		for port := block + 1; port < block+portsPerBlock; port++ {
			if probe, err := bindPort(port); err == nil && probe.Close() == nil {
				ports = append(ports, uint16(port))
			}
		}
	}
	if len(ports) < count {
		return nil, errors.Join(fmt.Errorf("found %d free UDP ports from %d to %d, and need %d", len(ports), firstAutomaticPort, endAutomaticPort, count), err)
	}
	return ports, nil
}
