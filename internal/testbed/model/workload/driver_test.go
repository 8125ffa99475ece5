package workload_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

const imageSeed, imageBytes = 7, 40_000

// fakeHandheld has one job and an inbox, which outlive its drivers.
type fakeHandheld struct {
	status  job.Status
	inbox   []message.Delivery
	refusal error
	timers  []func()
	now     time.Duration // after the first second
	events  []history.Event
	api     workload.JobAPI
	posted  chan func()
}

func (h *fakeHandheld) StartJob(service.JobRequest) (job.Status, error) { return h.status, h.refusal }

func (*fakeHandheld) GetContact() roster.Contact { return roster.Contact{} }

func (*fakeHandheld) StartFetch(attachment.Reference, time.Duration) {}

func (*fakeHandheld) GetOpenCount() int { return 0 }

func (h *fakeHandheld) StartMessage(message.Request) (message.Status, error) {
	return message.Status{}, h.refusal
}

// startDriver returns a driver as a restarted process has it: with only the history of its predecessors.
func (h *fakeHandheld) startDriver(t *testing.T) *workload.Driver {
	driver := workload.NewDriver(workload.DriverConfig{
		Handheld: mesh.HandheldID(0), Plan: newPlan(t, ""), Inputs: workload.SyntheticInputs{}, Imaging: workload.NewImaging(workload.SyntheticInputs{}),
		Now: func() time.Duration { return time.Second + h.now }, Record: func(event history.Event) { h.events = append(h.events, event) },
	})
	for _, event := range h.events {
		driver.Restore(event)
	}
	driver.Start(h, workload.Runtime{
		API: h.api, Post: func(callback func()) { h.posted <- callback },
		Offload:    func(_ time.Duration, work, done func()) { work(); done() },
		StartTimer: func(_ time.Duration, callback func()) { h.timers = append(h.timers, callback) },
	}, workload.Ledger{
		GetJob:     func(string) (job.Status, error) { return h.status, nil },
		GetMessage: func(string) (message.Status, error) { return message.Status{}, store.ErrNotFound },
		ReadInbox:  func(after uint64, _ int) []message.Delivery { return h.inbox[after:] },
	}, 0)
	return driver
}

func (h *fakeHandheld) submitJob(t *testing.T) *workload.Driver {
	driver := h.startDriver(t)
	driver.SubmitJob(job.Request{Input: synthetic.Generate(imageSeed, imageBytes)}, imageSeed, time.Second/2)
	return driver
}

func (h *fakeHandheld) commitResult(t *testing.T, seed uint64) {
	output, err := executor.Execute(t.Context(), executor.KindHotspot, synthetic.Generate(seed, imageBytes))
	require.NoError(t, err)
	h.status = job.Status{State: job.Succeeded, Output: output, Drones: [2]mesh.NodeID{1, 2}}
}

func (h *fakeHandheld) listKinds() (kinds []history.Kind) {
	for _, event := range h.events {
		kinds = append(kinds, event.Kind)
	}
	return kinds
}

func TestRestartRecordsUnreportedCommitsOnce(t *testing.T) {
	handheld := &fakeHandheld{}
	driver := handheld.submitJob(t)
	handheld.inbox = []message.Delivery{{Cursor: 1}, {Cursor: 2}}
	driver.ObserveDelivery(handheld.inbox[0])
	handheld.commitResult(t, imageSeed)

	handheld.startDriver(t)
	handheld.startDriver(t).ObserveJob(handheld.status)
	assert.Equal(t, []history.Kind{history.JobSubmitted, history.MessageDelivered, history.JobAccepted, history.JobFinished, history.MessageDelivered}, handheld.listKinds())
	assert.Equal(t, history.Second/2, handheld.events[0].Time, "a submission has its scheduled time")
	assert.True(t, *handheld.events[3].Correct)
}

func TestSecondCommitIsRecorded(t *testing.T) {
	handheld := &fakeHandheld{}
	driver := handheld.submitJob(t)
	handheld.commitResult(t, imageSeed)
	driver.ObserveJob(handheld.status)
	driver.ObserveJob(handheld.status)
	handheld.startDriver(t).ObserveJob(job.Status{State: job.Failed})
	assert.Equal(t, []history.Kind{history.JobFinished, history.JobFinished, history.JobFinished}, handheld.listKinds()[2:])
}

func TestOutcomeWhoseBytesChangeInARestartIsRecorded(t *testing.T) {
	handheld := &fakeHandheld{}
	driver := handheld.submitJob(t)
	handheld.commitResult(t, imageSeed)
	driver.ObserveJob(handheld.status)
	handheld.status.Output = append(handheld.status.Output, ' ') // still a correct result
	handheld.startDriver(t)
	require.Equal(t, []history.Kind{history.JobFinished, history.JobFinished}, handheld.listKinds()[2:])
	assert.True(t, *handheld.events[3].Correct)
}

func TestResultOfAnotherImageIsIncorrect(t *testing.T) {
	handheld := &fakeHandheld{}
	driver := handheld.submitJob(t)
	handheld.commitResult(t, imageSeed+1)
	driver.ObserveJob(handheld.status)
	assert.False(t, *handheld.events[2].Correct)
}

func TestRefusalHasTheTimeAtWhichTheClientHadIt(t *testing.T) {
	handheld := &fakeHandheld{}
	driver := handheld.startDriver(t)
	for len(handheld.timers) == 0 {
		handheld.now = driver.Schedule.GetNextTime() - time.Second
		driver.Tick(driver.Schedule.GetNextTime())
	}
	handheld.now += job.RefusalTimeout
	handheld.timers[0]()
	expected := history.ToMicros(time.Second + handheld.now)
	handheld.now += time.Minute // the disk stalls
	driver.ObserveJob(job.Status{State: job.Refused})
	assert.Equal(t, expected, handheld.events[len(handheld.events)-1].Time)
}

