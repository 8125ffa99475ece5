package workload_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

const (
	handheldCount = 50
	spacingM      = 150
	baseScenario  = `
extends: demo.yaml
duration_s: 100
command_post: {at: [0, 0]}
handhelds:
  - {name: light, count: 25}
  - {name: heavy, count: 25, job_weight: 3, message_weight: 0}
jobs: {phases: [{from_s: 0, to_s: 50, per_s: 100}, {from_s: 40, per_s: 200}]}
`
)

// newPlan places the handhelds on a line, spacingM apart.
func newPlan(t *testing.T, messages string) *workload.Plan {
	s, err := scenario.Parse(baseScenario + "messages: {phases: [{from_s: 0, per_s: 200}], " + messages + "}")
	require.NoError(t, err)
	return workload.NewPlan(s, func(id mesh.NodeID, _ time.Duration) geo.Point { return geo.Point{X: spacingM * float64(id.Index())} })
}

func listOperations(plan *workload.Plan, handheldIndex int, from time.Duration) (operations []workload.Operation) {
	for schedule := plan.NewSchedule(mesh.HandheldID(handheldIndex), from); schedule.GetNextTime() != workload.Never; {
		operations = append(operations, schedule.Next())
	}
	return operations
}

func TestArrivalsArePoissonAtThePhasesRatesAndWeights(t *testing.T) {
	plan := newPlan(t, "")
	var jobTimes []time.Duration
	heavyJobCount, messageCount, largeMessageCount, seeds := 0, 0, 0, map[uint64]bool{}
	for index := range handheldCount {
		operations := listOperations(plan, index, 0)
		require.True(t, slices.IsSortedFunc(operations, func(a, b workload.Operation) int { return int(a.At - b.At) }))
		for _, operation := range operations {
			seeds[operation.Seed] = true
			if operation.IsJob {
				jobTimes, heavyJobCount = append(jobTimes, operation.At), heavyJobCount+index/25
				continue
			}
			require.Less(t, index, 25, "a handheld with message_weight 0 sent a message")
			messageCount, largeMessageCount = messageCount+1, largeMessageCount+operation.SizeBytes/4000
		}
	}
	assert.InEpsilon(t, 100*50+200*60, len(jobTimes), 0.03)
	assert.InEpsilon(t, 0.75, float64(heavyJobCount)/float64(len(jobTimes)), 0.03)
	assert.InEpsilon(t, 20_000, messageCount, 0.03)
	assert.InEpsilon(t, 200, largeMessageCount, 0.25)
	assert.Len(t, seeds, len(jobTimes)+messageCount, "every image and body is distinct")

	// From 50 s on the rate is 200/s, so a share of 1/e of the gaps exceeds the mean of 5 ms.
	slices.Sort(jobTimes)
	first, _ := slices.BinarySearch(jobTimes, 50*time.Second)
	longGapCount := 0
	for index := first + 1; index < len(jobTimes); index++ {
		if jobTimes[index]-jobTimes[index-1] > 5*time.Millisecond {
			longGapCount++
		}
	}
	assert.InDelta(t, 0.368, float64(longGapCount)/float64(len(jobTimes)-first), 0.015)
}

func TestRestartedScheduleContinuesTheOriginal(t *testing.T) {
	whole := listOperations(newPlan(t, ""), 3, 0)
	resumeAt := whole[100].At
	assert.Equal(t, whole[100:], listOperations(newPlan(t, ""), 3, resumeAt))
}

func TestRecipientsBelongToTheirClass(t *testing.T) {
	const senderIndex = 22
	for class, expected := range map[string][2]int{"team": {20, 24}, "nearby": {16, 28}, "command_post": {0, 1}, "anywhere": {0, handheldCount - 1}} {
		counts := make([]int, handheldCount)
		for _, operation := range listOperations(newPlan(t, "zipf_exponent: 0, recipients: {"+class+": 1}"), senderIndex, 0) {
			if !operation.IsJob {
				counts[operation.Recipient.Index()]++
			}
		}
		for index, count := range counts {
			assert.Equal(t, index >= expected[0] && index <= expected[1] && index != senderIndex, count > 0, "class %s, recipient %d", class, index)
		}
	}
}

func TestZipfExponentConcentratesRecipients(t *testing.T) {
	plan, counts, total := newPlan(t, "zipf_exponent: 1, recipients: {anywhere: 1}"), make([]int, handheldCount), 0
	for index := range handheldCount {
		for _, operation := range listOperations(plan, index, 0) {
			if !operation.IsJob {
				counts[operation.Recipient.Index()]++
				total++
			}
		}
	}
	const harmonicNumber = 4.499 // of handheldCount
	assert.InEpsilon(t, 1/harmonicNumber, float64(slices.Max(counts))/float64(total), 0.08)
}

func TestCountOperationsMatchesTheSchedules(t *testing.T) {
	plan := newPlan(t, "all_hands_per_s: 1")
	counts := plan.CountOperations()
	require.Len(t, counts, handheldCount)
	for index, count := range counts {
		assert.Len(t, listOperations(plan, index, 0), count)
	}
}

func TestMaydaysComeFromDistinctHandheldsAtTheirRate(t *testing.T) {
	listMaydays := func(plan *workload.Plan, index int, from time.Duration) []workload.Operation {
		return slices.DeleteFunc(listOperations(plan, index, from), func(operation workload.Operation) bool { return !operation.IsMayday })
	}
	plan := newPlan(t, "maydays: [{from_s: 10, to_s: 20, per_s: 2}, {from_s: 50, per_s: 20}]")
	var counts []int
	earlyCount, total := 0, 0
	for index := range handheldCount {
		maydays := listMaydays(plan, index, 0)
		counts, total = append(counts, len(maydays)), total+len(maydays)
		require.GreaterOrEqual(t, maydays[0].At, 10*time.Second)
		require.GreaterOrEqual(t, maydays[1].At, 50*time.Second, "a second mayday before each handheld has sent one")
		require.Less(t, maydays[len(maydays)-1].At, plan.End)
		require.Equal(t, maydays[3:], listMaydays(plan, index, maydays[3].At))
		if maydays[0].At < 20*time.Second {
			earlyCount++
		}
	}
	assert.InDelta(t, 20, earlyCount, 12)
	assert.InDelta(t, 1020, total, 100)
	assert.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1)
}
