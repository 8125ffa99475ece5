package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestUnknownOutcomeExcusesOnlyTheCopiesOfItsJob(t *testing.T) {
	f := newFixture(t, 3, "")
	first, _, _ := f.startJob(time.Second, time.Minute, true)
	second, _, _ := f.startJob(time.Second, time.Minute, true)
	endAsUnknown := func(record *history.Job) {
		record.Outcomes = []history.Event{{Status: job.Unknown, Time: history.ToMicros(f.Now())}}
	}
	endAsUnknown(first)
	endAsUnknown(second)
	require.False(t, f.awaitsOnlyUnknownReceipts(), "the handheld has open jobs")
	f.Apply(scenario.Event{Kind: scenario.EventKill}, sender)
	f.Run(time.Second)
	require.True(t, f.awaitsOnlyUnknownReceipts())
	second.Outcomes = nil
	require.False(t, f.awaitsOnlyUnknownReceipts(), "another job has copies")
	f.Run(RepairLimit)
	endAsUnknown(second)
	require.False(t, f.awaitsOnlyUnknownReceipts(), "the first job has had the time for its receipt")
}
