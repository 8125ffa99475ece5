package cli_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/identity"
)

func TestPublishReachesAHandheldOfAnEarlierRelease(t *testing.T) {
	swarm, _ := startSwarm(t)
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/bulletins") {
			http.Error(writer, `{"status": 405, "code": "method_not_allowed"}`, http.StatusMethodNotAllowed)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	})
	mission, err := identity.GenerateMission(1, identity.ListDevices(1, 1))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, mission.Save(directory))
	require.Contains(t, runCommand(t, 0, "publish", "--mission", directory), "passes them to the swarm")
}
