package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

func newFinding(jobID, batch string, eastM, probability float64) client.SurvivorReport {
	position := getPositionEast(eastM, 5)
	return client.SurvivorReport{
		JobID: jobID, Batch: batch, DetectionCount: 1, Position: position, PositionSource: client.PositionSourceGround,
		People: []client.Person{{Confidence: 0.99, Probability: probability, Position: position}},
	}
}

func TestOnlyIndependentSightingsRaiseTheProbability(t *testing.T) {
	p := newCommandPost(t, false)
	addSighting := func(jobID string, senderIndex int, delay time.Duration) float64 {
		report := newFinding(jobID, "", 0, 0.64)
		report.CapturedAt = testTime.Add(delay)
		p.receiveMessage(senderIndex, client.ContentTypeSurvivor, report)
		return p.listIncidents("")[0].Probability
	}
	require.Equal(t, 0.64, addSighting("first", 1, 0))
	require.Equal(t, 0.64, addSighting("next frame", 1, 2*time.Second))
	require.Equal(t, 0.64, addSighting("same image", 3, 0))
	require.Equal(t, 0.784, addSighting("other camera", 2, time.Second))
	require.Equal(t, 0.833, addSighting("second pass", 1, time.Minute))
	p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "second pass", IsWithdrawn: true})
	require.Equal(t, 0.784, p.listIncidents("")[0].Probability)
	for index := range 40 {
		require.Less(t, addSighting(fmt.Sprint(index), 1, time.Duration(index)*time.Hour), 0.871)
	}
}

func TestBatchIsOneItemAndIsClosedWithOneMessage(t *testing.T) {
	const findingCount = 389
	p, teammate := newCommandPost(t, false), newHandheld(t, 2, newRoster())
	var ids []string
	for index := range findingCount {
		report := newFinding(fmt.Sprint(index), "flight", float64(50*index), float64(index*7%findingCount+1)/400)
		ids = append(ids, p.receiveMessage(1, client.ContentTypeSurvivor, report))
		teammate.receiveMessage(1, client.ContentTypeSurvivor, report)
	}
	grouped := p.listIncidents("group=batch&order=probability")
	require.Len(t, grouped, 1)
	require.Equal(t, fold.Batch{ID: "h1/flight", IncidentCount: findingCount, OpenCount: findingCount, LikelyCount: 70, Probability: grouped[0].Probability, Revision: findingCount}, *grouped[0].Batch)
	var probabilities []float64
	for offset := 0; offset < findingCount; offset += 50 {
		for _, record := range p.listIncidents(fmt.Sprint("batch=h1/flight&order=probability&limit=50&offset=", offset)) {
			probabilities = append(probabilities, record.Probability)
		}
	}
	require.Len(t, probabilities, findingCount)
	require.IsDecreasing(t, probabilities)
	require.Len(t, p.listIncidents("min_probability=0.8"), 70)

	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: ids[0], Status: client.ResponseAcknowledged, Verdict: new(client.VerdictPerson)}))
	p.receiveMessage(3, client.ContentTypeSurvivor, newFinding("second opinion", "", 50, 0.5))
	p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("unseen", "flight", -100, 0.9))
	require.JSONEq(t, `{"closed_count":387}`, p.callEndpoint(http.MethodPost, "batch-closures", `{"batch":"h1/flight","revision":389}`).Body.String())
	require.Len(t, p.listSent(), 2)
	require.Len(t, p.listIncidents("status=open"), 3)
	require.Len(t, p.listIncidents("status=open&verdict=none"), 2)
	deliverSent(p, teammate)
	require.Len(t, teammate.listIncidents("status=open"), 2)
}

func TestVerdictCanBeUndoneAndSurvivesAnAssignment(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("a", "", 0, 0.9))
	p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("b", "", 100, 0.4))
	require.Equal(t, incident.Totals{OpenSurvivorCount: 2, UnreviewedCount: 2, LikelyCount: 1, LikelyCursor: 1, AlarmProbability: fold.AlarmProbability}, p.getMap().Totals)
	require.Equal(t, http.StatusBadRequest, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Verdict: new(client.VerdictNotPerson)}))
	for _, step := range []struct {
		request       incident.ResponseRequest
		expectedQuery string
	}{
		{incident.ResponseRequest{Status: client.ResponseClosed, Verdict: new(client.VerdictNotPerson)}, "status=closed&verdict=not_person"},
		{incident.ResponseRequest{Status: client.ResponseAcknowledged}, "status=open&verdict=none"},
		{incident.ResponseRequest{Status: client.ResponseAcknowledged, Verdict: new(client.VerdictPerson)}, "status=open&verdict=person"},
		{incident.ResponseRequest{Status: client.ResponseAssigned, Assignee: new("south")}, "status=assigned&verdict=person"},
	} {
		step.request.Incident = id
		require.Equal(t, http.StatusOK, p.sendResponse(step.request))
		require.Len(t, p.listIncidents(step.expectedQuery+"&message_id="+id), 1, step.expectedQuery)
	}
}

