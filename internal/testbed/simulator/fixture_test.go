package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// bytesPerSecondOfCompute is the input size that a drone of the fixture scans in one second.
const bytesPerSecondOfCompute = 20_000

// neverSplit is for the tests that follow one execution of a whole job.
const neverSplit = "tuning: {job: {split: never}}"

// The sender, which also requests the jobs, stands at the west end and the recipient at the east end.
var sender, recipient = mesh.HandheldID(0), mesh.HandheldID(1)

// fixture is a ladder without background load.
type fixture struct {
	*Swarm
	t         *testing.T
	isOffline map[mesh.NodeID]bool
}

func newFixture(t *testing.T, columnCount int, extraKeys string) *fixture {
	ladder := Ladder{ColumnCount: columnCount, SpacingM: 900, HandheldCells: []int{0, columnCount - 2}, ComputeFactor: 0.01}
	parsed, err := scenario.Parse(ladder.FormatScenario() + "seed: 1\nduration_s: 10\n" + extraKeys)
	require.NoError(t, err)
	return startFixture(t, Config{Scenario: parsed, Store: store.Config{SegmentBytes: trialSegmentBytes, BlockBytes: trialBlockBytes, SyncInterval: time.Nanosecond}})
}

func startFixture(t *testing.T, config Config) *fixture {
	swarm, err := NewSwarm(config)
	require.NoError(t, err)
	f := &fixture{Swarm: swarm, t: t, isOffline: map[mesh.NodeID]bool{}}
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return !f.isOffline[receiver] && !f.isOffline[mesh.NodeID(packet.Source)]
	}
	f.StartLoad()
	return f
}

func (f *fixture) waitUntil(timeout time.Duration, description string, condition func() bool) {
	f.t.Helper()
	require.True(f.t, f.RunUntil(timeout, condition), "no %s within %v", description, timeout)
}

func (f *fixture) sendText(sizeBytes int) *history.Message {
	body := fmt.Appendf(nil, "%0*d", sizeBytes, len(f.Index.Messages))
	return f.SendMessage(sender, message.Request{Recipients: []mesh.NodeID{recipient}, Content: message.Content{Body: body}})
}

// storeMessages sends count messages and waits for their acknowledgements.
func (f *fixture) storeMessages(count int) (sent []*history.Message) {
	f.t.Helper()
	for range count {
		sent = append(sent, f.sendText(100))
	}
	f.waitUntil(5*time.Second, "acknowledgement", func() bool {
		return !slices.ContainsFunc(sent, func(record *history.Message) bool { return record.AcknowledgedAt == history.Never })
	})
	return sent
}

// storeOrphanedMessages leaves count acknowledged messages that only their custodians can deliver: the
// sender is destroyed and the recipient is offline.
func (f *fixture) storeOrphanedMessages(count int) []*history.Message {
	f.isOffline[recipient] = true
	sent := f.storeMessages(count)
	f.Kill(sender)
	return sent
}

// startJob submits a job that takes duration, and waits until it is accepted and running.
func (f *fixture) startJob(duration, deadline time.Duration, allowLate bool) (record *history.Job, holder, standby mesh.NodeID) {
	f.t.Helper()
	record = f.SubmitJob(sender, int(duration.Seconds()*bytesPerSecondOfCompute), deadline, allowLate)
	f.waitUntil(2*time.Second, "execution", func() bool {
		return record.Accepted != nil && len(findRecords(record, audit.Started)) > 0 && len(findRecords(record, audit.Holding)) > 0
	})
	holder = findRecords(record, audit.Holding)[0].Drone
	return record, holder, record.Accepted.Drones[0] + record.Accepted.Drones[1] - holder
}

func findRecords(record *history.Job, kind audit.Kind) []history.AuditRecord {
	return slices.DeleteFunc(slices.Clone(record.Audit), func(entry history.AuditRecord) bool { return entry.Kind != kind })
}

// countCompletions counts a split job once, by its first part.
func countCompletions(record *history.Job) int {
	return len(slices.DeleteFunc(findRecords(record, audit.Stopped), func(entry history.AuditRecord) bool { return !entry.Completed || entry.Part == "2/2" }))
}

// finish brings every node online and requires that all promises hold and all stores empty.
func (f *fixture) finish(context ...any) {
	f.t.Helper()
	clear(f.isOffline)
	require.Empty(f.t, f.CheckCompletion(), context...)
}

func (f *fixture) requireOutcome(record *history.Job, expected job.State, context ...any) {
	f.t.Helper()
	require.Len(f.t, record.Outcomes, 1, context...)
	require.Equal(f.t, expected, record.GetOutcome().Status, context...)
}

func (f *fixture) requireDeliveredOnce(sent ...*history.Message) {
	f.t.Helper()
	for _, record := range sent {
		require.Len(f.t, record.Deliveries, 1, record.ID)
	}
}

// requireService requires that a new job and a new message succeed.
func (f *fixture) requireService() {
	f.t.Helper()
	sent, submitted := f.sendText(100), f.SubmitJob(sender, 1000, 3*time.Second, false)
	f.finish()
	f.requireDeliveredOnce(sent)
	f.requireOutcome(submitted, job.Succeeded)
}

// measureControlBytes returns the control traffic of the whole swarm in the next duration.
func (f *fixture) measureControlBytes(duration time.Duration) float64 {
	before := f.GetTraffic().ControlBytes
	f.Run(duration)
	return float64(f.GetTraffic().ControlBytes - before)
}
