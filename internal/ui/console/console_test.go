package console

import (
	"encoding/csv"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

func TestOpenAPIMatchesRoutesAndTypes(t *testing.T) {
	p := newCommandPost(t, true)
	require.ElementsMatch(t, p.patterns, p.contract.ListPatterns("console"))
	for name, value := range map[string]any{
		"Incident": fold.Incident{}, "IncidentList": incident.List{}, "Sighting": fold.Sighting{}, "Batch": fold.Batch{}, "Action": fold.Action{},
		"Point": point{}, "ControlRequest": controlRequest{}, "ResponseRequest": incident.ResponseRequest{},
	} {
		p.contract.CheckSchema("Console"+name, value)
	}
}

func TestExportsKeepTextAsTextAndCoordinatesAsNumbers(t *testing.T) {
	p := newCommandPost(t, false)
	const text = " =SUM(A1), \"é\"\nsecond line"
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "no fix"})
	id := p.receiveMessage(2, client.ContentTypeMayday, client.Mayday{Text: text, Position: &client.Position{Latitude: -1.99, Longitude: 29.01}})
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("south"), Text: "Wait"}))
	p.receiveMessage(2, client.ContentTypeMayday, client.Mayday{Cancel: true})

	body, hasMark := strings.CutPrefix(p.callEndpoint(http.MethodGet, "incidents.csv", "").Body.String(), "\ufeff")
	require.True(t, hasMark)
	rows, err := csv.NewReader(strings.NewReader(body)).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 3)
	cells := map[string][2]string{}
	for column, name := range rows[0] {
		cells[name] = [2]string{rows[1][column], rows[2][column]}
	}
	require.Equal(t, [2]string{"'" + text, "no fix"}, cells["text"])
	require.Equal(t, [2]string{"-1.99", ""}, cells["latitude"])
	require.Equal(t, [2]string{"assigned", "new"}, cells["status"])
	require.Equal(t, [][2]string{{"south"}, {"Wait"}, {}}, [][2]string{cells["assignee"], cells["answers"], cells["closed_at"]})
	for _, name := range []string{"ended_at", "acknowledged_at", "assigned_at"} {
		require.Equal(t, [2]string{"2020-01-02T03:04:05Z"}, cells[name], name)
	}

	var collection struct {
		Features []struct {
			Geometry   *struct{ Coordinates []float64 }
			Properties map[string]any
		}
	}
	p.getJSON("incidents.geojson", &collection)
	require.Equal(t, []float64{29.01, -1.99}, collection.Features[0].Geometry.Coordinates)
	require.Equal(t, text, collection.Features[0].Properties["text"])
	require.Nil(t, collection.Features[1].Geometry)
}

func TestMapRequestSubscribesAndRevealsNewIncidents(t *testing.T) {
	p := newCommandPost(t, false)
	before := p.getMap()
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
	after := p.getMap()
	require.NotEqual(t, before.IncidentRevision, after.IncidentRevision)
	require.Equal(t, 2, p.watchCount)
	require.False(t, after.HasTestbed)
	require.Equal(t, http.StatusNotFound, p.callEndpoint(http.MethodPost, "testbed", `{"action":"storm"}`).Code)
}

func TestTestbedControlsValidateTheirRequest(t *testing.T) {
	p := newCommandPost(t, true)
	for _, body := range []string{
		`{"action":"kill","drone":"d1"}`, `{"action":"restart","drone":"d1"}`, `{"action":"isolate","drone":"d2"}`,
		`{"action":"storm"}`, `{"action":"crowd","at":{"x":1,"y":2}}`,
	} {
		require.Equal(t, http.StatusNoContent, p.callEndpoint(http.MethodPost, "testbed", body).Code, body)
	}
	for _, body := range []string{``, `{"action":"kill"}`, `{"action":"kill","drone":"h1"}`, `{"action":"crowd"}`, strings.Repeat(" ", maxRequestBytes) + `{"action":"storm"}`} {
		require.Equal(t, http.StatusBadRequest, p.callEndpoint(http.MethodPost, "testbed", body).Code, body)
	}
	require.Equal(t, []string{"kill d1", "restart d1", "isolate d2", "storm ", "crowd {1 2}"}, p.calls)
}
