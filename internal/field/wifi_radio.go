package field

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/field/wifi"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
)

const (
	conditionInterval = time.Second
	// maxOverheardCount bounds the datagrams that wait for a stalled event loop.
	maxOverheardCount = 1024
)

var broadcastRoles = map[radio.Address]radio.Role{radio.BroadcastAccess: radio.RoleAccess, radio.BroadcastMesh: radio.RoleMesh, radio.BroadcastThird: radio.RoleThird}

// wifiRadio is the radio of a node that runs some of its Wi-Fi interfaces itself.
type wifiRadio struct {
	*signalRadio
	client    *wifi.Client
	overheard chan *wifi.Datagram
	failures  *wifi.FailureMonitor
	// failedPeers holds the destinations of the failure reports that Poll has not delivered.
	failedPeers []radio.Address
}

// openWiFi connects to the process that runs the radios of config.WiFi.
func (p *process) openWiFi(config RadioConfig, base *signalRadio) error {
	client, err := wifi.NewClient(p.ctx, config.WiFi)
	if err != nil {
		return err
	}
	failures, err := wifi.NewFailureMonitor()
	if err != nil {
		return err
	}
	r := &wifiRadio{signalRadio: base, client: client, failures: failures, overheard: make(chan *wifi.Datagram, maxOverheardCount)}
	p.radio = r
	for _, device := range client.Devices {
		if device != nil {
			device.ReadSurvey = func() mesh.Channel { return r.surveyInterface(device.Interface) }
			p.devices = append(p.devices, device)
		}
	}
	p.startTask(func(ctx context.Context) error {
		client.Run(ctx, func(datagram *wifi.Datagram) {
			if datagram.Destination.Port() != config.Listen.Port() || len(datagram.Data) > radio.MTU {
				return
			}
			select {
			case r.overheard <- datagram:
				p.loop.Post(func() {}) // starts a tick
			default:
			}
		})
		return nil
	})
	p.startTask(func(ctx context.Context) error {
		return failures.Run(ctx, func(peer netip.AddrPort) {
			p.loop.Post(func() { r.failedPeers = append(r.failedPeers, udp.EncodeRadioAddress(peer)) })
		})
	})
	p.loop.Every(conditionInterval, func() {
		limitations, err := client.GetCondition()
		for _, device := range client.Devices {
			if device != nil && device.ReadSurvey().ID == 0 {
				limitations = append(limitations, device.Interface+": no channel survey, so the channel counts as idle")
			}
		}
		p.environment.Limitations = limitations
		p.setFault("wifi", err)
	})
	return nil
}

// findDevice returns the device that reaches address, or nil if the operator runs that radio.
func (r *wifiRadio) findDevice(address radio.Address) *wifi.Device {
	if role, isBroadcast := broadcastRoles[address]; isBroadcast {
		return r.client.Devices[role]
	}
	name := r.findInterface(address)
	if index := slices.IndexFunc(r.client.Devices[:], func(device *wifi.Device) bool { return device != nil && device.Interface == name }); index >= 0 {
		return r.client.Devices[index]
	}
	return nil
}

// Send implements radio.Radio.
func (r *wifiRadio) Send(destination radio.Address, data []byte, marking radio.Marking) {
	r.Radio.Send(destination, data, marking)
	if _, isBroadcast := broadcastRoles[destination]; !isBroadcast {
		if device := r.findDevice(destination); device != nil {
			r.failures.RecordUnicast(device, udp.DecodeRadioAddress(destination))
		}
	}
}

// SurveyChannel implements radio.Surveyor.
func (r *wifiRadio) SurveyChannel(destination radio.Address) mesh.Channel {
	if device := r.findDevice(destination); device != nil {
		return device.Survey()
	}
	return r.signalRadio.SurveyChannel(destination)
}

// Poll implements radio.Radio. Every packet of a device has its sender's latest signal level, by which the node selects its links.
func (r *wifiRadio) Poll(receive func(radio.Packet)) {
	r.Radio.Poll(func(packet radio.Packet) {
		if device := r.findDevice(packet.Source); device != nil {
			packet.Role = device.GetRole()
			packet.SignalDBm, packet.HasSignal = r.levels[udp.DecodeRadioAddress(packet.Source).Addr()]
		} else {
			if r.client.Devices[radio.RoleAccess] != nil {
				packet.Role = radio.RoleMesh
			}
			r.takeLevel(&packet)
		}
		receive(packet)
	})
	for _, peer := range r.failedPeers {
		if device := r.findDevice(peer); device != nil {
			receive(radio.Packet{Source: peer, Role: device.GetRole(), IsFailureReport: true})
		}
	}
	r.failedPeers = r.failedPeers[:0]
	for range len(r.overheard) {
		datagram := <-r.overheard
		receive(radio.Packet{Source: udp.EncodeRadioAddress(datagram.Source), Overheard: udp.EncodeRadioAddress(datagram.Destination), Data: datagram.Data})
	}
}
