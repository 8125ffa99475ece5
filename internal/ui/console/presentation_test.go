package console

import (
	"encoding/csv"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// getExportedCell returns a column of the first row of the CSV export.
func (p *commandPost) getExportedCell(column string) string {
	rows, err := csv.NewReader(p.callEndpoint(http.MethodGet, "incidents.csv", "").Body).ReadAll()
	require.NoError(p.t, err)
	require.Contains(p.t, rows[0], column)
	return rows[1][slices.Index(rows[0], column)]
}

func TestCSVExportKeepsACarriageReturnAsALineBreak(t *testing.T) {
	p := newCommandPost(t, false)
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "floor 2\r3 people\r\n=1+1\r=2+2"})
	require.Equal(t, "floor 2\n3 people\n=1+1\n=2+2", strings.ReplaceAll(p.getExportedCell("text"), "'", ""))
}

func TestCSVExportFitsALongTextIntoASpreadsheetCell(t *testing.T) {
	const maxExcelUnits = 32_767
	for _, filler := range []string{strings.Repeat("a", 40_000), strings.Repeat("a😀", 9000), strings.Repeat(";=", 16_000), strings.Repeat("a\n", 15_000)} {
		p := newCommandPost(t, false)
		p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "first " + filler + " last"})
		cell := p.getExportedCell("text")
		require.LessOrEqual(t, len(utf16.Encode([]rune(strings.ReplaceAll(cell, "\n", "\r\n")))), maxExcelUnits)
		require.Regexp(t, `(?s)^first .* last$`, cell)
		isWhole := strings.ReplaceAll(cell, "'", "") == "first "+filler+" last"
		require.Equal(t, !isWhole, strings.Contains(cell, "the GeoJSON export has the whole text"))
	}
}

func TestFurtherMaydayIsPinnedByItsOwnArrival(t *testing.T) {
	p := newCommandPost(t, false)
	first := p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "stuck"})
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: first, Status: client.ResponseAcknowledged}))
	for index, senderIndex := range []int{2, 1} {
		arrival := testTime.Add(time.Duration(index+1) * time.Minute)
		p.addDelivery(message.Delivery{
			ID:      message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(senderIndex)}, Sequence: 100},
			Content: message.Content{ContentType: client.ContentTypeMayday, Body: []byte("{}")}, SentAt: arrival, ReceivedAt: arrival,
		})
	}
	require.Equal(t, first, p.getMap().Pinned[0].ID)
}

func TestExportHasThePresentPositionOfAMaydaysSender(t *testing.T) {
	runMission(t, func(m *mission) {
		post, start, present := m.nodes[0], getPositionEast(100, 0), getPositionEast(700, 0)
		m.send(m.nodes[1], "", client.Mayday{Position: start}, allHands)
		m.moveSender(100)
		m.moveSender(700)
		m.deliverAll()
		for column, expected := range map[string]float64{"longitude": start.Longitude, "sender_longitude": present.Longitude, "sender_latitude": present.Latitude} {
			actual, err := strconv.ParseFloat(post.getExportedCell(column), 64)
			require.NoError(m.t, err)
			require.InDelta(m.t, expected, actual, 1e-6, column)
		}
	})
}

func TestUrgentPhotoIsAnIncident(t *testing.T) {
	p := newCommandPost(t, false)
	for _, contentType := range []string{"image/jpeg", service.PhotoContentTypePrefix + "a-1"} {
		for _, isUrgent := range []bool{false, true} {
			p.receiveContent(1, message.Content{ContentType: contentType, Body: []byte{0xff, 0xd8}, Urgent: isUrgent})
		}
	}
	const expected = "message h1 active new Urgent photo in the chat"
	require.Equal(t, []string{expected, expected}, summarizeIncidents(p.listIncidents("")))
}

func TestUrgentPhotoDoesNotJoinAnotherFromACatchUp(t *testing.T) {
	runMission(t, func(m *mission) {
		var post *commandPost
		for index := range 2 {
			request, err := m.nodes[1].GetRoster().AddressMessage(m.nodes[1].GetContact(), []string{client.AddressCommandPost})
			require.NoError(m.t, err)
			request.ContentType, request.Body, request.Urgent = "image/jpeg", []byte{0xff, byte(index)}, true
			_, err = m.nodes[1].SendMessage(m.t.Context(), request)
			require.NoError(m.t, err)
			if post == nil {
				post = m.enrollEmptyPost("new post")
			}
			m.deliverAll()
		}
		require.Len(m.t, post.listIncidents("status=open"), 2)
	})
}

func TestAssigneeGetsAnUrgentPhoto(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.nodes[0].receiveContent(1, message.Content{ContentType: "image/jpeg", Body: []byte{0xff, 0xd8}, Urgent: true})
		waitUntilIdle()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		require.True(m.t, slices.ContainsFunc(m.nodes[3].inbox, func(delivery message.Delivery) bool { return delivery.ContentType == "image/jpeg" }))
	})
}
