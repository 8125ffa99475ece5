package wifi

import (
	"encoding/binary"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// RecordType says what a Record asks for or reports. Zero is no type, and may be used as padding.
type RecordType uint8

// The first four types go from a Hub to a Medium, and the last three the other way.
const (
	recordTuning        RecordType = iota + 1 // Data is a tuning; repeating it has no effect
	recordLeave                               // ends the node's tuning that began no later than Time
	recordPacket                              // Peer is the destination, or 0 for a broadcast
	recordSurveyRequest                       // asks for a recordSurvey
	recordDelivery                            // Peer is the source
	recordSurvey                              // Data is a survey
	recordFailure                             // unicasts to Peer have used all their attempts
	recordTypeEnd
)

// Record is one message between a node's radio and its channel.
type Record struct {
	Type RecordType
	// Node owns the radio.
	Node mesh.NodeID
	Peer mesh.NodeID
	// Overheard is the destination of a delivered packet that was not for Node.
	Overheard mesh.NodeID
	// Time is the run time at which the record takes effect.
	Time      time.Duration
	Marking   radio.Marking
	SignalDBm int8
	Data      []byte
}

// recordHeaderBytes is the length of an encoded Record without its Data.
const recordHeaderBytes = 28

// NewLeaveRecord returns the request to turn off a radio that node tuned no later than at.
func NewLeaveRecord(node mesh.NodeID, at time.Duration) *Record {
	return &Record{Type: recordLeave, Node: node, Time: at}
}

// GetEncodedLength returns the number of bytes that AppendTo adds.
func (r *Record) GetEncodedLength() int { return recordHeaderBytes + len(r.Data) }

// AppendTo encodes r.
func (r *Record) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(r.Type), byte(r.Marking.Category), byte(r.Marking.Kind), byte(r.SignalDBm))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(r.Node))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(r.Peer))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(r.Overheard))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.Time))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(r.Marking.ControlBytes))
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(len(r.Data))), r.Data...)
}

// decodeFrom reads the first record of buffer, which r.Data then aliases.
func (r *Record) decodeFrom(buffer []byte) (rest []byte, isValid bool) {
	if len(buffer) < recordHeaderBytes {
		return nil, false
	}
	length, body := int(binary.LittleEndian.Uint16(buffer[26:])), buffer[recordHeaderBytes:]
	if length > min(len(body), radio.MTU) {
		return nil, false
	}
	*r = Record{
		Type: RecordType(buffer[0]), SignalDBm: int8(buffer[3]), Data: body[:length:length],
		Marking:   radio.Marking{Category: radio.Category(buffer[1]), Kind: radio.Kind(buffer[2]), ControlBytes: int(binary.LittleEndian.Uint16(buffer[24:]))},
		Node:      mesh.NodeID(binary.LittleEndian.Uint32(buffer[4:])),
		Peer:      mesh.NodeID(binary.LittleEndian.Uint32(buffer[8:])),
		Overheard: mesh.NodeID(binary.LittleEndian.Uint32(buffer[12:])),
		Time:      time.Duration(binary.LittleEndian.Uint64(buffer[16:])),
	}
	return body[length:], r.Type < recordTypeEnd && r.Marking.Category < radio.CategoryCount && r.Marking.Kind < radio.KindCount
}

// visitRecords decodes each record of buffer into record and calls visit. It stops at the end or at a zero
// byte, and reports whether all records were well formed.
func visitRecords(buffer []byte, record *Record, visit func()) (isValid bool) {
	for len(buffer) > 0 && buffer[0] != 0 {
		if buffer, isValid = record.decodeFrom(buffer); !isValid {
			return false
		}
		visit()
	}
	return true
}

// tuning is the whole state of one radio on one channel.
type tuning struct {
	// TunedAt identifies one stay of the radio on the channel.
	TunedAt time.Duration
	// The radio hears nothing before ListenAt, and sends nothing before SendAt.
	ListenAt, SendAt time.Duration
	// IsChange is set if the radio came from another channel.
	IsChange          bool
	Number, WidthMHz  uint8
	PowerDBm          float64
	CoverageClass     uint8
	RTSThresholdBytes uint32
	RateMask          uint8
	Windows           [radio.CategoryCount]radio.ContentionWindow
	MinSignalDBm      int8
	IsMonitoring      bool
	ReportsFailures   bool
}

func (t *tuning) appendTo(buffer []byte) []byte {
	buffer, err := binary.Append(buffer, binary.LittleEndian, t)
	if err != nil {
		panic(err) // only a type without a fixed size fails
	}
	return buffer
}

// A survey is tuning.TunedAt and the radio's cumulative active, busy and transmit times.
const surveyBytes = 4 * 8

func appendSurvey(buffer []byte, tunedAt time.Duration, survey mesh.Channel) []byte {
	for _, value := range [...]time.Duration{tunedAt, survey.SampledAt, survey.BusyTime, survey.TransmitTime} {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(value))
	}
	return buffer
}

func decodeSurvey(data *[surveyBytes]byte) (tunedAt time.Duration, survey mesh.Channel) {
	read := func(index int) time.Duration { return time.Duration(binary.LittleEndian.Uint64(data[8*index:])) }
	return read(0), mesh.Channel{SampledAt: read(1), BusyTime: read(2), TransmitTime: read(3)}
}
