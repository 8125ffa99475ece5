package service_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// fullDisk refuses the ledger's writes while isFull. It reports free space, like a disk that fills up unnoticed.
type fullDisk struct {
	store.Store
	isFull *bool
}

func (d fullDisk) Write(done func(error), operations ...store.Operation) {
	if *d.isFull && strings.HasPrefix(operations[0].Key, "job-outcome/") {
		d.Store.Write(func(error) { done(store.ErrFull) }, store.Operation{Key: "barrier", Delete: true})
	} else {
		d.Store.Write(done, operations...)
	}
}

func TestSubmissionFailsWhileTheDiskRefusesTheJob(t *testing.T) {
	isFull := true
	swarm := inprocess.Start(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return fullDisk{disk, &isFull} }})
	handheld, ctx := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}, inprocess.NewContext(t)
	request := service.JobRequest{Request: job.Request{Kind: "hotspot", Input: []byte("input"), Deadline: time.Second, AllowLate: true, IdempotencyKey: "scan-1"}}
	_, err := handheld.SubmitJob(ctx, request)
	require.ErrorIs(t, err, store.ErrFull)

	swarm.CallOnLoop(func() { isFull = false })
	require.Eventually(t, func() bool {
		_, err := handheld.SubmitJob(ctx, request)
		return err == nil
	}, inprocess.Timeout, 10*time.Millisecond)
	jobs, err := swarm.Connect(inprocess.Alpha1).ListJobs(ctx, 10)
	require.NoError(t, err)
	require.Len(t, jobs, 1)
}
