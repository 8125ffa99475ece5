package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func newDelivery[Body client.Mayday | client.SurvivorReport | client.Response](t *testing.T, senderIndex int, sequence uint64, body Body) message.Delivery {
	content, err := client.NewContent(body)
	require.NoError(t, err)
	id := message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(senderIndex)}, Sequence: sequence}
	return message.Delivery{ID: id, Content: message.Content{ContentType: content.ContentType, Body: content.Data}, SentAt: testTime, ReceivedAt: testTime}
}

func newResponse(t *testing.T, senderIndex int, sequence uint32, status client.ResponseStatus, assignee string, named ...message.Delivery) message.Delivery {
	response := client.Response{Sequence: sequence, Status: status, Assignee: assignee, AssigneeAddress: assignee}
	for _, delivery := range named {
		response.MessageIDs = append(response.MessageIDs, delivery.ID.String())
	}
	return newDelivery(t, senderIndex, uint64(sequence), response)
}

// newThirdPost returns a command post that has received deliveries.
func newThirdPost(t *testing.T, deliveries ...message.Delivery) *commandPost {
	p := newHandheld(t, 0, newRoster(firstPost, secondPost))
	for _, delivery := range deliveries {
		p.addDelivery(delivery)
	}
	return p
}

// listArrivalOrders returns every permutation of deliveries that keeps each sender's order.
func listArrivalOrders(deliveries []message.Delivery) (orders [][]message.Delivery) {
	if len(deliveries) == 0 {
		return [][]message.Delivery{nil}
	}
	for index, first := range deliveries {
		if slices.IndexFunc(deliveries, func(other message.Delivery) bool { return other.ID.Sender == first.ID.Sender }) == index {
			for _, rest := range listArrivalOrders(slices.Delete(slices.Clone(deliveries), index, index+1)) {
				orders = append(orders, append([]message.Delivery{first}, rest...))
			}
		}
	}
	return orders
}

func TestCommandPostsAgreeInEveryArrivalOrder(t *testing.T) {
	const acknowledged, assigned, closed = client.ResponseAcknowledged, client.ResponseAssigned, client.ResponseClosed
	mayday, repeated := newDelivery(t, 1, 1, client.Mayday{}), newDelivery(t, 1, 2, client.Mayday{})
	report, again := newDelivery(t, 1, 1, newReport("a", getPositionEast(0, 5))), newDelivery(t, 3, 1, newReport("b", getPositionEast(2, 5)))
	larger := newDelivery(t, 3, 1, newReport("c", getPositionEast(2, 5), getPositionEast(40, 5)))
	for name, test := range map[string]struct {
		deliveries   []message.Delivery
		expectedOpen string
	}{
		"assignment and closure":   {[]message.Delivery{mayday, newResponse(t, firstPost, 1, assigned, "h3", mayday), newResponse(t, secondPost, 1, closed, "", mayday)}, "assigned h3;"},
		"two assignments":          {[]message.Delivery{mayday, newResponse(t, firstPost, 1, assigned, "h3", mayday), newResponse(t, secondPost, 1, assigned, "h4", mayday)}, "assigned h4;"},
		"closure of an assignment": {[]message.Delivery{mayday, newResponse(t, secondPost, 1, assigned, "h3", mayday), newResponse(t, firstPost, 2, closed, "", mayday)}, ""},
		"repeated mayday": {
			[]message.Delivery{mayday, repeated, newResponse(t, firstPost, 1, closed, "", mayday), newResponse(t, secondPost, 1, acknowledged, "", mayday, repeated)}, "acknowledged ;",
		},
		"same person again":     {[]message.Delivery{report, again, newResponse(t, firstPost, 1, acknowledged, "", report)}, "acknowledged ;"},
		"further person":        {[]message.Delivery{report, larger, newResponse(t, firstPost, 1, acknowledged, "", report)}, "new ;"},
		"closure of one report": {[]message.Delivery{report, again, newResponse(t, firstPost, 1, closed, "", report)}, "new ;"},
		"closure of both reports": {
			[]message.Delivery{report, again, newResponse(t, firstPost, 1, closed, "", report), newResponse(t, secondPost, 2, closed, "", again, report)}, "",
		},
	} {
		for orderIndex, order := range listArrivalOrders(test.deliveries) {
			open := ""
			for _, record := range newThirdPost(t, order...).listIncidents("status=open") {
				open += fmt.Sprintf("%s %s;", record.Status, record.Assignee)
			}
			require.Equal(t, test.expectedOpen, open, "%s, order %d", name, orderIndex)
		}
	}
}

func TestResponseFollowsTheOtherPostsAndKeepsItsSequenceWhenRepeated(t *testing.T) {
	report := newDelivery(t, 1, 1, newReport("a", getPositionEast(0, 5)))
	p := newThirdPost(t, report, newResponse(t, firstPost, 3, client.ResponseAssigned, "h3", report), newResponse(t, secondPost, 3, client.ResponseAssigned, "h4", report))
	for range 2 {
		request := httptest.NewRequest(http.MethodPost, "/v1/console/responses", strings.NewReader(fmt.Sprintf(`{"incident":%q,"status":"closed"}`, report.ID)))
		request.Header.Set("Idempotency-Key", "key")
		recorder := httptest.NewRecorder()
		p.ServeHTTP(recorder, request)
		require.Equal(t, http.StatusOK, recorder.Code, recorder.Body.String())
	}
	require.Len(t, p.listSent(), 1)
	require.Subset(t, p.listSent()[0].Recipients, []mesh.NodeID{mesh.HandheldID(3), mesh.HandheldID(4)}, "both assignees")
	var response client.Response
	require.NoError(t, json.Unmarshal(p.listSent()[0].Body, &response))
	require.EqualValues(t, 4, response.Sequence)
	require.Empty(t, p.listIncidents("status=open"))
}
