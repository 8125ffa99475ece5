package udp

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// typesOfService holds the DSCP class selectors 1, 5 and 6, which Linux maps to the access categories.
var typesOfService = [radio.CategoryCount]byte{radio.CategoryBackground: 1 << 5, radio.CategoryVideo: 5 << 5, radio.CategoryVoice: 6 << 5}

// Radio is an unshaped radio.Radio on an IPv4 socket, for real networks. It has no signal level.
// Send only queues: call Flush after each tick.
type Radio struct {
	// These list the subnet addresses of the three broadcasts.
	MeshBroadcast, AccessBroadcast, ThirdBroadcast []netip.AddrPort

	socket *Socket
	buffer []byte
	// run is the end of buffer that is not queued yet: packets for one destination, of one size except for the
	// last, which cross the kernel's network stack together.
	run                    outgoingMessage
	peers                  map[netip.AddrPort]*peer
	meshPeers, accessPeers []*peer
	// probeBudgetBytes is what probes may still add to the send buffer in this tick; nil until one needs it.
	probeBudgetBytes *int
	tick             uint64 // counts the calls of Flush
	receiveErr       error
}

// NewRadio returns a radio on socket, which the caller closes.
func NewRadio(socket *Socket) *Radio { return &Radio{socket: socket} }

// EncodeRadioAddress returns the radio address of an IPv4 UDP address.
func EncodeRadioAddress(address netip.AddrPort) radio.Address {
	ip := address.Addr().As4()
	return radio.Address(binary.BigEndian.Uint32(ip[:]))<<16 | radio.Address(address.Port())
}

// DecodeRadioAddress returns the UDP address of a Radio's packet source.
func DecodeRadioAddress(address radio.Address) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], uint32(address>>16))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(address))
}

// Send implements radio.Radio.
func (r *Radio) Send(destination radio.Address, data []byte, marking radio.Marking) {
	if len(data) > radio.MTU || len(data) == 0 {
		return
	}
	if typeOfService := typesOfService[marking.Category]; typeOfService != r.socket.TypeOfService {
		r.queueRun()
		r.socket.TypeOfService = typeOfService
	}
	r.buffer = append(r.buffer, data...)
	data = r.buffer[len(r.buffer)-len(data):]
	switch address, run := DecodeRadioAddress(destination), &r.run; {
	case destination == radio.BroadcastMesh:
		r.sendBroadcast(r.MeshBroadcast, r.meshPeers, data)
	case destination == radio.BroadcastAccess:
		r.sendBroadcast(r.AccessBroadcast, r.accessPeers, data)
	case destination == radio.BroadcastThird:
		r.sendBroadcast(r.ThirdBroadcast, nil, data)
	case address == run.destination && len(data) <= run.segmentBytes && len(run.data)%run.segmentBytes == 0:
		run.data = r.buffer[len(r.buffer)-len(run.data)-len(data):]
	default:
		r.queueRun()
		r.run = outgoingMessage{destination: address, data: data, segmentBytes: len(data)}
	}
}

func (r *Radio) queueRun() {
	r.socket.Queue(r.run.destination, r.run.data, r.run.segmentBytes)
	r.run = outgoingMessage{}
}

func (r *Radio) sendBroadcast(subnets []netip.AddrPort, peers []*peer, data []byte) {
	r.queueRun()
	for _, address := range subnets {
		r.socket.Queue(address, data, len(data))
	}
	r.sendToPeers(peers, data)
}

// Poll implements radio.Radio. The next Flush returns its error.
func (r *Radio) Poll(receive func(radio.Packet)) {
	now := time.Now()
	r.receiveErr = r.socket.Receive(func(source netip.AddrPort, datagram []byte) {
		if source.Addr().Is4() && len(datagram) <= radio.MTU {
			if listed := r.peers[source]; listed != nil {
				listed.heardTime = now
			}
			receive(radio.Packet{Source: EncodeRadioAddress(source), Data: datagram})
		}
	})
}

// Flush sends the queued packets.
func (r *Radio) Flush() error {
	r.queueRun()
	r.buffer, r.probeBudgetBytes, r.tick = r.buffer[:0], nil, r.tick+1
	if err := r.socket.Flush(); err != nil {
		return err
	}
	return r.receiveErr
}
