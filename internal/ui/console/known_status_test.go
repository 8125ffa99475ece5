package console

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// sendImageReport reports the same image from the rescuer with senderIndex, and returns the message's ID.
func (m *mission) sendImageReport(senderIndex int) string {
	report := newFinding("job", "", 0, 0.9)
	report.ImageDigest = "same"
	id := m.send(m.nodes[senderIndex], "", report)
	m.deliverAll()
	return id
}

// assignCasualty sends a marker and assigns it to h1.
func (m *mission) assignCasualty() {
	m.send(m.nodes[3], "", client.Marker{UID: "casualty", Position: getPositionEast(0, 0)}, client.AddressCommandPost)
	m.deliverAll()
	postJSON[any](m.nodes[0], "tasks", incident.TaskRequest{Incident: "marker-casualty", Assignee: "h1"}, http.StatusOK)
	m.deliverAll()
}

func TestKnownIssueMarkerDeletionMissesEarlierReaders(t *testing.T) {
	knownissue.Expect(t, "a deletion goes only to the present team of its sender")
	runMission(t, func(m *mission) {
		m.sendMarkerEdit(markerEdit{1, "landing zone", ""})
		m.deliverAll()
		require.Len(m.t, m.nodes[2].listIncidents("status=open"), 1)
		m.moveRescuer(1, "south")
		m.sendMarkerEdit(markerEdit{1, "", ""})
		m.deliverAll()
		require.Empty(m.t, m.nodes[0].listIncidents("status=open"))
		require.Empty(m.t, summarizeIncidents(m.nodes[2].listIncidents("status=open")), "the former team keeps the marker")
	})
}

func TestKnownIssueAssignedFindingReadsNew(t *testing.T) {
	knownissue.Expect(t, "a team derives the status of a sighting from other sightings, which it may lack")
	runMission(t, func(m *mission) {
		id := m.sendImageReport(1)
		m.sendImageReport(3)
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.sendImageReport(2)
		m.send(m.nodes[1], "", client.SurvivorReport{JobID: "job", IsWithdrawn: true})
		m.deliverAll()
		require.Equal(m.t, client.ResponseAssigned, m.nodes[0].listIncidents("")[0].Status)
		require.Equal(m.t, client.ResponseAssigned, m.nodes[2].listIncidents("")[0].Status, "the reporting team has another status")
	})
}

func TestKnownIssueAssigneeMissesAWithdrawal(t *testing.T) {
	knownissue.Expect(t, "the assignee merges the withdrawn sighting with one that the post keeps apart")
	runMission(t, func(m *mission) {
		post, assignee := m.nodes[0], m.nodes[2]
		m.send(m.nodes[3], "", newReport("first", getPositionEast(0, 5)))
		m.send(m.nodes[1], "", newReport("between", getPositionEast(20, 25)))
		id := m.send(m.nodes[1], "", newReport("assigned", getPositionEast(40, 5)))
		m.deliverAll()
		require.Len(m.t, post.listIncidents(""), 2)
		m.respond(post, id, client.ResponseAssigned, "h2")
		m.deliverAll()
		require.Len(m.t, listAssignments(assignee), 1)
		m.send(m.nodes[1], "", client.SurvivorReport{JobID: "assigned", IsWithdrawn: true})
		m.deliverAll()
		require.Empty(m.t, summarizeIncidents(listAssignments(assignee)), "the assignment has not ended")
	})
}

func TestKnownIssueClosedFindingStaysOpenOnAnotherTeam(t *testing.T) {
	knownissue.Expect(t, "no event tells a team that its sighting has joined a closed finding")
	runMission(t, func(m *mission) {
		m.respond(m.nodes[0], m.sendImageReport(1), client.ResponseClosed, "")
		m.deliverAll()
		m.sendImageReport(3)
		require.Empty(m.t, m.nodes[0].listIncidents("status=open"))
		require.Empty(m.t, summarizeIncidents(m.nodes[3].listIncidents("status=open")), "the second team's finding is open")
	})
}

func TestKnownIssueAcknowledgementUndoesAnotherPostsAssignment(t *testing.T) {
	knownissue.Expect(t, "each action repeats the assignee that its post knew, so two actions beat one")
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[3], "", client.Mayday{Text: "Trapped"}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h1")
		m.deliverAll(m.nodes[firstPost])
		for _, text := range []string{"", "Stay calm"} {
			require.Equal(m.t, http.StatusOK, m.nodes[firstPost].sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Text: text}))
		}
		m.deliverAll()
		require.Equal(m.t, "h1", m.nodes[0].listIncidents("")[0].Assignee, "the assignment is undone")
	})
}

func TestKnownIssueRepeatedTaskRequestMakesTwoTasks(t *testing.T) {
	knownissue.Expect(t, "AssignTask compares a request only with the tasks that are on disk")
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		request := incident.TaskRequest{Assignee: "h1"}
		request.Incident = postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
		body, err := json.Marshal(request)
		require.NoError(m.t, err)
		post.applyChange(func() { post.isSyncStalled = true })
		for range 2 {
			post.callEndpoint(http.MethodPost, "tasks", string(body))
		}
		post.applyChange(func() { post.isSyncStalled = false })
		m.deliverAll()
		require.Equal(m.t, 1, len(listTasks(m.nodes[1], new(""))), "number of tasks")
	})
}

