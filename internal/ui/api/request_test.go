package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestChunkedMessageHasTheSameLimits(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	large := append(slices.Clone(sampledata.PersonImage), make([]byte, 1<<20)...)
	for _, test := range []struct {
		content        client.Content
		expectedStatus int
	}{
		{client.Content{ContentType: "image/jpeg", Bytes: large}, http.StatusAccepted},
		{client.Content{Text: "short"}, http.StatusAccepted},
		{client.Content{Bytes: large}, http.StatusRequestEntityTooLarge},
	} {
		body, err := json.Marshal(client.MessageRequest{To: []string{"h1"}, Content: test.content})
		require.NoError(t, err)
		require.Equal(t, test.expectedStatus, f.doRequest(f.newRequest("POST", own+"/messages", io.MultiReader(bytes.NewReader(body)))).status)
	}
}

func TestMoreIsFalseOnAFullLastPage(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.pairPhone("h1", "Maria")
	for index, to := range []string{"h1", "h1", "Maria@h1"} {
		deliverContent(t, f.Connect(inprocess.Alpha1), to, client.Content{Text: fmt.Sprint(index)})
	}
	for path, count := range map[string]int{"h0/messages": 3, "h1/inbox/history": 2, "h1/inbox": 2} {
		for limit := 1; limit <= count; limit++ {
			page := decodeResponse[struct{ More bool }](t, f.sendRequest("GET", fmt.Sprint("/v1/handhelds/", path, "?limit=", limit), ""), http.StatusOK)
			require.Equal(t, limit < count, page.More, "%s with limit %d", path, limit)
		}
	}
}
