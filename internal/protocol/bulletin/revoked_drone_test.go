package bulletin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevokedDroneShowsAFault(t *testing.T) {
	f := newFixture(t)
	f.publishBulletin(t, d(18), f.authority.Revoke(d(18)))
	f.Run(20 * time.Second)
	require.True(t, f.isLockedOut(d(18)))
	require.Contains(t, f.GetEnvironment(d(18)).Faults, "revoked")
	require.Empty(t, f.GetEnvironment(d(17)).Faults)
}
