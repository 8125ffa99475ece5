package console

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestIncidentHasEveryPersonThatAScanCanList(t *testing.T) {
	p := newCommandPost(t, false)
	report := client.SurvivorReport{JobID: "crowd", DetectionCount: executor.MaxDetectionCount}
	for index := range executor.MaxDetectionCount {
		report.People = append(report.People, client.Person{Frame: index / 2, Camera: &client.Position{Latitude: float64(index/2) / 10, Longitude: 1}})
	}
	p.receiveMessage(1, client.ContentTypeSurvivor, report)
	p.deleteInbox()
	export := p.callEndpoint("GET", "search.geojson", "").Body.String()
	require.Equal(t, executor.MaxDetectionCount, strings.Count(export, `"kind":"person"`))
	require.Equal(t, 2, strings.Count(export, "[1,24.9]"))
}

func TestSlowClockDoesNotReopenADismissedImage(t *testing.T) {
	p := newCommandPost(t, false)
	report := client.SurvivorReport{JobID: "a", ImageDigest: "same", DetectionCount: 1}
	id := p.receiveMessage(1, client.ContentTypeSurvivor, report)
	p.deleteInbox()
	require.Less(t, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}), 300)
	body, err := json.Marshal(report)
	require.NoError(t, err)
	p.addDelivery(message.Delivery{
		ID: message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(2)}, Sequence: 1}, Content: message.Content{ContentType: client.ContentTypeSurvivor, Body: body},
		SentAt: testTime.Add(-time.Minute), ReceivedAt: testTime,
	})
	p.deleteInbox()
	p.waitUntil("the post extends its closure", func() bool { return len(p.listSent()) == 2 })
	incidents := p.listIncidents("")
	require.Len(t, incidents, 1)
	require.Equal(t, []any{id, client.ResponseClosed, 2}, []any{incidents[0].ID, incidents[0].Status, len(incidents[0].Sightings)})
}
