package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"image/jpeg"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/ui/api"
)

const (
	own        = "/v1/handhelds/default"
	submitPath = own + "/jobs?kind=hotspot&deadline=20&wait=25s"
	imageBytes = 40_000
)

func TestJobLifecycle(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	image := string(synthetic.Generate(1, imageBytes))
	submitted := f.sendRequest("POST", own+"/jobs?kind=hotspot&deadline=20s&allow_late=true&name=a.tiff", image, "Idempotency-Key", "first")
	final := decodeResponse[client.Job](t, f.sendRequest("GET", submitted.header.Get("Location")+"?wait=25s", ""), http.StatusOK)
	require.Equal(t, client.JobSucceeded, final.State, final.Explanation)
	require.NoError(t, synthetic.Check(1, imageBytes, final.Result))
	require.Len(t, final.Drones, 2)
	require.Contains(t, final.Explanation, "holder "+final.Placement.Holder)

	preview, err := jpeg.DecodeConfig(bytes.NewReader(f.sendRequest("GET", own+"/jobs/"+final.ID+"/preview", "").body))
	require.NoError(t, err)
	scan, _ := final.GetScan()
	require.Equal(t, scan.Width, preview.Width)

	f.Restart()
	repeated := decodeResponse[client.Job](t, f.sendRequest("POST", own+"/jobs?kind=hotspot&deadline=20s&allow_late=true", image, "Idempotency-Key", `"first"`), http.StatusOK)
	require.Equal(t, []any{final.ID, final.Result, "a.tiff"}, []any{repeated.ID, repeated.Result, repeated.Name})
	conflict := f.sendRequest("POST", submitPath, image+"x", "Idempotency-Key", "first")
	require.Equal(t, "idempotency_key_conflict", decodeResponse[client.Problem](t, conflict, http.StatusUnprocessableEntity).Code)
	require.Len(t, decodeResponse[client.JobList](t, f.sendRequest("GET", own+"/jobs", ""), http.StatusOK).Jobs, 1)

	failed := decodeResponse[client.Job](t, f.sendRequest("POST", submitPath+"&allow_late=true", "no image"), http.StatusOK)
	require.Equal(t, []any{client.JobFailed, "execution_failed"}, []any{failed.State, failed.Reason})
	require.Equal(t, http.StatusNotFound, f.sendRequest("GET", own+"/jobs/"+failed.ID+"/preview", "").status)
}

func TestRefusalAndLateJob(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	image := string(synthetic.Generate(2, imageBytes))
	received := f.sendRequest("POST", submitPath, image)
	refused := decodeResponse[client.Job](t, received, http.StatusOK)
	require.Equal(t, []any{client.JobRefused, "no_coverage"}, []any{refused.State, refused.Reason})
	require.Contains(t, refused.Explanation, "Refused: no drone is in radio range")
	require.NotEmpty(t, received.header.Get("Retry-After"))

	late := decodeResponse[client.Job](t, f.sendRequest("POST", own+"/jobs?kind=Hotspot&allow_late=true&wait=50ms", image), http.StatusAccepted)
	require.Equal(t, client.JobPending, late.State)
	f.SetCoverage(inprocess.Alpha1, true)
	require.Equal(t, client.JobSucceeded, decodeResponse[client.Job](t, f.sendRequest("GET", own+"/jobs/"+late.ID+"?wait=25s", ""), http.StatusOK).State)
}

