package peer

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

type fakeConnection struct{ closed chan struct{} }

func (c *fakeConnection) Close() error {
	close(c.closed)
	return nil
}

func TestPoolReusesAConnectionUntilItFails(t *testing.T) {
	pool := newConnectionPool(time.Hour, func(context.Context, mesh.NodeID) (*fakeConnection, error) {
		return &fakeConnection{make(chan struct{})}, nil
	})
	acquireConnection := func(droneIndex int) *fakeConnection {
		connection, err := pool.acquireConnection(t.Context(), mesh.DroneID(droneIndex))
		require.NoError(t, err)
		return connection
	}
	first := acquireConnection(0)
	pool.releaseConnection(mesh.DroneID(0), first, nil)
	require.NotSame(t, first, acquireConnection(1))
	require.Same(t, first, acquireConnection(0))
	pool.releaseConnection(mesh.DroneID(0), first, io.EOF)
	<-first.closed
	require.NotSame(t, first, acquireConnection(0))
}
