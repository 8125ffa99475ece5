package wifi

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// level is a power in 20 MHz. It is an integer so that the end of a signal subtracts exactly what its start added.
type level int64

const (
	// noiseLevel fixes the unit of level.
	noiseLevel = 1 << 12
	// ownLevel is what a radio hears of its own signal. Nothing is decoded beside it.
	ownLevel = 1 << 56

	// A sender waits while the signals add up to loudDBm, and for a frame from sensedDBm whose preamble it decodes.
	loudDBm, sensedDBm = -82, -90
	fadingTableLength  = 1 << 12
)

var minPreambleSINR = hardware.ToRatio(hardware.MinSINRDB)

// fadingTable holds equally likely ratios of the fading per frame, in random order.
var fadingTable = func() (table [fadingTableLength]float32) {
	for index := range table {
		other := noise.Hash(0, uint64(index)) % uint64(index+1)
		table[index] = table[other]
		table[other] = float32(hardware.ToRatio(hardware.FrameFadingSigmaDB * noise.GetNormal(uint64(index)<<52)))
	}
	return table
}()

// levels holds the thresholds of one band.
type levels struct {
	loud, sensed level
	// perMilliwatt is the level of 1 mW after the band's loss at 1 m.
	perMilliwatt float64
}

func newLevels(band *hardware.Band) levels {
	toLevel := func(dBm float64) float64 { return noiseLevel * hardware.ToRatio(dBm-band.NoiseDBm) }
	return levels{level(toLevel(loudDBm)), level(toLevel(sensedDBm)), toLevel(-band.LossAt1MDB)}
}

// listener is the part of a station that every signal updates. Those of a Medium are contiguous.
type listener struct {
	// energy is the sum of the signals on the air, and peak its maximum since the start of station.locked.
	energy, peak level
	// While watchCount frames of several packets are arriving, Medium.histories holds each change of energy.
	watchCount int32
	// subchannels is 0 while the radio is off or deaf.
	subchannels uint8
	isLoud      bool
}

type energySample struct {
	at     time.Duration
	energy level
}

// recordEnergy adds the present energy of the station at index to its history.
func (m *Medium) recordEnergy(index int32) {
	m.histories[index] = append(m.histories[index], energySample{m.now, m.listeners[index].energy})
}

// addOwnEnergy applies the start or the end of the station's own signal to its receiver.
func (s *station) addOwnEnergy(change level) {
	s.energy += change
	s.peak = max(s.peak, s.energy)
	if s.watchCount > 0 {
		s.recordEnergy(int32(s.index))
	}
}

type frameType uint8

const (
	frameData frameType = iota
	frameBroadcast
	frameRTS
	frameCTS
	frameAcknowledgement
)

// frame describes a transmission.
type frame struct {
	frameType frameType
	// receiver is a node index, or -1.
	receiver int
	widthMHz int
	minSINR  float64
	duration time.Duration
	// reservation is for how long after its end the frame keeps the stations that decode it from sending.
	reservation time.Duration
}

// signal is the latest frame of a station.
type signal struct {
	frame
	start, end  time.Duration
	controlTime time.Duration // the part of duration that carries control traffic
	pathList
	levels     []level // parallel to paths
	receptions []reception
}

// reception is a signal at a station that has decoded its preamble.
type reception struct {
	station *station
	level   level
	// historyStart is the index of the signal's start in Medium.histories, or -1 if only its peak is needed.
	historyStart int
}

func (s *station) isTransmitting() bool { return s.signalTimer.IsScheduled() }

