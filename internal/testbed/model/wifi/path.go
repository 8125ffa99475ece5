package wifi

import (
	"time"

	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// A signal whose mean level is below minAudibleLevel, 20 dB under the noise, is left out of a radio's interference.
	minAudibleLevel = noiseLevel / 100.0
	// A signal below weakLevel, 6 dB under the noise, is never decoded or sensed alone. Its gain is kept for weakPathLifetime.
	weakLevel, weakPathLifetime = noiseLevel / 4.0, 2 * time.Second
)

// path leads from a sender to a radio that its signals reach.
type path struct {
	index int32
	gain  float32
}

// pathList holds the paths of one sender, in ascending order of index.
type pathList struct {
	paths []path
	// joinCount is that of the Medium at listTime, and stepStart that of the Environment at the latest update.
	joinCount           int
	listTime, stepStart time.Duration
}

// updatePaths brings the station's paths up to date. The station must not be transmitting.
func (s *station) updatePaths() {
	list, e := &s.signal.pathList, s.environment
	isComplete := list.joinCount >= s.activeJoinCount
	if isComplete && list.stepStart == e.stepStart {
		return
	}
	list.stepStart = e.stepStart
	maxPower := s.levels.perMilliwatt * hardware.ToRatio(s.channel.GetMaxPowerDBm(s.id))
	if isComplete && s.now < list.listTime+weakPathLifetime {
		for position, p := range list.paths {
			if float64(p.gain)*maxPower >= weakLevel {
				list.paths[position].gain = float32(e.GetGain(s.index, int(p.index)))
			}
		}
		return
	}
	list.paths, list.joinCount, list.listTime = e.appendPaths(list.paths[:0], s.index, s.members, minAudibleLevel/maxPower), s.joinCount, s.now
}
