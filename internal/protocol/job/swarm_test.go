package job

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

type testDrone struct {
	*harness.Node
	custody *custody.Manager
	worker  *Worker
	runner  *digestRunner
}

// testSwarm is one handheld and some drones, all linked to each other.
type testSwarm struct {
	*harness.World
	t             testing.TB
	drones        map[mesh.NodeID]*testDrone
	handheld      *harness.Node
	requester     *Requester
	observed      []Status
	tuning        Tuning
	revoked       mesh.NodeID
	revokedDrones []mesh.NodeID
	onStart       func(*harness.Node) // is called when a drone starts an execution
	merge         MergeFunc
	wrapRunner    func(*digestRunner) Runner
}

func newTestSwarm(t testing.TB, droneCount int) *testSwarm {
	s := &testSwarm{World: harness.NewWorld(1), t: t, drones: map[mesh.NodeID]*testDrone{}, onStart: func(*harness.Node) {}}
	s.merge, s.wrapRunner = mergeDigests, func(runner *digestRunner) Runner { return runner }
	for index := range droneCount {
		s.startDrone(s.AddNode(mesh.DroneID(index)))
	}
	s.startHandheld(s.AddNode(mesh.HandheldID(0)))
	s.ConnectAll()
	s.Run(100 * time.Millisecond)
	return s
}

func (s *testSwarm) startDrone(node *harness.Node) {
	transfers := transfer.NewManager(node.Environment, node.Network)
	copies := custody.NewManager(custody.Config{Environment: node.Environment, Network: node.Network, Transfers: transfers, Store: node.Store})
	runner := &digestRunner{node: node, onStart: func() { s.onStart(node) }}
	worker := NewWorker(WorkerConfig{
		Environment: node.Environment, Network: node.Network, Transfers: transfers, Custody: copies,
		Store: node.Store, Runner: s.wrapRunner(runner), Merge: s.merge, Tuning: s.tuning, Navigator: node,
		IsRevoked: func(id mesh.NodeID) bool { return id == s.revoked },
	})
	node.OnTick = func() { runner.runSlice(); copies.Tick(); worker.Tick(); transfers.Tick() }
	s.drones[node.Environment.Self.ID] = &testDrone{node, copies, worker, runner}
}

// floodingNetwork floods by sending to each drone.
type floodingNetwork struct {
	mesh.Network
	swarm *testSwarm
}

func (n floodingNetwork) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	for _, drone := range slices.Sorted(maps.Keys(n.swarm.drones)) {
		n.Send(drone, protocol, class, payload)
	}
	return true
}

// Send refuses a revoked destination, as the router does.
func (n floodingNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return !slices.Contains(n.swarm.revokedDrones, destination) && n.Network.Send(destination, protocol, class, payload)
}

func (floodingNetwork) IsSearching() bool { return false }

func (s *testSwarm) startHandheld(node *harness.Node) {
	transfers := transfer.NewManager(node.Environment, node.Network)
	requester := NewRequester(RequesterConfig{
		Environment: node.Environment, Network: floodingNetwork{node.Network, s}, Transfers: transfers, Store: node.Store,
		IsRevoked: func(id mesh.NodeID) bool { return slices.Contains(s.revokedDrones, id) },
	})
	requester.Observe(func(status Status) { s.observed = append(s.observed, status) })
	node.OnTick = func() { requester.Tick(); transfers.Tick() }
	s.handheld, s.requester = node, requester
}

func newRequest() Request {
	input := make([]byte, 100_000)
	for index := range input {
		input[index] = byte(index * index >> 7)
	}
	return Request{Kind: digestKind, Input: input, Deadline: 3 * time.Second}
}

func (s *testSwarm) submitJob(request Request) ID {
	status, err := s.requester.Submit(request)
	require.NoError(s.t, err)
	return status.ID
}

func (s *testSwarm) getStatus(id ID) Status {
	status, err := s.requester.Find(id.String())
	require.NoError(s.t, err)
	return status
}

// listJobs returns the first limit jobs before the job beforeID.
func (s *testSwarm) listJobs(limit int, beforeID string) (statuses []Status) {
	jobs, err := s.requester.Read(beforeID)
	require.NoError(s.t, err)
	for status, err := range jobs {
		require.NoError(s.t, err)
		statuses = append(statuses, status)
	}
	return statuses[:min(limit, len(statuses))]
}

func (s *testSwarm) waitForState(id ID, timeout time.Duration, isExpected func(State) bool) Status {
	s.t.Helper()
	var status Status
	isReached := s.RunUntil(timeout, func() bool {
		status, _ = s.requester.Find(id.String())
		return isExpected(status.State)
	})
	require.True(s.t, isReached, "job is %s after %v", status.State, timeout)
	return status
}

func (s *testSwarm) waitUntilAccepted(id ID) Status {
	return s.waitForState(id, 2*time.Second, func(state State) bool { return state == Accepted })
}

func (s *testSwarm) requireSuccess(id ID) Status {
	s.t.Helper()
	status := s.waitForState(id, time.Minute, State.IsFinal)
	require.Equal(s.t, Succeeded, status.State, status.Reason)
	require.Equal(s.t, computeDigest(newRequest().Input), status.Output)
	return status
}

func (s *testSwarm) requireEmptyStores() {
	s.t.Helper()
	s.Run(10 * time.Second)
	for id, drone := range s.drones {
		if drone.Process.IsRunning() {
			require.Zero(s.t, drone.custody.GetCopyCount(), "copies on %s", id)
		}
	}
}

func (s *testSwarm) countEvents(kind audit.Kind) int {
	count := 0
	for _, drone := range s.drones {
		for _, event := range drone.Events {
			if event.Kind == kind {
				count++
			}
		}
	}
	return count
}