func TestMessageStatesAndPayloads(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Bravo1, false)
	body := `{"to": ["team", "bravo 1"], "text": "<b>hi</b> \u00e9", "urgent": true}`
	sent := decodeResponse[client.Message](t, f.sendRequest("POST", own+"/messages?until=stored&wait=25s", body, "Idempotency-Key", "k"), http.StatusAccepted)
	require.Equal(t, client.MessageStored, sent.State)
	require.Contains(t, sent.Undelivered, client.Contact{ID: "h2", Callsign: inprocess.Bravo1, Team: "Bravo", Address: "h2"})
	require.Equal(t, sent.ID, decodeResponse[client.Message](t, f.sendRequest("POST", own+"/messages", body, "Idempotency-Key", "k"), http.StatusAccepted).ID)
	f.SetCoverage(inprocess.Bravo1, true)
	require.Equal(t, client.MessageDelivered, decodeResponse[client.Message](t, f.sendRequest("GET", own+"/messages/"+sent.ID+"?wait=25s", ""), http.StatusOK).State)

	for _, body := range []string{
		`{"to": ["h2"], "bytes": "/wA="}`,
		`{"to": ["Bravo"], "data": {"a": 1}}`,
		`{"to": ["all"], "content_type": "application/vnd.swarmnet.mayday+json", "data": {"text": "help"}}`,
	} {
		require.Equal(t, client.MessageDelivered, decodeResponse[client.Message](t, f.sendRequest("POST", own+"/messages?wait=25s", body), http.StatusAccepted).State)
	}
	deliveries := decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/Bravo%201/inbox", ""), http.StatusOK).Deliveries
	require.Len(t, deliveries, 4)
	require.Equal(t, client.Content{ContentType: "text/plain", Text: "<b>hi</b> é", Urgent: true}, deliveries[0].Content)
	require.Equal(t, inprocess.Alpha1, deliveries[0].From.Callsign)
	require.Equal(t, []byte{255, 0}, deliveries[1].Bytes)
	require.Equal(t, []any{"Bravo", `{"a":1}`}, []any{deliveries[2].Channel, string(deliveries[2].Data)})
	require.Equal(t, []any{"all", true, &client.Mayday{Text: "help"}}, []any{deliveries[3].Channel, deliveries[3].Urgent, deliveries[3].Decode()})
	require.Equal(t, deliveries[3:], decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/h2/inbox?tail=1", ""), http.StatusOK).Deliveries)
	require.Len(t, decodeResponse[client.MessageList](t, f.sendRequest("GET", own+"/messages?limit=2", ""), http.StatusOK).Messages, 2)
}

// markDeliveriesRead stands for a reader that keeps up, so that a full inbox may delete its oldest entries.
func markDeliveriesRead(member *service.Member) {
	inbox := member.Messages.(*message.Endpoint)
	inbox.ObserveInbox(func(delivery message.Delivery) { inbox.Acknowledge("", delivery.Cursor) })
}