func TestKnownIssueTaskOfARevokedAssigneeRaisesNoFault(t *testing.T) {
	knownissue.Expect(t, "only the assignees of maydays, findings and urgent messages are checked")
	runMission(t, func(m *mission) {
		m.assignCasualty()
		m.revoke(1)
		m.deliverAll()
		require.NotEmpty(m.t, m.nodes[0].log.GetProgress().Faults, "no fault names the revoked assignee")
	})
}

func TestKnownIssueLostPostsActionsOfAnEarlierFormatReachNoReplacement(t *testing.T) {
	knownissue.Expect(t, "only a post attests an action of formats 1 to 4")
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.deliverAll()
		m.revoke(0)
		m.revoke(firstPost)
		m.restartFromThirdFormat(m.listNodes()...)
		replacement := m.enrollEmptyPost("Replacement")
		m.deliverAll()
		require.Empty(m.t, m.nodes[1].listIncidents("status=open"))
		require.Empty(m.t, summarizeIncidents(replacement.listIncidents("status=open")), "the closed mayday is open on the new post")
	})
}

func TestKnownIssueFullLogMissesAFindingOfItsAssignedTeam(t *testing.T) {
	knownissue.Expect(t, "a finding that is assigned to the reporting team is only in a bulk set, which a full log does not fetch")
	runMission(t, func(m *mission) {
		rescuer := m.nodes[2]
		rescuer.setCapacity(2 << 20)
		ids := m.sendPaddedFindings(m.nodes[1], 90)
		m.deliverAll()
		id := getLastItem(ids)
		require.False(m.t, rescuer.hasEvent(id), "the log is not full")
		m.respond(m.nodes[0], id, client.ResponseAssigned, "north")
		m.deliverAll()
		require.Len(m.t, listAssignments(rescuer), 1)
		require.True(m.t, rescuer.hasEvent(id), "the assignee lacks the finding")
	})
}

func TestKnownIssueEvictedWithdrawalLeavesGroundSearched(t *testing.T) {
	knownissue.Expect(t, "a rescuer's log evicts the withdrawal of a scan that it gets only later")
	runMission(t, func(m *mission) {
		post, sender, mate := m.nodes[0], m.nodes[1], m.nodes[2]
		m.sendFootprint(sender, post.self, mate.self)
		body, err := json.Marshal(client.Coverage{WithdrawnJobIDs: []string{sender.self.String()}})
		require.NoError(m.t, err)
		withdrawal, err := sender.SendMessage(m.t.Context(), message.Request{Content: message.Content{ContentType: client.ContentTypeCoverage, Body: body}, Recipients: []mesh.NodeID{post.self, mate.self}})
		require.NoError(m.t, err)
		m.sendPaddedFindings(sender, 30)
		for _, sent := range sender.listSent()[1:] {
			m.deliver(sent, post)
			m.deliver(sent, mate)
		}
		m.deliverAll(sender)
		_, err = post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: "h1/flight"})
		require.NoError(m.t, err)
		mate.setCapacity(2 << 20)
		for range 3 {
			m.deliverAll(sender)
		}
		require.False(m.t, mate.hasEvent(withdrawal.ID.String()), "the withdrawal is not evicted")
		mate.deleteInbox()
		mate.setCapacity(0)
		m.restart(mate)
		m.deliver(sender.listSent()[0], mate)
		waitUntilIdle()
		m.restart(mate)
		waitUntilIdle()
		require.False(m.t, showsGround(mate), "the withdrawn ground reads as searched")
	})
}

func TestKnownIssueReplacementSendsNoPositionsForAnInheritedMayday(t *testing.T) {
	knownissue.Expect(t, "a handheld reports movements only for its own maydays")
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		moveTo := func(sender *commandPost, eastM float64) {
			sender.applyChange(func() { sender.ownPosition = getPositionEast(eastM, 0) })
			m.deliverAll()
		}
		moveTo(m.nodes[1], 100)
		moveTo(m.nodes[1], 400)
		m.requireDestination(400)
		replacement := m.replaceHandheld(m.nodes[1])
		moveTo(replacement, 400)
		moveTo(replacement, 700)
		m.requireDestination(700)
	})
}

func TestKnownIssueSplitOfAFinishedSectorLosesItsState(t *testing.T) {
	knownissue.Expect(t, "the cells of a sector do not inherit its finished task")
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		id := postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
		task := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: id, Assignee: "h1"}, http.StatusOK)
		for _, state := range []fold.TaskState{fold.TaskDone, fold.TaskReleased} {
			postJSON[any](post, "tasks/"+task.ID, incident.TaskAnswer{State: state}, http.StatusOK)
		}
		state, _ := post.getShiftReport()
		require.Contains(m.t, state, "h1: done")
		postJSON[any](post, "sector-grids", map[string]any{"sector": id, "cell_m": 100}, http.StatusOK)
		state, _ = post.getShiftReport()
		require.Zero(m.t, strings.Count(state, "never assigned"), "number of cells that read as never assigned")
	})
}
