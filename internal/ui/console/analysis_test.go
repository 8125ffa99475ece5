package console

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
)

const staleAge = 30 * time.Second

// buildChain returns a healthy picture of drones 1 km apart, each with ten handhelds 200 m to its east.
func buildChain(droneCount int) telemetry.Picture {
	picture := telemetry.Picture{LinkCount: 1, Interval: 2 * time.Second, SilenceLimit: 7 * time.Second, SubscribedFor: time.Minute}
	for index := range droneCount {
		position := geo.Point{X: float64(1000 * index), Y: 1}
		report := &telemetry.Report{Fix: geo.Fix{Valid: true, Position: position}, ReachM: 1300}
		for _, neighbor := range []int{index - 1, index + 1} {
			if neighbor >= 0 && neighbor < droneCount {
				report.Links = append(report.Links, telemetry.Link{Neighbor: mesh.DroneID(neighbor), Lifetime: 10 * time.Second})
			}
		}
		for range 10 {
			handheld := telemetry.Handheld{ID: mesh.HandheldID(len(picture.Handhelds)), Position: position.Add(geo.Point{X: 200})}
			report.Handhelds = append(report.Handhelds, handheld)
			picture.Handhelds = append(picture.Handhelds, telemetry.HandheldState{Handheld: handheld, Drone: mesh.DroneID(index)})
		}
		picture.Drones = append(picture.Drones, telemetry.DroneState{ID: mesh.DroneID(index), Report: report})
	}
	return picture
}

func silenceDrone(picture *telemetry.Picture, index int, age time.Duration) {
	picture.Drones[index].Age = age
	for offset := range 10 {
		picture.Handhelds[10*index+offset].Age = age
	}
}

func listTexts(findings []finding) (texts []string) {
	for _, described := range findings {
		texts = append(texts, described.Text)
	}
	return texts
}

func TestHealthySwarmHasNoFindings(t *testing.T) {
	view := buildMapView(buildChain(4), &roster.Roster{})
	require.Equal(t, []finding{}, view.Findings, "an array in JSON")
	require.Empty(t, view.Advice)
	require.Equal(t, [][3]int{{0, 1, 10}, {1, 2, 10}, {2, 3, 10}}, view.Links)
}

func TestDronesThatFallSilentTogetherAreAPartition(t *testing.T) {
	picture := buildChain(5)
	for index := 2; index < 5; index++ {
		silenceDrone(&picture, index, staleAge)
	}
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, []string{"3 drones and 30 rescuers cut off from the command post"}, listTexts(view.Findings))
	require.Equal(t, staleAge.Seconds(), view.Findings[0].AgeS)
	require.Equal(t, []string{"Bridge a 1000 m gap to 3 cut-off drones and 30 rescuers"}, listTexts(view.Advice))
	require.Equal(t, &point{X: 1500, Y: 1}, view.Advice[0].At)
	require.Equal(t, [][3]int{{0, 1, 10}}, view.Links)
}

func TestSeparateLossesLeaveCoverageGaps(t *testing.T) {
	picture := buildChain(5)
	silenceDrone(&picture, 3, staleAge)
	silenceDrone(&picture, 4, 10*staleAge)
	picture.Handhelds[40].Position.Y = 9000
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, []string{"19 rescuers out of contact", "1 rescuer out of contact", "Drone d3 is silent", "Drone d4 is silent"}, listTexts(view.Findings))
	require.Equal(t, "Restore contact with 19 rescuers", view.Advice[0].Text)
	require.InDelta(t, 3700, view.Advice[0].At.X, 50)
}

func TestLandedDroneIsNoAlert(t *testing.T) {
	picture := buildChain(4)
	picture.Drones[3].Age, picture.Drones[3].Load.IsDraining = staleAge, true
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, droneLanded, view.Drones[3].State)
	require.Empty(t, view.Findings)
}

func TestAdviceRanksOverloadedSitesByRefusedShare(t *testing.T) {
	picture := buildChain(8)
	picture.Drones[1].Load.Utilization = 0.95
	picture.Drones[3].JobsPerSecond, picture.Drones[3].OverloadedPerSecond = 50, 1
	picture.Drones[6].JobsPerSecond, picture.Drones[6].OverloadedPerSecond = 50, 30
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, droneReporting, view.Drones[3].State)
	require.Len(t, view.Findings, 2)
	require.Equal(t, []*point{{X: 6200, Y: 1}, {X: 1200, Y: 1}}, []*point{view.Advice[0].At, view.Advice[1].At})
}

