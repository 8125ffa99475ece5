package launcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vuhara/swarmnet/internal/net/radio/udp"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// airState holds this host's air processes of the Wi-Fi model, one for each of its channels.
type airState struct {
	airProcesses []*airProcess
	// airSocket tells them of the nodes that have died. It is nil without the Wi-Fi model.
	airSocket *udp.Socket
}

type airProcess struct {
	subprocess
	name string
	// result is set before hasExited is closed. It stays nil if the process failed.
	result    *process.AirResult
	hasExited chan struct{}
}

// startAir starts this host's air processes. They end after the nodes' processes.
func (l *launcher) startAir() (err error) {
	if !l.Scenario.HasWiFi() {
		return nil
	}
	if l.Cluster.isMultiHost() && slices.ContainsFunc(l.events, l.isPrivateLinkFault) {
		return errors.New("with radio.wifi and --hosts, an isolate event cannot select its drones by holding_jobs, because the host of the air would not know them")
	}
	l.airSocket, err = udp.Listen(netip.AddrPortFrom(netip.MustParseAddr(l.record.Address), 0))
	if err != nil {
		return err
	}
	l.closers = append(l.closers, l.airSocket.Close, l.stopAir)
	for index, tuned := range l.Scenario.GetWiFiProfile() {
		if l.Cluster.getAirHost(index) != l.Cluster.Index {
			continue
		}
		air, spec := &airProcess{name: fmt.Sprint("air", tuned.Numbers[0]), hasExited: make(chan struct{})}, l.spec
		output, err := l.startSubprocess(&air.subprocess, air.name)
		if err != nil {
			return err
		}
		l.airProcesses = append(l.airProcesses, air)
		go func() {
			defer close(air.hasExited)
			_ = json.NewDecoder(output).Decode(&air.result)
			_ = air.command.Wait() // a process that failed has written no result
		}()
		spec.AirChannel = &index
		air.sendValue(spec)
	}
	return nil
}

func (l *launcher) isPrivateLinkFault(event scenario.Event) bool {
	return channel.IsLinkFault(event.Kind) && (event.Drone.HoldingJobs > 0 || event.Drone.Label != "" && slices.ContainsFunc(l.events, func(other scenario.Event) bool {
		return other.Label == event.Drone.Label && other.Drone.HoldingJobs > 0
	}))
}

// turnOffRadios makes the exit of a process a power loss of its radios.
func (l *launcher) turnOffRadios(c *child) {
	if l.airSocket == nil {
		return
	}
	if err := emulator.TurnOffRadios(l.airSocket, l.spec.AirAddresses, c.GetNodes(), l.getTraceTime()); err != nil {
		l.addError("turn off the radios of %s: %v", c.GetName(), err)
	}
}

// stopAir ends the air processes and records their figures.
func (l *launcher) stopAir() error {
	for _, air := range l.airProcesses {
		_ = air.input.Close()
		<-air.hasExited
		l.record.CPUSeconds += air.getCPUSeconds()
		if air.result == nil {
			l.addError("process %s failed: %s", air.name, readFailure(l.getLogFile(air.name)))
			continue
		}
		l.record.Air = append(l.record.Air, air.result.Statistics)
		if air.result.DropCount > 0 {
			l.addWarning("the host was too slow: the socket of process %s dropped %d datagrams", air.name, air.result.DropCount)
		}
	}
	return nil
}
