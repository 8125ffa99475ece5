package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// postJSON returns the response, which must have expectedStatus.
func postJSON[T any](p *commandPost, path string, body any, expectedStatus int) (decoded T) {
	p.t.Helper()
	encoded, err := json.Marshal(body)
	require.NoError(p.t, err)
	response := p.callEndpoint(http.MethodPost, path, string(encoded))
	require.Equal(p.t, expectedStatus, response.Code, response.Body.String())
	require.NoError(p.t, json.Unmarshal(response.Body.Bytes(), &decoded))
	return decoded
}

func TestRepeatedRequestsAddNothingAndAnAssignedSectorStays(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[firstPost]
		var ids []string
		for _, index := range []int{0, 0, 1} {
			ids = append(ids, postJSON[sectorChange](post, "sectors", map[string]any{"name": "North", "outline": newSquare(index)}, http.StatusOK).IDs...)
		}
		postJSON[any](post, "sectors", map[string]any{"outline": newSquare(2)}, http.StatusOK)
		var names []string
		for _, record := range post.listIncidents("kind=sector") {
			names = append(names, record.Name)
		}
		require.Equal(m.t, []string{"A", "North (2)", "North"}, names)

		request := incident.TaskRequest{Incident: ids[0], Assignee: "h1"}
		task := postJSON[fold.Task](post, "tasks", request, http.StatusOK)
		require.Equal(m.t, task.ID, postJSON[fold.Task](post, "tasks", request, http.StatusOK).ID)
		request.Text = "an instruction that would be lost"
		postJSON[any](post, "tasks", request, http.StatusConflict)
		postJSON[any](post, "sector-grids", map[string]any{"sector": ids[0], "cell_m": 100}, http.StatusConflict)
		require.Equal(m.t, http.StatusConflict, post.callEndpoint(http.MethodDelete, "sectors?id="+ids[0], "").Code)
		postJSON[any](post, "tasks/"+task.ID, incident.TaskAnswer{State: fold.TaskReleased}, http.StatusOK)
		postJSON[any](post, "tasks/"+task.ID, incident.TaskAnswer{State: fold.TaskDone}, http.StatusConflict)
		require.Equal(m.t, 4, postJSON[sectorChange](post, "sector-grids", map[string]any{"sector": ids[0], "cell_m": 100}, http.StatusOK).AddedCount)
		require.Len(m.t, post.listIncidents("kind=sector&status=open"), 6)

		for path, body := range map[string]any{
			"sectors": map[string]any{"outline": newSquare(0)[:2]}, "sector-grids": map[string]any{"sector": ids[2], "cell_m": 0}, "sector-files": "text",
			"tasks": incident.TaskRequest{Incident: ids[2], Assignee: "all"}, "tasks/" + task.ID: incident.TaskAnswer{State: fold.TaskDone, Operator: strings.Repeat("a", 41)},
		} {
			postJSON[any](post, path, body, http.StatusBadRequest)
		}
	})
}

func TestRepeatedImportUpdatesADescription(t *testing.T) {
	runMission(t, func(m *mission) {
		post, ring := m.nodes[firstPost], append(newSquare(0), newSquare(0)[0])
		importFile := func(description string) sectorChange {
			return postJSON[sectorChange](post, "sector-files", map[string]any{
				"type": "Feature", "properties": map[string]any{"name": "North", "description": description},
				"geometry": map[string]any{"type": "Polygon", "coordinates": []any{ring}},
			}, http.StatusOK)
		}
		first := importFile("Dry")
		require.Empty(m.t, first.Notes)
		postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: first.IDs[0], Assignee: "h1"}, http.StatusOK)
		require.Equal(m.t, sectorChange{IDs: first.IDs, Notes: []string{"North has a new description."}}, importFile("Flooded"))
		require.Empty(m.t, importFile("Flooded").Notes)
		require.Empty(m.t, importFile("").Notes)
		m.deliverAll()
		for _, p := range []*commandPost{m.nodes[0], post} {
			sectors := p.listIncidents("kind=sector&status=open")
			require.Len(m.t, sectors, 1)
			require.Equal(m.t, "Flooded", sectors[0].Text)
		}
		require.Equal(m.t, "Flooded", listTasks(m.nodes[1], new(""))[0].Marker.Remarks)
	})
}

