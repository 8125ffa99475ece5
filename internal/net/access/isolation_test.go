package access

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

func TestIsolationCostsOnlyADroneWhoseNearestDroneIsKnownToBeFar(t *testing.T) {
	getCost := func(others ...*candidate) float64 {
		subject := &candidate{Cell: Cell{Motion: newMotion(0, geo.Point{}, geo.Point{})}}
		return (&candidateTable{candidates: append(others, subject)}).getIsolationDB(subject, 0)
	}
	newDroneAt := func(distanceM float64) *candidate {
		return &candidate{Cell: Cell{Motion: newMotion(0, geo.Point{X: distanceM}, geo.Point{})}}
	}
	assert.Zero(t, getCost(&candidate{}))
	assert.Zero(t, getCost(newDroneAt(2000), newDroneAt(minIsolationM)))
	assert.InDelta(t, 2.6, getCost(newDroneAt(minRemoteM)), 0.1)
	assert.InDelta(t, 13.1, getCost(newDroneAt(maxRemoteM)), 0.1)
	assert.Equal(t, getCost(newDroneAt(maxIsolationM)), getCost(newDroneAt(5000)))
}
