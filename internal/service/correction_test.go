package service_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func waitForJob(t *testing.T, swarm *inprocess.Swarm, id string, isExpected func(client.Job) bool) (current client.Job) {
	require.Eventually(t, func() bool {
		var err error
		current, err = swarm.Connect(inprocess.Alpha1).GetJob(t.Context(), id)
		return err == nil && isExpected(current)
	}, inprocess.Timeout, 10*time.Millisecond)
	return current
}

func isCorrectedAndReported(current client.Job) bool {
	return current.Correction != nil && current.Correction.State == client.CorrectionCorrected && current.Report != nil && current.Report.CommandPostHasSummary
}

func TestFlippedActivationsAreCorrectedAtTheCommandPost(t *testing.T) {
	t.Parallel()
	scanCount := 0
	swarm := inprocess.Start(t, inprocess.Options{
		Tuning: assembly.Tuning{Job: job.Tuning{Split: job.SplitNever, DisableHandOver: true, DisableKnownScans: true}},
		DrawDefect: func(mesh.NodeID) (defect workmodel.Defect) {
			if scanCount++; scanCount == 1 {
				defect.BitFlips = person.BitFlips{ActivationInterval: 100}
			}
			return defect
		},
	})
	expected, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.PersonImage)
	require.NoError(t, err)
	final := runScan(t, swarm, newScanRequest())
	require.NotEqual(t, string(expected), string(final.Result))

	corrected := waitForJob(t, swarm, final.ID, isCorrectedAndReported)
	assert.Equal(t, final.Result, corrected.Result, "a committed result never changes")
	assert.JSONEq(t, string(expected), string(corrected.Correction.Result))
	scan, _ := corrected.GetScan()
	reports := listReports(t, swarm, inprocess.CommandPost)
	latest := reports[len(reports)-1]
	assert.Equal(t, []any{len(scan.Detections), scan.Detections[0].Confidence}, []any{latest.DetectionCount, latest.Confidence})
	assert.Contains(t, latest.Warnings[0], "corrected scan")
}

// correctedJobs lets a test send the corrections of the drones to Alpha1.
type correctedJobs struct {
	service.Jobs
	handler func(job.Status, job.Correction, func())
}

func (j *correctedJobs) HandleCorrections(handler func(job.Status, job.Correction, func())) {
	j.handler = handler
}

func startCorrectedSwarm(t *testing.T, adapt func(*service.Member)) (*inprocess.Swarm, *correctedJobs) {
	jobs := &correctedJobs{}
	return inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		if member.ID == mesh.HandheldID(0) {
			jobs.Jobs, member.Jobs = member.Jobs, jobs
			adapt(member)
		}
	}}), jobs
}

// sendCorrection repeats a correction, as a drone does, until the handheld confirms it. editStatus changes what the ledger shows.
func (j *correctedJobs) sendCorrection(t *testing.T, swarm *inprocess.Swarm, id string, correction job.Correction, editStatus func(*job.Status)) {
	correction.Drone = mesh.DroneID(1)
	isConfirmed := false
	require.Eventually(t, func() (wasConfirmed bool) {
		swarm.CallOnLoop(func() {
			final, err := j.Find(id)
			assert.NoError(t, err)
			editStatus(&final)
			j.handler(final, correction, func() { isConfirmed = true })
			wasConfirmed = isConfirmed
		})
		return wasConfirmed
	}, inprocess.Timeout, 20*time.Millisecond)
}

func listJobIDs(t *testing.T, swarm *inprocess.Swarm, finding client.Finding) (ids []string) {
	require.NoError(t, service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}.VisitJobs(t.Context(), client.JobQuery{Findings: []client.Finding{finding}}, func(current service.Job) bool {
		ids = append(ids, current.ID.String())
		return true
	}))
	return ids
}

func TestMissedPersonIsReportedOnceAfterACorrection(t *testing.T) {
	t.Parallel()
	swarm, jobs := startCorrectedSwarm(t, func(*service.Member) {})
	final, keepStatus := runScan(t, swarm, client.JobRequest{Input: sampledata.EmptyAerialImage, AllowLate: true}), func(*job.Status) {}
	require.Equal(t, []string{final.ID}, listJobIDs(t, swarm, client.FindingNobody))

	jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: job.Doubted}, keepStatus)
	doubted := waitForJob(t, swarm, final.ID, func(current client.Job) bool { return current.Correction != nil })
	assert.Contains(t, doubted.Explanation, "Drone d1 scanned this image and has since proved faulty")
	assert.Empty(t, listJobIDs(t, swarm, client.FindingNobody))
	assert.Equal(t, []string{final.ID}, listJobIDs(t, swarm, client.FindingNotScanned))

	output, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.PersonImage)
	require.NoError(t, err)
	for _, state := range []job.CorrectionState{job.Disputed, job.Corrected, job.Disputed} {
		jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: state, Output: output}, keepStatus)
		swarm.Restart()
	}
	assert.Equal(t, client.FindingPeople, waitForJob(t, swarm, final.ID, isCorrectedAndReported).Finding)
	assert.Equal(t, []string{final.ID}, listJobIDs(t, swarm, client.FindingPeople))
	assert.Len(t, listReports(t, swarm, inprocess.CommandPost), 1)
}

