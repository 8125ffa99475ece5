// Package access decides on which channel each drone serves handhelds, and which drone each handheld uses.
//
// A handheld has one radio, so it has a link to one drone at a time. Server runs a drone's access radio and
// describes its cell. Roamer runs a handheld's radio: it scans, joins a drone, and hands over to a better one.
// Both are state machines that reach the hardware only through radio.Device. docs/access.md describes the protocol.
package access

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// maxNeighborCount bounds the neighboring cells in an Advertisement.
	maxNeighborCount = 12
	// The resolutions of a neighbor's position in metres, and of its velocity in m/s.
	positionUnit, velocityUnit = 16, 1
	switchDelayUnit            = 10 * time.Millisecond
	ageUnit                    = 250 * time.Millisecond
)

// Status is the state of one drone's access radio.
type Status struct {
	Channel     uint8 // 0 if the drone serves no handhelds
	ClientCount uint8
	BusyPercent uint8 // of the channel, as the drone senses it
	IsRefusing  bool
}

// refusingFlag shares a byte with Status.BusyPercent.
const refusingFlag = 0x80

func (s Status) appendTo(buffer wire.Buffer) wire.Buffer {
	if s.IsRefusing {
		s.BusyPercent |= refusingFlag
	}
	return buffer.Byte(s.Channel).Byte(s.ClientCount).Byte(s.BusyPercent)
}

func readStatus(reader *wire.Reader) Status {
	channel, clientCount, field := reader.Byte(), reader.Byte(), reader.Byte()
	return Status{channel, clientCount, min(field&^refusingFlag, 100), field&refusingFlag != 0}
}

// Cell is a drone as a handheld may choose it.
type Cell struct {
	Drone mesh.NodeID
	Status
	Motion predict.Motion
	// Time is the local time at which the drone itself announced this.
	Time time.Duration

	distanceM float64 // from the drone whose table this is
}

// Advertisement is the part of a drone's beacon from which its handhelds choose their next drone, and from which
// other drones learn of the cells to which they have no link.
type Advertisement struct {
	Cell
	// SwitchDelay is the time until the drone moves to Cell.Channel, if that is not the channel of the beacon.
	SwitchDelay time.Duration
	// PowerDBm is the drone's present conducted power.
	PowerDBm  uint8
	Neighbors []Cell
}

// AppendTo encodes a without the drone's own ID and motion, which its beacon has already.
func (a *Advertisement) AppendTo(buffer wire.Buffer, now time.Duration) wire.Buffer {
	buffer = a.Status.appendTo(buffer).Size(int(a.SwitchDelay / switchDelayUnit)).Byte(a.PowerDBm).Size(len(a.Neighbors))
	for index := range a.Neighbors {
		neighbor := &a.Neighbors[index]
		// The age is rounded up, so that a cell that drones pass back and forth expires.
		field, hasPosition := int((now-neighbor.Time)/ageUnit+1)<<1, a.Motion.Valid && neighbor.Motion.Valid
		buffer = neighbor.appendTo(buffer.Node(neighbor.Drone))
		if !hasPosition {
			buffer = buffer.Size(field)
		} else {
			position := neighbor.Motion.GetPosition(now)
			velocity := neighbor.Motion.GetPosition(now + predictionHorizon).Sub(position).Scale(1 / predictionHorizon.Seconds())
			buffer = buffer.Size(field|1).Point(position.Sub(a.Motion.Position), positionUnit).Point(velocity, velocityUnit)
		}
	}
	return buffer
}

// Decode replaces a with what AppendTo wrote on drone, and reuses a.Neighbors. motion.Time is the present time.
func (a *Advertisement) Decode(reader *wire.Reader, drone mesh.NodeID, motion predict.Motion) {
	a.Cell = Cell{Drone: drone, Status: readStatus(reader), Motion: motion, Time: motion.Time}
	a.SwitchDelay, a.PowerDBm, a.Neighbors = time.Duration(reader.Count(math.MaxUint8))*switchDelayUnit, reader.Byte(), a.Neighbors[:0]
	for range reader.Count(maxNeighborCount) {
		neighbor := Cell{Drone: reader.Node(), Status: readStatus(reader), Motion: predict.Motion{Time: motion.Time}}
		field := reader.Size()
		neighbor.Time, neighbor.Motion.Valid = motion.Time-time.Duration(field>>1)*ageUnit, field&1 != 0
		if neighbor.Motion.Valid {
			neighbor.Motion.Position, neighbor.Motion.Velocity = motion.Position.Add(reader.Point(positionUnit)), reader.Point(velocityUnit)
		}
		a.Neighbors = append(a.Neighbors, neighbor)
	}
}

// Radio is a node's access radio.
type Radio struct {
	Device radio.Device
	// Channels lists those that the node may use. It is not empty.
	Channels []radio.ChannelInfo
	// GetSettings returns the configuration for one of Channels.
	GetSettings func(channel radio.ChannelInfo) radio.Settings
	// IsMonitoring lets a drone overhear the uploads to others, and reach the drones on its channel over this radio.
	IsMonitoring bool
	// HasThirdRadio restricts those paths to long links.
	HasThirdRadio bool
	// HasNarrowMesh makes them longer, because a mesh of 20 MHz carries less than the access channels.
	HasNarrowMesh bool

	rateCount uint8 // see Roamer.LimitRates
}

// findChannel returns the element of r.Channels with number, or nil.
func (r *Radio) findChannel(number uint8) *radio.ChannelInfo {
	for index := range r.Channels {
		if r.Channels[index].Number == int(number) {
			return &r.Channels[index]
		}
	}
	return nil
}

// reach is the part of a radio's settings that follows the distance of its peers. The zero value is the longest.
type reach struct {
	backoffDB     uint8 // below the full power
	coverageClass uint8 // 0 for that of GetSettings
	rateMask      uint8 // 0 for all rates. A mask of GetSettings overrides it.
	// maxBulkWindowSlots lowers the largest contention window of radio.CategoryBackground, unless it is 0.
	maxBulkWindowSlots uint16
}

func (r *Radio) getPowerDBm(channel *radio.ChannelInfo, limit reach) float64 {
	return max(r.GetSettings(*channel).PowerDBm-float64(limit.backoffDB), 0)
}

func (r *Radio) configureChannel(channel *radio.ChannelInfo, limit reach) error {
	settings := r.GetSettings(*channel)
	settings.PowerDBm, settings.RateMask = r.getPowerDBm(channel, limit), cmp.Or(settings.RateMask, limit.rateMask)
	settings.CoverageClass = min(settings.CoverageClass, cmp.Or(limit.coverageClass, math.MaxUint8))
	if window := &settings.Windows[radio.CategoryBackground]; limit.maxBulkWindowSlots != 0 {
		window.Max = max(window.Min, min(window.Max, limit.maxBulkWindowSlots))
	}
	settings.RateMask, settings.IsMonitoring = limitRateMask(settings.RateMask, r.rateCount), r.IsMonitoring
	return r.Device.Configure(settings)
}

// Validate returns the error of the first channel whose settings exceed the limits that it lists.
func (r *Radio) Validate() error {
	for _, channel := range r.Channels {
		if power := r.GetSettings(channel).PowerDBm; power > channel.MaxPowerDBm {
			return fmt.Errorf("the power on channel %d must be at most %g dBm, found %g", channel.Number, channel.MaxPowerDBm, power)
		}
	}
	return nil
}
