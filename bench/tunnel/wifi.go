package tunnel

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
)

const (
	// wifiCoverageClass covers 2,250 m.
	wifiCoverageClass = 5
	// The RTS thresholds are those of swarmnet.
	handheldRTSThresholdBytes, meshRTSThresholdBytes = 1000, 3000
	// roleShift is the position of the radio.Role in an address of the Wi-Fi model.
	roleShift = 32
	// ipv6NextHeaderOffset is that of the protocol number in an IPv6 header.
	ipv6NextHeaderOffset = 6
)

// WiFiRadio gives the radios of one node of the Wi-Fi model the addresses of the default model, which are node IDs.
// The drones use all access channels in the order of their IDs. A third radio carries the TCP connections between
// link-local addresses, which are the copies of images.
type WiFiRadio struct {
	id       mesh.NodeID
	endpoint channel.Endpoint
	access   radio.Device
	copyRole radio.Role
	powerDB  float64 // relative to the access channel's limit
}

// NewWiFiRadio turns the radios of id on. A drone's access radio sends accessBackoffDB below the limit of its channel.
func NewWiFiRadio(id mesh.NodeID, endpoint channel.Endpoint, accessBackoffDB float64) (w *WiFiRadio, err error) {
	w = &WiFiRadio{id: id, endpoint: endpoint, copyRole: radio.RoleMesh}
	for _, device := range endpoint.ListDevices() {
		if device.GetRole() == radio.RoleAccess {
			w.access = device
			continue
		}
		w.copyRole = max(w.copyRole, device.GetRole())
		first := device.ListChannels()[0]
		err = errors.Join(err, device.Configure(radio.Settings{
			Channel: first.Number, WidthMHz: first.MaxWidthMHz, PowerDBm: first.MaxPowerDBm, CoverageClass: wifiCoverageClass, RTSThresholdBytes: meshRTSThresholdBytes,
		}))
	}
	if id.IsDrone() {
		w.powerDB = -accessBackoffDB
		err = errors.Join(err, w.TuneToDrone(id))
	}
	return w, err
}

// TuneToDrone puts the access radio on the channel of drone.
func (w *WiFiRadio) TuneToDrone(drone mesh.NodeID) error {
	channels := w.access.ListChannels()
	selected := channels[drone.Index()%len(channels)]
	settings := radio.Settings{Channel: selected.Number, WidthMHz: 20, PowerDBm: selected.MaxPowerDBm + w.powerDB, CoverageClass: wifiCoverageClass}
	if w.id.IsHandheld() {
		settings.RTSThresholdBytes = handheldRTSThresholdBytes
	}
	return w.access.Configure(settings)
}

// Send implements radio.Radio. data is an IP packet or a beacon.
func (w *WiFiRadio) Send(destination radio.Address, data []byte, marking radio.Marking) {
	if destination>>roleShift == 0 && w.id.IsDrone() && mesh.NodeID(destination).IsDrone() {
		role := radio.RoleMesh
		if len(data) > ipv6NextHeaderOffset && data[0]>>4 == 6 && data[ipv6NextHeaderOffset] == unix.IPPROTO_TCP {
			role = w.copyRole
		}
		destination |= radio.Address(role) << roleShift
	}
	w.endpoint.Send(destination, data, marking)
}

// Poll implements radio.Radio. It omits the access beacons of other drones, whose signal says nothing about the mesh.
func (w *WiFiRadio) Poll(receive func(radio.Packet)) {
	w.endpoint.Poll(func(packet radio.Packet) {
		source := mesh.NodeID(packet.Source)
		if packet.Source = radio.Address(source); packet.Role != radio.RoleAccess || source.IsDrone() != w.id.IsDrone() {
			receive(packet)
		}
	})
}
