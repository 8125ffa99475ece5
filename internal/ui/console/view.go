package console

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
)

const onTimeWindow = time.Minute

type point = fold.Point

func roundTo(value, step float64) float64 { return math.Round(value/step) / (1 / step) }

// mapView is the body of GET /v1/console/map.
type mapView struct {
	Time             time.Time       `json:"time"`
	Origin           client.Position `json:"origin"`
	CommandPost      *point          `json:"command_post"`
	HeardDroneCount  int             `json:"heard_drone_count"` // the command post's own links
	IsCollecting     bool            `json:"is_collecting"`     // the subscription is too new for silence to mean anything
	DroneCount       int             `json:"drone_count"`
	HandheldCount    int             `json:"handheld_count"`
	IntervalS        float64         `json:"interval_s"`
	BudgetBytesPerS  float64         `json:"budget_bytes_per_s"`
	ReachM           float64         `json:"reach_m"`
	IncidentRevision uint64          `json:"incident_revision"`
	incident.Overview
	HandheldID    mesh.NodeID   `json:"handheld_id"`   // of the command post
	ContactCount  int           `json:"contact_count"` // handhelds in contact
	UnheardDrones []mesh.NodeID `json:"unheard_drones"`
	// RecentJobCount and OnTimeJobCount cover the outcomes of the last RecentDurationS, which is less than
	// onTimeWindow while the console has not been open for as long.
	RecentDurationS float64 `json:"recent_duration_s"`
	RecentJobCount  uint64  `json:"recent_job_count"`
	OnTimeJobCount  uint64  `json:"on_time_job_count"`
	HasTestbed      bool    `json:"has_testbed"`

	Drones []droneView `json:"drones"`
	// Links holds two indices into Drones and the predicted lifetime in seconds.
	Links [][3]int `json:"links"`
	// Handhelds holds the index, x, y, the position's age in seconds and the coverage of each handheld with a position.
	Handhelds [][5]int     `json:"handhelds"`
	Findings  []finding    `json:"findings"`
	Advice    []finding    `json:"advice"`
	Samples   []sampleView `json:"samples"`
}

type droneView struct {
	ID mesh.NodeID `json:"id"`
	// At is nil for a drone without a fix.
	At               *point     `json:"at"`
	Velocity         point      `json:"velocity"`
	AgeS             float64    `json:"age_s"`
	State            droneState `json:"state"`
	Utilization      float64    `json:"utilization"`
	HeldJobCount     int        `json:"held_job_count"`
	HeldMessageCount int        `json:"held_message_count"`
	HandheldCount    int        `json:"handheld_count"`
	BatteryPercent   *int       `json:"battery_percent,omitempty"`
	FreeStoreMiB     int        `json:"free_store_mib"`
	CoreCount        int        `json:"core_count"`
	IsFixed          bool       `json:"is_fixed,omitempty"`
	Version          string     `json:"version"`
	Faults           string     `json:"faults,omitempty"`
}

// sampleView is one period of the charts. Only TimeMS is set for a period without reports.
type sampleView struct {
	TimeMS int64 `json:"time_ms"`
	*sampleValues
}

type sampleValues struct {
	OnTimePercent    *float64 `json:"on_time_percent"` // of all outcomes
	SucceededPerS    float64  `json:"succeeded_per_s"`
	FailedPerS       float64  `json:"failed_per_s"`
	RefusedPerS      float64  `json:"refused_per_s"`
	OverloadedPerS   float64  `json:"overloaded_per_s"`
	P50MS            *float64 `json:"p50_ms"` // of the succeeded jobs
	P99MS            *float64 `json:"p99_ms"`
	MessagesPerS     float64  `json:"messages_per_s"`
	HeldJobCount     int      `json:"held_job_count"`
	HeldMessageCount int      `json:"held_message_count"`
	BytesPerS        float64  `json:"bytes_per_s"`
}

