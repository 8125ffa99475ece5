package api_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/console"
)

const (
	handheldPattern = "/v1/handhelds/{handheld}"
	postPath        = "/v1/handhelds/h3"
	rescuer, post   = inprocess.Alpha1, inprocess.CommandPost
)

// operationsWithoutRecords gives the reason why the sweep omits an operation.
var operationsWithoutRecords = map[string]string{
	"PUT " + handheldPattern + "/position":          "a position is only in memory",
	"POST " + handheldPattern + "/version-survey":   "a survey is only in memory",
	"POST /v1/console/catch-up":                     "a comparison is only in memory",
	"POST /v1/console/testbed":                      "it controls the testbed",
	"POST " + handheldPattern + "/videos":           "a video has files of its own, outside the store",
	"POST " + handheldPattern + "/videos/{id}/stop": "a video has files of its own, outside the store",
	"DELETE " + handheldPattern + "/videos/{id}":    "a video has files of its own, outside the store",
}

// operationCases has the pattern of an operation as its key, optionally followed by a colon and a variant.
var operationCases = map[string]sweepCase{
	"POST " + handheldPattern + "/phones": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		earlier := f.pairNumberedPhone(number)
		return sweepStep{f.newRun("POST", own+"/phones", `{"callsign":%q}`, earlier.Callsign), f.newRevocationCheck(earlier)}
	}},
	"DELETE " + handheldPattern + "/phones/{callsign}": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		phone := f.pairNumberedPhone(number)
		sent := deliverContent(f.t, f.Connect(post), phone.Address, client.Content{Text: formatToken(number)})
		isRevoked, isReported := f.newRevocationCheck(phone), f.newCheck(postPath+"/messages/"+sent.ID, `"not_paired"`)
		return sweepStep{f.newRun("DELETE", own+"/phones/"+phone.Callsign, ""), func() bool { return isRevoked() && isReported() }}
	}},
	"DELETE " + handheldPattern + "/phones/{callsign}/mayday": {callsign: rescuer, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		phone := f.pairNumberedPhone(number)
		mayday := f.deliverMayday(f.connectPhone(phone), number)
		require.NoError(f.t, f.Connect(rescuer).RevokePhone(f.t.Context(), phone.Callsign))
		return sweepStep{f.newRun("DELETE", own+"/phones/"+phone.Callsign+"/mayday", ""), func() bool { return !f.findIncident(mayday.ID).EndedAt.IsZero() }}
	}},
	// The client repeats the request with its key, and so finds the job that the handheld has stored meanwhile.
	"POST " + handheldPattern + "/jobs": {callsign: rescuer, mayApplyAfterError: true, prepare: func(f *sweepFixture, number int) sweepStep {
		token := formatToken(number)
		return sweepStep{f.newRun("POST", own+"/jobs?allow_late=true&name="+token, "%s", sampledata.PersonImage), f.newCheck(postPath+"/inbox?limit=1000", token)}
	}},
	"POST " + handheldPattern + "/jobs: in a further batch": {callsign: rescuer, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		path := own + "/jobs?allow_late=true&report=false&wait=25s"
		first := decodeResponse[client.Job](f.t, f.sendRequest("POST", path, string(sampledata.EmptyImage), "Idempotency-Key", "scan"), http.StatusOK)
		return sweepStep{func() bool {
			return isSuccess(f.sendRequest("POST", path+"&batch="+formatToken(number), string(sampledata.EmptyImage), "Idempotency-Key", "scan"))
		}, f.newCheck(own+"/jobs?batch="+formatToken(number), first.ID)}
	}},
	"POST " + handheldPattern + "/jobs/{id}/withdraw": {callsign: rescuer, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		id := f.reportScan(number)
		return sweepStep{f.newRun("POST", own+"/jobs/"+id+"/withdraw", ""), f.newCheck(own+"/jobs/"+id, `"withdrawn"`)}
	}},
	"POST " + handheldPattern + "/jobs/withdraw": {callsign: rescuer, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		id := f.reportScan(number)
		return sweepStep{f.newRun("POST", own+"/jobs/withdraw?batch="+formatToken(number), ""), f.newCheck(own+"/jobs/"+id, `"withdrawn"`)}
	}},
	// A revocation must hold from the moment when the handheld knows of it.
	"POST " + handheldPattern + "/bulletins": {callsign: rescuer, mayApplyAfterError: true, prepare: func(f *sweepFixture, number int) sweepStep {
		encoded := base64.StdEncoding.EncodeToString(f.SignEnrollment(identity.Device{ID: mesh.HandheldID(10 + number), Callsign: formatToken(number)}))
		return sweepStep{f.newRun("POST", own+"/bulletins", `{"bulletins":[%q]}`, encoded), f.newCheck(own+"/bulletins", encoded)}
	}},
	"POST " + handheldPattern + "/messages": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		return f.newMessageStep(number, fmt.Sprintf(`"text":%q`, formatToken(number)))
	}},
	"POST " + handheldPattern + "/messages: a mayday": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		return f.newMessageStep(number, fmt.Sprintf(`"content_type":%q,"data":{"text":%q}`, client.ContentTypeMayday, formatToken(number)))
	}},
	"POST " + handheldPattern + "/messages/{id}/resend": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		lost, replacement := mesh.HandheldID(10+2*number), mesh.HandheldID(11+2*number)
		f.Enroll(identity.Device{ID: lost, Callsign: formatToken(number)})
		f.waitUntil(f.newCheck("/v1/roster", fmt.Sprintf("%q", lost)))
		sent, err := f.Connect(rescuer).SendMessage(f.t.Context(), client.MessageRequest{To: []string{lost.String()}, Content: client.Content{Text: "text"}})
		require.NoError(f.t, err)
		f.RevokeID(lost)
		f.Enroll(identity.Device{ID: replacement, Callsign: formatToken(number)})
		f.waitUntil(f.newCheck("/v1/roster", fmt.Sprintf("%q", replacement)))
		return sweepStep{f.newRun("POST", own+"/messages/"+sent.ID+"/resend", ""), f.newCheck(own+"/messages", fmt.Sprintf("%q", replacement))}
	}},
	"POST " + handheldPattern + "/inbox/acknowledge": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		deliverContent(f.t, f.Connect(post), "h0", client.Content{Text: formatToken(number)})
		path := own + "/inbox?reader=" + formatToken(number)
		cursor := decodeResponse[client.InboxPage](f.t, f.sendRequest("GET", path, ""), http.StatusOK).NextCursor
		return sweepStep{
			f.newRun("POST", own+"/inbox/acknowledge", `{"cursor":%d,"reader":%q}`, cursor, formatToken(number)),
			f.newCheck(path, fmt.Sprintf(`"read_cursor":%d`, cursor)),
		}
	}},
	"POST " + handheldPattern + "/tasks/{id}": {callsign: rescuer, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		id := f.assignSector(number)
		f.waitUntil(f.newCheck(own+"/tasks", id))
		return sweepStep{f.newRun("POST", own+"/tasks/"+url.PathEscape(id), `{"state":"done"}`), f.newTaskCheck(own+"/tasks", id)}
	}},
	"POST /v1/console/tasks": {callsign: post, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		sectorID := f.addSector(number)
		return sweepStep{f.newRun("POST", "/v1/console/tasks", `{"incident":%q,"assignee":"h0"}`, sectorID), f.newCheck("/v1/console/tasks", formatToken(number))}
	}},
	"POST /v1/console/tasks/{id}": {callsign: post, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		id := f.assignSector(number)
		return sweepStep{f.newRun("POST", "/v1/console/tasks/"+url.PathEscape(id), `{"state":"done"}`), f.newTaskCheck("/v1/console/tasks", id)}
	}},
	"POST /v1/console/responses": {callsign: post, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		mayday := f.deliverMayday(f.connectPhone(f.pairNumberedPhone(number)), number)
		return sweepStep{f.newRun("POST", "/v1/console/responses", `{"incident":%q,"status":"closed"}`, f.findIncident(mayday.ID).ID), f.newClosureCheck(mayday.ID)}
	}},
	"POST /v1/console/batch-closures": {callsign: post, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		report := deliverContent(f.t, f.Connect(rescuer), "command-post", newReportContent(number))
		f.findIncident(report.ID)
		return sweepStep{f.newRun("POST", "/v1/console/batch-closures", `{"batch":"h0/%s"}`, formatToken(number)), f.newClosureCheck(report.ID)}
	}},
	"POST /v1/console/sectors": {callsign: post, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		return sweepStep{f.newRun("POST", "/v1/console/sectors", `{"name":%q,"outline":%s}`, formatToken(number), formatOutline(number)), f.newSectorCheck(formatToken(number))}
	}},
	"POST /v1/console/sector-files": {callsign: post, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		const feature = `{"type":"Feature","properties":{"name":%q},"geometry":{"type":"Polygon","coordinates":[%s]}}`
		return sweepStep{f.newRun("POST", "/v1/console/sector-files", feature, formatToken(number), formatOutline(number)), f.newSectorCheck(formatToken(number))}
	}},
	// Its cells and the deletion of the sector are messages of their own, and a repeated request adds those that are missing.
	"POST /v1/console/sector-grids": {callsign: post, mayApplyAfterError: true, prepare: func(f *sweepFixture, number int) sweepStep {
		return sweepStep{f.newRun("POST", "/v1/console/sector-grids", `{"sector":%q,"cell_m":120}`, f.addSector(number)), f.newSectorCheck(formatToken(number) + "-B1")}
	}},
	"DELETE /v1/console/sectors": {callsign: post, readsResult: true, prepare: func(f *sweepFixture, number int) sweepStep {
		id, isListed := f.addSector(number), f.newSectorCheck(formatToken(number))
		f.waitUntil(isListed)
		return sweepStep{f.newRun("DELETE", "/v1/console/sectors?id="+url.QueryEscape(id), ""), func() bool { return !isListed() }}
	}},
}