func TestSilenceIsNotBlamedOnTheSwarmWhileTheCommandPostCannotHear(t *testing.T) {
	for _, change := range []func(*telemetry.Picture){
		func(picture *telemetry.Picture) { picture.LinkCount = 0 },
		func(picture *telemetry.Picture) { picture.SubscribedFor = time.Second },
	} {
		picture := buildChain(3)
		silenceDrone(&picture, 2, staleAge)
		change(&picture)
		require.Empty(t, buildMapView(picture, &roster.Roster{}).Findings)
	}
}

func TestSilentDronesWhoseRescuersMovedToOthersCutNobodyOff(t *testing.T) {
	picture := buildChain(4)
	picture.Drones[2].Age, picture.Drones[3].Age = staleAge, staleAge
	for index := 20; index < 40; index++ {
		picture.Handhelds[index].Drone = mesh.DroneID(1)
	}
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, []string{"2 drones fell silent together; no rescuer lost contact"}, listTexts(view.Findings))
	require.Equal(t, "d2, d3", view.Findings[0].Names)
	require.Equal(t, 40, view.ContactCount)
	require.Empty(t, view.Advice)
}

func TestAlertsAccountForEveryRescuerWhoIsNotInContact(t *testing.T) {
	picture := buildChain(6)
	for _, index := range []int{1, 4, 5} {
		silenceDrone(&picture, index, staleAge)
	}
	picture.Drones[5].Handhelds = slices.Concat(picture.Drones[5].Handhelds, picture.Drones[4].Handhelds)
	picture.Handhelds[10].Position = geo.Point{}
	picture.Unheard = []mesh.NodeID{mesh.DroneID(6), mesh.HandheldID(60)}
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, []string{
		"2 drones and 20 rescuers cut off from the command post", "9 rescuers out of contact", "Drone d1 is silent",
		"1 rescuer out of contact, with no known position", "1 drone never reported", "1 rescuer never reported",
	}, listTexts(view.Findings))
	require.Equal(t, "d4, d5; h40, h41, h42, h43, h44, h45, h46, h47 and 12 more", view.Findings[0].Names)
	require.Equal(t, "d6", view.Findings[4].Names)
	require.Equal(t, []int{30, 61, 7}, []int{view.ContactCount, view.HandheldCount, view.DroneCount})
}

func TestSecondDroneIsAdvisedOnlyForRescuersWithASingleLink(t *testing.T) {
	picture := buildChain(2)
	for _, drone := range picture.Drones {
		drone.ReachM = 300 // an estimate that excludes the neighbor
	}
	require.Empty(t, buildMapView(picture, &roster.Roster{}).Advice)
	for index := range 4 {
		picture.Handhelds[index].HasSingleLink = true
	}
	require.Equal(t, []string{"Give 4 rescuers a second drone in reach"}, listTexts(buildMapView(picture, &roster.Roster{}).Advice))
}

func TestFaultsAreAlertsWithOrWithoutAPosition(t *testing.T) {
	picture := buildChain(2)
	picture.Faults = []telemetry.Fault{{Name: "disk", Detail: "EIO"}}
	picture.Drones[1].Fix.Valid, picture.Drones[1].Faults = false, []telemetry.Fault{{Name: "autopilot", Detail: "no heartbeat"}}
	picture.Handhelds[3].Faults = []telemetry.Fault{{Name: "radio_send", Detail: "no route"}}
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, []string{
		"Command post: disk fault (EIO)", "Drone d1: autopilot fault (no heartbeat)", "Handheld h3: radio send fault (no route)",
	}, listTexts(view.Findings))
	require.Nil(t, view.Findings[1].Position)
}

func TestOnTimeShareCountsAllOutcomesAndAPeriodWithoutReportsHasNoValues(t *testing.T) {
	picture := buildChain(2)
	jobs := telemetry.JobTotals{FailedCount: 1, RefusedCount: 2, LateCount: 1, Latencies: [telemetry.LatencyBucketCount]uint64{7}}
	picture.Samples = []telemetry.Sample{{Duration: time.Second, Jobs: jobs, ReportCount: 2}, {Duration: time.Second}}
	view := buildMapView(picture, &roster.Roster{})
	require.Equal(t, []uint64{6, 10}, []uint64{view.OnTimeJobCount, view.RecentJobCount})
	require.Equal(t, 60.0, *view.Samples[0].OnTimePercent)
	require.Nil(t, view.Samples[1].sampleValues)
}

func BenchmarkMapView(b *testing.B) {
	picture := buildChain(1670)
	for index := 0; index < len(picture.Drones); index += 5 {
		silenceDrone(&picture, index, staleAge)
	}
	for b.Loop() {
		buildMapView(picture, &roster.Roster{})
	}
}
