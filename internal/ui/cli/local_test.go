package cli_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

// startScanningSwarm returns a swarm whose handhelds scan on two cores, and makes it that of the commands.
func startScanningSwarm(t *testing.T, options inprocess.Options) *inprocess.Swarm {
	t.Setenv(client.ProfileVariable, filepath.Join(t.TempDir(), "profile.json"))
	t.Setenv("SWARMNET_API", "")
	t.Setenv("SWARMNET_HANDHELD", "")
	options.ScanCoreCount = 2
	swarm := inprocess.Start(t, options)
	_, err := client.SaveProfile(client.Profile{Endpoints: []client.Endpoint{swarm.Endpoint}})
	require.NoError(t, err)
	return swarm
}

// addCamera returns file with the metadata of a camera that looks down from heightM.
func addCamera(file []byte, heightM int) []byte {
	segment := fmt.Sprintf("http://ns.adobe.com/xap/1.0/\x00"+`<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">`+
		`<rdf:Description xmlns:drone-dji="http://www.dji.com/drone-dji/1.0/" drone-dji:GpsLatitude="10.001" drone-dji:GpsLongitude="20.001" drone-dji:RelativeAltitude="%d" `+
		`drone-dji:GimbalPitchDegree="-90" drone-dji:GimbalYawDegree="10" drone-dji:GimbalRollDegree="0" drone-dji:FocalLengthIn35mmFormat="40"/></rdf:RDF></x:xmpmeta>`, heightM)
	return slices.Concat(binary.BigEndian.AppendUint16([]byte("\xff\xd8\xff\xe1"), uint16(len(segment)+2)), []byte(segment), file[2:])
}

// writeImages returns a directory with count different files of the same picture.
func writeImages(t *testing.T, picture []byte, count int) string {
	directory := t.TempDir()
	for index := range count {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d.jpg", index)), addCamera(picture, 20+index), 0o600))
	}
	return directory
}

func submitAsJSON(t *testing.T, expectedCode int, arguments ...string) (jobs []client.Job) {
	t.Helper()
	for line := range strings.Lines(runCommand(t, expectedCode, append([]string{"submit", "--json"}, arguments...)...)) {
		var job client.Job
		require.NoError(t, json.Unmarshal([]byte(line), &job))
		jobs = append(jobs, job)
	}
	return jobs
}

// coverageRecorder keeps the footprints that a handheld sends, by job.
type coverageRecorder struct {
	service.Messages
	scans *sync.Map
}

func (r coverageRecorder) Send(request message.Request) (message.Status, error) {
	var coverage client.Coverage
	if request.ContentType == client.ContentTypeCoverage && json.Unmarshal(request.Body, &coverage) == nil {
		for _, scan := range coverage.Scans {
			r.scans.Store(scan.JobID, scan.Footprint)
		}
	}
	return r.Messages.Send(request)
}

func TestLocalScanGivesTheSwarmsResultPicturesReportAndSearchedGround(t *testing.T) {
	var footprints sync.Map
	swarm := startScanningSwarm(t, inprocess.Options{Adapt: func(member *service.Member) { member.Messages = coverageRecorder{member.Messages, &footprints} }})
	ctx, handheld, post := inprocess.NewContext(t), swarm.Connect(inprocess.Alpha1), swarm.Connect(inprocess.CommandPost)
	directory, evidence := writeImages(t, sampledata.PersonImage, 1), map[string][]any{}
	for _, target := range []string{"swarm", "handheld"} {
		job := submitAsJSON(t, 0, "--scan-on", target, "--deadline=1m", directory)[0]
		require.Equal(t, target == "handheld", job.IsLocal)
		require.Equal(t, job.IsLocal, job.CopyCount == 0 && job.Placement == nil)
		preview, err := handheld.GetPreview(ctx, job.ID, 0)
		require.NoError(t, err)
		var report *client.SurvivorReport
		for delivery, err := range post.FollowInbox(ctx, 0) {
			require.NoError(t, err)
			if report, _ = delivery.Decode().(*client.SurvivorReport); report != nil && report.JobID == job.ID {
				break
			}
		}
		crop, err := post.GetAttachment(ctx, report.CropsAttachment, 0)
		require.NoError(t, err)
		var footprint any
		require.Eventually(t, func() (isSent bool) {
			footprint, isSent = footprints.Load(job.ID)
			return isSent
		}, inprocess.Timeout, 10*time.Millisecond)
		evidence[target] = []any{string(job.Result), job.Finding, preview, report.People, report.ImageDigest, crop, footprint}
	}
	require.Equal(t, evidence["swarm"], evidence["handheld"])
}

