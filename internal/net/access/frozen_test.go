package access

import (
	"testing"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenAdvertisement(t *testing.T) {
	getMotion := func(x float64) predict.Motion {
		return predict.Motion{Fix: geo.Fix{Valid: true, Position: geo.Point{X: x, Y: 500}, Velocity: geo.Point{X: 8}}, Time: time.Minute}
	}
	advertisement := Advertisement{
		Cell: Cell{Status: Status{Channel: 36, ClientCount: 17, BusyPercent: 40, IsRefusing: true}, Motion: getMotion(100)}, SwitchDelay: 300 * time.Millisecond, PowerDBm: 20,
		Neighbors: []Cell{{Drone: 200, Status: Status{Channel: 149}, Motion: getMotion(900), Time: 58 * time.Second}, {Drone: 3, Time: time.Minute}},
	}
	frozen.CheckBytes(t, "advertisement", advertisement.AppendTo(nil, time.Minute))
}
