package job

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

func (s *testSwarm) submitRefusedJobs(count int) {
	for range count {
		id := s.submitJob(Request{Kind: digestKind, Input: []byte{1}, Deadline: time.Millisecond})
		require.Equal(s.t, Refused, s.waitForState(id, time.Second, State.IsFinal).State)
	}
}

func TestKeysAndOutcomesOutlastAnyNumberOfLaterJobs(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.IdempotencyKey, request.Annotation = "scan-1", []byte("north field")
	id := s.submitJob(request)
	first := s.requireSuccess(id)
	s.submitRefusedJobs(1500)
	for range 2 {
		require.Equal(t, id, s.submitJob(request))
		require.Equal(t, first, s.requireSuccess(id))
		require.Equal(t, request.Annotation, first.Annotation)
		require.Zero(t, s.requester.open.Len()+len(s.requester.openByKey))
		s.startHandheld(s.handheld.Restart())
	}
	require.Equal(t, 1, s.countEvents(audit.Started))
}

func TestListPagesThroughOpenAndFinishedJobsNewestFirst(t *testing.T) {
	s, late := newTestSwarm(t, 2), newRequest()
	late.AllowLate = true
	s.Isolate(mesh.HandheldID(0))
	var expected, listed []ID
	for index := range 20 {
		request := Request{Kind: digestKind, Input: []byte{1}, Deadline: time.Millisecond}
		if index%3 == 0 {
			request = late
		}
		expected = append(expected, s.submitJob(request))
		s.Run(4 * time.Millisecond)
		if index == 10 {
			s.Run(time.Second)
			s.startHandheld(s.handheld.Restart())
		}
	}
	for page := s.listJobs(3, ""); len(page) > 0; page = s.listJobs(3, page[len(page)-1].ID.String()) {
		for _, status := range page {
			require.Equal(t, s.getStatus(status.ID).State, status.State)
			listed = append(listed, status.ID)
		}
	}
	slices.Reverse(expected)
	require.Equal(t, expected, listed)
	_, err := s.requester.Read("j-h0-0000000000000000-5")
	require.ErrorIs(t, err, store.ErrNotFound)
}

// inputRefusingStore refuses the first write of a job's input.
type inputRefusingStore struct {
	store.Store
	hasRefused bool
}

func (s *inputRefusingStore) Write(done func(error), operations ...store.Operation) {
	if s.hasRefused || !slices.ContainsFunc(operations, func(o store.Operation) bool { return strings.HasPrefix(o.Key, inputPrefix) }) {
		s.Store.Write(done, operations...)
		return
	}
	s.hasRefused = true
	s.Store.Write(func(error) { done(store.ErrFull) }, store.Operation{Key: "barrier", Delete: true})
}

// The record's second write is small, so it can succeed although the first one, with the input, was refused.
func TestLateJobIsDurableOnlyWithItsInput(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.SyncLatency = 50 * time.Millisecond
	disk := s.handheld.Store
	s.handheld.Store = &inputRefusingStore{Store: disk}
	s.startHandheld(s.handheld)
	request := newRequest()
	request.AllowLate = true
	id := s.submitJob(request)
	require.True(t, s.RunUntil(time.Second, func() bool { return len(s.observed) > 0 }))
	s.startHandheld(s.handheld.Restart())
	for _, drone := range s.drones {
		drone.Crash()
	}
	s.startDrone(s.AddNode(mesh.DroneID(2)))
	s.startDrone(s.AddNode(mesh.DroneID(3)))
	s.Isolate(mesh.DroneID(0))
	s.Isolate(mesh.DroneID(1))
	s.Connect(mesh.DroneID(2), mesh.DroneID(3))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
	s.Run(maxSilentRounds * recoveryInterval)
	s.requireSuccess(id)
}

func TestJobIsPlacedAfreshWhenItsRemainingDronesLackItsKind(t *testing.T) {
	for _, hasAccessLink := range []bool{true, false} {
		s := newTestSwarm(t, 3)
		for _, index := range []int{1, 2} {
			s.drones[mesh.DroneID(index)].runner.kinds = []string{failingKind}
		}
		s.Run(time.Second)
		request := newRequest()
		request.AllowLate = true
		id := s.submitJob(request)
		s.waitUntilAccepted(id)
		s.drones[mesh.DroneID(0)].Crash()
		s.Run(5 * time.Second)
		s.startDrone(s.AddNode(mesh.DroneID(3)))
		s.ConnectAll()
		if !hasAccessLink {
			s.Disconnect(mesh.DroneID(3), mesh.HandheldID(0))
		}
		s.requireSuccess(id)
		s.requireEmptyStores()
	}
}