func TestRefusedJobStaysRefusedBesideItsLocalScan(t *testing.T) {
	swarm := startScanningSwarm(t, inprocess.Options{})
	swarm.SetCoverage(inprocess.Alpha1, false)
	path := filepath.Join(writeImages(t, sampledata.EmptyImage, 1), "0.jpg")
	require.Equal(t, client.JobRefused, submitAsJSON(t, cli.ExitRefused, "--scan-on=swarm", path)[0].State)

	local := submitAsJSON(t, 0, "--idempotency-key=one", path)[0]
	require.True(t, local.IsLocal)
	require.Equal(t, client.FindingNobody, local.Finding)
	require.Contains(t, runCommand(t, 0, "submit", "--idempotency-key=one", path), "no person detected (local scan)")
	swarm.Restart()
	ctx, handheld := inprocess.NewContext(t), swarm.Connect(inprocess.Alpha1)
	refused, err := handheld.GetJob(ctx, local.RetryOf)
	require.NoError(t, err)
	require.Equal(t, []any{client.JobRefused, false, local.ID}, []any{refused.State, refused.IsLocal, refused.RetriedAs})
	jobs, err := handheld.ListJobs(ctx, 10)
	require.NoError(t, err)
	require.Len(t, jobs, 3)
	require.Equal(t, []any{local.ID, true, local.Result}, []any{jobs[0].ID, jobs[0].IsLocal, jobs[0].Result})
}

func TestRetryOnTheHandheldNeedsNoFile(t *testing.T) {
	swarm := startScanningSwarm(t, inprocess.Options{})
	swarm.SetCoverage(inprocess.Alpha1, false)
	ctx, handheld := inprocess.NewContext(t), swarm.Connect(inprocess.Alpha1)
	refused, err := handheld.RunJob(ctx, client.JobRequest{Input: sampledata.PersonImage, Name: "a.jpg"})
	require.NoError(t, err)
	_, err = handheld.RunJob(ctx, client.JobRequest{Input: sampledata.EmptyImage, RetryOf: refused.ID, ScanOn: client.ScanOnHandheld})
	require.ErrorContains(t, err, "not the input")
	local, err := handheld.RunJob(ctx, client.JobRequest{RetryOf: refused.ID, ScanOn: client.ScanOnHandheld})
	require.NoError(t, err)
	require.Equal(t, []any{true, client.FindingPeople, "a.jpg", refused.InputSHA256}, []any{local.IsLocal, local.Finding, local.Name, local.InputSHA256})
}

func TestLocalScanClearsNoImageThatADroneWouldNot(t *testing.T) {
	swarm := startScanningSwarm(t, inprocess.Options{})
	ctx, handheld := inprocess.NewContext(t), swarm.Connect(inprocess.Alpha1)
	for name, input := range map[string][]byte{
		"too high": addCamera(sampledata.EmptyImage, 400), "truncated": sampledata.PersonImage[:len(sampledata.PersonImage)/2], "no image": []byte("notes"),
	} {
		remote, err := handheld.RunJob(ctx, client.JobRequest{Input: input, AllowLate: true})
		require.NoError(t, err)
		local, err := handheld.RunJob(ctx, client.JobRequest{Input: input, ScanOn: client.ScanOnHandheld})
		require.NoError(t, err)
		require.NotEqual(t, client.FindingNobody, local.Finding, name)
		require.Equal(t, []any{remote.State, remote.Reason, remote.Detail, remote.Result}, []any{local.State, local.Reason, local.Detail, local.Result}, name)
	}
	for target, expectedStatus := range map[client.ScanTarget]int{client.ScanOnHandheld: http.StatusConflict, "post": http.StatusBadRequest} {
		_, err := handheld.RunJob(ctx, client.JobRequest{Input: []byte("input"), Kind: "flood-map", ScanOn: target})
		var problem *client.Problem
		require.ErrorAs(t, err, &problem)
		require.Equal(t, expectedStatus, problem.Status)
	}
}