// startSignal puts sent on the air.
func (s *station) startSignal(sent frame) {
	s.updatePaths()
	x, now := &s.signal, s.now
	x.frame, x.start, x.end, x.controlTime, x.receptions = sent, now, now+sent.duration, 0, x.receptions[:0]
	s.events.Schedule(&s.signalTimer, x.end)
	s.transmitTime += sent.duration
	s.senseCarrier(s)
	s.isLoud, s.isCommitted = true, false
	s.addOwnEnergy(ownLevel)

	subchannels := s.channel.GetSubchannels(int(s.Number), sent.widthMHz)
	power := float32(s.levels.perMilliwatt * hardware.ToRatio(s.PowerDBm) / float64(bits.OnesCount8(subchannels)))
	x.levels = slices.Grow(x.levels[:0], len(x.paths))[:len(x.paths)]
	for _, position := range s.addEnergy(x, power, subchannels, s.random.Uint64()) {
		index, received := x.paths[position].index, x.levels[position]
		l := &s.listeners[index]
		if l.watchCount > 0 {
			s.recordEnergy(index)
		}
		if others := l.energy - received + noiseLevel; received > others && float64(received) >= minPreambleSINR*float64(others) {
			s.stations[index].decodePreamble(s, received)
		}
		if l.energy >= s.levels.loud && !l.isLoud {
			s.stations[index].senseCarrier(s)
			l.isLoud = true
		}
	}
}

// toInt returns 1 if condition holds, and otherwise 0. It compiles without a branch.
func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// addEnergy adds the signal x to its listeners, and returns the positions in x.paths of those that may react to it. The result
// is valid until the next call of addEnergy or removeEnergy. Both loops are the simulator's hottest, so they have no
// call and no unpredictable branch.
func (m *Medium) addEnergy(x *signal, power float32, subchannels uint8, fadingKey uint64) []int32 {
	// The stride varies, so that the fading at two receivers has no fixed relation.
	fadingIndex, fadingStride := uint32(fadingKey), uint32(fadingKey>>32)|1
	listeners, loud, levels, positions, count := m.listeners, m.levels.loud, x.levels[:len(x.paths)], m.positions, 0
	for position, p := range x.paths {
		l := &listeners[p.index]
		if l.subchannels&subchannels == 0 {
			levels[position] = 0
			continue
		}
		fadingIndex += fadingStride
		received, others := level(power*p.gain*fadingTable[fadingIndex%fadingTableLength]), l.energy
		energy := others + received
		levels[position], l.energy, l.peak, positions[count] = received, energy, max(l.peak, energy), int32(position)
		count += toInt(l.watchCount > 0) | toInt(received > others+noiseLevel) | toInt(energy >= loud)&^toInt(l.isLoud)
	}
	return positions[:count]
}

// removeEnergy is the inverse of addEnergy.
func (m *Medium) removeEnergy(x *signal) []int32 {
	listeners, loud, levels, positions, count := m.listeners, m.levels.loud, x.levels[:len(x.paths)], m.positions, 0
	for position, p := range x.paths {
		l := &listeners[p.index]
		energy := l.energy - levels[position]
		l.energy, positions[count] = energy, int32(position)
		count += toInt(l.watchCount > 0) | toInt(l.isLoud)&toInt(energy < loud)
	}
	return positions[:count]
}

// decodePreamble starts the reception of the signal of sender.
func (s *station) decodePreamble(sender *station, received level) {
	x := &sender.signal
	if received >= s.levels.sensed {
		s.senseCarrier(sender)
		s.heldUntil = max(s.heldUntil, x.end)
		s.confirmReservation()
	}
	if s.Number != sender.Number || int(s.WidthMHz) < x.widthMHz {
		return
	}
	s.locked, s.peak = x, s.energy
	if s.watchCount > 0 { // the frame that was arriving is lost from here on
		s.histories[s.index] = append(s.histories[s.index], energySample{s.now, ownLevel})
	}
	historyStart := -1
	if x.frameType == frameData && (x.receiver == s.index || s.IsMonitoring) {
		historyStart = len(s.histories[s.index])
		s.recordEnergy(int32(s.index))
		s.watchCount++
	}
	x.receptions = append(x.receptions, reception{s, received, historyStart})
}

