package trace

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const withoutHandhelds = "extends: peak.yaml\nhandhelds: []\njobs: {phases: []}\nmessages: {phases: []}\n"

func generateFromText(t *testing.T, text string) *Trace {
	t.Helper()
	s, err := scenario.Parse(text)
	require.NoError(t, err)
	trace, err := Generate(s)
	require.NoError(t, err)
	return trace
}

// The expected values come from the margins alone, without the stored transitions or the pruning.
func TestMeshLinksFollowTheHysteresisAndTheMeanLifetime(t *testing.T) {
	for seed, expectedS := range []float64{40, 15} {
		trace := generateFromText(t, fmt.Sprintf(withoutHandhelds+"seed: %d\nradio: {drone: {mean_link_lifetime_s: %g}}", seed, expectedS))
		var upSteps, breakCount, mismatchCount float64
		for i := range trace.DroneCount {
			for j := range i {
				a, b := mesh.DroneID(i), mesh.DroneID(j)
				isUp := trace.GetMargin(a, b, 0) > 0
				for step := Step(0); int(step) < trace.StepCount && trace.GetPosition(a, 0).Distance(trace.GetPosition(b, 0)) < 6000; step++ {
					if margin := trace.GetMargin(a, b, step); isUp && margin < -1 {
						isUp, breakCount = false, breakCount+1
					} else if isUp || margin > 1 {
						isUp, upSteps = true, upSteps+1
					}
					if trace.IsLinkUp(b, a, time.Duration(step)*StepDuration-History) != isUp {
						mismatchCount++
					}
				}
			}
		}
		require.Less(t, mismatchCount/upSteps, 1e-4)
		require.InEpsilon(t, expectedS, upSteps/4/breakCount, 0.05)
		require.InEpsilon(t, upSteps/4/breakCount, trace.Statistics.MeanLifetimeS, 0.001)
		require.Empty(t, trace.Warning)
	}
}

func TestPeakHasTheExpectedStatistics(t *testing.T) {
	trace := generateFromText(t, "extends: peak.yaml")
	require.InDelta(t, 13, float64(trace.Mesh.CorrelationTimeS), 2)
	require.InDelta(t, 14, trace.Statistics.MedianLifetimeS, 2.5)
	require.InDelta(t, 8, trace.Statistics.MeanDegree, 0.5)
	require.InDelta(t, 5, trace.Statistics.MeanDronesHeard, 0.5)
	require.Less(t, trace.Statistics.UncoveredFraction, 0.002)
}

func TestShadowingIsAGaussMarkovProcess(t *testing.T) {
	f := newFading(scenario.Channel{ShadowingSigmaDB: 2, CorrelationTimeS: 10})
	for _, lagSteps := range []int{0, 1, 40, 100} {
		const pairCount = 40000
		covariance := 0.0
		for pair := range pairCount {
			key, step := getShadowingKey(1, 1, mesh.NodeID(pair)), pair%900
			first, _ := f.sampleInterval(key, step, 0)
			second, _ := f.sampleInterval(key, step+lagSteps, 0)
			covariance += first * second / pairCount
		}
		require.InDelta(t, 4*math.Exp(-float64(lagSteps)/40), covariance, 0.08)
	}
}

func TestUnreachableLifetimeIsAWarning(t *testing.T) {
	trace := generateFromText(t, "area: {width_m: 100, height_m: 100}\ndrones: [{name: a, count: 3}]")
	require.Contains(t, trace.Warning, "no mesh link breaks")
	require.True(t, trace.IsLinkUpThroughout(mesh.DroneID(0), mesh.DroneID(2), -History, time.Minute))
}

func TestDemoIsConnectedAndCoversEveryHandheld(t *testing.T) {
	trace := generateFromText(t, "extends: demo.yaml")
	require.Zero(t, trace.Statistics.UncoveredFraction)
	for at := time.Duration(0); at < 2*trace.GetLength(); at += StepDuration {
		reached := map[mesh.NodeID]bool{}
		for queue := []mesh.NodeID{mesh.DroneID(0)}; len(queue) > 0; queue = queue[1:] {
			if id := queue[0]; id.IsDrone() && !reached[id] {
				reached[id], queue = true, trace.AppendNeighbors(queue, id, at)
			}
		}
		require.Len(t, reached, trace.DroneCount)
	}
}

