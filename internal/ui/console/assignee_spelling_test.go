package console

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

func TestPhoneGetsItsAssignmentInAnyLetterCase(t *testing.T) {
	p := newCommandPost(t, false)
	id, assignee := p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("job", "", 0, 0.9)), "anna@"+p.self.String()
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: &assignee}))
	answered := p.getAlerts("Anna").Answered
	require.Len(t, answered, 1)
	require.Equal(t, "Anna@"+p.self.String(), answered[0].AssigneeAddress, "the page compares the address exactly")
	require.Empty(t, p.getAlerts("Ben").Answered)
	require.Empty(t, p.getAlerts("").Answered)
}
