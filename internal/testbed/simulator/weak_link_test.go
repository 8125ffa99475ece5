package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestUploadsOverWeakLinksLeaveTheRadioToAGoodLink(t *testing.T) {
	checkWeakUploads(t, 1, 18, []int{1, 2, 3})
}

func TestSeveralOpenJobsOnEachWeakLinkLeaveTheRadioToAGoodLink(t *testing.T) {
	for _, openJobCount := range []int{2, 4, 8} {
		checkWeakUploads(t, openJobCount, 15, []int{1, 2, 3}) // one backoff between probes costs up to four jobs
	}
}

func TestKnownIssueFourWeakUploadersBlockAGoodLink(t *testing.T) {
	knownissue.Expect(t, "four uploads over weak links are taken for a slow radio")
	checkWeakUploads(t, 1, 18, []int{4, 5})
}

func checkWeakUploads(t *testing.T, openJobCount, minSuccessCount int, weakCounts []int) {
	const jobCount = 20
	for _, weakCount := range weakCounts {
		f := newReferenceFixture(t, 1+weakCount)
		f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool { // all handhelds reach only drone 0
			source := mesh.NodeID(packet.Source)
			return source.IsDrone() == receiver.IsDrone() || source == mesh.DroneID(0) || receiver == mesh.DroneID(0)
		}
		f.Run(10 * time.Second)
		weakJobs := make([]*history.Job, weakCount*openJobCount)
		for index := range weakCount {
			f.Apply(scenario.Event{Kind: scenario.EventLinkChange, Links: scenario.LinksAccess, RateMbit: new(2.0), ForS: 60}, mesh.HandheldID(1+index))
		}
		runWithUploads := func(duration time.Duration) {
			for end := f.Now() + duration; f.Now() < end; f.Run(20 * time.Millisecond) {
				for index, record := range weakJobs {
					if record == nil || record.GetOutcome() != nil {
						weakJobs[index] = f.SubmitJob(mesh.HandheldID(1+index%weakCount), standardJobBytes, standardDeadline, true)
					}
				}
			}
		}
		runWithUploads(10 * time.Second)
		var records []*history.Job
		for range jobCount {
			records = append(records, f.SubmitJob(mesh.HandheldID(0), standardJobBytes, standardDeadline, false))
			runWithUploads(1500 * time.Millisecond)
		}
		runWithUploads(standardDeadline)
		successCount := 0
		for _, record := range records {
			if record.GetOutcome().Status == job.Succeeded {
				successCount++
			}
		}
		t.Logf("%d weak links with %d open jobs each: %d of %d jobs succeeded", weakCount, openJobCount, successCount, jobCount)
		assert.GreaterOrEqual(t, successCount, minSuccessCount, "%d weak links", weakCount)
	}
}