func TestPatternsFollowTheirPlansAcrossTheEndOfTheTrace(t *testing.T) {
	for pattern, maxDistanceM := range map[string]float64{"patrol": 1000, "orbit": 400, "survey": 1415, "waypoint": 4300} {
		trace := generateFromText(t, withoutHandhelds+"drones: [{name: a, count: 4, region: [2000, 2000, 6000, 6000], speed_mps: [10, 20], pattern: "+pattern+"}]")
		id, windM, now, distanceM := mesh.DroneID(0), float64(windAmplitudeM*windComponentCount), time.Duration(0), 0.0
		navigator := trace.NewNavigator(id, func() time.Duration { return now })
		for ; now < 3*trace.GetLength(); now += time.Second {
			position, fix := trace.GetPosition(id, now), navigator.GetFix()
			distanceM += position.Distance(trace.GetPosition(id, now+time.Second))
			require.Less(t, position.Distance(geo.Point{X: 3000, Y: 3000}), maxDistanceM+windM, pattern)
			require.Less(t, fix.Position.Distance(position), 6.0*gpsPositionSigmaM)
			require.NotEqual(t, position, fix.Position)
			require.Less(t, fix.Velocity.Length(), 25.0)
			plan := navigator.AppendPlan(nil, time.Minute)
			require.Greater(t, plan[len(plan)-1].DueIn, time.Minute)
			for _, waypoint := range plan {
				require.Less(t, waypoint.Position.Distance(trace.GetPosition(id, now+waypoint.DueIn)), windM+10, pattern)
			}
		}
		require.InDelta(t, 15, distanceM/now.Seconds(), 5, pattern)
	}
}

func TestDeviateFractionLeavesThePlan(t *testing.T) {
	trace, count := generateFromText(t, withoutHandhelds+"drones: [{name: a, count: 50, region: [1000, 1000, 9000, 9000], deviate_fraction: 0.2}]"), 0
	for _, drone := range trace.nodes {
		maxErrorM := 0.0
		for offsetS := 0.0; offsetS < trace.GetLength().Seconds(); offsetS++ {
			maxErrorM = max(maxErrorM, drone.track.getPosition(offsetS).Distance(interpolateKeyframes(drone.plan, offsetS)))
		}
		if maxErrorM > 150 {
			count++
		}
	}
	require.Equal(t, 10, count)
}

func TestHandheldsWalkWithinTheirPlacement(t *testing.T) {
	trace := generateFromText(t, "extends: demo.yaml")
	for at := time.Duration(0); at < 2*trace.GetLength(); at += time.Second {
		require.LessOrEqual(t, trace.GetPosition(mesh.HandheldID(0), at).Distance(trace.GetPosition(mesh.HandheldID(9), at)), 200.0)
		require.LessOrEqual(t, trace.GetPosition(mesh.HandheldID(20), at).Distance(geo.Point{X: 600, Y: 500}), 80.0)
		require.LessOrEqual(t, trace.GetPosition(mesh.HandheldID(0), at).Distance(trace.GetPosition(mesh.HandheldID(0), at+time.Second)), 0.801)
	}
	require.NotEqual(t, trace.GetPosition(mesh.HandheldID(0), 0), trace.GetPosition(mesh.HandheldID(0), time.Minute))
}

func TestOpenLoadsOnlyWhatANodeNeeds(t *testing.T) {
	original, directory, id := generateFromText(t, withoutHandhelds), t.TempDir(), mesh.DroneID(0)
	require.NoError(t, original.Save(directory))
	whole, err := Open(directory, nil)
	require.NoError(t, err)
	require.Equal(t, generateFromText(t, withoutHandhelds), whole)

	part, err := Open(directory, []mesh.NodeID{id})
	require.NoError(t, err)
	require.Equal(t, original.GetLinks(id), part.GetLinks(id))
	require.Equal(t, original.GetMargin(mesh.DroneID(1), id, 77), part.GetMargin(id, mesh.DroneID(1), 77))
	require.Nil(t, part.nodes[149])

	_, err = Open(directory, []mesh.NodeID{mesh.HandheldID(0)})
	require.ErrorContains(t, err, `"h0" is not in the trace`)
	data, err := os.ReadFile(filepath.Join(directory, dataFileName))
	require.NoError(t, err)
	data[len(data)-1]++
	require.NoError(t, os.WriteFile(filepath.Join(directory, dataFileName), data, 0o644))
	_, err = Open(directory, nil)
	require.ErrorContains(t, err, "checksum mismatch")
}

