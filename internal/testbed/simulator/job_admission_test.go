package simulator

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	standardJobBytes = 400_000
	standardDeadline = 3 * time.Second
)

// sharedChannel puts all access links on one Wi-Fi channel, which carries about 20 Mbit/s at MCS 3.
var sharedChannel = []string{"radio.wifi.profile=two_radio", "tuning.wifi.access.channel=1", "tuning.wifi.handheld.rate_mask=15"}

// listCarrierSenseOverrides is sharedChannel with all handhelds in the first cell, where they hear each other.
func listCarrierSenseOverrides(handheldCount int) []string {
	overrides := slices.Clone(sharedChannel)
	for index := range handheldCount {
		overrides = append(overrides, fmt.Sprintf("handhelds[%d].placement.at=[450, 450]", index))
	}
	return overrides
}

// newReferenceFixture returns six drones of the reference speed, with handheldCount handhelds between them.
func newReferenceFixture(t *testing.T, handheldCount int, overrides ...string) *fixture {
	ladder := Ladder{ColumnCount: 3, SpacingM: 700, ComputeFactor: 1}
	for index := range handheldCount {
		ladder.HandheldCells = append(ladder.HandheldCells, index%2)
	}
	path := filepath.Join(t.TempDir(), "ladder.yaml")
	require.NoError(t, os.WriteFile(path, []byte(ladder.FormatScenario()+"seed: 1\nduration_s: 10\n"), 0o600))
	parsed, err := scenario.LoadWithOverrides(path, overrides)
	require.NoError(t, err)
	swarm, err := NewSwarm(Config{Scenario: parsed})
	require.NoError(t, err)
	swarm.StartLoad()
	return &fixture{Swarm: swarm, t: t}
}

// submitStandardJobs submits count jobs from the sender, interval apart.
func (f *fixture) submitStandardJobs(count int, interval, deadline time.Duration) (records []*history.Job) {
	for range count {
		records = append(records, f.SubmitJob(sender, standardJobBytes, deadline, false))
		f.Run(interval)
	}
	return records
}

func (f *fixture) requireSuccesses(records []*history.Job) {
	f.t.Helper()
	f.finish()
	for index, record := range records {
		f.requireOutcome(record, job.Succeeded, "job %d: %s", index, *record.GetOutcome().Reason)
	}
}

type jobClass struct {
	sizeBytes int
	job.Request
}

var (
	standardJob    = jobClass{standardJobBytes, job.Request{Deadline: standardDeadline}}
	urgentJob      = jobClass{standardJobBytes, job.Request{Deadline: standardDeadline, Urgent: true}}
	hurriedJob     = jobClass{100_000, job.Request{Deadline: 700 * time.Millisecond}}
	largeJob       = jobClass{3_000_000, job.Request{Deadline: 8 * time.Second}}
	largeUrgentJob = jobClass{2_000_000, job.Request{Deadline: 5 * time.Second, Urgent: true}}
	hugeJob        = jobClass{10_000_000, job.Request{Deadline: 25 * time.Second}}
	lateJob        = jobClass{standardJobBytes, job.Request{Deadline: standardDeadline, AllowLate: true}}
	largeLateJob   = jobClass{4_000_000, job.Request{Deadline: 12 * time.Second, AllowLate: true}}
)

func TestAdmittedJobsMeetTheirDeadlinesUnderAnyMix(t *testing.T) {
	const handheldCount, loadDuration = 12, 8 * time.Second
	const capacityBytesPerSecond, overloadFactor = 6 * 5 * standardJobBytes, 1.6
	for name, classes := range map[string][]jobClass{
		"urgent":    {urgentJob},
		"deadlines": {standardJob, standardJob, urgentJob, hurriedJob},
		"sizes":     {standardJob, standardJob, standardJob, standardJob, standardJob, standardJob, urgentJob, urgentJob, largeJob, largeUrgentJob},
		"all":       {standardJob, standardJob, standardJob, standardJob, standardJob, urgentJob, urgentJob, hurriedJob, hurriedJob, lateJob, largeJob, largeUrgentJob, hugeJob, largeLateJob},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, random, meanBytes := newReferenceFixture(t, handheldCount), rand.New(rand.NewPCG(1, 0)), 0.0
			for _, class := range classes {
				meanBytes += float64(class.sizeBytes) / float64(len(classes))
			}
			for f.Now() < loadDuration {
				class := drawChoice(random, classes...)
				f.SubmitRequest(mesh.HandheldID(random.IntN(handheldCount)), class.sizeBytes, class.Request)
				f.Run(time.Duration(random.ExpFloat64() * meanBytes / (overloadFactor * capacityBytesPerSecond) * float64(time.Second)))
			}
			f.finish()
			succeededBytes := 0.0
			for _, record := range f.Index.Jobs {
				if require.NotEqual(t, job.Failed, record.GetOutcome().Status, record.ID); record.GetOutcome().Status == job.Succeeded {
					succeededBytes += float64(record.Submitted.SizeBytes)
				}
			}
			require.Greater(t, succeededBytes, 0.9*capacityBytesPerSecond*loadDuration.Seconds(), "the drones must not refuse what they can do")
		})
	}
}

