package service

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func TestExcludedProcessorIsReadmittedOnlyAfterAnUnbrokenSeriesOfRightScans(t *testing.T) {
	const wrongScanNumber = 20
	var scanCount atomic.Int64
	pool := NewScannerPool(1, func(scanner *executor.LocalScanner) {
		scanner.DrawDefect = func() workmodel.Defect { return workmodel.Defect{IsBlank: scanCount.Add(1) == wrongScanNumber} }
	})
	defer func() { require.NoError(t, pool.Close()) }()
	causes := make(chan string, 2)
	pool.checkInterval, pool.onExclusion = time.Microsecond, func(cause string) { causes <- cause }
	pool.excludeProcessor("a fault")
	require.ErrorIs(t, pool.checkKind(executor.KindPerson), ErrLocalScanUnavailable)
	require.Equal(t, []string{"a fault", ""}, []string{<-causes, <-causes})
	require.EqualValues(t, wrongScanNumber+readmissionScanCount, scanCount.Load())
}

func TestSwarmWindowGrowsWithAcceptancesAndClosesAfterARefusal(t *testing.T) {
	window := swarmWindow{roomFreed: make(chan struct{}, 1), pending: map[job.ID]bool{}}
	sequence := uint64(0)
	fillWindow := func() (count int) {
		for ; window.tryReserve(); count++ {
			sequence++
			window.recordJob(job.Status{ID: job.ID{Sequence: sequence}, State: job.Pending})
			window.releaseReservation()
		}
		return count
	}
	require.Zero(t, fillWindow())
	window.setCoverage(true)
	require.Equal(t, minWindow, fillWindow())
	window.recordJob(job.Status{ID: job.ID{Sequence: 1}, State: job.Accepted})
	window.acceptedTimes[0] = time.Now().Add(time.Hour) // it does not expire during the test
	require.Equal(t, 2, fillWindow())
	window.recordJob(job.Status{ID: job.ID{Sequence: 2}, State: job.Refused, RetryAfter: time.Hour})
	require.Zero(t, fillWindow())
}
