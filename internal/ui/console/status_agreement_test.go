package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestReportingTeamSeesTheAssignmentAfterAWithdrawal(t *testing.T) {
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

func TestAssigneeWithANearbySightingLearnsOfAWithdrawal(t *testing.T) {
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

func TestFurtherScanOfAClosedImageIsClosedOnItsTeam(t *testing.T) {
	runMission(t, func(m *mission) {
		m.respond(m.nodes[0], m.sendImageReport(1), client.ResponseClosed, "")
		m.deliverAll()
		m.sendImageReport(3)
		require.Empty(m.t, m.nodes[0].listIncidents("status=open"))
		require.Empty(m.t, summarizeIncidents(m.nodes[3].listIncidents("status=open")), "the second team's finding is open")
	})
}

func TestFullLogTakesAFindingThatIsAssignedToItsTeam(t *testing.T) {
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

func TestReplacementGetsALostPostsActionsOfAnEarlierFormat(t *testing.T) {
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

func TestAnyPostExtendsAnActionOnceAndAfterARestart(t *testing.T) {
	runMission(t, func(m *mission) {
		post, other, sender := m.nodes[0], m.nodes[firstPost], m.nodes[3]
		m.respond(other, m.sendImageReport(1), client.ResponseClosed, "")
		m.deliverAll()
		m.revoke(firstPost)
		report := newFinding("job", "", 0, 0.9)
		report.ImageDigest = "same"
		m.send(sender, "", report)
		m.deliver(getLastItem(sender.listSent()), post)
		waitUntilIdle()
		require.Empty(m.t, post.listSent(), "the post waits for the author of the closure")
		m.restart(post)
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
		require.Len(m.t, post.listSent(), 1)
		require.Len(m.t, post.listIncidents("")[0].Actions, 1, "an extension is no further action")
	})
}

func TestTeamSeesNoAssigneeAtTheSightingBesideAWithdrawnOne(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[3], "", newReport("first", getPositionEast(0, 5)))
		besideID := m.send(m.nodes[1], "", newReport("between", getPositionEast(20, 25)))
		id := m.send(m.nodes[1], "", newReport("assigned", getPositionEast(40, 5)))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.send(m.nodes[1], "", client.SurvivorReport{JobID: "assigned", IsWithdrawn: true})
		m.deliverAll()
		require.Equal(m.t, []string{"survivor h1 active new"}, summarizeIncidents(m.nodes[2].listIncidents("message_id="+besideID)))
	})
}

func TestPostThatIsRevokedAfterTheImportHasItsActionsPassedOn(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.restartFromThirdFormat(m.nodes[1], m.nodes[2], m.nodes[3])
		waitUntilIdle()
		m.revoke(0)
		m.revoke(firstPost)
		replacement := m.enrollEmptyPost("Replacement")
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active assigned h3"}, summarizeIncidents(replacement.listIncidents("")))
		require.Len(m.t, listAssignments(m.nodes[3]), 1)
		require.Equal(m.t, []string{"mayday h1 active assigned h3"}, summarizeIncidents(m.nodes[1].listIncidents("")))
	})
}

func TestRescuerCannotAttestAnActionOnAnotherHandheldsMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		ids := event.ParseIDs(m.send(m.nodes[1], "", client.Mayday{}, allHands))
		m.deliverAll()
		m.revoke(firstPost)
		closure := event.Event{
			ID: message.ID{Sender: mesh.Peer{ID: m.nodes[firstPost].self}, Sequence: 1}, Kind: event.KindAction, Traits: event.Status, Clock: 1,
			Scopes: []event.Scope{event.All}, Names: ids, Decision: event.Decision{Status: client.ResponseClosed},
		}
		require.NoError(m.t, m.nodes[2].ImportEvents(m.t.Context(), []*event.Record{{Event: closure}}))
		m.deliverAll()
		require.Len(m.t, m.nodes[0].listIncidents("status=open"), 1)
	})
}

