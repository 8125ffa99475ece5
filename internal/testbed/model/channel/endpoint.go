package channel

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Endpoint is a node's radio in either radio model: a Port, or a wifi.Port.
type Endpoint interface {
	radio.Radio
	radio.Surveyor
	// ListDevices returns the Wi-Fi radios that the node can configure.
	ListDevices() []radio.Device
	HasPackets() bool
	GetNextDelivery() time.Duration
	GetStatistics() Statistics
	GetTrafficTotals() (packetCount, byteCount uint64)
	Close()
}

// SurveyChannel implements radio.Surveyor. It gives no survey, because no link of this model shares its channel.
func (p *Port) SurveyChannel(radio.Address) mesh.Channel { return mesh.Channel{} }

// ListDevices implements Endpoint.
func (p *Port) ListDevices() []radio.Device { return nil }
