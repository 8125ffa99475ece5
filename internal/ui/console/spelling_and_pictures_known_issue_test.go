package console

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/ui/incident"
)

func TestKnownIssuePhoneGetsItsAssignmentInAnyLetterCase(t *testing.T) {
	knownissue.Expect(t, "a phone does not show an assignment that spells its callsign in another letter case")
	p := newCommandPost(t, false)
	id, assignee := p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("job", "", 0, 0.9)), "anna@"+p.self.String()
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: &assignee}))
	answered := p.getAlerts("Anna").Answered
	require.Len(t, answered, 1)
	require.Equal(t, "Anna@"+p.self.String(), answered[0].AssigneeAddress, "the page compares the address exactly")
	require.Empty(t, p.getAlerts("Ben").Answered)
	require.Empty(t, p.getAlerts("").Answered)
}

func TestKnownIssueCopyOfAKnownReportReplacesItsPictures(t *testing.T) {
	knownissue.Expect(t, "a finding from a catch-up keeps references to pictures that the drones have released")
	p, report := newCommandPost(t, false), newFinding("job", "", 0, 0.9)
	report.ThumbnailAttachment, report.CropsAttachment, report.CropCount = "released thumbnail", "released crops", 1
	report.RepeatOf = p.receiveMessage(1, client.ContentTypeSurvivor, report)
	original := p.listIncidents("")[0]
	report.ThumbnailAttachment, report.CropsAttachment = "thumbnail", "crops"
	p.receiveMessage(1, client.ContentTypeSurvivor, report)
	report.ThumbnailAttachment, report.CropsAttachment, report.CropCount = "", "", 0
	p.receiveMessage(1, client.ContentTypeSurvivor, report)
	findings := p.listIncidents("")
	require.Len(t, findings, 1)
	require.Len(t, findings[0].Sightings, 1)
	seen := findings[0].Sightings[0]
	require.Equal(t, []any{"thumbnail", "crops", 1, original.Cursor}, []any{seen.ThumbnailAttachment, seen.CropsAttachment, seen.CropCount, findings[0].Cursor})
}