// receptionCases are answered once the sender has the receipt of the handheld whose disk fails.
var receptionCases = map[string]sweepCase{
	"text of a guest": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		phone := f.pairPhone("h2", formatToken(number))
		return sweepStep{func() bool {
			deliverContent(f.t, f.connectPhone(phone), "team:Alpha", client.Content{Text: "text"})
			return f.Connect(inprocess.Bravo1).RevokePhone(f.t.Context(), phone.Callsign) == nil
		}, f.newCheck(own+"/guests?team=Alpha", phone.Address)}
	}},
	"text for an unpaired phone": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		return sweepStep{f.newDelivery(post, formatToken(number)+"@h0", client.Content{Text: formatToken(number)}), f.newCheck(postPath+"/inbox?limit=1000", formatToken(number)+" is not paired")}
	}},
	"receipt of a phone": {callsign: post, prepare: func(f *sweepFixture, number int) sweepStep {
		phone := f.pairNumberedPhone(number)
		sent := deliverContent(f.t, f.Connect(post), phone.Address, client.Content{Text: formatToken(number)})
		isReceived := f.newCheck(postPath+"/messages/"+sent.ID, `"received"`)
		return sweepStep{func() bool {
			acknowledgeAll(f.t, f.connectPhone(phone))
			awaitPhoneState(f.t, f.Connect(post), sent.ID, phone.Address, client.PhoneReceived)
			return true
		}, isReceived}
	}},
	"mayday": {callsign: post, prepare: func(f *sweepFixture, number int) sweepStep {
		phone := f.connectPhone(f.pairNumberedPhone(number))
		return sweepStep{func() bool { return f.deliverMayday(phone, number).ID != "" }, f.newCheck(postPath+"/incidents", formatToken(number))}
	}},
	"cancellation": {callsign: post, prepare: func(f *sweepFixture, number int) sweepStep {
		mayday := f.deliverMayday(f.Connect(rescuer), number)
		return sweepStep{
			f.newDelivery(rescuer, "command-post", newDataContent(client.ContentTypeMayday, client.Mayday{Cancel: true})),
			func() bool { return !f.findIncident(mayday.ID).EndedAt.IsZero() },
		}
	}},
	"survivor report": {callsign: post, prepare: func(f *sweepFixture, number int) sweepStep {
		return sweepStep{f.newDelivery(rescuer, "command-post", newReportContent(number)), f.newCheck(postPath+"/incidents", formatToken(number))}
	}},
	"marker": {callsign: post, prepare: func(f *sweepFixture, number int) sweepStep {
		marker := client.Marker{UID: formatToken(number), Name: formatToken(number), Position: &client.Position{Latitude: 10, Longitude: 20}}
		return sweepStep{f.newDelivery(rescuer, "command-post", newDataContent(client.ContentTypeMarker, marker)), f.newCheck("/v1/console/incidents", marker.Name)}
	}},
	"response": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		mayday := f.deliverMayday(f.connectPhone(f.pairNumberedPhone(number)), number)
		response := client.Response{MessageIDs: []string{mayday.ID}, Status: client.ResponseAcknowledged, Text: "answer " + formatToken(number)}
		return sweepStep{f.newDelivery(post, "all", newDataContent(client.ContentTypeResponse, response)), f.newCheck(own+"/inbox?limit=1000", response.Text)}
	}},
	"task": {callsign: rescuer, prepare: func(f *sweepFixture, number int) sweepStep {
		return sweepStep{func() bool { return f.assignSector(number) != "" }, f.newCheck(own+"/tasks", formatToken(number))}
	}},
}

