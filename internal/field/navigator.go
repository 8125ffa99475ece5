package field

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math"
	"net"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	gpsdRetryInterval = 2 * time.Second
	gpsdFixLifetime   = 10 * time.Second
)

// fixNavigator is a geo.Navigator without a flight plan.
type fixNavigator struct {
	clock      mesh.Clock
	fix        geo.Fix
	expiryTime time.Duration
}

// newFixNavigator returns a navigator that stays at position, or has no fix if position is nil.
func (p *process) newFixNavigator(position *Coordinate) *fixNavigator {
	navigator := &fixNavigator{clock: p.loop.Clock(), expiryTime: math.MaxInt64}
	if position != nil {
		navigator.fix = geo.Fix{Valid: true, Position: p.keyring.GetRoster().Origin.Project(position.Latitude, position.Longitude)}
	}
	return navigator
}

func (n *fixNavigator) GetFix() geo.Fix {
	if n.clock.Now() >= n.expiryTime {
		return geo.Fix{}
	}
	return n.fix
}

func (*fixNavigator) AppendPlan(waypoints []geo.Waypoint, _ time.Duration) []geo.Waypoint {
	return waypoints
}

// followGPSD updates navigator from the gpsd at address.
func (p *process) followGPSD(address string, navigator *fixNavigator) {
	origin := p.keyring.GetRoster().Origin
	p.startPolling("gpsd", gpsdRetryInterval, func() error {
		return watchGPSD(p.ctx, address, origin, func(fix geo.Fix) {
			p.loop.Post(func() {
				navigator.fix, navigator.expiryTime = fix, navigator.clock.Now()+gpsdFixLifetime
				p.setFault("gpsd", nil)
			})
		})
	})
}

// watchGPSD passes on each position report (class TPV of gpsd_json(5)) until the connection or ctx ends.
func watchGPSD(ctx context.Context, address string, origin geo.Origin, update func(geo.Fix)) error {
	connection, err := (&net.Dialer{Timeout: gpsdRetryInterval}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if _, err := io.WriteString(connection, `?WATCH={"enable":true,"json":true};`+"\n"); err != nil {
		return err
	}
	lines := bufio.NewScanner(connection)
	for lines.Scan() {
		var report struct {
			Class        string
			Mode         int // 2 or 3 with a fix
			Lat, Lon     *float64
			Speed, Track float64 // metres per second; degrees from true north
		}
		if json.Unmarshal(lines.Bytes(), &report) != nil || report.Class != "TPV" || report.Mode < 2 || report.Lat == nil || report.Lon == nil || !geo.IsPosition(*report.Lat, *report.Lon) {
			continue
		}
		east, north := math.Sincos(report.Track * math.Pi / 180)
		update(geo.Fix{Valid: true, Position: origin.Project(*report.Lat, *report.Lon), Velocity: geo.Point{X: east, Y: north}.Scale(report.Speed)})
	}
	return cmp.Or(lines.Err(), io.EOF)
}