// endSignal takes the station's frame off the air, and passes it to the stations that decoded it.
func (s *station) endSignal() {
	x := &s.signal
	var addressed *reception
	isDecoded := false
	for index := range x.receptions {
		r := &x.receptions[index]
		receiver := r.station
		if receiver.hasLeft {
			continue
		}
		if x.controlTime > 0 {
			receiver.countControlTime(x.controlTime)
		}
		isLocked := receiver.locked == x
		isWhole := isLocked && float64(r.level) >= x.minSINR*float64(receiver.peak-r.level+noiseLevel)
		switch {
		case receiver.index == x.receiver:
			addressed, isDecoded = r, isWhole
		case x.frameType == frameBroadcast && isWhole && !s.hasLeft:
			s.deliverBroadcast(r)
		case r.historyStart >= 0 && !s.hasLeft:
			s.deliverOverheard(r)
		}
		if isLocked && r.level >= s.levels.sensed {
			receiver.deferAfterFrame(&x.frame, isWhole)
		}
	}
	s.finishFrame(addressed, isDecoded)
	for _, r := range x.receptions {
		if r.historyStart >= 0 {
			if r.station.watchCount--; r.station.watchCount == 0 {
				s.histories[r.station.index] = s.histories[r.station.index][:0]
			}
		}
	}
	loud := s.levels.loud
	for _, position := range s.removeEnergy(x) {
		index := x.paths[position].index
		l := &s.listeners[index]
		if l.watchCount > 0 {
			s.recordEnergy(index)
		}
		if l.isLoud && l.energy < loud {
			s.stations[index].senseSilence()
		}
	}
	s.addOwnEnergy(-ownLevel)
	if s.isLoud && s.energy < loud {
		s.stations[s.index].senseSilence()
	}
}

// getReceiverLevel returns the level of the signal at its receiver.
func (x *signal) getReceiverLevel() level {
	if position, exists := slices.BinarySearchFunc(x.paths, x.receiver, func(p path, index int) int { return cmp.Compare(int(p.index), index) }); exists {
		return x.levels[position]
	}
	return 0
}

// getSignalDBm returns the level of the signal at r over its whole width, as a driver reports it.
func (s *station) getSignalDBm(r *reception) int8 {
	ratio := float64(r.level) * float64(s.signal.widthMHz/hardware.SubchannelMHz) / noiseLevel
	return int8(math.Round(s.channel.Band.NoiseDBm + hardware.ToDecibels(ratio)))
}

// getSynchronizationEnd returns when the receiver of r stopped following the station's data frame, because it began to
// send or decoded another preamble. It returns never if it did not.
func (s *station) getSynchronizationEnd(r *reception) time.Duration {
	for _, sample := range s.histories[r.station.index][r.historyStart:] {
		if sample.energy >= ownLevel {
			return sample.at
		}
	}
	return never
}

// decodePackets returns a bit for each packet of the station's data frame whose worst SINR at r suffices.
func (s *station) decodePackets(r *reception) (decoded uint64) {
	x, history := &s.signal, s.histories[r.station.index][r.historyStart:]
	// hasSINR consumes the samples before from. Its intervals ascend.
	hasSINR := func(from, to time.Duration, minSINR float64) bool {
		for len(history) > 1 && history[1].at <= from {
			history = history[1:]
		}
		maxEnergy := r.level + level(float64(r.level)/minSINR) - noiseLevel
		for _, sample := range history {
			if sample.at >= to {
				break
			} else if sample.energy > maxEnergy {
				return false
			}
		}
		return true
	}
	from := x.start + hardware.PreambleTime
	if !hasSINR(x.start, from, minPreambleSINR) {
		return 0
	}
	loss, end, byteCount := s.environment.getLoss(s.index, r.station.index, s.now), s.getSynchronizationEnd(r), 0
	for position, p := range s.exchange.packets {
		byteCount += p.getAirBytes()
		to := x.start + hardware.PreambleTime + (x.duration-hardware.PreambleTime)*time.Duration(byteCount)/time.Duration(s.exchange.byteCount)
		if to <= end && hasSINR(from, to, x.minSINR) && (loss == 0 || s.random.Float64() >= loss) {
			decoded |= 1 << position
		}
		from = to
	}
	return decoded
}

// isLostToFault reports whether an event or a blockage destroys a frame of the station at receiver.
func (s *station) isLostToFault(receiver *station) bool {
	loss := s.environment.getLoss(s.index, receiver.index, s.now)
	return loss > 0 && s.random.Float64() < loss
}