func TestLateJobsDoNotKeepIdleDronesFromAStandardJob(t *testing.T) {
	f := newReferenceFixture(t, 2)
	var records []*history.Job
	for range 6 {
		records = append(records, f.SubmitJob(recipient, 10_000_000, standardDeadline, true))
	}
	f.requireSuccesses(append(records, f.submitStandardJobs(20, time.Second, standardDeadline)...))
}

func TestDroneWithAStalledDiskIsAvoided(t *testing.T) {
	for index := range 4 {
		f := newReferenceFixture(t, 1)
		stalled := f.getNode(mesh.DroneID(index)).machine
		stalled.extraSyncLatency = 20 * time.Second
		records := f.submitStandardJobs(25, 200*time.Millisecond, standardDeadline)
		stalled.extraSyncLatency = 0
		f.requireSuccesses(records)
	}
}

func TestJobsSucceedWhileTheLinkDelayRises(t *testing.T) {
	for _, links := range []string{scenario.LinksAccess, scenario.LinksMesh} {
		for _, delayMS := range []float64{15, 50, 100} {
			t.Run(fmt.Sprint(links, delayMS), func(t *testing.T) {
				f := newReferenceFixture(t, 1)
				f.submitStandardJobs(2, 500*time.Millisecond, standardDeadline)
				f.Apply(scenario.Event{Kind: scenario.EventLinkChange, Links: links, DelayMS: &delayMS, ForS: 60})
				f.submitStandardJobs(3, time.Second, standardDeadline)
				takeoverCount := f.GetCounters()["job_takeovers"]
				f.requireSuccesses(f.submitStandardJobs(10, 700*time.Millisecond, standardDeadline))
				require.Equal(t, takeoverCount, f.GetCounters()["job_takeovers"])
			})
		}
	}
}

func (f *fixture) narrowLinks(rateMbit float64) {
	for _, links := range []string{scenario.LinksAccess, scenario.LinksMesh} {
		f.Apply(scenario.Event{Kind: scenario.EventLinkChange, Links: links, RateMbit: &rateMbit, ForS: 600})
	}
}

func TestSlowUploadIsAdmittedIfItFitsTheDeadline(t *testing.T) {
	t.Run("rate unknown", func(t *testing.T) {
		f := newReferenceFixture(t, 1)
		f.narrowLinks(2)
		f.requireSuccesses(f.submitStandardJobs(3, 5*time.Second, 30*time.Second))
	})
	t.Run("rate configured", func(t *testing.T) {
		f := newReferenceFixture(t, 1, "radio.handheld.device_mbit=2", "radio.drone.rate_mbit=2")
		f.requireSuccesses(f.submitStandardJobs(3, 4*time.Second, standardDeadline))
	})
}

func TestLeasesHoldOnANarrowLink(t *testing.T) {
	overrides := []string{"radio.handheld.device_mbit=1", "radio.drone.rate_mbit=1"}
	for index := range 6 {
		overrides = append(overrides, fmt.Sprintf("drones[%d].compute_factor=0.05", index))
	}
	f := newReferenceFixture(t, 2, overrides...)
	var records []*history.Job
	for index := range 40 {
		records = append(records, f.SubmitJob(mesh.HandheldID(index%2), 70_000, 20*time.Second, false))
		f.Run(500 * time.Millisecond)
	}
	f.requireSuccesses(records)
	require.Zero(t, f.GetCounters()["job_takeovers"])
	require.Zero(t, f.GetCounters()["job_leases_granted"])
}

