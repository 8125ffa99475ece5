// Package emulator runs the radio models on a process's own UDP socket, in real time.
//
// The model of package channel needs no relay. The sending process queues a packet until it departs and sends it
// to the processes of its receivers, which charge their own budgets, decide loss and add the delay. In the model
// of package wifi, every packet passes through the process that runs the Air of its channel.
package emulator

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

const (
	// releaseLead is how early a packet leaves the process. It carries its departure time, so the
	// receiver still delivers it no earlier than the model says, and the wait for a tick is not paid twice.
	releaseLead = mesh.TickInterval
	// maxReleaseDelay is the lateness above which the sender accounts for a packet's lag and gives it
	// a new departure time. Only the sender knows whether it was paused.
	maxReleaseDelay = 100 * time.Millisecond
	// maxClockLead bounds the effect of a sender whose host clock is ahead.
	maxClockLead = 10 * time.Millisecond
)

// Config describes the emulator of one process.
type Config struct {
	Model *channel.Model
	// Nodes are the nodes of this process. The socket is bound to the address of the first.
	Nodes []mesh.NodeID
	// Locate returns the socket address of the process that runs a node, on any host.
	Locate func(mesh.NodeID) netip.AddrPort
	// Now returns the run time, on which all processes must agree.
	Now func() time.Duration
	// AirAddresses holds the socket address of the Air of each channel of the scenario's Wi-Fi profile.
	AirAddresses []netip.AddrPort
}

// Statistics describes one or more processes.
type Statistics struct {
	channel.Statistics
	// Lag is the time from when the model had a packet due to its delivery, except after SIGSTOP.
	Lag                LagHistogram `json:"lag"`
	SocketDrops        uint64       `json:"socket_drops"`
	MalformedDatagrams uint64       `json:"malformed_datagrams"`
}

// Merge adds other to s.
func (s *Statistics) Merge(other Statistics) {
	s.Statistics.Merge(other.Statistics)
	s.Lag.Merge(other.Lag)
	s.SocketDrops += other.SocketDrops
	s.MalformedDatagrams += other.MalformedDatagrams
}

// Emulator provides the radios of one process. In each tick, call Receive, tick the nodes, then call
// Transmit. It is not safe for concurrent use.
type Emulator struct {
	config      Config
	now         time.Duration
	socket      *udp.Socket
	shaper      *channel.Shaper
	hub         *wifi.Hub // nil without the Wi-Fi model
	ports       map[mesh.NodeID]channel.Endpoint
	portList    []channel.Endpoint
	lag         *lagMeter
	receiveTime time.Duration

	tuningTime time.Duration // of the next repetition

	batcher
	decoded        channel.Transmission
	malformedCount uint64
}

// New binds the process's socket.
func New(config Config) (*Emulator, error) {
	if len(config.Nodes) == 0 {
		return nil, errors.New("emulator: Config.Nodes is empty")
	}
	if expected := len(config.Model.Scenario.GetWiFiProfile()); len(config.AirAddresses) != expected {
		return nil, fmt.Errorf("emulator: radio.wifi.profile needs %d air processes, found %d", expected, len(config.AirAddresses))
	}
	socket, err := udp.Listen(config.Locate(config.Nodes[0]))
	if err != nil {
		return nil, err
	}
	e := &Emulator{config: config, now: config.Now(), socket: socket, ports: map[mesh.NodeID]channel.Endpoint{}, batcher: newBatcher(config.Locate)}
	e.lag = newLagMeter(e.now)
	e.shaper = channel.NewShaper(config.Model, func() time.Duration { return e.now })
	e.shaper.ObserveDelivery = e.lag.recordPacket
	newPort := func(id mesh.NodeID) channel.Endpoint { return e.shaper.NewPort(id) }
	if config.Model.Scenario.HasWiFi() {
		newPort = e.connectToAir()
	}
	for _, id := range config.Nodes {
		e.ports[id] = newPort(id)
		e.portList = append(e.portList, e.ports[id])
	}
	return e, nil
}