func TestImportRecognizesAnExportedSectorAndNamesARenamedOne(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[firstPost]
		importFile := func(outline client.Outline) sectorChange {
			return postJSON[sectorChange](post, "sector-files", map[string]any{
				"properties": map[string]any{"name": "A"}, "geometry": map[string]any{"type": "Polygon", "coordinates": []any{outline}},
			}, http.StatusOK)
		}
		outline := newSquare(0)
		drawn := postJSON[sectorChange](post, "sectors", map[string]any{"outline": outline}, http.StatusOK)
		slices.Reverse(outline)
		require.Equal(m.t, sectorChange{IDs: drawn.IDs}, importFile(outline))
		require.Equal(m.t, []string{`The sector "A" of the file is named "A (2)".`}, importFile(newSquare(1)).Notes)
	})
}

func TestOnlyAPostAssignsOrReleasesAndOnlyTheAssigneeAnswers(t *testing.T) {
	runMission(t, func(m *mission) {
		post, assignee, other := m.nodes[firstPost], m.nodes[1], m.nodes[2]
		id := postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
		task := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: id, Assignee: "h1"}, http.StatusOK)
		for _, change := range []fold.TaskChange{
			{TaskID: task.ID, State: fold.TaskReleased}, {TaskID: task.ID, State: fold.TaskUpdated, Marker: &client.Marker{Deleted: true, Version: 1 << 52}},
			{State: fold.TaskAssigned, AssigneeAddress: "h1", Marker: &client.Marker{UID: "other"}},
		} {
			body, err := json.Marshal(change)
			require.NoError(m.t, err)
			_, err = other.SendMessage(m.t.Context(), message.Request{Content: message.Content{ContentType: event.ContentTypeTask, Body: body}, Recipients: []mesh.NodeID{assignee.self, post.self}})
			require.NoError(m.t, err)
		}
		m.deliverAll()
		for _, tasks := range [][]*fold.Task{listTasks(post, nil), listTasks(assignee, new(""))} {
			require.Len(m.t, tasks, 1)
			require.True(m.t, tasks[0].IsOpen())
		}
		for p, phone := range map[*commandPost]string{other: "", assignee: "Ana"} {
			_, err := p.log.AnswerTask(m.t.Context(), getPerson(p, &phone), task.ID, incident.TaskAnswer{State: fold.TaskDone})
			require.ErrorContains(m.t, err, "not found")
		}
		_, err := assignee.log.AnswerTask(m.t.Context(), getPerson(assignee, new("")), task.ID, incident.TaskAnswer{State: fold.TaskReleased})
		require.ErrorIs(m.t, err, message.ErrInvalidRequest)
	})
}

func TestAnswerToAMaydayOutlastsAWordOfThePostAndNotAnotherAssignee(t *testing.T) {
	runMission(t, func(m *mission) {
		post, assignee := m.nodes[firstPost], m.nodes[1]
		id := m.send(m.nodes[3], "", client.Mayday{Text: "<b>Trapped</b>"}, allHands)
		respond := func(request incident.ResponseRequest, expected fold.TaskState) {
			m.deliverAll()
			request.Incident, request.Operator = id, "Kim"
			require.Equal(m.t, http.StatusOK, post.sendResponse(request))
			m.deliverAll()
			require.Equal(m.t, expected, listTasks(post, nil)[0].State)
		}
		respond(incident.ResponseRequest{Status: client.ResponseAssigned, Assignee: new("h1")}, fold.TaskAssigned)
		_, err := assignee.log.AnswerTask(m.t.Context(), getPerson(assignee, new("")), listTasks(assignee, new(""))[0].ID, incident.TaskAnswer{State: fold.TaskOnScene})
		require.NoError(m.t, err)
		respond(incident.ResponseRequest{Status: client.ResponseAcknowledged, Text: "Wait"}, fold.TaskOnScene)
		respond(incident.ResponseRequest{Status: client.ResponseAssigned, Assignee: new("h2")}, fold.TaskAssigned)
		respond(incident.ResponseRequest{Status: client.ResponseAssigned, Assignee: new("h1")}, fold.TaskAssigned)

		report := post.callEndpoint(http.MethodGet, "report.html?hours=65535&utc_offset_minutes=-330", "").Body.String()
		for _, text := range []string{"UTC-05:30", "&lt;b&gt;Trapped", "Kim at ", "h1: on scene", "assigned · h1 · Wait"} {
			require.Regexp(m.t, text, report)
		}
		require.NotContains(m.t, report, "<b>")
		require.NotContains(m.t, post.callEndpoint(http.MethodGet, "report.html?hours=0", "").Body.String(), "Wait")
	})
}