func TestFeasibleJobOnAnIdleNarrowLinkIsNotRefused(t *testing.T) {
	for _, rateMbit := range []float64{0.25, 0.5, 1} {
		for _, sizeBytes := range []int{60_000, 300_000, 700_000} {
			for _, links := range []string{scenario.LinksAccess, scenario.LinksMesh, ""} {
				t.Run(fmt.Sprint(rateMbit, "/", sizeBytes, "/", links), func(t *testing.T) {
					t.Parallel()
					f := newReferenceFixture(t, 1)
					if links == "" {
						f.narrowLinks(rateMbit)
					} else {
						f.Apply(scenario.Event{Kind: scenario.EventLinkChange, Links: links, RateMbit: &rateMbit, ForS: 600})
					}
					for index := range 3 {
						record := f.SubmitJob(sender, sizeBytes, time.Minute, false)
						f.waitUntil(time.Minute, "outcome", func() bool { return record.GetOutcome() != nil })
						f.requireOutcome(record, job.Succeeded, "job %d: %s", index, *record.GetOutcome().Reason)
					}
				})
			}
		}
	}
}

// Each drone's own radio is almost idle, so only the channel shows the overload.
func TestOverloadedSharedChannelCarriesAdmittedJobs(t *testing.T) {
	const handheldCount = 24
	testOverloadedSharedChannel(t, handheldCount, listCarrierSenseOverrides(handheldCount))
}

func TestHiddenSendersDoNotOverloadTheirChannel(t *testing.T) {
	testOverloadedSharedChannel(t, 24, sharedChannel)
}

func testOverloadedSharedChannel(t *testing.T, handheldCount int, overrides []string) {
	const interval, loadDuration = 100 * time.Millisecond, 20 * time.Second
	const jobAirtime = 2 * 176 * time.Millisecond
	f := newReferenceFixture(t, handheldCount, overrides...)
	for index := 0; f.Now() < loadDuration; index++ {
		f.SubmitJob(mesh.HandheldID(index%handheldCount), standardJobBytes, standardDeadline, false)
		f.Run(interval)
	}
	f.finish()
	var usefulTime time.Duration
	for _, record := range f.Index.Jobs {
		require.NotEqual(t, job.Failed, record.GetOutcome().Status, record.ID)
		if record.GetOutcome().Status == job.Succeeded {
			usefulTime += jobAirtime
		}
	}
	require.Greater(t, usefulTime, loadDuration*2/3)
}

func TestSaturatingSendersLeaveCapacityForTheirNeighbor(t *testing.T) {
	for _, cameraCount := range []int{4, 12, 24} {
		t.Run(fmt.Sprint(cameraCount), func(t *testing.T) { testSaturatingSenders(t, cameraCount) })
	}
}

func testSaturatingSenders(t *testing.T, cameraCount int) {
	const interval = 100 * time.Millisecond
	f := newReferenceFixture(t, cameraCount+1, "radio.handheld.rate_mbit=12")
	var records []*history.Job
	for step := range 80 {
		for index := range cameraCount {
			f.SubmitJob(mesh.HandheldID(1+index), standardJobBytes, standardDeadline, false)
		}
		if step%16 == 15 {
			records = append(records, f.SubmitJob(sender, standardJobBytes, standardDeadline, false))
		}
		f.Run(interval)
	}
	f.requireSuccesses(records)
}

// Small inputs cost far more than their airtime, so the plans see no queue and only the measured delay does.
func TestLongDeadlinesDoNotAdmitMoreThanANarrowMeshCarries(t *testing.T) {
	const handheldCount = 30
	f := newReferenceFixture(t, handheldCount, "radio.drone.rate_mbit=1", "radio.drone.total_mbit=1", "radio.drone.delay_ms=20", "radio.handheld.rate_mbit=8")
	f.offerJobs(handheldCount, jobClass{10_000, job.Request{Deadline: 20 * time.Second}}, 2500, 4*time.Millisecond)
}

// offerJobs submits count jobs from the handhelds in turn, interval apart. It requires that none fails, and
// returns how many succeeded.
func (f *fixture) offerJobs(handheldCount int, class jobClass, count int, interval time.Duration) (succeededCount int) {
	for index := range count {
		f.SubmitRequest(mesh.HandheldID(index%handheldCount), class.sizeBytes, class.Request)
		f.Run(interval)
	}
	f.finish()
	for _, record := range f.Index.Jobs {
		require.NotEqual(f.t, job.Failed, record.GetOutcome().Status, record.ID)
		if record.GetOutcome().Status == job.Succeeded {
			succeededCount++
		}
	}
	return succeededCount
}

