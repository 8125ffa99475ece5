package direct

import (
	"bytes"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// sharedRadio is the handheld's radio as the link layer between handhelds sees it. The packets have link.DirectFlag only on the air.
type sharedRadio struct {
	radio.Radio
	arrived []radio.Packet // in this tick
}

func (r *sharedRadio) queuePacket(packet radio.Packet) {
	packet.Data = bytes.Clone(packet.Data)
	packet.Data[0] &^= link.DirectFlag
	r.arrived = append(r.arrived, packet)
}

// Poll implements radio.Radio.
func (r *sharedRadio) Poll(receive func(radio.Packet)) {
	for _, packet := range r.arrived {
		receive(packet)
	}
	clear(r.arrived)
	r.arrived = r.arrived[:0]
}

// Send implements radio.Radio.
func (r *sharedRadio) Send(destination radio.Address, data []byte, marking radio.Marking) {
	data[0] |= link.DirectFlag
	r.Radio.Send(destination, data, marking)
	data[0] &^= link.DirectFlag
}

// SurveyChannel implements radio.Surveyor.
func (r *sharedRadio) SurveyChannel(destination radio.Address) mesh.Channel {
	if surveyor, hasSurvey := r.Radio.(radio.Surveyor); hasSurvey {
		return surveyor.SurveyChannel(destination)
	}
	return mesh.Channel{}
}
