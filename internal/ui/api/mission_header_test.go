package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestRequestForAnotherMissionIsRefused(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	const body = `{"to":["all"],"text":"of the exercise"}`
	refused := f.sendRequest("POST", own+"/messages", body, "Swarmnet-Mission", "0123456789abcdef")
	require.Equal(t, "other_mission", decodeResponse[map[string]any](t, refused, http.StatusPreconditionFailed)["code"])
	require.NotContains(t, string(f.sendRequest("GET", own+"/messages", "").body), "of the exercise")
	mission := decodeResponse[map[string]any](t, f.sendRequest("GET", own, ""), http.StatusOK)["mission"].(string)
	require.Less(t, f.sendRequest("POST", own+"/messages", body, "Swarmnet-Mission", mission).status, http.StatusMultipleChoices)
	require.Contains(t, string(f.sendRequest("GET", own+"/messages", "").body), "of the exercise")
}