func TestOnlyAFurtherPersonCorrectsTheHandheldsOwnScan(t *testing.T) {
	t.Parallel()
	swarm, jobs := startCorrectedSwarm(t, func(*service.Member) {})
	final, makeLocal := runScan(t, swarm, newScanRequest()), func(status *job.Status) { status.Placement.Holder = status.ID.Requester.ID }
	waitForReport(t, swarm, final.ID)
	result, err := executor.ParseResult(final.Kind, final.Result)
	require.NoError(t, err)
	sendShiftedResult := func(shift float64) {
		result.Detections[0].XMin += shift
		result.Detections[0].XMax += shift
		output, err := json.Marshal(result)
		require.NoError(t, err)
		jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: job.Corrected, Output: output}, makeLocal)
	}
	jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: job.Doubted}, makeLocal)
	sendShiftedResult(0.1) // as another build may
	require.Nil(t, waitForJob(t, swarm, final.ID, func(client.Job) bool { return true }).Correction)

	sendShiftedResult(100)
	waitForJob(t, swarm, final.ID, isCorrectedAndReported)
	assert.Len(t, listReports(t, swarm, inprocess.CommandPost), 2)
}

func TestCorrectionWaitsForTheFirstReportAndRemovesNoFinding(t *testing.T) {
	t.Parallel()
	swarm, jobs := startCorrectedSwarm(t, func(*service.Member) {})
	swarm.SetCoverage(inprocess.CommandPost, false)
	final := runScan(t, swarm, newScanRequest())
	waitForReport(t, swarm, final.ID)
	result, err := executor.ParseResult(final.Kind, final.Result)
	require.NoError(t, err)
	result.Detections = append(result.Detections, result.Detections[0])
	output, err := json.Marshal(result)
	require.NoError(t, err)
	swarm.CallOnLoop(func() {
		status, _ := jobs.Find(final.ID)
		jobs.handler(status, job.Correction{State: job.Disputed, Drone: mesh.DroneID(1), Output: output}, func() { t.Error("confirmed before its report") })
	})
	swarm.SetCoverage(inprocess.CommandPost, true)
	jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: job.Disputed, Output: output}, func(*job.Status) {})
	jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: job.Corrected, Output: []byte(`{"verdict":"nobody_found","resolution_m":0.1,"detections":[]}`)}, func(*job.Status) {})
	assert.Equal(t, client.FindingNobody, waitForJob(t, swarm, final.ID, isCorrectedAndReported).Finding)
	reports := listReports(t, swarm, inprocess.CommandPost)
	require.Len(t, reports, 2)
	assert.Equal(t, reports[0].DetectionCount+1, reports[1].DetectionCount)
}

func TestDoubtedScanWithdrawsItsGroundOnce(t *testing.T) {
	t.Parallel()
	bodies := map[message.ID]string{}
	swarm, jobs := startCorrectedSwarm(t, func(member *service.Member) {
		member.Messages.Observe(func(status message.Status) {
			if status.ContentType == client.ContentTypeCoverage && len(status.Body) > 0 {
				bodies[status.ID] = string(status.Body)
			}
		})
	})
	final := runScan(t, swarm, client.JobRequest{Input: sampledata.EmptyAerialImage, AllowLate: true})
	jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: job.Doubted}, func(status *job.Status) {
		status.Output = []byte(`{"verdict":"nobody_found","resolution_m":0.1,"detections":[],"footprints":[{"quality":"good"}]}`)
	})
	swarm.CallOnLoop(func() {
		assert.Len(t, bodies, 1)
		for _, body := range bodies {
			assert.JSONEq(t, `{"scans":[],"withdrawn_job_ids":["`+final.ID+`"]}`, body)
		}
	})
}

func TestPeopleInTheRecoveredResultOfAnUnknownJobAreReportedOnce(t *testing.T) {
	t.Parallel()
	swarm, jobs := startCorrectedSwarm(t, func(*service.Member) {})
	swarm.SetCoverage(inprocess.Alpha1, false)
	var final client.Job
	require.Eventually(t, func() bool { // a busy host may answer 429
		var err error
		final, err = swarm.Connect(inprocess.Alpha1).RunJob(t.Context(), client.JobRequest{Input: sampledata.PersonImage})
		return err == nil
	}, inprocess.Timeout, 10*time.Millisecond)
	require.Equal(t, client.JobRefused, final.State) // it stands for an unknown job, which takes 60 s
	swarm.SetCoverage(inprocess.Alpha1, true)
	makeUnknown, emptyOutput := func(status *job.Status) { status.State = job.Unknown }, []byte(`{"verdict":"nobody_found","resolution_m":0.1,"detections":[]}`)

	jobs.sendCorrection(t, swarm, final.ID, job.Correction{State: job.Recovered, Output: emptyOutput}, makeUnknown)
	assert.Equal(t, []string{final.ID}, listJobIDs(t, swarm, client.FindingNotScanned), "an unverified result clears no image")

	output, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.PersonImage)
	require.NoError(t, err)
	for _, correction := range []job.Correction{{State: job.Recovered, Output: output}, {State: job.Recovered, Output: output}, {State: job.Doubted}, {State: job.Recovered, Output: emptyOutput}} {
		jobs.sendCorrection(t, swarm, final.ID, correction, makeUnknown)
		swarm.Restart()
	}
	recovered := waitForJob(t, swarm, final.ID, func(current client.Job) bool { return current.Report != nil && current.Report.CommandPostHasSummary })
	assert.Equal(t, []any{client.FindingPeople, client.CorrectionRecovered}, []any{recovered.Finding, recovered.Correction.State})
	assert.Empty(t, recovered.Result)
	assert.JSONEq(t, string(output), string(recovered.Correction.Result))
	reports := listReports(t, swarm, inprocess.CommandPost)
	require.Len(t, reports, 1)
	assert.Contains(t, reports[0].Warnings[0], "recovered scan")
}