func buildMapView(picture telemetry.Picture, roster *roster.Roster) *mapView {
	a := analyzePicture(picture, roster)
	view := &mapView{
		Origin: *fold.UnprojectPoint(roster.Origin, geo.Point{}), HeardDroneCount: picture.LinkCount, IsCollecting: a.isCollecting(),
		UnheardDrones: []mesh.NodeID{}, IntervalS: roundTo(picture.Interval.Seconds(), 0.1),
		BudgetBytesPerS: picture.BudgetBytesPerSecond, ReachM: a.reachM,
		Drones: []droneView{}, Links: a.listLinks(), Handhelds: make([][5]int, 0, len(picture.Handhelds)), Samples: []sampleView{},
	}
	view.Findings, view.Advice = a.listFindings()
	for _, id := range picture.Unheard {
		if id.IsDrone() {
			view.UnheardDrones = append(view.UnheardDrones, id)
		}
	}
	view.DroneCount = len(picture.Drones) + len(view.UnheardDrones)
	view.HandheldCount = len(picture.Handhelds) + len(picture.Unheard) - len(view.UnheardDrones)
	if picture.Fix.Valid {
		view.CommandPost = new(fold.RoundPoint(picture.Fix.Position))
	}
	for index, drone := range picture.Drones {
		described := droneView{
			ID: drone.ID, Velocity: fold.RoundPoint(drone.Fix.Velocity), AgeS: roundTo(drone.Age.Seconds(), 0.1), State: a.states[index],
			Utilization: drone.Load.Utilization, HeldJobCount: drone.Load.HeldJobCount, HeldMessageCount: drone.Load.HeldMessageCount,
			HandheldCount: len(drone.Handhelds), FreeStoreMiB: drone.Health.FreeStoreMiB, Version: drone.Health.Version, Faults: formatFaults(drone.Faults),
			CoreCount: drone.Health.CoreCount, IsFixed: drone.Health.IsFixed,
		}
		if drone.Health.BatteryPercent != telemetry.UnknownBattery {
			described.BatteryPercent = &drone.Health.BatteryPercent
		}
		if drone.Fix.Valid {
			described.At = new(fold.RoundPoint(drone.Fix.Position))
		}
		view.Drones = append(view.Drones, described)
	}
	for index, handheld := range picture.Handhelds {
		if a.coverages[index] <= coverageSingle {
			view.ContactCount++
		}
		if at := handheld.Position; at != (geo.Point{}) {
			view.Handhelds = append(view.Handhelds, [5]int{handheld.ID.Index(), int(at.X), int(at.Y), int(handheld.PositionAge.Seconds()), int(a.coverages[index])})
		}
	}
	for index := range picture.Samples {
		sample := &picture.Samples[index]
		view.Samples = append(view.Samples, sampleView{sample.EndTime.UnixMilli(), describeSample(sample)})
		if !a.isCollecting() && picture.Samples[len(picture.Samples)-1].EndTime.Sub(sample.EndTime) < onTimeWindow {
			view.RecentDurationS += sample.Duration.Seconds()
			view.RecentJobCount += sample.Jobs.GetCount()
			view.OnTimeJobCount += sample.Jobs.GetOnTimeCount()
		}
	}
	return view
}

func describeSample(sample *telemetry.Sample) *sampleValues {
	if sample.ReportCount == 0 {
		return nil
	}
	getRate := func(count uint64) float64 { return roundTo(float64(count)/sample.Duration.Seconds(), 0.1) }
	jobs := &sample.Jobs
	values := &sampleValues{
		SucceededPerS: getRate(jobs.GetSucceededCount()), FailedPerS: getRate(jobs.FailedCount),
		RefusedPerS: getRate(jobs.RefusedCount), OverloadedPerS: getRate(jobs.OverloadedCount), MessagesPerS: getRate(sample.AcknowledgedCount),
		HeldJobCount: sample.HeldJobCount, HeldMessageCount: sample.HeldMessageCount, BytesPerS: getRate(uint64(sample.ReceivedBytes)),
	}
	if jobs.GetCount() > 0 {
		values.OnTimePercent = new(math.Floor(100 * float64(jobs.GetOnTimeCount()) / float64(jobs.GetCount())))
	}
	if jobs.GetSucceededCount() > 0 {
		values.P50MS, values.P99MS = new(float64(jobs.GetLatencyQuantile(0.5).Milliseconds())), new(float64(jobs.GetLatencyQuantile(0.99).Milliseconds()))
	}
	return values
}
