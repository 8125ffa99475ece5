package camera

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// doubtingLedger has a doubt about each job that is no retry.
type doubtingLedger struct {
	*testCamera
	output []byte
}

func (l doubtingLedger) VisitJobs(ctx context.Context, query client.JobQuery, visit func(service.Job) bool) error {
	isRetried := map[string]bool{}
	return l.testCamera.VisitJobs(ctx, query, func(current service.Job) bool {
		if isRetried[current.RetryOf] = true; current.RetryOf == "" {
			current.Kind, current.Output, current.Correction = executor.KindPerson, l.output, &service.Correction{State: job.Doubted}
		} else {
			current.IdempotencyKey = "retry/" + current.RetryOf
		}
		return query.OmitsSuperseded && isRetried[current.ID.String()] || visit(current)
	})
}

func TestDoubtedImageIsScannedAgainOrIsAFault(t *testing.T) {
	c := newTestCamera(t)
	c.jobState = job.Succeeded
	c.writeFile("kept.jpg", sampledata.EmptyAerialImage, time.Now().Add(-time.Minute))
	c.writeFile("removed.jpg", sampledata.EmptyImage, time.Now().Add(-time.Hour))
	require.NoError(t, c.pollDirectory(0))
	require.Len(t, c.requests, 2)
	require.NoError(t, os.Remove(filepath.Join(c.path, "removed.jpg")))
	output, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.EmptyAerialImage)
	require.NoError(t, err)

	auditor := &Auditor{Ledger: doubtingLedger{c, output}, Rescan: c.directory.RescanFile}
	for range 2 {
		auditor.doubts.nextCheck = time.Time{}
		require.ErrorContains(t, auditor.CheckJobs(t.Context()), "not scanned again (1), such as removed.jpg")
		require.Len(t, c.requests, 3)
	}
	require.Equal(t, c.describeJob(0).ID.String(), c.requests[2].RetryOf)
	require.Equal(t, sampledata.EmptyAerialImage, c.requests[2].Input)

	c.statesByIndex = map[int]job.State{2: job.Failed}
	stream := &Auditor{Ledger: auditor.Ledger}
	require.ErrorContains(t, stream.CheckJobs(t.Context()), "kept.jpg was not scanned")
	require.ErrorIs(t, stream.CheckJobs(t.Context()), errNotOneFile)
}