// A copy takes 4 s here, so each job is admitted on its plan alone.
func TestSlowCopiesAreNotPlannedToOverlap(t *testing.T) {
	const handheldCount = 30
	f := newReferenceFixture(t, handheldCount, "radio.drone.rate_mbit=1", "radio.drone.total_mbit=2", "radio.handheld.rate_mbit=4", "radio.handheld.device_mbit=2")
	require.Greater(t, f.offerJobs(handheldCount, jobClass{standardJobBytes, job.Request{Deadline: 10 * time.Second}}, 150, 200*time.Millisecond), 12)
}

func TestLongDeadlinesDoNotLowerTheGoodputOfAnOverload(t *testing.T) {
	// minSuccessCount is nine tenths of the 38 jobs that the shared channel should carry with the standard deadline.
	// It keeps the comparison strict while far fewer of those succeed.
	const handheldCount, minSuccessCount = 40, 34
	for name, c := range map[string]struct {
		interval  time.Duration
		overrides []string
	}{
		"carrier sense":  {100 * time.Millisecond, listCarrierSenseOverrides(handheldCount)},
		"hidden senders": {100 * time.Millisecond, sharedChannel},
		"narrow links":   {40 * time.Millisecond, []string{"radio.handheld.rate_mbit=8"}},
	} {
		countSuccesses := func(deadline time.Duration) int {
			return newReferenceFixture(t, handheldCount, c.overrides...).offerJobs(handheldCount, jobClass{standardJobBytes, job.Request{Deadline: deadline}}, 200, c.interval)
		}
		require.Greater(t, countSuccesses(time.Minute), max(minSuccessCount, countSuccesses(standardDeadline)*9/10), name)
	}
}

func TestSharedChannelCarriesFeasibleJobsOfAnySize(t *testing.T) {
	const handheldCount = 20
	small, large := jobClass{60_000, job.Request{Deadline: 2 * time.Second}}, jobClass{1_500_000, job.Request{Deadline: 40 * time.Second}}
	require.Equal(t, 100, newReferenceFixture(t, handheldCount, sharedChannel...).offerJobs(handheldCount, small, 100, 90*time.Millisecond))
	require.Equal(t, 2, newReferenceFixture(t, handheldCount, sharedChannel...).offerJobs(handheldCount, large, 2, 100*time.Millisecond))
}

func TestSecondCopyTakesAMeshChannelThatHandheldsDoNotUse(t *testing.T) {
	const handheldCount, jobCount = 20, 40
	f := newReferenceFixture(t, handheldCount, sharedChannel...)
	require.Equal(t, jobCount, f.offerJobs(handheldCount, standardJob, jobCount, 280*time.Millisecond), "two uploads of each job would overload the access channel")
}

// A copy that waits behind another has no rate of its own when its job must be admitted or refused.
func TestLargeJobsThatWaitForEachOtherAreNotRefusedAfterTheirUploadsBegan(t *testing.T) {
	const handheldCount, jobCount = 8, 120
	f, random := newReferenceFixture(t, handheldCount), rand.New(rand.NewPCG(1, 0))
	for index := range jobCount {
		f.SubmitJob(mesh.HandheldID(index%handheldCount), drawChoice(random, 1_500_000, 4_000_000), 15*time.Second, false)
		f.Run(time.Duration(random.ExpFloat64() * float64(280*time.Millisecond)))
	}
	f.finish()
	for _, record := range f.Index.Jobs {
		f.requireOutcome(record, job.Succeeded, "%s: %s", record.ID, *record.GetOutcome().Reason)
	}
}

func TestInfeasibleJobOnAnIdleNarrowLinkIsRefused(t *testing.T) {
	for _, rateMbit := range []float64{0.25, 0.5, 1} {
		for _, links := range []string{scenario.LinksAccess, scenario.LinksMesh} {
			t.Run(fmt.Sprint(rateMbit, "/", links), func(t *testing.T) {
				t.Parallel()
				const sizeBytes = 700_000
				f, airtime := newReferenceFixture(t, 1), time.Duration(8*sizeBytes/rateMbit)*time.Microsecond
				f.Apply(scenario.Event{Kind: scenario.EventLinkChange, Links: links, RateMbit: &rateMbit, ForS: 600})
				for range 3 {
					record := f.SubmitJob(sender, sizeBytes, airtime*9/10, false)
					f.waitUntil(time.Minute, "outcome", func() bool { return record.GetOutcome() != nil })
					require.NotEqual(t, job.Failed, record.GetOutcome().Status, record.ID)
				}
			})
		}
	}
}
