package tunnel

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// HandheldsConfig describes the handhelds of one network namespace.
type HandheldsConfig struct {
	Radios map[mesh.NodeID]radio.Radio
	Now    func() time.Duration
	// RoamingHysteresisDB is how much stronger than the current drone another must be for a handover.
	RoamingHysteresisDB float64
	// InitialWindow is the initial TCP congestion window in packets.
	InitialWindow int
}

// Handhelds connects the current network namespace to the radios of several handhelds. A packet
// leaves through the radio of its source address, so a client must bind to its handheld's address.
type Handhelds struct {
	config   HandheldsConfig
	device   *device
	stations map[mesh.NodeID]*station
}

type station struct {
	radio          radio.Radio
	drones         signalTable
	selectedDrone  atomic.Uint32
	nextEvaluation time.Duration
}

// NewHandhelds creates and configures the namespace's device.
func NewHandhelds(config HandheldsConfig) (h *Handhelds, err error) {
	h = &Handhelds{config: config, stations: map[mesh.NodeID]*station{}}
	h.device, err = openDevice("access0", unix.IFF_TUN)
	if err != nil {
		return nil, err
	}
	commands := []string{"link set lo up", fmt.Sprintf("link set access0 mtu %d txqueuelen 10000 up", radio.MTU)}
	for id, r := range config.Radios {
		h.stations[id] = &station{radio: r}
		commands = append(commands, fmt.Sprintf("address add %s/32 dev access0", GetAddress(id)))
	}
	return h, RunIPCommands(append(commands, fmt.Sprintf("route add 10.0.0.0/8 dev access0 initcwnd %d", config.InitialWindow)))
}

// GetDrone returns the drone that a handheld should use for new connections, or 0. Any goroutine may call it.
func (h *Handhelds) GetDrone(handheld mesh.NodeID) mesh.NodeID {
	return mesh.NodeID(h.stations[handheld].selectedDrone.Load())
}

// Tick moves packets from the radios to the kernel and back, and roams.
func (h *Handhelds) Tick() {
	now := h.config.Now()
	for _, s := range h.stations {
		s.radio.Poll(func(packet radio.Packet) {
			if packet.Data[0] == beaconMarker {
				s.drones.addSample(mesh.NodeID(packet.Source), packet.SignalDBm, now)
			} else {
				h.device.writePacket(packet.Data)
			}
		})
		if now >= s.nextEvaluation {
			s.selectDrone(now, h.config.RoamingHysteresisDB)
		}
	}
	h.device.readPackets(func(packet []byte) {
		source, destination := getEndpoints(packet)
		if s := h.stations[source]; s != nil {
			s.radio.Send(radio.Address(destination), packet, radio.Marking{})
		}
	})
}

func (s *station) selectDrone(now time.Duration, hysteresisDB float64) {
	s.nextEvaluation = now + beaconInterval/2
	if ranking := s.drones.rankDrones(now, mesh.NodeID(s.selectedDrone.Load()), hysteresisDB); len(ranking) > 0 {
		s.selectedDrone.Store(uint32(ranking[0]))
	}
}
