package emulator

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
)

// A datagram holds frames and then optional padding. A frame is one radio packet for the receivers
// of one process. Its little-endian header costs no airtime:
//
//	offset  bytes  field
//	0       1      frameVersion
//	1       4      source
//	5       4      first receiver
//	9       8      bit mask of receivers, relative to the first
//	17      8      departure in nanoseconds of run time
//	25      2      control bytes
//	27      2      data length
const (
	paddingByte      = 0
	frameVersion     = 1
	frameHeaderBytes = 29
	maxReceiverSpan  = 64
)

func (b *batch) appendFrame(transmission *channel.Transmission, receivers []mesh.NodeID) {
	var mask uint64
	for _, receiver := range receivers {
		mask |= 1 << (receiver - receivers[0])
	}
	data := binary.LittleEndian.AppendUint32(append(b.data, frameVersion), uint32(transmission.Source))
	data = binary.LittleEndian.AppendUint32(data, uint32(receivers[0]))
	data = binary.LittleEndian.AppendUint64(data, mask)
	data = binary.LittleEndian.AppendUint64(data, uint64(transmission.Departure))
	data = binary.LittleEndian.AppendUint16(data, uint16(transmission.ControlBytes))
	data = binary.LittleEndian.AppendUint16(data, uint16(len(transmission.Data)))
	b.data = append(data, transmission.Data...)
}

// decodeFrame reads the first frame of datagram into transmission, whose Data then aliases it.
func decodeFrame(datagram []byte, transmission *channel.Transmission) (rest []byte, isValid bool) {
	if len(datagram) < frameHeaderBytes || datagram[0] != frameVersion {
		return nil, false
	}
	length, body := int(binary.LittleEndian.Uint16(datagram[27:])), datagram[frameHeaderBytes:]
	if length > min(len(body), radio.MTU) {
		return nil, false
	}
	*transmission = channel.Transmission{
		Source:       mesh.NodeID(binary.LittleEndian.Uint32(datagram[1:])),
		Receivers:    transmission.Receivers[:0],
		Departure:    time.Duration(binary.LittleEndian.Uint64(datagram[17:])),
		ControlBytes: int(binary.LittleEndian.Uint16(datagram[25:])),
		Data:         body[:length],
	}
	first := binary.LittleEndian.Uint32(datagram[5:])
	for mask := binary.LittleEndian.Uint64(datagram[9:]); mask != 0; mask &= mask - 1 {
		transmission.Receivers = append(transmission.Receivers, mesh.NodeID(first+uint32(bits.TrailingZeros64(mask))))
	}
	return body[length:], true
}
