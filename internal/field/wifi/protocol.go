package wifi

import (
	"net/netip"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// request is the node's present choice for all radios. Each replaces the previous one, so either process may restart.
// Requests and reports cross Config.Socket as streams of gob values.
type request [radio.RoleCount]radio.Settings

// report is either an overheard datagram or, if that is nil, the state of one radio.
type report struct {
	Role      radio.Role
	Status    status
	Overheard *Datagram
}

type status struct {
	// Fault says why the radio is not on its channel, and Limitations what it runs without.
	Fault       string
	Limitations []string
	// HasNewRadar is set once for each radar, after the radio has left its channel.
	HasNewRadar bool
}

// Datagram is a UDP datagram between two other nodes.
type Datagram struct {
	Source, Destination netip.AddrPort
	Data                []byte
}