func TestBatchUsesBothTheHandheldAndTheSwarmAndScansEachImageOnce(t *testing.T) {
	const fileCount = 40
	swarm := startScanningSwarm(t, inprocess.Options{})
	arguments := []string{"--idempotency-key=card", "--allow-late", "--no-report", writeImages(t, sampledata.PersonImage, fileCount)}
	countLocal := func(jobs []client.Job) (ids []string, localCount int) {
		for _, job := range jobs {
			require.Equal(t, client.FindingPeople, job.Finding)
			if ids = append(ids, job.ID); job.IsLocal {
				localCount++
			}
		}
		return slices.Sorted(slices.Values(ids)), localCount
	}
	ids, localCount := countLocal(submitAsJSON(t, 0, arguments...))
	require.Len(t, ids, fileCount)
	require.True(t, localCount > 0 && localCount < fileCount, "%d local scans", localCount)
	repeatedIDs, _ := countLocal(submitAsJSON(t, 0, arguments...))
	require.Equal(t, ids, repeatedIDs)

	swarm.SetCoverage(inprocess.Alpha1, false)
	_, localCount = countLocal(submitAsJSON(t, 0, arguments[1:]...))
	require.Equal(t, fileCount, localCount)
}

func TestFaultyHandheldCommitsNoResultAndLeavesItsScansToTheSwarm(t *testing.T) {
	for name, defect := range map[string]workmodel.Defect{
		"blank pixels": {IsBlank: true},
		"weights":      {BitFlips: person.BitFlips{Seed: 1, WeightCount: 1}},
		"activations":  {BitFlips: person.BitFlips{Seed: 1, ActivationInterval: 50}},
	} {
		t.Run(name, func(t *testing.T) {
			swarm := startScanningSwarm(t, inprocess.Options{DrawDefect: func(node mesh.NodeID) workmodel.Defect {
				if node != 0 {
					return workmodel.Defect{}
				}
				return defect
			}})
			for _, job := range submitAsJSON(t, 0, "--allow-late", "--no-report", writeImages(t, sampledata.PersonImage, 3)) {
				require.Equal(t, []any{false, client.FindingPeople}, []any{job.IsLocal, job.Finding})
			}
			swarm.Options.DrawDefect = nil
			swarm.Restart()
			status, err := swarm.Connect(inprocess.Alpha1).GetStatus(inprocess.NewContext(t))
			require.NoError(t, err)
			require.Zero(t, status.ScanCoreCount)
			require.Contains(t, status.Faults["processor"], "computes wrong results")
		})
	}
}

func TestHandheldScansAJobThatTheSwarmDoesNotAdvance(t *testing.T) {
	var isLinkListed atomic.Bool
	swarm := startScanningSwarm(t, inprocess.Options{Adapt: func(member *service.Member) { member.Links = staleLinks{member.Links, &isLinkListed} }})
	swarm.SetCoverage(inprocess.Alpha1, false)
	isLinkListed.Store(true)
	jobs := submitAsJSON(t, 0, "--allow-late", "--parallel=6", writeImages(t, sampledata.PersonImage, 6))
	require.Len(t, jobs, 6)
	for _, job := range jobs {
		require.Equal(t, []any{client.FindingPeople, true, true}, []any{job.Finding, job.IsLocal, job.Report != nil})
	}
}

// staleLinks shows the service a drone that takes no job, as one without a neighbor does.
type staleLinks struct {
	service.Links
	isListed *atomic.Bool
}

func (l staleLinks) GetDroneLinks() []mesh.Link {
	if l.isListed.Load() {
		return []mesh.Link{{Peer: mesh.Peer{ID: mesh.DroneID(0)}}}
	}
	return l.Links.GetDroneLinks()
}