func TestReplacementGetsALostPostsActionOnASharedFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.sendImageReport(1)
		m.sendImageReport(2)
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.deliverAll()
		m.revoke(0)
		m.revoke(firstPost)
		m.restartFromThirdFormat(m.listNodes()...)
		replacement := m.enrollEmptyPost("Replacement")
		m.deliverAll()
		require.Empty(m.t, summarizeIncidents(replacement.listIncidents("status=open")), "the closed finding is open on the new post")
	})
}

// The sixth release takes an extension for the latest action of a task.
func TestAnswerThatNamesAnExtensionCountsForItsTask(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.respond(post, m.sendImageReport(1), client.ResponseAssigned, "h3")
		m.sendImageReport(2)
		index := slices.IndexFunc(post.listSent(), func(sent message.Status) bool { return event.ReadRecord(wire.NewReader(sent.Event)).IsExtension() })
		body, err := json.Marshal(fold.TaskChange{TaskID: post.listSent()[index].ID.String(), State: fold.TaskOnScene, Sequence: 1})
		require.NoError(m.t, err)
		_, err = m.nodes[3].SendMessage(m.t.Context(), message.Request{
			Content: message.Content{ContentType: event.ContentTypeTask, Body: body}, Recipients: []mesh.NodeID{post.self}, Groups: []string{client.AddressCommandPost},
		})
		require.NoError(m.t, err)
		m.deliverAll()
		require.Equal(m.t, fold.TaskOnScene, listTasks(post, nil)[0].State)
		require.True(m.t, slices.ContainsFunc(post.listLogRows(), func(row []string) bool { return row[3] == "h3: on scene" }))
	})
}

func TestExtensionsOfABatchClosureKeepItsTimeAndJoinNoFindings(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		sendBatch := func(sender *commandPost) {
			for index := range 2 {
				report := newFinding(fmt.Sprint("job", index), "flight", 0, 0.5)
				report.ImageDigest, *report.Position = report.JobID, *getPositionEast(float64(1000*index), 5)
				m.send(sender, "", report)
			}
			m.deliverAll()
		}
		sendBatch(m.nodes[1])
		_, err := post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: "h1/flight"})
		require.NoError(m.t, err)
		sendBatch(m.nodes[3])
		records := m.nodes[3].listIncidents("status=closed")
		require.Len(m.t, records, 2)
		for _, record := range records {
			require.Equal(m.t, post.listSent()[0].SentAt, record.GetDecidingAction().SentAt)
		}
	})
}

func TestRescuerCannotAttestAReleaseFromASharedFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		post, id := m.nodes[0], m.sendImageReport(1)
		ownIDs := event.ParseIDs(m.sendImageReport(2))
		m.respond(post, id, client.ResponseAssigned, "h3")
		require.Equal(m.t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Text: "Hurry"}))
		m.deliverAll()
		m.revoke(firstPost)
		release := event.Event{
			ID: message.ID{Sender: mesh.Peer{ID: m.nodes[firstPost].self}, Sequence: 1}, Kind: event.KindAction, Traits: event.Status, Clock: 2 << 16,
			Scopes: []event.Scope{event.All}, Names: ownIDs, Decision: event.Decision{Status: client.ResponseAcknowledged},
		}
		require.NoError(m.t, m.nodes[2].ImportEvents(m.t.Context(), []*event.Record{{Event: release}}))
		m.deliverAll()
		require.Equal(m.t, "h3", post.listIncidents("message_id=" + id)[0].AssigneeAddress)
		require.Len(m.t, listAssignments(m.nodes[3]), 1)
	})
}

func TestReplacementShowsAnImportedReopenedMaydayAsOpen(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.revoke(0)
		m.revoke(firstPost)
		m.restartFromThirdFormat(m.listNodes()...)
		replacement := m.enrollEmptyPost("Replacement")
		m.deliverAll()
		require.Len(m.t, replacement.listIncidents("status=open"), 1)
	})
}

