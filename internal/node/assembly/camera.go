package assembly

import (
	"bytes"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// cameraAddress is that of either end of the link between a drone and its camera.
	cameraAddress = radio.BroadcastThird - 1
	// maxCameraPackets bounds each direction of that link. A further packet is dropped.
	maxCameraPackets = 1024
	cameraSignalDBm  = -20
)

// cameraRadio is one end of the in-memory link between a drone and its camera.
type cameraRadio struct {
	environment *mesh.Environment
	peer        *cameraRadio
	packets     [][]byte
}

func (r *cameraRadio) Send(_ radio.Address, data []byte, _ radio.Marking) {
	if len(r.peer.packets) < maxCameraPackets {
		r.peer.packets = append(r.peer.packets, bytes.Clone(data))
		r.peer.environment.WakeBy(0)
	}
}

func (r *cameraRadio) Poll(receive func(radio.Packet)) {
	packets := r.packets
	r.packets = nil
	for _, data := range packets {
		receive(radio.Packet{Source: cameraAddress, HasSignal: true, SignalDBm: cameraSignalDBm, Data: data})
	}
}

// droneRadio adds the camera to the access network of a drone's radio.
type droneRadio struct {
	radio.Radio
	camera *cameraRadio
}

func (r droneRadio) Send(destination radio.Address, data []byte, marking radio.Marking) {
	if destination == cameraAddress || destination == radio.BroadcastAccess {
		r.camera.Send(destination, data, marking)
	}
	if destination != cameraAddress {
		r.Radio.Send(destination, data, marking)
	}
}

func (r droneRadio) Poll(receive func(radio.Packet)) {
	r.Radio.Poll(receive)
	r.camera.Poll(receive)
}

// SurveyChannel implements radio.Surveyor.
func (r droneRadio) SurveyChannel(destination radio.Address) mesh.Channel {
	if surveyor, canSurvey := r.Radio.(radio.Surveyor); canSurvey && destination != cameraAddress {
		return surveyor.SurveyChannel(destination)
	}
	return mesh.Channel{}
}

// AttachCamera links a drone to its camera, which is a handheld on the drone's event loop. It wraps drone.Radio, and
// returns the camera's configuration with environment and without a store. The link costs no airtime.
func AttachCamera(drone *Config, environment *mesh.Environment) (Config, error) {
	keyring, err := drone.Keyring.NewCameraKeyring()
	droneEnd := &cameraRadio{environment: drone.Environment}
	droneEnd.peer = &cameraRadio{environment: environment, peer: droneEnd}
	drone.Radio = droneRadio{drone.Radio, droneEnd}
	return Config{Environment: environment, Keyring: keyring, Radio: droneEnd.peer, Navigator: drone.Navigator, Tuning: drone.Tuning, Formats: drone.Formats}, err
}