// lateAPI returns a refusal only when the test lets it.
type lateAPI struct{ posted, answers chan func() }

func (a lateAPI) SubmitJob(_ context.Context, request service.JobRequest) (service.Job, error) {
	a.posted <- func() { request.OnStart(job.Status{}, request.Input) }
	return service.Job{}, nil
}

func (a lateAPI) AwaitJob(context.Context, string, time.Duration) (service.Job, error) {
	<-a.answers
	return service.Job{Status: job.Status{State: job.Refused}}, nil
}

func TestRefusalThatTheServiceReturnsLateIsRecordedLate(t *testing.T) {
	api := lateAPI{make(chan func()), make(chan func())}
	handheld := &fakeHandheld{api: api, posted: api.posted}
	driver := handheld.startDriver(t)
	for driver.GetOpenCount() == 0 {
		driver.Tick(driver.Schedule.GetNextTime())
	}
	(<-api.posted)()
	driver.ObserveJob(job.Status{State: job.Refused})
	handheld.now = time.Minute
	close(api.answers)
	(<-api.posted)()
	last := handheld.events[len(handheld.events)-1]
	assert.Equal(t, []any{job.Refused, history.ToMicros(time.Second + time.Minute)}, []any{last.Status, last.Time})
}

// withdrawingAPI starts a job and withdraws it, as the service does if the job's first sync is late.
type withdrawingAPI struct{ lateAPI }

func (a withdrawingAPI) SubmitJob(ctx context.Context, request service.JobRequest) (service.Job, error) {
	_, _ = a.lateAPI.SubmitJob(ctx, request)
	return service.Job{}, service.ErrOverloaded
}

func TestWithdrawnJobIsRecordedAsRefused(t *testing.T) {
	posted := make(chan func())
	handheld := &fakeHandheld{api: withdrawingAPI{lateAPI{posted: posted}}, posted: posted}
	driver := handheld.startDriver(t)
	for driver.GetOpenCount() == 0 {
		driver.Tick(driver.Schedule.GetNextTime())
	}
	for driver.GetOpenCount() > 0 {
		(<-posted)()
	}
	listOutcomes := func() (states []job.State) {
		for _, event := range handheld.events {
			if event.Kind == history.JobFinished {
				states = append(states, event.Status)
			}
		}
		return states
	}
	require.Equal(t, []job.State{job.Refused}, listOutcomes())
	handheld.startDriver(t).ObserveJob(job.Status{State: job.Refused, Reason: job.ReasonUploadTimeout})
	require.Equal(t, []job.State{job.Refused}, listOutcomes(), "a restart may repeat the refusal")
	handheld.startDriver(t).ObserveJob(job.Status{State: job.Failed})
	require.Equal(t, []job.State{job.Refused, job.Failed}, listOutcomes(), "any other outcome is a second one")
}

func TestImmediateRefusalsCountAsOffered(t *testing.T) {
	handheld := &fakeHandheld{refusal: job.ErrTooManyJobs}
	handheld.submitJob(t).SendMessage(message.Request{}, 0)
	require.Equal(t, []history.Kind{history.JobSubmitted, history.JobFinished, history.MessageRejected}, handheld.listKinds())
	assert.Equal(t, job.Refused, handheld.events[1].Status)
	assert.Equal(t, "too_many_jobs", *handheld.events[1].Reason)
}

func TestDriverThatStartsLateOffersTheOverdueOperations(t *testing.T) {
	handheld := &fakeHandheld{}
	handheld.startDriver(t).Tick(time.Second)
	overdue := slices.DeleteFunc(listOperations(newPlan(t, ""), 0, 0), func(operation workload.Operation) bool { return operation.At > time.Second })
	require.NotEmpty(t, overdue)
	require.Len(t, handheld.events, len(overdue))
	assert.Equal(t, history.ToMicros(overdue[0].At), handheld.events[0].Time)
}

func TestRejectionOfAPendingMessageIsRecordedOnce(t *testing.T) {
	handheld := &fakeHandheld{}
	driver := handheld.startDriver(t)
	driver.SendMessage(message.Request{}, 0)
	for range 2 {
		driver.ObserveSent(message.Status{State: message.Rejected, Detail: "store is full"})
	}
	require.Equal(t, []history.Kind{history.MessageSubmitted, history.MessageRejected}, handheld.listKinds())
	assert.Equal(t, handheld.events[0].Message, handheld.events[1].Message)
	assert.Equal(t, "store is full", *handheld.events[1].Reason)
}

func (*fakeHandheld) GetRoster() *roster.Roster { return nil }

func TestHistoryLeavesOutInternalMessages(t *testing.T) {
	handheld := &fakeHandheld{inbox: []message.Delivery{{Cursor: 1}, {Cursor: 2, Content: message.Content{ContentType: client.ContentTypeCoverage}}}}
	handheld.startDriver(t)
	require.Len(t, handheld.events, 1)
	require.Equal(t, uint64(1), handheld.events[0].Cursor)
}

func TestRepeatOfAMaydayNamesItsOriginal(t *testing.T) {
	handheld := &fakeHandheld{}
	driver := handheld.startDriver(t)
	for _, isRepeat := range []bool{true, false} {
		driver.ObserveDelivery(message.Delivery{Content: message.Content{IsRepeat: isRepeat, Body: []byte(`{"repeat_of":"m-h1-1-1"}`)}})
	}
	assert.Equal(t, "m-h1-1-1", handheld.events[0].RepeatOf)
	assert.Empty(t, handheld.events[1].RepeatOf)
}
