package api_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/api/apitest"
)

// sweepStep is one request, on objects that no other step has.
type sweepStep struct {
	// run reports whether the client got a success.
	run func() bool
	// isApplied reports whether clients see the request's effect.
	isApplied func() bool
}

// sweepCase prepares the step with number for a handheld whose disk then fails.
type sweepCase struct {
	callsign string
	prepare  func(f *sweepFixture, number int) sweepStep
	// mayApplyAfterError is set if the handheld itself completes a request that its disk has refused.
	mayApplyAfterError bool
	// readsResult is set if the answer needs a read after the request's write, whose failure leaves that write in place.
	readsResult bool
}

// sweepFixture has the console of the command post too.
type sweepFixture struct{ *fixture }

func TestSweepHasEveryMutatingOperation(t *testing.T) {
	var patterns []string
	for path, item := range apitest.LoadContract(t, "openapi.yaml").Paths.Map() {
		for method := range item.Operations() {
			if pattern := method + " " + path; method != http.MethodGet && operationsWithoutRecords[pattern] == "" {
				patterns = append(patterns, pattern)
			}
		}
	}
	var swept []string
	for name := range operationCases {
		pattern, _, _ := strings.Cut(name, ": ")
		swept = append(swept, pattern)
	}
	slices.Sort(swept)
	require.ElementsMatch(t, patterns, slices.Compact(swept), "each needs an entry in operationCases or operationsWithoutRecords")
}

// The sweep refuses each write of a request in turn, and fails each of its reads. The client gets a success and the effect
// outlasts a crash right after the answer, or it gets an error and the request never has an effect.
func TestRequestOnABadDiskIsDurableOrHasNoEffect(t *testing.T) {
	t.Parallel()
	for _, cases := range []map[string]sweepCase{operationCases, receptionCases} {
		for name, current := range cases {
			t.Run(name, func(t *testing.T) { (&sweepFixture{newFixture(t, inprocess.Options{})}).runSweep(current) })
		}
	}
}

func (f *sweepFixture) runSweep(current sweepCase) {
	// maxReadIndex ends the sweep of a request that repeats its reads for as long as it waits.
	const maxReadIndex = 12
	f.registerConsole()
	var failed []sweepStep
	number := 0
	for _, failsRead := range []bool{false, true} {
		for index, isReached := int64(0), true; isReached && index < maxReadIndex; index++ {
			number++
			step := current.prepare(f, number)
			var count atomic.Int64
			faults := inprocess.DiskFaults{RefusesWrite: func([]store.Operation) bool { return count.Add(1) == index+1 }}
			if failsRead {
				faults = inprocess.DiskFaults{FailsRead: func(string) bool { return count.Add(1) == index+1 }}
			}
			f.SetDiskFaults(current.callsign, faults)
			hasSucceeded := step.run()
			isReached = count.Load() > index
			if !failsRead {
				f.CrashAndRestart()
				f.registerConsole()
			}
			f.SetDiskFaults(current.callsign, inprocess.DiskFaults{})
			f.waitUntil(func() bool {
				log := f.Server.GetIncidentLog(f.GetHandheld(current.callsign))
				return log.Refresh(f.t.Context()) == nil && len(log.GetProgress().Faults) == 0
			}, "failsRead %t, index %d: the incident log does not recover", failsRead, index)
			require.True(f.t, hasSucceeded || isReached, "the request fails without a fault")
			if hasSucceeded {
				f.waitUntil(step.isApplied, "failsRead %t, index %d: a confirmed request has no effect", failsRead, index)
			} else if !current.mayApplyAfterError && (!failsRead || !current.readsResult) {
				require.False(f.t, step.isApplied(), "failsRead %t, index %d: a failed request has an effect", failsRead, index)
				failed = append(failed, step)
			}
		}
	}
	for index, step := range failed {
		require.False(f.t, step.isApplied(), "failed request %d has a later effect", index)
	}
}

// waitUntil calls condition on the test's goroutine, so that it may use require.
func (f *sweepFixture) waitUntil(condition func() bool, messageAndArguments ...any) {
	f.t.Helper()
	for deadline := time.Now().Add(inprocess.Timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), messageAndArguments...)
	}
}
