package service_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// recordRefusingDisk refuses the service's job records while isFull. It reports free space.
type recordRefusingDisk struct {
	store.Store
	isFull *bool
}

func (d recordRefusingDisk) Write(done func(error), operations ...store.Operation) {
	if !*d.isFull || operations[0].Delete || !strings.HasPrefix(operations[0].Key, "service/") {
		d.Store.Write(done, operations...)
	} else if done != nil {
		d.Store.Write(func(error) { done(store.ErrFull) }, store.Operation{Key: "barrier", Delete: true})
	}
}

func TestReportSurvivesARefusedSubmissionAndARestart(t *testing.T) {
	t.Parallel()
	isFull := true
	swarm := inprocess.Start(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store {
		return recordRefusingDisk{fullDisk{disk, &isFull}, &isFull}
	}})
	swarm.SetCoverage(inprocess.Alpha1, false)
	handheld, ctx := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}, inprocess.NewContext(t)
	request := service.JobRequest{Labels: service.Labels{ShouldReport: true}, Request: job.Request{
		Kind: "person", Input: newScanRequest().Input, Deadline: time.Second, AllowLate: true, IdempotencyKey: "scan",
	}}
	_, err := handheld.SubmitJob(ctx, request)
	require.ErrorIs(t, err, store.ErrFull)
	swarm.CallOnLoop(func() { isFull = false })
	var submitted service.Job
	require.Eventually(t, func() bool {
		submitted, err = handheld.SubmitJob(ctx, request)
		return err == nil
	}, inprocess.Timeout, 10*time.Millisecond)

	swarm.Restart()
	waitForReport(t, swarm, submitted.ID.String())
	require.Len(t, listReports(t, swarm, inprocess.CommandPost), 1)
}

// onceFullOutbox refuses the first message.
type onceFullOutbox struct {
	service.Messages
	hasRefused *atomic.Bool
}

func (o onceFullOutbox) Send(request message.Request) (message.Status, error) {
	if !o.hasRefused.Swap(true) {
		return message.Status{}, message.ErrOutboxFull
	}
	return o.Messages.Send(request)
}

func TestDelayedReportIsSentAfterTheRevocationOfATeamMember(t *testing.T) {
	t.Parallel()
	var hasRefused atomic.Bool
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Messages = onceFullOutbox{member.Messages, &hasRefused} }})
	final := runScan(t, swarm, newScanRequest())
	require.Eventually(t, hasRefused.Load, inprocess.Timeout, 10*time.Millisecond)
	swarm.Revoke(inprocess.Alpha2)
	waitForReport(t, swarm, final.ID)
	require.Len(t, listReports(t, swarm, inprocess.CommandPost), 1)
}

func TestRepeatedTeamMessageIsFoundAfterARevocation(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sender, ctx := swarm.Connect(inprocess.CommandPost), inprocess.NewContext(t)
	request := client.MessageRequest{To: []string{"Alpha"}, Content: client.Content{Text: "evacuate"}, IdempotencyKey: "order-1"}
	first, err := sender.SendMessage(ctx, request)
	require.NoError(t, err)
	swarm.Revoke(inprocess.Alpha2)
	require.Eventually(t, func() bool {
		contact, _ := swarm.Service.GetRoster().FindContact(inprocess.Alpha2)
		return contact.IsRevoked
	}, inprocess.Timeout, 10*time.Millisecond)
	repeated, err := sender.SendMessage(ctx, request)
	require.NoError(t, err)
	require.Equal(t, first.ID, repeated.ID)
}
