package field

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueJobCommandCanReadTheDeviceKey(t *testing.T) {
	knownissue.Expect(t, "a job command and ffmpeg run as the device's user, without a sandbox")
	s := newCameraSwarm(t)
	for index := 1; index <= 2; index++ {
		script := fmt.Sprintf("cat %s/mission/*/d%d.key >/dev/null && echo read || echo denied", s.directory, index)
		text := fmt.Sprintf("id: d%d\nradio: {listen: %s, mesh_peers: [%s], access_peers: [%s]}\njob_kinds: [{kind: probe, command: [sh, -c, %q]}]",
			index, s.addresses[index], s.addresses[3-index], s.addresses[3], script)
		config, err := LoadDroneConfig(writeFile(t, filepath.Join(s.directory, "drone.yaml"), text))
		require.NoError(t, err)
		s.startProcess(config.Config, true, func(p *process) error { return assembleDrone(context.Background(), p, config, nil) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	final, err := s.startCommandPost().RunJob(ctx, client.JobRequest{Kind: "probe", Input: []byte("input"), AllowLate: true})
	require.NoError(t, err)
	require.Equal(t, "denied\n", string(final.Output))
}
