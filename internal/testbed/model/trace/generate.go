package trace

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	formatVersion = 1
	// launchAllowance is the time between the start of the run and the start of the warm-up limit.
	launchAllowance = 5 * time.Second
	// maxNodeSteps bounds the memory of a trace; a longer run replays it.
	maxNodeSteps = 1 << 27

	minCorrelationTimeS       = 0.05
	maxCorrelationTimeS       = 1000
	referenceCorrelationTimeS = 13
	lifetimeTolerance         = 0.05
)

// Generate returns the trace of s, which covers warm-up, load and drain. It is a function of s alone.
func Generate(s *scenario.Scenario) (*Trace, error) {
	length := History + launchAllowance + scenario.WarmUpLimit + s.DurationS.Duration() + s.DrainS.Duration()
	t := &Trace{Header: Header{
		Version: formatVersion, Seed: s.Seed, DroneCount: s.GetDroneCount(), HandheldCount: s.GetHandheldCount(),
	}}
	t.Mesh, t.Access = s.GetLinkChannels()
	t.StepCount = min(int(length/StepDuration), maxStepCount, maxNodeSteps/(t.DroneCount+t.HandheldCount))
	for i := range s.Drones {
		if group := &s.Drones[i]; group.Pattern != scenario.PatternTrace {
			t.generateFlights(group, s.Area.GetRegion())
		} else if err := t.replayFlights(group, s); err != nil {
			return nil, fmt.Errorf("drones[%d].file: %s: %w", i, group.File, err)
		}
	}
	for i := range s.Handhelds {
		group := &s.Handhelds[i]
		t.generateWalks(group, s.Area.GetRegion())
		if members := s.GetHandheldMembers(group.Name); group.DroneLossDB > 0 {
			t.DroneLosses = append(t.DroneLosses, DroneLoss{members[0], members[len(members)-1], group.DroneLossDB})
		}
	}
	builder := newLinkBuilder(t)
	if t.Mesh.CorrelationTimeS == 0 {
		t.solveCorrelationTime(builder, float64(s.Radio.Drone.MeanLinkLifetimeS))
	}
	if t.Access.CorrelationTimeS == 0 {
		t.Access.CorrelationTimeS = t.Mesh.CorrelationTimeS
	}
	if s.Radio.Direct != nil {
		t.Direct = new(s.Radio.Direct.Channel)
		t.Direct.CorrelationTimeS = cmp.Or(t.Direct.CorrelationTimeS, t.Mesh.CorrelationTimeS)
	}
	t.createFadings()
	drones, handhelds := nodeRange{0, t.DroneCount}, nodeRange{t.DroneCount, len(t.nodes)}
	builder.storeLinks(drones, builder.buildLinks(drones, drones, t.getFading))
	builder.storeLinks(handhelds, builder.buildLinks(handhelds, drones, t.getFading))
	if t.Direct != nil {
		builder.storeLinks(handhelds, builder.buildLinks(handhelds, handhelds, t.getFading))
	}
	t.Statistics = t.computeStatistics()
	return t, nil
}

// solveCorrelationTime sets the correlation time whose mean mesh link lifetime is nearest to expectedS.
func (t *Trace) solveCorrelationTime(builder *linkBuilder, expectedS float64) {
	bestError, bestLifetimeS := math.Inf(1), math.Inf(1)
	t.Mesh.CorrelationTimeS = referenceCorrelationTimeS
	measureLifetime := func(correlationTimeS float64) float64 {
		channel := t.Mesh
		channel.CorrelationTimeS = scenario.Seconds(correlationTimeS)
		candidate := newFading(channel)
		var totals lifetimeTotals
		drones := nodeRange{0, t.DroneCount}
		for _, links := range builder.buildLinks(drones, drones, func(_, _ mesh.NodeID) *fading { return &candidate }) {
			for _, link := range links {
				totals.addLink(link, t.StepCount)
			}
		}
		lifetimeS := totals.getMeanLifetime()
		if relativeError := math.Abs(lifetimeS/expectedS - 1); relativeError < bestError {
			bestError, bestLifetimeS, t.Mesh = relativeError, lifetimeS, channel
		}
		return lifetimeS
	}
	low, high := float64(minCorrelationTimeS), float64(maxCorrelationTimeS)
	for iteration := 0; iteration < 14 && bestError > lifetimeTolerance/10; iteration++ {
		if middle := math.Sqrt(low * high); measureLifetime(middle) < expectedS {
			low = middle
		} else {
			high = middle
		}
	}
	// With few links the lifetime is a noisy step function, and bisection can stop at a discontinuity.
	const scanPointCount, maxScannedDroneCount = 200, 50
	for i := 0; i < scanPointCount && bestError > lifetimeTolerance && t.DroneCount <= maxScannedDroneCount; i++ {
		measureLifetime(minCorrelationTimeS * math.Pow(maxCorrelationTimeS/minCorrelationTimeS, 1-float64(i)/scanPointCount))
	}
	if bestError > lifetimeTolerance {
		t.Warning = fmt.Sprintf("radio.drone.mean_link_lifetime_s: no correlation time gives %g s with these flights; ", expectedS)
		if math.IsInf(bestLifetimeS, 1) {
			t.Warning += "no mesh link breaks"
		} else {
			t.Warning += fmt.Sprintf("the nearest mean is %.1f s", bestLifetimeS)
		}
	}
}
