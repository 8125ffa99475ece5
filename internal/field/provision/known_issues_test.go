package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueAdviceForAFullSubnetOmitsTheOtherDevices(t *testing.T) {
	knownissue.Expect(t, "export advises a shorter prefix, and does not say that every device must then be installed again")
	err := exportMission(t, map[string]string{"subnets.yaml": "subnets: [{interface: wlan0, prefix: 10.0.0.0/30}]"})
	require.ErrorContains(t, err, "shorten its prefix")
	require.ErrorContains(t, err, "install")
}