// formatToken returns a name that is no prefix of that of another number.
func formatToken(number int) string { return fmt.Sprintf("step%02dx", number) }

// formatOutline returns a rectangle of about 220 m by 110 m.
func formatOutline(number int) string {
	south, north := 10+float64(number)/100, 10.001+float64(number)/100
	return fmt.Sprintf("[[20,%[1]f],[20.002,%[1]f],[20.002,%[2]f],[20,%[2]f],[20,%[1]f]]", south, north)
}

func newDataContent(contentType string, value any) client.Content {
	data, _ := json.Marshal(value)
	return client.Content{ContentType: contentType, Data: data}
}

func newReportContent(number int) client.Content {
	token := formatToken(number)
	return newDataContent(client.ContentTypeSurvivor, client.SurvivorReport{JobID: token, ImageName: token, Batch: token, Kind: "person", DetectionCount: 1, Confidence: 0.9})
}

func isSuccess(received response) bool { return received.status < http.StatusMultipleChoices }

// idleSwarm is the console's view of a swarm without drones.
type idleSwarm struct{}

func (idleSwarm) Call(_ context.Context, function func()) error { function(); return nil }
func (idleSwarm) Watch()                                        {}
func (idleSwarm) GetPicture() telemetry.Picture                 { return telemetry.Picture{} }