func TestEventStreamResumesAndReportsGaps(t *testing.T) {
	f := newFixture(t, inprocess.Options{Adapt: markDeliveriesRead, Tuning: assembly.Tuning{Message: message.Tuning{InboxRetentionMessages: 3}}})
	send := func(text string) {
		require.Equal(t, http.StatusAccepted, f.sendRequest("POST", own+"/messages?wait=25s", fmt.Sprintf(`{"to": ["h1"], "text": %q}`, text)).status)
	}
	open := func(lastEventID string) func() (id, name, text string) {
		received, err := http.DefaultClient.Do(f.newRequest("GET", "/v1/handhelds/h1/inbox/events?tail=1", nil, "Last-Event-ID", lastEventID))
		require.NoError(t, err)
		t.Cleanup(func() { _ = received.Body.Close() })
		require.Equal(t, "text/event-stream", received.Header.Get("Content-Type"))
		lines := bufio.NewScanner(received.Body)
		return func() (id, name, text string) {
			fields := map[string]string{}
			for lines.Scan() && (lines.Text() != "" || fields["event"] == "" || fields["event"] == "start") {
				key, value, _ := strings.Cut(lines.Text(), ": ")
				fields[key] = value
			}
			var delivery client.Delivery
			require.NoError(t, json.Unmarshal([]byte(fields["data"]), &delivery))
			return fields["id"], fields["event"], delivery.Text
		}
	}
	readEvent := open("")
	const forgery = "one\n\nevent: gap\ndata: {}\n\n"
	send(forgery)
	firstID, name, text := readEvent()
	require.Equal(t, []string{"message", forgery}, []string{name, text})

	send("two")
	send("three")
	_, _, text = open(firstID)()
	require.Equal(t, "two", text)

	send("four")
	send("five")
	readEvent = open(firstID)
	_, name, _ = readEvent()
	_, _, text = readEvent()
	require.Equal(t, []string{"gap", "three"}, []string{name, text})
	require.True(t, decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/h1/inbox?after=9007199254740991", ""), http.StatusOK).HasGap)
}

func TestHistoryPagesBackwardsAndFilters(t *testing.T) {
	const sentCount, retainedCount, markerIndex = 700, 600, 150
	f := newFixture(t, inprocess.Options{Adapt: markDeliveriesRead, Tuning: assembly.Tuning{Message: message.Tuning{InboxRetentionMessages: retainedCount}}})
	ctx, recipient := inprocess.NewContext(t), f.Connect(inprocess.Alpha2)
	require.Empty(t, decodeResponse[client.DeliveryList](t, f.sendRequest("GET", "/v1/handhelds/h1/inbox/history", ""), http.StatusOK).Deliveries)
	var last <-chan service.SendResult
	for index := range sentCount {
		content := message.Content{Body: fmt.Append(nil, index)}
		if index == markerIndex {
			content = message.Content{ContentType: client.ContentTypeMarker, Body: []byte("{}")}
		}
		last = f.GetHandheld(inprocess.Alpha1).Outbox.PostMessage(message.Request{Content: content, Recipients: []mesh.NodeID{mesh.HandheldID(1)}})
	}
	_, err := f.Connect(inprocess.Alpha1).AwaitMessage(ctx, (<-last).Status.ID.String(), client.MessageDelivered)
	require.NoError(t, err)
	expected := decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/h1/inbox?limit=1000", ""), http.StatusOK).Deliveries
	require.Len(t, expected, retainedCount)
	slices.Reverse(expected)

	var listed []client.Delivery
	for query := (client.HistoryQuery{Limit: 270}); ; query.Before = listed[len(listed)-1].Cursor {
		page, err := recipient.ListDeliveries(ctx, query)
		require.NoError(t, err)
		listed = append(listed, page...)
		if len(page) == 0 {
			break
		}
	}
	require.Equal(t, expected, listed)
	for query, selected := range map[string][]client.Delivery{
		"content_type=Application/vnd.swarmnet.marker": {expected[sentCount-1-markerIndex]},
		"content_type=text/&limit=2":                   expected[:2],
		"before=1":                                     {},
	} {
		require.Equal(t, selected, decodeResponse[client.DeliveryList](t, f.sendRequest("GET", "/v1/handhelds/h1/inbox/history?"+query, ""), http.StatusOK).Deliveries, query)
	}
}

func TestInvalidRequestsGetProblems(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	const mayday = `{"to": ["all"], "content_type": "application/vnd.swarmnet.mayday+json", "data": `
	for _, test := range []struct {
		method, path, body string
		status             int
		detail             string
	}{
		{"GET", "/v2/jobs", "", 404, "/v2/jobs"},
		{"DELETE", own + "/jobs", "", 405, "[GET HEAD POST]"},
		{"GET", "/v1/handhelds/nobody", "", 404, "nobody"},
		{"GET", own + "/jobs/j-1", "", 404, "j-1"},
		{"GET", own + "/messages/m-1", "", 404, "m-1"},
		{"GET", own + "/jobs?limit=1001", "", 400, "from 1 to 1000"},
		{"GET", own + "/inbox?after=1&tail=1", "", 400, "tail"},
		{"GET", own + "/inbox?wait=1h", "", 400, "at most 5m"},
		{"GET", own + "/inbox/events?after=x", "", 400, "after"},
		{"GET", own + "?limit=1", "", 400, "unknown query parameter"},
		{"GET", "/v1/roster?team=a", "", 400, "unknown query parameter"},
		{"POST", own + "/jobs", "", 400, "empty"},
		{"POST", own + "/jobs?allow_late", "x", 400, "true or false"},
		{"POST", own + "/messages", `{"to": ["h1"], "data": null}`, 400, "exactly one"},
		{"POST", own + "/messages", `{"to": "h1", "text": "a"}`, 400, `field "to" is a JSON string, expected an array`},
		{"POST", own + "/messages", `{"to": ["all", "Zulu"], "text": "a"}`, 422, "Zulu"},
		{"POST", own + "/messages", mayday + `{"position": {"latitude": 5}}}`, 400, "both latitude and longitude"},
		{"POST", own + "/jobs?allowlate=true", "x", 400, "allowlate"},
		{"POST", own + "/jobs?deadline=-1", "x", 400, "deadline"},
		{"POST", own + "/jobs?urgent=maybe", "x", 400, "true or false"},
		{"POST", own + "/jobs?name=" + strings.Repeat("n", 256), "x", 400, "name has 256 bytes"},
		{"POST", own + "/messages", `{"to": ["h1"], "text": "a"} {}`, 400, "after top-level value"},
		{"POST", own + "/messages", `{"to": ["h1"], "txt": "a"}`, 400, "txt"},
		{"POST", own + "/messages", `{"to": ["h1"], "text": "a", "bytes": "AA=="}`, 400, "exactly one"},
		{"POST", own + "/messages", "{\"to\": [\"h1\"], \"text\": \"\xff\"}", 400, "UTF-8"},
		{"POST", own + "/messages", `{"text": "a"}`, 400, "no recipient"},
		{"POST", own + "/messages", `{"to": ["h1", "Zulu"], "text": "a"}`, 422, "Zulu"},
		{"POST", "/v1/handhelds/Base/messages", `{"to": ["team"], "text": "a"}`, 422, "Base is in no team"},
		{"GET", "/console/", "", 404, "only a command post"},
		{"POST", own + "/messages", `{"to": ["h99"], "text": "a"}`, 422, "h99"},
		{"POST", own + "/messages", mayday + `{"position": {"latitude": 91, "longitude": 0}}}`, 400, "out of range"},
		{"POST", own + "/messages", mayday + strings.Repeat("[", 100_000), 400, "depth"},
		{"POST", own + "/messages", `{"to": ["h1"], "text": "` + strings.Repeat("a", message.MaxBodyBytes+1) + `"}`, 400, "49152"},
	} {
		problem := decodeResponse[client.Problem](t, f.sendRequest(test.method, test.path, test.body), test.status)
		require.Contains(t, problem.Detail, test.detail, test.path)
	}
	require.Equal(t, http.StatusUnsupportedMediaType, f.sendRequest("POST", own+"/jobs", "x", "Content-Type", "multipart/form-data; boundary=b").status)

	oversized := make([]byte, job.MaxInputBytes+1)
	require.Equal(t, http.StatusRequestEntityTooLarge, f.doRequest(f.newRequest("POST", own+"/jobs", bytes.NewReader(oversized))).status)
	require.Equal(t, http.StatusRequestEntityTooLarge, f.doRequest(f.newRequest("POST", own+"/jobs", io.MultiReader(bytes.NewReader(oversized)))).status, "chunked")

	status := decodeResponse[client.Status](t, f.sendRequest("GET", own, ""), http.StatusOK)
	require.Zero(t, status.OpenJobCount+status.OpenMessageCount)
}

func TestFullOutboxAsksForRetry(t *testing.T) {
	f := newFixture(t, inprocess.Options{Tuning: assembly.Tuning{Message: message.Tuning{MaxOutboxMessages: 2}}})
	f.SetCoverage(inprocess.Alpha1, false)
	const body = `{"to": ["h1"], "text": "a"}`
	require.Equal(t, client.MessageQueued, decodeResponse[client.Message](t, f.sendRequest("POST", own+"/messages", body), http.StatusAccepted).State)
	refused := f.sendRequest("POST", own+"/messages", body)
	require.Equal(t, "outbox_full", decodeResponse[client.Problem](t, refused, http.StatusTooManyRequests).Code)
	require.Equal(t, "5", refused.header.Get("Retry-After"))
}

func TestGuards(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	for _, pattern := range api.ListPatterns(f.Service) {
		method, path, _ := strings.Cut(strings.NewReplacer("{handheld}", "h0", "{id}", "x").Replace(pattern), " ")
		for _, authorization := range []string{"", "Bearer", "Bearer " + f.Endpoint.Token + "x", "Basic " + f.Endpoint.Token} {
			isPublic := path == "/healthz" || path == "/openapi.yaml" || path == "/certificate.crt"
			require.Equal(t, isPublic, f.sendRequest(method, path, "", "Authorization", authorization).status != http.StatusUnauthorized, pattern)
		}
	}
	for _, test := range []struct {
		method  string
		headers []string
		status  int
	}{
		{"GET", []string{"Host", "localhost:1"}, 200},
		{"GET", []string{"Host", "[::1]:1"}, 200},
		{"GET", []string{"Host", "Handheld.test"}, 200},
		{"GET", []string{"Host", "rebound.test:8470"}, 421},
		{"GET", []string{"Host", "127.0.0.1.rebound.test"}, 421},
		{"GET", []string{"Origin", f.Endpoint.URL}, 200},
		{"POST", []string{"Origin", "http://other.test"}, 403},
		{"POST", []string{"Origin", "null"}, 403},
		{"GET", []string{"Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "script"}, 403},
		{"GET", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, 200},
		{"POST", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, 403},
	} {
		require.Equal(t, test.status, f.sendRequest(test.method, own+"/jobs", "", test.headers...).status, test.headers)
	}
	page := f.sendRequest("GET", "/", "", "Authorization", "")
	require.Contains(t, page.header.Get("Content-Security-Policy"), "default-src 'self'")
	require.NotContains(t, string(page.body), f.Endpoint.Token)
	require.True(t, strings.HasPrefix(f.Endpoint.URL, "http://127.0.0.1:"))
}

func TestRosterStatusAndMetrics(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	require.Len(t, decodeResponse[client.Roster](t, f.sendRequest("GET", "/v1/roster", ""), http.StatusOK).Contacts, 4)
	statuses := decodeResponse[client.StatusList](t, f.sendRequest("GET", "/v1/handhelds", ""), http.StatusOK).Handhelds
	require.True(t, statuses[3].IsCommandPost)
	require.InDelta(t, 10, statuses[3].Position.Latitude, 0.01)
	require.Contains(t, string(f.sendRequest("GET", "/metrics", "").body), "\nswarmnet_covered_handhelds 4\n")
	f.sendRequest("POST", submitPath+"&allow_late=true", "no image")
	f.sendRequest("POST", own+"/messages?wait=25s", `{"to": ["h1"], "text": "a"}`)
	for _, series := range []string{`job_duration_seconds_count{state="failed"} 1`, `message_duration_seconds_count{state="delivered"} 1`, `http_request_duration_seconds_count{code="200",operation="GET /v1/roster"} 1`} {
		require.Contains(t, string(f.sendRequest("GET", "/metrics", "").body), "\nswarmnet_"+series+"\n")
	}
	require.Eventually(t, func() bool {
		return len(decodeResponse[client.PositionList](t, f.sendRequest("GET", "/v1/handhelds/Base/positions", ""), http.StatusOK).Positions) == 3 &&
			len(decodeResponse[client.PositionList](t, f.sendRequest("GET", own+"/positions", ""), http.StatusOK).Positions) > 0
	}, inprocess.Timeout, inprocess.Timeout/300)
	teamPositions := decodeResponse[client.PositionList](t, f.sendRequest("GET", own+"/positions", ""), http.StatusOK).Positions
	require.Len(t, teamPositions, 1)
	require.InDelta(t, statuses[1].Position.Longitude, teamPositions[0].Position.Longitude, 0.001)
}

func TestTokenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	created, err := api.LoadOrCreateToken(path)
	require.NoError(t, err)
	loaded, err := api.LoadOrCreateToken(path)
	require.NoError(t, err)
	require.Equal(t, created, loaded)

	require.NoError(t, os.WriteFile(path, []byte("short\r\n"), 0o600))
	_, err = api.LoadOrCreateToken(path)
	require.ErrorContains(t, err, "at least 16")
	require.NoError(t, os.Chmod(path, 0o644))
	_, err = api.LoadOrCreateToken(path)
	require.ErrorContains(t, err, "expected 0600")
	_, err = api.Listen(api.Config{})
	require.ErrorContains(t, err, "API token")
}
