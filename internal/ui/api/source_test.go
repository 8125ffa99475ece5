package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// Reports with one source are one sighting, so a camera's name as the source would hide all survivors but one.
func TestSourceOfAJobMustIdentifyAFrame(t *testing.T) {
	f, digest := newFixture(t, inprocess.Options{}), strings.Repeat("a", 64)
	for source, isValid := range map[string]bool{"camera-1": false, digest: false, digest + "/2500/" + digest[:16]: true} {
		response := f.sendRequest("POST", own+"/jobs?allow_late=true&source="+source, string(sampledata.PersonImage))
		require.Equal(t, !isValid, response.status == http.StatusBadRequest, source)
	}
}
