package api_test

import (
	"bytes"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// diskStall holds back the completion of every write while it lasts. It belongs to the event loop.
type diskStall struct {
	isActive bool
	held     []func()
	// trigger, unless nil, activates the stall once, at the first write whose value matches.
	trigger *regexp.Regexp
}

func (s *diskStall) resumeWrites() {
	for s.isActive = false; len(s.held) > 0; s.held = s.held[1:] {
		s.held[0]()
	}
}

type stallingDisk struct {
	store.Store
	stall *diskStall
}

func (d stallingDisk) Write(done func(error), operations ...store.Operation) {
	if d.stall.trigger != nil && slices.ContainsFunc(operations, func(written store.Operation) bool { return d.stall.trigger.Match(written.Value) }) {
		d.stall.isActive, d.stall.trigger = true, nil
	}
	d.Store.Write(func(err error) {
		switch {
		case done == nil:
		case d.stall.isActive:
			d.stall.held = append(d.stall.held, func() { done(err) })
		default:
			done(err)
		}
	}, operations...)
}

func (f *fixture) waitForOpenJobCount(expected int) {
	require.Eventually(f.t, func() bool {
		return decodeResponse[client.Status](f.t, f.sendRequest("GET", own, ""), http.StatusOK).OpenJobCount == expected
	}, inprocess.Timeout, 10*time.Millisecond)
}

func TestRefusalNeedsNoDisk(t *testing.T) {
	stall := &diskStall{}
	f := newFixture(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return stallingDisk{disk, stall} }})
	f.SetCoverage(inprocess.Alpha1, false)
	image := string(synthetic.Generate(1, imageBytes))
	location := f.sendRequest("POST", own+"/jobs?kind=hotspot", image, "Idempotency-Key", "k").header.Get("Location")
	f.CallOnLoop(func() { stall.isActive = true })
	refused := decodeResponse[client.Job](t, f.sendRequest("GET", location+"?wait=25s", ""), http.StatusOK)
	require.Equal(t, []any{client.JobRefused, "no_coverage"}, []any{refused.State, refused.Reason})
	requireSameOutcome := func() {
		for _, again := range []client.Job{
			decodeResponse[client.Job](t, f.sendRequest("GET", own+"/jobs/"+refused.ID, ""), http.StatusOK),
			decodeResponse[client.JobList](t, f.sendRequest("GET", own+"/jobs", ""), http.StatusOK).Jobs[0],
			decodeResponse[client.Job](t, f.sendRequest("POST", own+"/jobs?kind=hotspot", image, "Idempotency-Key", "k"), http.StatusOK),
		} {
			require.Equal(t, []any{refused.ID, refused.State, refused.Reason}, []any{again.ID, again.State, again.Reason})
		}
	}
	requireSameOutcome()
	f.CallOnLoop(stall.resumeWrites)
	f.waitForOpenJobCount(0)
	f.Restart()
	requireSameOutcome()
}

// A crash could erase a job that is not on disk, so its refusal must name no job and bind no key.
func TestRefusalOnAStalledDiskCreatesNoJob(t *testing.T) {
	for _, hasCoverage := range []bool{false, true} {
		t.Run(strconv.FormatBool(hasCoverage), func(t *testing.T) {
			stall := &diskStall{}
			f := newFixture(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return stallingDisk{disk, stall} }})
			f.SetCoverage(inprocess.Alpha1, hasCoverage)
			f.CallOnLoop(func() { stall.isActive = true })
			submitJob := func() response {
				return f.sendRequest("POST", own+"/jobs?kind=hotspot&wait=25s", string(synthetic.Generate(1, imageBytes)), "Idempotency-Key", "k")
			}
			requireNoJob := func() {
				require.Empty(t, decodeResponse[client.JobList](t, f.sendRequest("GET", own+"/jobs", ""), http.StatusOK).Jobs)
			}
			for range 2 {
				require.Equal(t, "overloaded", decodeResponse[client.Problem](t, submitJob(), http.StatusTooManyRequests).Code)
			}
			requireNoJob()
			f.CallOnLoop(stall.resumeWrites)
			f.waitForOpenJobCount(0)
			requireNoJob()
			f.Restart()
			requireNoJob()
			late := f.sendRequest("POST", own+"/jobs?kind=hotspot&allow_late=true", "another input", "Idempotency-Key", "k")
			require.Contains(t, []int{http.StatusOK, http.StatusAccepted}, late.status, "the key is free")
		})
	}
}