func (f *sweepFixture) registerConsole() {
	handheld := f.GetHandheld(post)
	console.Register(f.Server, console.Config{Loop: idleSwarm{}, Telemetry: idleSwarm{}, Handheld: handheld, Attachments: handheld.Attachments, Incidents: f.Server.GetIncidentLog(handheld)})
}

func (f *sweepFixture) newRun(method, path, bodyFormat string, arguments ...any) func() bool {
	return func() bool {
		return isSuccess(f.sendRequest(method, path, fmt.Sprintf(bodyFormat, arguments...)))
	}
}

func (f *sweepFixture) newDelivery(sender, to string, content client.Content) func() bool {
	return func() bool { return deliverContent(f.t, f.Connect(sender), to, content).ID != "" }
}

func (f *sweepFixture) newMessageStep(number int, fields string) sweepStep {
	return sweepStep{func() bool {
		return isSuccess(f.sendRequest("POST", own+"/messages", `{"to":["command-post"],`+fields+"}", "Idempotency-Key", formatToken(number)))
	}, f.newCheck(postPath+"/inbox?limit=1000", formatToken(number))}
}

// read repeats a request that fails because the handheld has only just started, or has had a fault.
func (f *sweepFixture) read(path string) (received response) {
	f.waitUntil(func() bool {
		received = f.sendRequest("GET", path, "")
		return received.status != http.StatusServiceUnavailable
	}, path)
	require.Equal(f.t, http.StatusOK, received.status, "%s: %s", path, received.body)
	return received
}