func TestTracePatternReplaysFiles(t *testing.T) {
	replayFile := func(name, content string) (*Trace, error) {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		s, err := scenario.Parse(withoutHandhelds + fmt.Sprintf("origin: {latitude: 0, longitude: 0}\ndrones: [{name: a, count: 2, pattern: trace, file: %q}]", path))
		require.NoError(t, err)
		return Generate(s)
	}
	for name, content := range map[string]string{
		"plain.csv":      "drone,time_s,x_m,y_m\na,5,0,0\nb,5,100,200\nb,15,300,200\n",
		"saved.csv":      "\ufeffFlight log\r\n\r\nDrone;Time_s;X_m;Y_m\r\na;5;0;0\r\n;;;\r\nb;15;300;200\r\nb;5;100;200\r\n",
		"geographic.csv": "id,time_s,lat,lon\na,5,0,0.0001\nb,5,0.0017986,0.0008993\nb,15,0.0017986,0.002698\n",
		"rwp.movements":  "0 0 0\n0 100 200 10 300 200\n",
	} {
		trace, err := replayFile(name, content)
		require.NoError(t, err, name)
		require.Less(t, trace.GetPosition(mesh.DroneID(1), 5*time.Second).Distance(geo.Point{X: 200, Y: 200}), 0.1, name)
	}
	_, err := replayFile("bad.csv", "time_s,x_m,y_m\n\n1,2,nan\n")
	require.ErrorContains(t, err, "line 3: column y_m: expected a number")
}

func TestScatterShiftsFlightsToStationsAndKeepsThemMoving(t *testing.T) {
	path := filepath.Join(t.TempDir(), "distant.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,time_s,lat,lon\na,0,60,9\na,20,60,9.0035973\nb,99,-30,7\nb,119,-30.0017986,7\n"), 0o644))
	s, err := scenario.Parse(withoutHandhelds + fmt.Sprintf("drones: [{name: a, count: 5, pattern: trace, scatter: true, file: %q}]", path))
	require.NoError(t, err)
	trace, err := Generate(s)
	require.NoError(t, err)
	for index := range 5 {
		id, distanceM := mesh.DroneID(index), 0.0
		for at := time.Duration(0); at < 100*time.Second; at += time.Second {
			distanceM += trace.GetPosition(id, at).Distance(trace.GetPosition(id, at+time.Second))
			require.Less(t, trace.GetPosition(id, at).Distance(getCentre(getCell(s.Drones[0].Region, index, 5))), 201.0)
		}
		require.InDelta(t, 975, distanceM, 26, "10 m/s, less the corners that sampling cuts")
	}
}

func TestUniformHandheldsStayUniformWhileTheyWalk(t *testing.T) {
	const count, sideM, borderM = 4000, 4000, 500
	trace := generateFromText(t, `
area: {width_m: 4000, height_m: 4000}
drones: [{name: a, count: 1}]
handhelds: [{name: b, count: 4000, walk_mps: 5}]`)
	for _, at := range []time.Duration{0, 3 * time.Minute} {
		borderCount, walkedM := 0.0, 0.0
		for index := range count {
			position := trace.GetPosition(mesh.HandheldID(index), at)
			distanceM := min(position.X, position.Y, sideM-position.X, sideM-position.Y)
			require.GreaterOrEqual(t, distanceM, 0.0)
			if distanceM < borderM {
				borderCount++
			}
			walkedM += position.Distance(trace.GetPosition(mesh.HandheldID(index), at+time.Second))
		}
		require.InDelta(t, 1-0.75*0.75, borderCount/count, 0.025)
		require.InEpsilon(t, 5, walkedM/count, 0.03)
	}
}