// GetRadio returns the radio of a node of Config.Nodes.
func (e *Emulator) GetRadio(id mesh.NodeID) channel.Endpoint { return e.ports[id] }

// GetAddress returns the address of the process's socket.
func (e *Emulator) GetAddress() netip.AddrPort { return e.socket.GetAddress() }

// GetSocket returns the process's socket, for its event loop to wait on.
func (e *Emulator) GetSocket() *udp.Socket { return e.socket }

// GetPacketCheck returns a function that reports whether the radio of id has a packet to deliver.
func (e *Emulator) GetPacketCheck(id mesh.NodeID) func() bool { return e.ports[id].HasPackets }

// GetWakeDelay returns the time from the latest Receive until a packet is due for delivery or transmission.
func (e *Emulator) GetWakeDelay() time.Duration {
	due := e.shaper.GetNextDeparture() - releaseLead
	for _, port := range e.portList {
		due = min(due, port.GetNextDelivery())
	}
	return min(due, e.receiveTime+mesh.IdleTickInterval) - e.receiveTime
}

// Close releases the socket.
func (e *Emulator) Close() error {
	e.lag.close()
	return e.socket.Close()
}

// ResetLag discards the lag samples so far.
func (e *Emulator) ResetLag() { e.lag.reset() }

// GetStatistics returns the counts of all nodes of the process.
func (e *Emulator) GetStatistics() Statistics {
	statistics := Statistics{Lag: e.lag.getHistogram(), SocketDrops: e.socket.GetDropCount(), MalformedDatagrams: e.malformedCount}
	for _, port := range e.ports {
		statistics.Statistics.Merge(port.GetStatistics())
	}
	return statistics
}

func (e *Emulator) readClock() {
	e.now = e.config.Now()
	e.lag.advanceTime(e.now)
}

// Receive reads the clock and passes the waiting datagrams to the radios.
func (e *Emulator) Receive() error {
	e.readClock()
	e.receiveTime = e.now
	return e.socket.Receive(e.acceptDatagram)
}

func (e *Emulator) acceptDatagram(source netip.AddrPort, datagram []byte) {
	if e.hub != nil {
		if channelIndex := slices.Index(e.config.AirAddresses, source); channelIndex < 0 || !e.hub.Accept(channelIndex, datagram) {
			e.malformedCount++
		}
		return
	}
	for len(datagram) > 0 && datagram[0] != paddingByte {
		var isValid bool
		datagram, isValid = decodeFrame(datagram, &e.decoded)
		if !isValid {
			e.malformedCount++
			return
		}
		if e.decoded.Departure > e.now+releaseLead+maxClockLead {
			e.readClock()
			e.decoded.Departure = min(e.decoded.Departure, e.now+releaseLead+maxClockLead)
		}
		for _, receiver := range e.decoded.Receivers {
			if port, exists := e.ports[receiver].(*channel.Port); exists {
				port.Accept(&e.decoded)
			}
		}
	}
}

// Transmit sends the packets that depart before the next tick.
func (e *Emulator) Transmit() error {
	e.readClock()
	e.shaper.Release(e.now+releaseLead, e.batchTransmission)
	if e.hub != nil && e.now >= e.tuningTime {
		e.tuningTime = e.now + tuningInterval
		e.hub.RepeatTunings()
	}
	return e.flushBatches(e.socket)
}

// batchTransmission writes one frame for each run of receivers that share a process.
func (e *Emulator) batchTransmission(transmission *channel.Transmission) {
	if e.now-transmission.Departure > maxReleaseDelay {
		e.lag.recordPacket(transmission.Departure)
		transmission.Departure = e.now
	}
	for receivers := transmission.Receivers; len(receivers) > 0; {
		batch, count := e.getBatch(receivers[0]), 1
		for count < len(receivers) && receivers[count]-receivers[0] < maxReceiverSpan && e.getBatch(receivers[count]) == batch {
			count++
		}
		e.reserveBytes(batch, frameHeaderBytes+len(transmission.Data))
		batch.appendFrame(transmission, receivers[:count])
		receivers = receivers[count:]
	}
}
