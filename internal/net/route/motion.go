package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/predict"
)

const (
	// motionInterval is the age at which a node reads its own fix and plan again.
	motionInterval = 100 * time.Millisecond
	// fixTimeout is the time without a fix after which the fault "gps" is reported.
	fixTimeout = 5 * time.Second

	velocityUnit = 0.1 // m/s
	turnTimeUnit = 100 * time.Millisecond
)

// locator tracks a node's own trajectory.
type locator struct {
	environment *mesh.Environment
	navigator   geo.Navigator
	motion      predict.Motion
	plan        []geo.Waypoint
	fixTime     time.Duration // of the latest valid fix, or of the start
	// expectsFix is false on a handheld that has never had a fix, since it may have no receiver.
	expectsFix bool
}

func newLocator(environment *mesh.Environment, navigator geo.Navigator) locator {
	now := environment.Clock.Now()
	return locator{
		environment: environment, navigator: navigator, motion: predict.Motion{Time: now - motionInterval},
		fixTime: now, expectsFix: environment.Self.ID.IsDrone(),
	}
}

// getMotion returns the node's trajectory, which is invalid without a GPS fix.
func (l *locator) getMotion(now time.Duration) *predict.Motion {
	if now-l.motion.Time < motionInterval {
		return &l.motion
	}
	wasValid := l.motion.Valid
	l.plan = l.navigator.AppendPlan(l.plan[:0], predict.PlanHorizon)
	l.motion = predict.NewMotion(now, l.navigator.GetFix(), l.plan)
	if l.motion.Valid {
		l.fixTime, l.expectsFix = now, true
		if !wasValid {
			l.environment.SetFault("gps", "")
		}
	} else if l.expectsFix && now-l.fixTime >= fixTimeout {
		l.environment.SetFault("gps", "no GPS fix: delivery continues, but this node has no position")
	}
	return &l.motion
}

func appendMotion(buffer wire.Buffer, motion *predict.Motion) wire.Buffer {
	buffer = buffer.Bool(motion.Valid)
	if !motion.Valid {
		return buffer
	}
	turnIn := int((motion.TurnIn + turnTimeUnit - 1) / turnTimeUnit)
	buffer = buffer.Point(motion.Position, 1).Point(motion.Velocity, velocityUnit).Size(turnIn)
	if turnIn > 0 {
		buffer = buffer.Point(motion.NextVelocity, velocityUnit)
	}
	return buffer
}

func readMotion(reader *wire.Reader, now time.Duration) predict.Motion {
	motion := predict.Motion{Time: now}
	motion.Valid = reader.Bool()
	if !motion.Valid {
		return motion
	}
	motion.Position, motion.Velocity = reader.Point(1), reader.Point(velocityUnit)
	motion.TurnIn = time.Duration(reader.Size()) * turnTimeUnit
	if motion.TurnIn > 0 {
		motion.NextVelocity = reader.Point(velocityUnit)
	}
	return motion
}
