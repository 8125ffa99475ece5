package channel

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// surveyMemory is how long an Air keeps a carrier for surveys. A node that has not asked for longer is
// charged the busy share of the kept carriers for the whole interval.
const surveyMemory = 2 * time.Second

// carrierLog holds the recent carriers of one channel in the order of their start.
type carrierLog struct {
	carriers     []carrier
	droppedCount int
}

func (l *carrierLog) addCarrier(added carrier) {
	l.carriers = append(l.carriers, added)
	if added.start-l.carriers[0].start > 2*surveyMemory {
		count := slices.IndexFunc(l.carriers, func(c carrier) bool { return added.start-c.start <= surveyMemory })
		l.carriers, l.droppedCount = slices.Delete(l.carriers, 0, count), l.droppedCount+count
	}
}

// survey is one node's account of one channel. It is computed on demand, since few nodes read theirs.
type survey struct {
	mesh.Channel
	nextIndex int           // of the first carrier that is not counted, including the dropped ones
	busyUntil time.Duration // the end of the counted carriers
}

// SurveyChannel implements radio.Surveyor. Without an Air, the channel is the node's own.
func (p *Port) SurveyChannel(destination radio.Address) mesh.Channel {
	air := p.shaper.Air
	if air == nil {
		return mesh.Channel{}
	}
	if p.surveys == nil {
		p.surveys = make([]survey, len(air.logs))
	}
	channel, now := air.getChannel(p.id, mesh.NodeID(destination)), p.shaper.now()
	s, log, position := &p.surveys[channel], &air.logs[channel], p.shaper.model.Trace.GetPosition(p.id, now)
	scale := 1.0
	if s.nextIndex < log.droppedCount {
		s.nextIndex, scale = log.droppedCount, float64(now-s.SampledAt)/float64(max(now-log.carriers[0].start, surveyMemory))
	}
	for _, other := range log.carriers[s.nextIndex-log.droppedCount:] {
		if other.end > now {
			break
		}
		s.nextIndex++
		if other.end > s.busyUntil && air.isSensed(position, other.rangeM, other) {
			duration := time.Duration(float64(other.end-max(other.start, s.busyUntil)) * scale)
			s.BusyTime, s.busyUntil = s.BusyTime+duration, other.end
			if other.source == p.id {
				s.TransmitTime += duration
			}
		}
	}
	s.ID, s.SampledAt = uint16(channel+1), now
	return s.Channel
}