func TestJobThatGot429BeforeACrashDuringADiskStallNeverRuns(t *testing.T) {
	stall := &diskStall{}
	f := newFixture(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return stallingDisk{disk, stall} }})
	f.CallOnLoop(func() { stall.isActive = true })
	answer := f.sendRequest("POST", own+"/jobs?kind=hotspot", string(synthetic.Generate(1, imageBytes)), "Idempotency-Key", "k")
	require.Equal(t, http.StatusTooManyRequests, answer.status)
	f.Restart()
	f.CallOnLoop(func() { *stall = diskStall{} })
	jobs := decodeResponse[client.JobList](t, f.sendRequest("GET", own+"/jobs", ""), http.StatusOK).Jobs
	require.Len(t, jobs, 1, "its first record reached the disk after the answer")
	require.Equal(t, client.JobRefused, decodeResponse[client.Job](t, f.sendRequest("GET", own+"/jobs/"+jobs[0].ID+"?wait=25s", ""), http.StatusOK).State)
	retried := f.sendRequest("POST", own+"/jobs?wait=25s&allow_late=true&retry_of="+jobs[0].ID, string(synthetic.Generate(1, imageBytes)))
	require.Equal(t, client.JobSucceeded, decodeResponse[client.Job](t, retried, http.StatusOK).State)
}

func TestListShowsNoJobAsPendingThatMayHaveBeenRefused(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	f.sendRequest("POST", own+"/jobs?kind=hotspot", string(synthetic.Generate(1, imageBytes)))
	f.Restart()
	for _, listed := range decodeResponse[client.JobList](t, f.sendRequest("GET", own+"/jobs", ""), http.StatusOK).Jobs {
		require.Equal(t, client.JobRefused, listed.State)
	}
}

func TestRepeatedKeyGetsItsJobHoweverOldTheRequestIs(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	owner, request := service.User{Handheld: f.GetHandheld(inprocess.Alpha1)}, service.JobRequest{}
	request.Kind, request.Input, request.IdempotencyKey = "hotspot", synthetic.Generate(1, imageBytes), "k"
	var first service.Job
	require.Eventually(t, func() bool { // a busy host may answer ErrOverloaded
		var err error
		first, err = owner.SubmitJob(t.Context(), request)
		return err == nil
	}, inprocess.Timeout, 10*time.Millisecond)
	request.ReceivedAt = time.Now().Add(-time.Minute)
	require.Eventually(t, func() bool {
		repeated, err := owner.SubmitJob(t.Context(), request)
		return err == nil && repeated.ID == first.ID
	}, 10*time.Second, 10*time.Millisecond)
	request.IdempotencyKey = "other"
	_, err := owner.SubmitJob(t.Context(), request)
	require.ErrorIs(t, err, service.ErrOverloaded)
}

func TestRefusalNeedsNoEventLoop(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	image := string(synthetic.Generate(1, imageBytes))
	submitted := f.sendRequest("POST", own+"/jobs?kind=hotspot", image)
	isStalled, resume := make(chan struct{}), make(chan struct{})
	go f.CallOnLoop(func() { close(isStalled); <-resume })
	<-isStalled
	require.Equal(t, client.JobRefused, decodeResponse[client.Job](t, f.sendRequest("GET", submitted.header.Get("Location")+"?wait=25s", ""), http.StatusOK).State)
	require.Equal(t, "overloaded", decodeResponse[client.Problem](t, f.sendRequest("POST", submitPath, image), http.StatusTooManyRequests).Code)
	close(resume)
	require.Len(t, decodeResponse[client.JobList](t, f.sendRequest("GET", own+"/jobs", ""), http.StatusOK).Jobs, 1, "the second request has no effect")
}

func TestEveryRequestOfABurstIsAnsweredAndNoAdmittedJobIsRefused(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	handheld, ctx, image := f.Connect(inprocess.Alpha1), inprocess.NewContext(t), synthetic.Generate(1, 400_000)
	var outcomes sync.Map
	var requests sync.WaitGroup
	for range 400 {
		requests.Go(func() {
			final, err := handheld.RunJob(ctx, client.JobRequest{Input: image, Kind: "hotspot"})
			if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
				assert.Equal(t, http.StatusTooManyRequests, problem.Status)
			} else if assert.NoError(t, err) {
				outcomes.Store(final.ID, final.State)
			}
		})
	}
	requests.Wait()
	f.waitForOpenJobCount(0)
	jobs, err := handheld.ListJobs(ctx, client.MaxPageLimit)
	require.NoError(t, err)
	for _, recorded := range jobs {
		seen, _ := outcomes.LoadOrStore(recorded.ID, client.JobRefused) // its client got a 429
		require.Equal(t, seen, recorded.State, "the ledger agrees with the client about %s", recorded.ID)
	}
}

