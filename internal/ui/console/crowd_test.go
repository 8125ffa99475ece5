package console

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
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