func TestRescuerCannotAttestAnAssignmentOrAnAnswer(t *testing.T) {
	assignment := event.Decision{Status: client.ResponseAssigned, Assignee: "h3", AssigneeAddress: "h3"}
	for name, modifyAction := range map[string]func(action *event.Record, genuineID message.ID){
		"assignment": func(action *event.Record, _ message.ID) { action.Decision = assignment },
		"answer":     func(action *event.Record, _ message.ID) { action.Body = []byte(`{"text":"forged"}`) },
		"extension with an assignee": func(action *event.Record, genuineID message.ID) {
			action.Decision = assignment
			action.ActionID = message.ID{Sender: genuineID.Sender, Sequence: 999}
		},
		"extension with an answer": func(action *event.Record, genuineID message.ID) {
			action.ActionID, action.Body = message.ID{Sender: genuineID.Sender, Sequence: 999}, []byte(`{"text":"forged"}`)
		},
		"extension of a genuine assignment": func(action *event.Record, genuineID message.ID) { action.ActionID = genuineID },
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, revoked, rescuer := m.nodes[0], m.nodes[firstPost], m.nodes[2]
				assignedID := m.send(rescuer, "", "first", allHands)
				m.deliverAll()
				m.respond(revoked, assignedID, client.ResponseAssigned, "h3")
				genuineID := revoked.listSent()[0].ID
				id := m.send(rescuer, "", client.Mayday{}, allHands)
				m.deliverAll()
				m.revoke(firstPost)
				action := &event.Record{Event: event.Event{
					ID: message.ID{Sender: mesh.Peer{ID: revoked.self}, Sequence: 1}, Kind: event.KindAction, Traits: event.Status, Clock: 1,
					Scopes: []event.Scope{event.All}, Names: event.ParseIDs(id), Decision: event.Decision{Status: client.ResponseAcknowledged},
				}}
				if modifyAction(action, genuineID); action.ActionID == genuineID { // the fold then reads the genuine action too
					action.Names = event.ParseIDs(id, assignedID)
				}
				require.NoError(m.t, rescuer.ImportEvents(m.t.Context(), []*event.Record{action}))
				m.deliverAll()
				require.Empty(m.t, post.listIncidents("message_id=" + id)[0].AssigneeAddress)
				require.Len(m.t, listAssignments(m.nodes[3]), 1)
				m.requireTextNotStored(post, "forged")
			})
		})
	}
}

func TestRescuerCannotAttestThatASharedFindingIsNoPerson(t *testing.T) {
	for _, status := range []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseClosed} {
		t.Run(string(status), func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.sendImageReport(1)
				ownIDs := event.ParseIDs(m.sendImageReport(2))
				m.revoke(firstPost)
				refutation := event.Event{
					ID: message.ID{Sender: mesh.Peer{ID: m.nodes[firstPost].self}, Sequence: 1}, Kind: event.KindAction, Traits: event.Status, Clock: 1,
					Scopes: []event.Scope{event.All}, Names: ownIDs, Decision: event.Decision{Status: status, Verdict: client.VerdictNotPerson},
				}
				require.NoError(m.t, m.nodes[2].ImportEvents(m.t.Context(), []*event.Record{{Event: refutation}}))
				m.deliverAll()
				finding := m.nodes[0].listIncidents("message_id=" + id)[0]
				require.True(m.t, finding.IsOpen())
				require.Empty(m.t, finding.Verdict)
			})
		})
	}
}

func TestStandbyPostWaitsWhileTheActingPostExtendsItsActions(t *testing.T) {
	runMission(t, func(m *mission) {
		const findingCount = 5
		post, standby := m.nodes[0], m.nodes[firstPost]
		sendFindings := func(sender *commandPost) {
			for index := range findingCount {
				report := newFinding(fmt.Sprint("job", index), "flight", 0, 0.5)
				report.ImageDigest, *report.Position = report.JobID, *getPositionEast(float64(1000*index), 5)
				m.send(sender, "", report)
			}
		}
		sendFindings(m.nodes[1])
		m.deliverAll()
		_, err := post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: "h1/flight"})
		require.NoError(m.t, err)
		m.deliverAll()
		sendFindings(m.nodes[3])
		for _, sent := range m.nodes[3].listSent() {
			m.deliver(sent, post)
			m.deliver(sent, standby)
		}
		time.Sleep(5 * time.Second)
		extensions := post.listSent()[1:]
		require.Len(m.t, extensions, findingCount)
		for _, sent := range extensions[:findingCount-1] { // the acting post has a backlog, and fails before its end
			m.deliver(sent, standby)
			time.Sleep(10 * time.Second)
		}
		require.Empty(m.t, standby.listSent())
		time.Sleep(10 * time.Second)
		require.Len(m.t, standby.listSent(), 1)
	})
}