func TestDamagedLedgerIsRepairedFromMemory(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.AllowLate = true
	s.Isolate(mesh.HandheldID(0))
	request.Annotation = []byte("north field")
	openID := s.submitJob(request)
	s.Run(time.Second)
	require.Positive(t, s.handheld.Disk.DamageBytes(request.Annotation))
	require.Positive(t, s.handheld.Disk.DamageBytes(request.Input[:512]))
	s.Run(time.Second)
	s.startHandheld(s.handheld.Restart())
	s.ConnectAll()
	s.requireSuccess(openID)
}

// failingStore fails the reads of the stored keys that have prefix.
type failingStore struct {
	store.Store
	prefix string
	err    error
}

func (s *failingStore) Get(key string) ([]byte, error) {
	value, err := s.Store.Get(key)
	if err == nil && s.err != nil && strings.HasPrefix(key, s.prefix) {
		return nil, s.err
	}
	return value, err
}

func (s *failingStore) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	return func(yield func(store.Record, error) bool) {
		for stored, err := range s.Store.Read(keys) {
			if err == nil {
				stored.Value, err = s.Get(stored.Key)
			}
			if !yield(stored, err) || errors.Is(err, store.ErrUnreadable) {
				return
			}
		}
	}
}

// restartWithFailingReads restarts the handheld on a failingStore.
func (s *testSwarm) restartWithFailingReads(prefix string, err error) *failingStore {
	restarted := s.handheld.Restart()
	disk := &failingStore{restarted.Store, prefix, err}
	restarted.Store = disk
	s.startHandheld(restarted)
	return disk
}

func TestFinishedJobSurvivesTheDamageOfItsRecord(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.IdempotencyKey = "scan-1"
	s.submitRefusedJobs(2)
	first := s.requireSuccess(s.submitJob(request))
	s.submitRefusedJobs(2)
	expected := s.listJobs(10, "")
	for _, prefix := range []string{getOrderedKey(recordPrefix, first.ID.Sequence), recordPrefix, backupPrefix} {
		s.restartWithFailingReads(prefix, store.ErrCorrupt)
		require.Equal(t, first, s.getStatus(first.ID))
		require.Equal(t, first.ID, s.submitJob(request))
		require.Equal(t, expected, s.listJobs(10, ""))
	}
}

func TestFailedReadIsNotTakenForAnAbsentJob(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.IdempotencyKey = "scan-1"
	first := s.requireSuccess(s.submitJob(request))
	for _, readErr := range []error{store.ErrCorrupt, store.ErrUnreadable} {
		s.restartWithFailingReads("job-", readErr)
		_, err := s.requester.Submit(request)
		require.ErrorIs(t, err, readErr)
		_, err = s.requester.Find(first.ID.String())
		require.ErrorIs(t, err, readErr)
	}
	disk := s.restartWithFailingReads("job-", store.ErrUnreadable)
	_, err := s.requester.Submit(newRequest())
	require.ErrorIs(t, err, store.ErrUnreadable, "the new job could take the position of the first")
	disk.err = nil
	s.requireSuccess(s.submitJob(newRequest()))
	require.Equal(t, first, s.getStatus(s.submitJob(request)))
	require.Equal(t, 2, s.countEvents(audit.Started))
}

func TestResultDuringTheSyncOfAFailureDoesNotReplaceIt(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	delayed := s.withholdReports(s.waitUntilAccepted(id).Placement.Holder)
	s.Run(executionTime + 50*time.Millisecond)
	reader := wire.NewReader(delayed.Payload[1:])
	readID(reader)
	require.NotNil(t, readReport(reader).result)
	s.requester.failJob(s.requester.open.Get(id), ReasonDeadline)
	s.requester.handleDatagram(delayed.Origin, delayed.Payload)
	s.Run(time.Second)
	s.startHandheld(s.handheld.Restart())
	require.Equal(t, Failed, s.getStatus(id).State)
}

func TestReadKeysYieldsOpenAndFinishedJobsOfAnEarlierIncarnation(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.IdempotencyKey = "finished"
	s.requireSuccess(s.submitJob(request))
	request.IdempotencyKey = "open"
	s.waitUntilAccepted(s.submitJob(request))
	s.startHandheld(s.handheld.Restart())
	require.Equal(t, map[string]error{"finished": nil, "open": nil}, maps.Collect(s.requester.ReadKeys()))
}
