package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Routes carry no positions, except on a shared channel, but pongs do. A drone that needs a distant holder pings a sample of the swarm, and takes the
// first drone that is far enough, or else the farthest. It keeps that drone for all its items, so they share pings and datagrams.
const (
	// A new distant holder is distantMetres from the primary, and is replaced within minDistantMetres. No circle with a radius
	// of 2 km then has both. The rest covers two drones that approach each other for 10 s.
	distantMetres, minDistantMetres = 5000, 4500
	// metresPerPathCost converts a path cost where either drone has no GPS fix.
	metresPerPathCost = 600
	// A survey pings a drone from each of surveyPartCount ranges of path costs, and the surveyFarthestCount costliest.
	surveyPartCount, surveyFarthestCount = 6, 4
	// A survey repeats its pings every surveyRetryInterval, and ends without the missing answers after surveyTimeout.
	// On a mesh whose answers take longer, it repeats them after the slowest recent round trip, up to surveyTimeout.
	surveyRetryInterval, surveyTimeout = 500 * time.Millisecond, 3 * time.Second
	// distanceLifetime is how long a measured distance counts, and the interval of the surveys that find no drone far enough.
	distanceLifetime = 10 * time.Second
)

type measuredDistance struct {
	metres     float64
	measuredAt time.Duration
	pathDelay  time.Duration // by which its renewal may be late
}

// survey holds the distances of other drones.
type survey struct {
	// distances is in the order of the first measurements. The pings of a holder renew its entry, so it stays in front.
	distances           ordered.Map[mesh.NodeID, measuredDistance]
	unanswered          []mesh.NodeID
	startedAt, pingedAt time.Duration
	reachableCount      int           // at startedAt, or the least since
	slowestRoundTrip    time.Duration // of the pongs; each survey halves it
	listed              listedDrones
	hasStarted          bool
	checkedAt           time.Duration // of the latest advanceSurvey
}

func (t *copyTable) getFix() geo.Fix {
	if t.config.Navigator == nil {
		return geo.Fix{}
	}
	return t.config.Navigator.GetFix()
}

// The flags of a pong.
const (
	pongHasPosition     = 1 << iota
	pongHasStartedEmpty // see copyTable.hasStartedEmpty
)

func (t *copyTable) handlePing(origin mesh.NodeID, pingedAt time.Duration) {
	fix, flags := t.getFix(), byte(0)
	if fix.Valid {
		flags |= pongHasPosition
	}
	if t.hasStartedEmpty {
		flags |= pongHasStartedEmpty
	}
	record := t.scratch[:0].Byte(typePong).Duration(pingedAt).Byte(flags)
	if fix.Valid {
		record = record.Point(fix.Position, 1)
	}
	t.sendRecord(origin, mesh.ClassControl, record)
}

func (t *copyTable) handlePong(origin mesh.Peer, reader *wire.Reader) {
	pingedAt, flags := reader.Duration(), reader.Byte()
	remote := geo.Fix{Valid: flags&pongHasPosition != 0}
	if remote.Valid {
		remote.Position = reader.Point(1)
	}
	if reader.Err() != nil || pingedAt > t.getNow() {
		return
	}
	s := &t.survey
	s.slowestRoundTrip = max(s.slowestRoundTrip, min(t.getNow()-pingedAt, surveyTimeout))
	if index := slices.Index(s.unanswered, origin.ID); index >= 0 {
		s.unanswered = slices.Delete(s.unanswered, index, index+1)
		t.getPeer(origin.ID) // so that the pong is its first proof of life
	}
	if flags&pongHasStartedEmpty != 0 {
		t.removeEmptiedHolder(origin, pingedAt)
	}
	t.recordPong(origin, pingedAt)
	metres := t.config.Topology.GetPathCost(origin.ID) * metresPerPathCost
	if own := t.getFix(); own.Valid && remote.Valid {
		metres = own.Position.Distance(remote.Position)
	}
	if previous := s.distances.Get(origin.ID); !s.distances.Has(origin.ID) || pingedAt > previous.measuredAt {
		s.distances.Set(origin.ID, measuredDistance{metres, pingedAt, t.getPathDelay(origin.ID)})
	}
}

func (s *survey) removeExpired(now time.Duration) {
	for id, distance := range s.distances.All() {
		if now > distance.measuredAt+distance.pathDelay+distanceLifetime+surveyTimeout {
			s.distances.Delete(id)
		}
	}
}

