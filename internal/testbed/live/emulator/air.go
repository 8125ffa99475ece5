package emulator

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

const (
	// A datagram may be lost, so each radio's tuning is repeated every tuningInterval. The air turns off a radio
	// that it has not heard of for radioTimeout, as after its host has lost power.
	tuningInterval, radioTimeout = 200 * time.Millisecond, 5 * time.Second
	// An Air waits at least minAirWait for its next frame, to serve several at once, and at most maxAirWait.
	minAirWait, maxAirWait = 250 * time.Microsecond, 20 * time.Millisecond
	// maxAirStep is the most run time that an Air simulates before it reads its socket again.
	maxAirStep = mesh.TickInterval
)

// Air runs one channel of the Wi-Fi model in real time, for the Emulators of all processes. It is not safe for concurrent use.
type Air struct {
	*wifi.Medium
	batcher
	socket                    *udp.Socket
	now                       func() time.Duration
	simulatedTime, expiryTime time.Duration
	malformedCount            uint64
}

// NewAir binds config.AirAddresses[channelIndex]. The model's trace must hold the movement of all nodes. It ignores config.Nodes.
func NewAir(config Config, channelIndex int) (*Air, error) {
	socket, err := udp.Listen(config.AirAddresses[channelIndex])
	if err != nil {
		return nil, err
	}
	a := &Air{batcher: newBatcher(config.Locate), socket: socket, now: config.Now, simulatedTime: config.Now()}
	a.Medium = wifi.NewMedium(config.Model, channelIndex, func(record *wifi.Record) { a.appendRecord(a.getBatch(record.Node), record) })
	a.Advance(a.simulatedTime)
	return a, nil
}

// Close releases the socket.
func (a *Air) Close() error { return a.socket.Close() }

// GetDropCount returns the number of datagrams that the socket dropped or that were malformed.
func (a *Air) GetDropCount() uint64 { return a.socket.GetDropCount() + a.malformedCount }

// RunStep waits briefly for work, simulates the channel toward the present, and sends what the radios have received.
func (a *Air) RunStep() error {
	if now := a.now(); now-a.simulatedTime < maxAirStep {
		var readable unix.FdSet
		readable.Set(a.socket.GetDescriptor())
		timeout := unix.NsecToTimeval(min(max(a.GetNextEventTime()-now, minAirWait), maxAirWait).Nanoseconds())
		if _, err := unix.Select(a.socket.GetDescriptor()+1, &readable, nil, nil, &timeout); err != nil && err != unix.EINTR {
			return err
		}
	}
	if err := a.socket.Receive(func(_ netip.AddrPort, datagram []byte) {
		if !a.Accept(datagram) {
			a.malformedCount++
		}
	}); err != nil {
		return err
	}
	a.simulatedTime = min(a.now(), max(a.simulatedTime, min(a.GetNextEventTime(), a.now()))+maxAirStep)
	a.Advance(a.simulatedTime)
	if a.simulatedTime >= a.expiryTime {
		a.expiryTime = a.simulatedTime + tuningInterval
		a.ExpireRadios(a.simulatedTime - radioTimeout)
	}
	return a.flushBatches(a.socket)
}

// TurnOffRadios tells the Air at each of addresses that nodes lost power at a run time.
func TurnOffRadios(socket *udp.Socket, addresses []netip.AddrPort, nodes []mesh.NodeID, at time.Duration) error {
	var b batcher
	for _, address := range addresses {
		target := &batch{address: address}
		for _, id := range nodes {
			b.appendRecord(target, wifi.NewLeaveRecord(id, at))
		}
	}
	return b.flushBatches(socket)
}

// connectToAir gives the emulator's nodes the radios of the Wi-Fi model.
func (e *Emulator) connectToAir() (newPort func(mesh.NodeID) channel.Endpoint) {
	batches := make([]batch, len(e.config.AirAddresses))
	for index, address := range e.config.AirAddresses {
		batches[index].address = address
	}
	e.hub = wifi.NewHub(e.config.Model, func() time.Duration { return e.now }, func(channelIndex int, record *wifi.Record) {
		e.appendRecord(&batches[channelIndex], record)
	})
	// The event loops of all processes tick at the same multiples of mesh.TickInterval.
	e.hub.Jitter, e.hub.ObserveDelivery = mesh.TickInterval, e.lag.recordPacket
	return func(id mesh.NodeID) channel.Endpoint { return e.hub.NewPort(id) }
}