// newCheck returns a function that reports whether the resource at path contains text.
func (f *sweepFixture) newCheck(path, text string) func() bool {
	return func() bool { return strings.Contains(string(f.read(path).body), text) }
}

func (f *sweepFixture) newRevocationCheck(phone client.Pairing) func() bool {
	return func() bool {
		return f.sendRequest("GET", own, "", "Authorization", "Bearer "+phone.Token).status == http.StatusUnauthorized
	}
}

func (f *sweepFixture) newSectorCheck(name string) func() bool {
	return f.newCheck("/v1/console/incidents?kind=sector&status=open", name)
}

func (f *sweepFixture) newClosureCheck(messageID string) func() bool {
	return func() bool { return f.findIncident(messageID).Status == client.ResponseClosed }
}

func (f *sweepFixture) newTaskCheck(path, id string) func() bool {
	return func() bool {
		tasks := decodeResponse[struct{ Tasks []struct{ ID, State string } }](f.t, f.read(path), http.StatusOK).Tasks
		return slices.Contains(tasks, struct{ ID, State string }{id, "done"})
	}
}

func (f *sweepFixture) listIncidents(query string) []fold.Incident {
	return decodeResponse[struct{ Incidents []fold.Incident }](f.t, f.read("/v1/console/incidents?"+query), http.StatusOK).Incidents
}

func (f *sweepFixture) findIncident(messageID string) fold.Incident {
	var listed []fold.Incident
	f.waitUntil(func() bool {
		listed = f.listIncidents("message_id=" + messageID)
		return len(listed) == 1
	}, "the incident of %s", messageID)
	return listed[0]
}

// pairNumberedPhone pairs a further phone with the rescuer's handheld.
func (f *sweepFixture) pairNumberedPhone(number int) client.Pairing {
	return f.pairPhone("h0", formatToken(number))
}

func (f *sweepFixture) deliverMayday(sender *client.Handheld, number int) client.Message {
	return deliverContent(f.t, sender, "command-post", newDataContent(client.ContentTypeMayday, client.Mayday{Text: formatToken(number)}))
}

// reportScan returns the ID of a job whose report the command post has.
func (f *sweepFixture) reportScan(number int) string {
	path := own + "/jobs?allow_late=true&wait=25s&until=report&batch=" + formatToken(number)
	return decodeResponse[client.Job](f.t, f.sendRequest("POST", path, string(sampledata.PersonImage)), http.StatusOK).ID
}

func (f *sweepFixture) addSector(number int) string {
	body := fmt.Sprintf(`{"name":%q,"outline":%s}`, formatToken(number), formatOutline(number))
	return decodeResponse[struct{ IDs []string }](f.t, f.sendRequest("POST", "/v1/console/sectors", body), http.StatusOK).IDs[0]
}

func (f *sweepFixture) assignSector(number int) (taskID string) {
	body := fmt.Sprintf(`{"incident":%q,"assignee":"h0"}`, f.addSector(number))
	return decodeResponse[struct{ ID string }](f.t, f.sendRequest("POST", "/v1/console/tasks", body), http.StatusOK).ID
}