// A saturated host may answer 429, which a client repeats. A handheld that waited for the decoder would answer 429 every time.
// service.TestBlockedDecodersDelayNoRequestBeyondPrepareTimeout checks the time limit on virtual time.
func TestSlowImageHoldsUpNoOtherRequest(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	for _, image := range [][]byte{sampledata.SlowImage, sampledata.SlowImage, sampledata.EmptyImage} {
		submitImage := func() response {
			return f.doRequest(f.newRequest("POST", own+"/jobs?wait=25s", bytes.NewReader(image)))
		}
		answer := submitImage()
		for deadline := time.Now().Add(inprocess.Timeout); answer.status == http.StatusTooManyRequests && time.Now().Before(deadline); {
			answer = submitImage()
		}
		require.Equal(t, client.JobRefused, decodeResponse[client.Job](t, answer, http.StatusOK).State)
	}
}

// BenchmarkRefusalInABurst reports the longest time from the start of a request to its refusal.
func BenchmarkRefusalInABurst(b *testing.B) {
	for name, load := range map[string]struct{ count, sizeBytes int }{"1000x400KB": {1000, 400_000}, "6x15MB": {6, 15_000_000}} {
		b.Run(name, func(b *testing.B) {
			swarm := inprocess.Start(b, inprocess.Options{})
			swarm.SetCoverage(inprocess.Alpha1, false)
			handheld, image := swarm.Connect(inprocess.Alpha1), synthetic.Generate(1, load.sizeBytes)
			var longest time.Duration
			for b.Loop() {
				start := time.Now()
				var requests sync.WaitGroup
				for range load.count {
					requests.Go(func() { _, _ = handheld.RunJob(b.Context(), client.JobRequest{Input: image, Kind: "hotspot"}) })
				}
				requests.Wait()
				longest = max(longest, time.Since(start))
			}
			b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
		})
	}
}

func TestRefusalIsOnAWorkingDiskBeforeAClientSeesIt(t *testing.T) {
	stall := &diskStall{}
	f := newFixture(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return stallingDisk{disk, stall} }})
	f.SetCoverage(inprocess.Alpha1, false)
	submitted := decodeResponse[client.Job](t, f.sendRequest("POST", own+"/jobs?kind=hotspot", string(synthetic.Generate(1, imageBytes))), http.StatusAccepted)
	f.CallOnLoop(func() { stall.isActive = true })
	refused := decodeResponse[client.Job](t, f.sendRequest("GET", own+"/jobs/"+submitted.ID+"?wait=25s", ""), http.StatusOK)
	require.Equal(t, client.JobRefused, refused.State)
	require.GreaterOrEqual(t, time.Since(submitted.SubmittedAt), job.RefusalTimeout+job.SyncAllowance-10*time.Millisecond, "the refusal first waits for its sync")
}

func TestWaitEndsOnceWhenAFailureWaitsForTheDisk(t *testing.T) {
	stall := &diskStall{}
	f := newFixture(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return stallingDisk{disk, stall} }})
	f.CallOnLoop(func() { stall.trigger = regexp.MustCompile(string(job.Accepted + "|" + job.Succeeded)) })
	var location string
	current := client.Job{State: client.JobRefused}
	for attempt := uint64(1); current.State.IsFinal(); attempt++ { // a busy host may refuse the job
		require.LessOrEqual(t, attempt, uint64(30), "no job was admitted")
		location = f.sendRequest("POST", own+"/jobs?kind=hotspot&deadline=3s", string(synthetic.Generate(attempt, imageBytes))).header.Get("Location")
		if location != "" {
			current = decodeResponse[client.Job](t, f.sendRequest("GET", location+"?wait=5m", ""), http.StatusOK)
		}
	}
	require.True(t, current.IsOverdue)
	startedAt := time.Now()
	require.True(t, decodeResponse[client.Job](t, f.sendRequest("GET", location+"?wait=300ms", ""), http.StatusOK).IsOverdue)
	require.GreaterOrEqual(t, time.Since(startedAt), 300*time.Millisecond)
	f.CallOnLoop(stall.resumeWrites)
	current = decodeResponse[client.Job](t, f.sendRequest("GET", location+"?wait=25s", ""), http.StatusOK)
	require.True(t, current.State.IsFinal() && !current.IsOverdue)
}
