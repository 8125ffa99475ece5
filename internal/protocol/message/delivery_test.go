package message

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestDeliveryAndReceiptAddFewBytesToTheBody(t *testing.T) {
	const bodyBytes = 200
	s, sizes := newSwarm(t, 1, 2, 2), map[byte]int{}
	s.waitForRun(0)
	s.Filter = func(d harness.Datagram) bool {
		if d.Protocol == mesh.ProtocolDelivery {
			sizes[d.Payload[0]] += len(d.Payload)
		}
		return true
	}
	s.waitForState(s.sendText(0, strings.Repeat("x", bodyBytes), 1), Delivered)
	require.Len(t, sizes, 2)
	require.LessOrEqual(t, sizes[kindDeliver], bodyBytes+55)
	require.LessOrEqual(t, sizes[kindReceipt], 16)
}

func TestUnsealedProtocolCarriesNoSubmission(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.waitForRun(0)
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) == kindSubmit {
			d.Protocol = mesh.ProtocolDelivery
			s.Deliver(d, 0)
		}
		return false
	}
	s.sendText(0, "text", 1)
	s.Run(100 * time.Millisecond)
	require.Zero(t, s.drones[0].GetHeldCount()+s.drones[1].GetHeldCount())
	require.Positive(t, s.drones[0].Environment.Counters["message_malformed"]+s.drones[1].Environment.Counters["message_malformed"])
}
