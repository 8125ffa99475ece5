package message

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/identity"
)

func TestMaydayUnderASupersededKeyReachesAPostThatLacksThatKey(t *testing.T) {
	for _, isSuperseded := range []bool{false, true} {
		s := newSwarm(t, 1, 2, 3, func(s *swarm) {
			devices := identity.ListDevices(2, 3)
			devices[len(devices)-1].Role = identity.RoleCommandPost
			var err error
			s.mission, err = identity.GenerateMission(1, devices)
			require.NoError(t, err)
		})
		keyring := s.handhelds[0].sender.keyring
		applyTable := func(epoch int, members []identity.Certificate) {
			tables, err := s.mission.Authority.RotateGroupKey(epoch, members)
			require.NoError(t, err)
			_, err = keyring.ApplyBulletin(tables[0])
			require.NoError(t, err)
			require.Equal(t, 1, keyring.GetSealingEpoch())
		}
		applyTable(1, slices.Collect(keyring.All()))
		var expected []string // this swarm has no replicator, which would bring the post a whole table
		if isSuperseded {
			own, _ := keyring.GetCertificate(s.handhelds[0].sender.Self.ID)
			applyTable(2, []identity.Certificate{own})
			expected = []string{"repeat"}
		}
		request := buildRequest("mayday")
		request.Urgent, request.BuildRepeatBody = true, func(ID) []byte { return []byte("repeat") }
		s.sendRequest(0, request)
		s.Run(time.Second)
		require.Equal(t, expected, s.readBodies(2))
		require.Empty(t, s.readBodies(1))
	}
}