func TestFurtherMaydayOrPersonOrAMovedCasualtyIsNotDone(t *testing.T) {
	sendReport := func(m *mission, jobID string, personCount int) string {
		report := newReport(jobID, getPositionEast(0, 5))
		for index := 1; index < personCount; index++ {
			report.People, report.DetectionCount = append(report.People, client.Person{Confidence: 0.9, Position: getPositionEast(float64(2*index), 5)}), index+1
		}
		return m.send(m.nodes[3], "", report)
	}
	for name, c := range map[string]struct {
		send       func(m *mission, round int) (id string)
		isOutdated bool
	}{
		"mayday": {func(m *mission, _ int) string {
			return m.send(m.nodes[3], "", client.Mayday{}, client.AddressCommandPost)
		}, true},
		"person":      {func(m *mission, round int) string { return sendReport(m, fmt.Sprint(round), round+1) }, true},
		"same person": {func(m *mission, round int) string { return sendReport(m, fmt.Sprint(round), 1) }, false},
		"casualty": {func(m *mission, round int) string {
			m.send(m.nodes[3], "", client.Marker{UID: "c", Position: getPositionEast(float64(100*round), 0)}, client.AddressCommandPost)
			return "marker-c"
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, assignee := m.nodes[firstPost], m.nodes[1]
				m.moveRescuer(1, "other")
				id := c.send(m, 0)
				m.deliverAll()
				if name == "casualty" {
					postJSON[any](post, "tasks", incident.TaskRequest{Incident: id, Assignee: "h1"}, http.StatusOK)
				} else {
					m.respond(post, id, client.ResponseAssigned, "h1")
				}
				requireDone := func(isOutdated bool) {
					m.deliverAll()
					for _, tasks := range [][]*fold.Task{listTasks(post, nil), listTasks(assignee, new(""))} {
						require.Len(m.t, tasks, 1)
						require.Equal(m.t, []any{fold.TaskDone, isOutdated}, []any{tasks[0].State, tasks[0].IsOutdated})
					}
				}
				for round := 1; round <= 2; round++ {
					m.deliverAll()
					_, err := assignee.log.AnswerTask(m.t.Context(), getPerson(assignee, new("")), listTasks(assignee, new(""))[0].ID, incident.TaskAnswer{State: fold.TaskDone})
					require.NoError(m.t, err)
					requireDone(false)
					c.send(m, round)
					requireDone(c.isOutdated)
				}
			})
		})
	}
}

func TestRepeatedMarkerSendsNoUpdateAndAnotherOutlineIsNotDone(t *testing.T) {
	runMission(t, func(m *mission) {
		post, assignee := m.nodes[firstPost], m.nodes[1]
		sendSector := func(index int) {
			m.send(m.nodes[3], "", client.Marker{UID: "drawn", Position: getPositionEast(0, 0), Outline: newSquare(index)}, client.AddressCommandPost)
			m.deliverAll()
		}
		sendSector(0)
		id := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: "marker-drawn", Assignee: "h1"}, http.StatusOK).ID
		sendSector(0)
		require.Len(m.t, assignee.log.ListTaskSteps(id), 1)
		requireOutdated := func(isExpected bool) {
			m.deliverAll()
			tasks, _, err := post.log.ListWork(m.t.Context())
			require.NoError(m.t, err)
			require.Equal(m.t, []any{fold.TaskDone, isExpected}, []any{tasks[0].State, tasks[0].IsOutdated})
		}
		for index := 1; index <= 2; index++ {
			_, err := assignee.log.AnswerTask(m.t.Context(), getPerson(assignee, new("")), id, incident.TaskAnswer{State: fold.TaskDone})
			require.NoError(m.t, err)
			requireOutdated(false)
			if index == 2 {
				postJSON[any](post, "tasks/"+id, incident.TaskAnswer{State: fold.TaskReleased}, http.StatusOK)
			}
			sendSector(index)
			requireOutdated(true)
		}
	})
}

func TestSearchedShareCountsOnlyTheGroundWithinASector(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[firstPost]
		var ids []string
		for _, index := range []int{0, -1} {
			ids = append(ids, postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(index)}, http.StatusOK).IDs...)
		}
		m.sendFootprint(m.nodes[1], post.self) // a triangle of 800 m² in the first one
		m.deliverAll()
		var listed struct{ Shares map[string]map[string]float64 }
		post.getJSON("tasks", &listed)
		require.InEpsilon(m.t, 222.4*222.3, listed.Shares[ids[0]]["area_m2"], 0.02)
		require.InEpsilon(m.t, 800, listed.Shares[ids[0]]["searched_m2"], 0.11)
		require.Equal(m.t, listed.Shares[ids[0]]["searched_m2"], listed.Shares[ids[0]]["weak_m2"])
		require.Zero(m.t, listed.Shares[ids[1]]["searched_m2"])
	})
}