// maydayAction is an action on the maydays with indexes.
type maydayAction struct {
	clock    uint64
	status   client.ResponseStatus
	assignee string
	indexes  []int
}

// listOpenAssignees folds, as a post, one mayday of h1 for each of scopes, each after a lost disk, and actions.
func listOpenAssignees(scopes []event.Scope, actions ...maydayAction) (assignees []string) {
	var records []*event.Record
	addEvent := func(senderIndex int, e event.Event) {
		e.ID = message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(senderIndex), Incarnation: mesh.Incarnation(len(records))}, Sequence: 1}
		records = append(records, &event.Record{Event: e, Body: []byte("{}")})
	}
	for index, scope := range scopes {
		addEvent(1, event.Event{Kind: event.KindMayday, Clock: uint64(index), Scopes: []event.Scope{scope}})
	}
	for _, action := range actions {
		e := event.Event{Kind: event.KindAction, Traits: event.Status, Clock: action.clock, Decision: event.Decision{Status: action.status, Assignee: action.assignee, AssigneeAddress: action.assignee}}
		for _, index := range action.indexes {
			e.Names = append(e.Names, records[index].ID)
		}
		addEvent(0, e)
	}
	for _, record := range fold.Fold(fold.NewViewpoint(newRoster(), mesh.HandheldID(0)), records) {
		if record.IsOpen() {
			assignees = append(assignees, record.Assignee)
		}
	}
	return assignees
}

func TestClosedPrivateMaydayJoinsNoTwoAssignments(t *testing.T) {
	require.ElementsMatch(t, []string{"h2", "h3"}, listOpenAssignees([]event.Scope{event.All, event.All, event.Posts},
		maydayAction{1, client.ResponseClosed, "", []int{0, 2}}, maydayAction{1, client.ResponseClosed, "", []int{1}},
		maydayAction{2, client.ResponseAssigned, "h2", []int{0}}, maydayAction{2, client.ResponseAssigned, "h3", []int{1}}))
}

func TestInterleavedMaydaysKeepTheirTwoAssignees(t *testing.T) {
	require.ElementsMatch(t, []string{"h2", "h3"}, listOpenAssignees([]event.Scope{event.All, event.Posts, event.All, event.All},
		maydayAction{1, client.ResponseAssigned, "h2", []int{0, 2}}, maydayAction{2, client.ResponseAssigned, "h3", []int{1}}))
}

func TestExtensionsJoinTheirSightingsOnAHandheldThatLacksTheAction(t *testing.T) {
	runMission(t, func(m *mission) {
		p, post := m.nodes[1], mesh.Peer{ID: m.nodes[0].self}
		for index := range uint64(2) {
			ids := event.ParseIDs(m.send(p, "", newReport(fmt.Sprint("job", index), getPositionEast(float64(1000*index), 2))))
			extension := event.Event{
				ID: message.ID{Sender: post, Sequence: 2 + index}, Kind: event.KindAction, Traits: event.Status, Clock: 1, Scopes: []event.Scope{event.All},
				Names: ids, Decision: event.Decision{Status: client.ResponseAcknowledged, ActionID: message.ID{Sender: post, Sequence: 1}},
			}
			encoded := event.AppendRecord(nil, event.Sign(extension, nil, m.nodes[0].process), false)
			p.applyChange(func() {
				p.process.replica.Receive(message.Delivery{ID: extension.ID, Content: message.Content{Event: encoded}})
			})
			waitUntilIdle()
		}
		require.Len(m.t, p.listIncidents(""), 1)
	})
}