func TestClustersCountEveryOpenFinding(t *testing.T) {
	p := newCommandPost(t, false)
	for index := range 1500 {
		p.receiveMessage(1, client.ContentTypeSurvivor, newFinding(fmt.Sprint(index), "", float64(10*index-5000), 0.75/float64(1+index)))
	}
	var body struct{ Clusters []incident.Cluster }
	p.getJSON("clusters?status=open&cell_m=5000", &body)
	require.Len(t, body.Clusters, 3)
	require.Equal(t, []any{point{X: -5000}, 500, 0.75}, []any{body.Clusters[0].At, body.Clusters[0].Count, body.Clusters[0].Probability})
	require.Len(t, p.listIncidents("bounds=-5000,-10,0,10"), 500)
}

func TestFootprintsShowTheSearchedGroundAndItsGap(t *testing.T) {
	p := newCommandPost(t, false)
	var coverage client.Coverage
	for _, westM := range []float64{-100, 20, 1000} { // the first two leave a gap of 20 m
		scan := client.CoveredScan{JobID: fmt.Sprint(westM), CapturedAt: testTime, Quality: client.GroundGood}
		for _, corner := range []geo.Point{{Y: -200}, {Y: 400}, {X: 100, Y: 400}, {X: 100, Y: -200}} {
			scan.Footprint = append(scan.Footprint, *fold.UnprojectPoint(testOrigin, corner.Add(geo.Point{X: westM})))
		}
		coverage.Scans = append(coverage.Scans, scan, client.CoveredScan{JobID: "no footprint"})
	}
	p.receiveMessage(1, client.ContentTypeCoverage, coverage)
	p.receiveMessage(1, client.ContentTypeSurvivor, newReport("a", getPositionEast(0, 5), getPositionEast(40, 5)))
	p.receiveMessage(3, client.ContentTypeSurvivor, newReport("b", getPositionEast(2, 5)))
	p.deleteInbox()
	p.restartConsole()

	var collection struct {
		Features []struct {
			Geometry   struct{ Coordinates json.RawMessage }
			Properties map[string]any
		}
	}
	p.getJSON("search.geojson", &collection)
	var kinds []any
	for _, feature := range collection.Features {
		kinds = append(kinds, feature.Properties["kind"])
	}
	require.Equal(t, []any{"person", "person", "footprint", "footprint", "footprint"}, kinds)
	var rings [1][5][2]float64
	require.NoError(t, json.Unmarshal(collection.Features[2].Geometry.Coordinates, &rings))
	require.Equal(t, rings[0][0], rings[0][4])
	require.Greater(t, rings[0][1][0], rings[0][0][0], "the ring is counterclockwise")

	p.waitUntil("the stored ground is drawn", func() bool { return p.log.DrawCoverage(incident.Bounds{Right: 1, Top: 1}, 1).SearchedM2 == 3*100*600 })
	view := p.log.DrawCoverage(incident.Bounds{Left: -400, Bottom: -400, Right: 400, Top: 400}, 100)
	require.Equal(t, []float64{3 * 100 * 600, 20 * 600}, []float64{view.SearchedM2, view.GapM2})
	for at, expected := range map[point]uint8{{X: -50, Y: 300}: 1, {X: 10, Y: 300}: 4, {X: 200, Y: 300}: 0, {X: -50, Y: -300}: 0} {
		require.Equal(t, expected, view.Image.ColorIndexAt(int(at.X-view.Bounds.Left)/8, int(view.Bounds.Top-at.Y)/8), at)
	}
	for bounds, expected := range map[string]int{"0,0,9,9": http.StatusOK, "-1e30,-1e30,1e30,1e30": http.StatusOK, "9,0,0,9": http.StatusBadRequest, "0,0,Inf,9": http.StatusBadRequest, "": http.StatusBadRequest} {
		require.Equal(t, expected, p.callEndpoint(http.MethodGet, "coverage?bounds="+bounds, "").Code, bounds)
	}
}

func TestThumbnailComesFromTheAttachment(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{ThumbnailAttachment: "reference"})
	require.Equal(t, "JPEG of reference", p.callEndpoint(http.MethodGet, "thumbnail?incident="+id, "").Body.String())
}
