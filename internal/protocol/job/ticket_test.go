package job

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// The caller refuses at every moment of a job's life, and the handheld may lose power right afterwards.
func TestLedgerNeverContradictsATicket(t *testing.T) {
	refusalCount, admissionCount := 0, 0
	for delay := time.Duration(0); delay < 60*time.Millisecond; delay += mesh.TickInterval {
		for _, shouldRestart := range []bool{false, true} {
			s, request := newTestSwarm(t, 2), newRequest()
			request.Ticket = &Ticket{}
			id := s.submitJob(request)
			s.Run(delay)
			stateBefore := s.getStatus(id).State
			answer, isRefused := request.Ticket.Refuse(s.getStatus(id))
			if shouldRestart {
				s.startHandheld(s.handheld.Restart())
			}
			s.requireEmptyStores()
			recorded, err := s.requester.Find(id.String())
			switch {
			case shouldRestart && errors.Is(err, store.ErrNotFound): // the job was never durable
			case shouldRestart && (isRefused || recorded.State == Refused):
				require.Equal(t, []State{Refused, Pending}, []State{recorded.State, stateBefore}, delay)
			case isRefused:
				refusalCount++
				require.Equal(t, []any{Refused, answer.Reason, answer.RetryAfter}, []any{recorded.State, recorded.Reason, recorded.RetryAfter}, delay)
			default:
				admissionCount++
				require.Equal(t, Succeeded, recorded.State, delay)
			}
		}
	}
	require.Positive(t, refusalCount)
	require.Positive(t, admissionCount)
}

func TestTicketRefusesWhileTheDiskAndTheLoopAreStalled(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Isolate(mesh.HandheldID(0))
	s.SyncLatency = 5 * time.Second
	id := s.submitJob(newRequest())
	s.handheld.Paused = true
	s.Run(RefusalTimeout)
	pending := s.getStatus(id)
	answer, isRefused := pending.Ticket.Refuse(pending)
	require.True(t, isRefused)
	require.Equal(t, ReasonNoCoverage, answer.Reason)
	s.handheld.Paused = false
	s.ConnectAll()
	require.Equal(t, ReasonNoCoverage, s.waitForState(id, time.Minute, State.IsFinal).Reason)
}

func TestRefusedJobIsNotOverdue(t *testing.T) {
	status, isRefused := (&Ticket{}).Refuse(Status{State: Pending, IsOverdue: true})
	require.True(t, isRefused)
	require.False(t, status.IsOverdue)
}

func TestRefusalCountsFromTheClientsRequest(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	s.Isolate(mesh.HandheldID(0))
	request.Age = time.Second
	require.Equal(t, Refused, s.waitForState(s.submitJob(request), time.Second, State.IsFinal).State)
}

func TestBurstBeyondTheHandheldsRadioIsRefusedWithoutPackets(t *testing.T) {
	s, startedIDs := newTestSwarm(t, 4), map[ID]bool{}
	s.Filter = func(d harness.Datagram) bool {
		if d.Protocol == mesh.ProtocolJob && d.Origin.ID.IsHandheld() && d.Payload[0] == typeStart {
			startedIDs[getJobID(d)] = true
		}
		return true
	}
	var ids []ID
	for range MaxOpenJobs {
		ids = append(ids, s.submitJob(Request{Kind: digestKind, Input: make([]byte, standardInputBytes), Deadline: 3 * time.Second}))
	}
	s.Run(2 * time.Second)
	refusedCount := 0
	for _, id := range ids {
		if status := s.getStatus(id); status.State == Refused {
			refusedCount++
		} else {
			require.Equal(t, Succeeded, s.waitForState(id, 2*time.Second, State.IsFinal).State)
		}
	}
	require.Greater(t, refusedCount, MaxOpenJobs/2)
	require.Less(t, len(startedIDs), MaxOpenJobs/2)
}