// advanceSurvey starts a survey if the latest is outdated, and reports whether one awaits answers.
func (t *copyTable) advanceSurvey() bool {
	now, s := t.getNow(), &t.survey
	if s.hasStarted && now < s.checkedAt+scanInterval {
		return len(s.unanswered) > 0
	}
	s.checkedAt = now
	reachable := t.config.Topology.ListReachableDrones()
	var roundTrip time.Duration
	if len(reachable) > 0 {
		roundTrip = t.getPathDelay(reachable[len(reachable)-1])
	}
	timeout := max(surveyTimeout, roundTrip)
	s.unanswered = slices.DeleteFunc(s.unanswered, func(id mesh.NodeID) bool { return now > s.startedAt+timeout || !slices.Contains(reachable, id) })
	isOutdated := now > s.startedAt+distanceLifetime || len(reachable) != s.reachableCount && now >= s.startedAt+roundTrip
	if len(s.unanswered) == 0 && (!s.hasStarted || isOutdated) {
		t.countEvent("custody_surveys")
		s.hasStarted, s.startedAt, s.pingedAt, s.reachableCount = true, now, now-mesh.Never/2, len(reachable)
		s.unanswered, s.slowestRoundTrip = t.drawSample(reachable), s.slowestRoundTrip/2
	}
	if now >= s.pingedAt+max(surveyRetryInterval, s.slowestRoundTrip, roundTrip/2) {
		s.pingedAt = now
		for _, id := range s.unanswered {
			t.sendPing(id)
		}
	}
	return len(s.unanswered) > 0
}

// drawSample returns a random drone from each equal part of reachable, and its last drones. Path costs only hint at distances.
func (t *copyTable) drawSample(reachable []mesh.NodeID) (sample []mesh.NodeID) {
	if len(reachable) <= surveyPartCount+surveyFarthestCount {
		return reachable
	}
	nearCount := len(reachable) - surveyFarthestCount
	for part := range surveyPartCount {
		start, end := part*nearCount/surveyPartCount, (part+1)*nearCount/surveyPartCount
		sample = append(sample, reachable[start+t.config.Environment.Random.IntN(end-start)])
	}
	return append(sample, reachable[nearCount:]...)
}

// chooseDistantHolder returns the drone that should fill the vacancy of c or replace its distant holder, or 0.
// mustWait reports that a survey has yet to decide.
func (t *copyTable) chooseDistantHolder(c *Copy) (chosen mesh.NodeID, mustWait bool) {
	current := c.assignment.distant
	if !c.isWaiting || !c.IsPrimary() {
		return 0, false
	}
	metres, isKnown := t.getDistance(current)
	if current != 0 && metres >= minDistantMetres {
		return 0, false
	}
	if h := c.findHolder(current); h != nil && h.isFar && !isKnown {
		return 0, true // its first pong is due
	}
	chosen, isFarEnough, mustWait := t.selectDistantDrone(func(id mesh.NodeID) bool {
		return !c.assignment.hasDrone(id) && t.canHold(c, id) && !t.areOffersSuspended(c, id)
	})
	if current != 0 && !isFarEnough {
		return 0, mustWait
	}
	return chosen, mustWait
}

// selectDistantDrone returns the first eligible drone that is far enough. Otherwise it returns 0 while a survey
// awaits answers, and then the farthest.
func (t *copyTable) selectDistantDrone(isEligible func(mesh.NodeID) bool) (chosen mesh.NodeID, isFarEnough, mustWait bool) {
	if listed, isFarEnough, isDecided := t.selectListedDrone(isEligible); isDecided {
		return listed, isFarEnough, false
	}
	farthestMetres := -1.0
	for id, distance := range t.survey.distances.All() {
		switch {
		case distance.metres <= farthestMetres || !isEligible(id) || !t.config.Topology.IsReachable(id):
		case distance.metres >= distantMetres:
			return id, true, false
		default:
			chosen, farthestMetres = id, distance.metres
		}
	}
	if t.advanceSurvey() {
		return 0, false, true
	}
	return chosen, false, false
}

// FindDistantDrone returns the drone that would be the distant holder beside this one and partner. It returns 0 if
// there is none, or while it is being sought, so the caller asks again.
func (t *copyTable) FindDistantDrone(partner mesh.NodeID) mesh.NodeID {
	chosen, _, _ := t.selectDistantDrone(func(id mesh.NodeID) bool { return id != partner })
	return chosen
}

func (t *copyTable) needsDistantHolder(c *Copy) bool {
	chosen, mustWait := t.chooseDistantHolder(c)
	return chosen != 0 || mustWait
}
