package channel

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// maxBackOff only orders the senders that contend for a channel. A link's rate includes the real back-off.
const maxBackOff = 4 * time.Microsecond

// Air makes neighbors compete for channels, with ideal carrier sense: a transmission waits while another on
// its channel comes from within the sensing range, and none collide. It follows a Shaper, whose budgets still
// apply. Each drone has one channel for what it sends to drones, and one for its access links.
type Air struct {
	// DropCount counts the packets that waited QueueDepth for their channel.
	DropCount uint64

	model     *Model
	channels  [2][]int // of each drone: for access links, then for mesh links
	senders   map[senderKey]*airSender
	attempts  timedQueue[*airSender]
	onAir     [][]carrier  // by channel
	logs      []carrierLog // by channel
	now       time.Duration
	randomKey uint64
	pool      pool[Transmission]
}

type senderKey struct {
	id      mesh.NodeID
	channel int
}

// airSender is one node's queue for one channel. It is in Air.attempts while it is not empty.
type airSender struct {
	senderKey
	queue []*Transmission
}

type carrier struct {
	source     mesh.NodeID
	position   geo.Point
	rangeM     float64
	start, end time.Duration
}

// NewAir returns the shared air of the model's scenario, or nil if its links do not interfere.
func NewAir(model *Model) *Air {
	channelCount := model.Scenario.Radio.Air.Channels
	if channelCount == 0 {
		return nil
	}
	a := &Air{model: model, senders: map[senderKey]*airSender{}, onAir: make([][]carrier, channelCount), randomKey: noise.DeriveKey(model.Trace.Seed, noise.StreamAir, 0)}
	a.logs = make([]carrierLog, channelCount)
	a.assignChannels()
	return a
}

// assignChannels gives each radio in turn the channel whose users are farthest from it at the start.
func (a *Air) assignChannels() {
	t, users := a.model.Trace, make([][]geo.Point, len(a.onAir))
	for index := range t.DroneCount {
		position := t.GetPosition(mesh.DroneID(index), 0)
		for band := range a.channels {
			interference := make([]float64, len(users))
			for channel, positions := range users {
				for _, other := range positions {
					distance := position.Distance(other) + t.Mesh.RangeM
					interference[channel] += 1 / (distance * distance * distance * distance)
				}
			}
			channel := slices.Index(interference, slices.Min(interference))
			if a.model.Scenario.Radio.Air.Plan == scenario.PlanPerBand {
				channel = band
			}
			a.channels[band], users[channel] = append(a.channels[band], channel), append(users[channel], position)
		}
	}
}

func (a *Air) getChannel(source, receiver mesh.NodeID) int {
	switch {
	case source.IsHandheld():
		return a.channels[0][receiver.Index()]
	case receiver.IsHandheld():
		return a.channels[0][source.Index()]
	}
	return a.channels[1][source.Index()]
}

// Submit queues a copy of a transmission that a Shaper has released. A handheld's broadcast is repeated on
// the channel of each drone that it reaches.
func (a *Air) Submit(transmission *Transmission) {
	var copies [8]*Transmission
	queued := copies[:0]
	for _, receiver := range transmission.Receivers {
		channel := a.getChannel(transmission.Source, receiver)
		index := slices.IndexFunc(queued, func(other *Transmission) bool { return a.getChannel(other.Source, other.Receivers[0]) == channel })
		if index < 0 {
			index, queued = len(queued), append(queued, a.enqueueTransmission(senderKey{transmission.Source, channel}, transmission))
		}
		queued[index].Receivers = append(queued[index].Receivers, receiver)
	}
}

func (a *Air) enqueueTransmission(key senderKey, transmission *Transmission) *Transmission {
	sender := a.senders[key]
	if sender == nil {
		sender = &airSender{senderKey: key}
		a.senders[key] = sender
	}
	added := a.pool.get()
	receivers, data := added.Receivers[:0], append(added.Data[:0], transmission.Data...)
	*added = *transmission
	added.Receivers, added.Data = receivers, data
	sender.queue = append(sender.queue, added)
	if len(sender.queue) == 1 {
		a.scheduleAttempt(sender, a.now)
	}
	return added
}

func (a *Air) scheduleAttempt(sender *airSender, earliest time.Duration) {
	a.randomKey = noise.Hash(a.randomKey, 0)
	readyTime := sender.queue[0].Departure - sender.queue[0].Airtime
	a.attempts.push(max(earliest, readyTime)+time.Duration(a.randomKey%uint64(maxBackOff)), sender)
}

// Release passes the transmissions that gain their channel no later than until to emit. A transmission is
// valid only during the call.
func (a *Air) Release(until time.Duration, emit func(*Transmission)) {
	for a.attempts.isDue(until) {
		var sender *airSender
		a.now, sender = a.attempts.pop()
		first, t := sender.queue[0], a.model.Trace
		own := carrier{sender.id, t.GetPosition(sender.id, a.now), t.Access.RangeM, a.now, a.now + a.getChannelTime(first)}
		if first.Source.IsDrone() && first.Receivers[0].IsDrone() {
			own.rangeM = t.Mesh.RangeM
		}
		freeTime := a.findFreeTime(sender.channel, own)
		if isExpired := a.now > first.Departure+QueueDepth; isExpired || freeTime == a.now {
			if isExpired {
				a.DropCount++
			} else {
				a.onAir[sender.channel] = append(a.onAir[sender.channel], own)
				a.logs[sender.channel].addCarrier(own)
				first.Departure, freeTime = own.end, own.end
				emit(first)
			}
			a.pool.put(first)
			sender.queue = sender.queue[1:]
		}
		if len(sender.queue) > 0 {
			a.scheduleAttempt(sender, freeTime)
		}
	}
}

// findFreeTime returns when the last of the carriers ends that own would sense, or that would sense it.
func (a *Air) findFreeTime(channel int, own carrier) time.Duration {
	a.onAir[channel] = slices.DeleteFunc(a.onAir[channel], func(other carrier) bool { return other.end <= a.now })
	freeTime := a.now
	for _, other := range a.onAir[channel] {
		if a.isSensed(own.position, own.rangeM, other) {
			freeTime = max(freeTime, other.end)
		}
	}
	return freeTime
}

// isSensed reports whether a radio of rangeM at position senses other.
func (a *Air) isSensed(position geo.Point, rangeM float64, other carrier) bool {
	return position.Distance(other.position) <= a.model.Scenario.Radio.Air.CarrierSenseFactor*max(rangeM, other.rangeM)
}
