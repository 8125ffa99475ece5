package tak

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// newFinding returns a report whose camera is about 110 m further north for each locationIndex.
func newFinding(jobID, batch string, locationIndex int, probability float64) client.SurvivorReport {
	return client.SurvivorReport{
		JobID: jobID, Batch: batch, DetectionCount: 1, Probability: probability,
		Position: &client.Position{Latitude: 10 + float64(locationIndex)/1000, Longitude: 20}, PositionSource: client.PositionSourceImage,
	}
}

// sendFindings returns once Alpha-1 has count reports, and then a chat message.
func sendFindings(t *testing.T, swarm *inprocess.Swarm, count int, newReport func(index int) client.SurvivorReport) {
	for index := range count {
		content, err := client.NewContent(newReport(index))
		require.NoError(t, err)
		swarm.GetHandheld(inprocess.Bravo1).Outbox.PostMessage(message.Request{
			Content: message.Content{ContentType: content.ContentType, Body: content.Data}, Recipients: []mesh.NodeID{mesh.HandheldID(0)},
		})
	}
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "barrier"})
}

// connectAndReadMap returns the events that a new device gets before its first chat, by type.
func connectAndReadMap(t *testing.T, swarm *inprocess.Swarm) map[string][]*event {
	d := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	d.expectEvent(typeChat)
	events := map[string][]*event{}
	for _, received := range d.skipped {
		events[received.Type] = append(events[received.Type], received)
	}
	return events
}

func TestFloodOfReportsHidesNoEmergencyAndMakesFewMarkers(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sendPayload(t, swarm, client.Mayday{Text: "trapped", Position: &client.Position{Latitude: 10, Longitude: 20}})
	sendPayload(t, swarm, newFinding("likely", "flight", -1, 0.9))
	sendFindings(t, swarm, 1100, func(index int) client.SurvivorReport {
		if index < 800 {
			return newFinding(fmt.Sprint(index), "", 0, 0.6)
		}
		return newFinding(fmt.Sprint(index), "flight", index, 0.3)
	})
	events := connectAndReadMap(t, swarm)
	require.Len(t, events[typeEmergency], 1)
	require.Equal(t, "trapped", events[typeEmergency][0].Detail.Remarks.value.Text)
	var markers [][2]string
	for _, marker := range events[typeSpotMarker] {
		markers = append(markers, [2]string{marker.Detail.Contact.value.Callsign, marker.Detail.Color.value.ARGB})
	}
	require.Equal(t, [][2]string{{"Survivor? x1 90%", redARGB}, {"Survivor? x1 60% (+799)", yellowARGB}, {"Survivor? x1 30% (+299)", yellowARGB}}, markers)
}

func TestDeviceGetsTheMostProbableFindingsAndTheDeletionsThatItMissed(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sendFindings(t, swarm, 2*maxFindingMarkers, func(index int) client.SurvivorReport {
		return newFinding(fmt.Sprint(index), "", index, 0.9-float64(index)/500)
	})
	markers := connectAndReadMap(t, swarm)[typeSpotMarker]
	require.Len(t, markers, maxFindingMarkers)
	require.Equal(t, "survivor-h2-0", markers[0].UID)

	sendFindings(t, swarm, 1, func(int) client.SurvivorReport { return client.SurvivorReport{JobID: "0", IsWithdrawn: true} })
	events := connectAndReadMap(t, swarm)
	require.Len(t, events[typeDelete], 1)
	require.Equal(t, []string{"survivor-h2-0", "survivor-h2-100"}, []string{events[typeDelete][0].UID, events[typeSpotMarker][maxFindingMarkers-1].UID})
}
