package simulator

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	episodeCount                       = 2
	minFaultPeriod, maxFaultPeriod     = 1500 * time.Millisecond, 5 * time.Second
	trialSeedStream                    = 0x7a1
	trialSegmentBytes, trialBlockBytes = 32 << 10, 64
)

// TrialResult is the outcome of one random fault trial.
type TrialResult struct {
	Seed       uint64
	Violations []string
	// Counters holds the nodes' counters, and with the prefix "trial_" the faults and the client outcomes.
	Counters mesh.Counters
}

// trial is a small swarm under random load and faults.
//
// It has episodeCount episodes. In each, faults arrive for a few seconds, and then the drones have
// RepairLimit without faults, while handhelds may stay away. Any number of nodes may lose power at once,
// but only one drone per episode, dataLossDrone, loses data: that is the condition of the promises.
type trial struct {
	*Swarm
	random   *rand.Rand
	ladder   Ladder
	log      io.Writer
	counters mesh.Counters
	network  networkFaults

	readFaultRandom *rand.Rand
	faultKinds      []faultKind // of the trial's radio model
	positionErrors  map[mesh.NodeID]geo.Point
	getFormats      func(mesh.NodeID) *formats.Table // see Config

	dataLossDrone       mesh.NodeID
	faultsEndAt         time.Duration
	isDataLossDroneDown bool                 // dataLossDrone stays down until the episode ends
	isDamaged           map[mesh.NodeID]bool // the drones that may have lost data

	restorations []restoration
	unreadUntil  map[mesh.NodeID]time.Duration // of stalled readers
	readCursors  map[mesh.NodeID]uint64
	ferry        mesh.NodeID // during a permanent partition
}

// RunTrial runs the random fault trial of seed. If log is not nil, it receives the scenario, every
// fault, every history event and every audit record, one per line.
func RunTrial(seed uint64, log io.Writer) TrialResult { return runTrial(seed, log, false) }

func runTrial(seed uint64, log io.Writer, hasWiFi bool) TrialResult {
	t := newTrial(seed, log)
	return t.runChecks(seed, hasWiFi, t.runEpisodes)
}

func newTrial(seed uint64, log io.Writer) *trial {
	return &trial{random: rand.New(rand.NewPCG(seed, trialSeedStream)), readFaultRandom: rand.New(rand.NewPCG(seed, ^uint64(trialSeedStream))), log: log, counters: mesh.Counters{}, faultKinds: faultKinds, positionErrors: map[mesh.NodeID]geo.Point{}}
}

// runChecks creates the swarm and calls runPhases, which returns the violations.
func (t *trial) runChecks(seed uint64, hasWiFi bool, runPhases func() []string) (result TrialResult) {
	defer func() {
		if value := recover(); value != nil {
			result = TrialResult{Seed: seed, Violations: []string{fmt.Sprintf("panic: %v\n%s", value, debug.Stack())}}
		}
	}()
	if err := t.createSwarm(seed, hasWiFi); err != nil {
		return TrialResult{Seed: seed, Violations: []string{err.Error()}}
	}
	violations := runPhases()
	if len(violations) == 0 {
		t.checkRestorations()
		violations = t.errors
	}
	t.countOutcomes()
	for name, count := range t.GetCounters() {
		t.counters[name] = count
	}
	return TrialResult{seed, violations, t.counters}
}

// drawChoice returns one of choices.
func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (t *trial) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(t.random.Int64N(int64(maximum-minimum)+1))
}

func (t *trial) drawScenario(seed uint64, hasWiFi bool) string {
	random := t.random
	t.ladder = Ladder{ColumnCount: drawChoice(random, 2, 2, 3, 3, 4), SpacingM: 600 + random.IntN(451), ComputeFactor: drawChoice(random, 0.01, 0.03, 0.3)}
	if seed%regionTrialPeriod == 0 {
		t.ladder.ColumnCount, t.ladder.SpacingM = regionColumnCount, regionSpacingM
	}
	for range 2 + random.IntN(3) {
		t.ladder.HandheldCells = append(t.ladder.HandheldCells, random.IntN(t.ladder.ColumnCount-1))
	}
	if hasWiFi {
		t.ladder.WiFiProfile = t.drawWiFiProfile()
	}
	if seed%tunnelTrialPeriod == tunnelTrialPeriod-1 {
		t.drawTunnel()
	}
	return t.ladder.FormatScenario() + fmt.Sprintf(`seed: %d
duration_s: %g
jobs:
  deadline_s: %d
  allow_late: %t
  urgent_fraction: 0.1
  report_fraction: 0.1
  size_kb: [{value: 1, share: 0.4}, {value: 12, share: 0.55}, {value: 70, share: 0.05}]
  phases: [{from_s: 0, per_s: %d}]
messages:
  size_bytes: [{value: 40, share: 0.95}, {value: 4000, share: 0.05}]
  urgent_fraction: 0.2
  team_fraction: 0.1
  recipients: {team: 0, nearby: 0, anywhere: 1, command_post: 0}
  phases: [{from_s: 0, per_s: %d}]
tuning: {custody: {capacity_bytes: %d}, message: {inbox_retention_messages: %d, max_outbox_messages: %d, all_hands_log_bytes: %d}}
`, seed, (episodeCount*(maxFaultPeriod+RepairLimit)).Seconds(), drawChoice(random, 1, 3, 3, 20), random.IntN(3) == 0,
		drawChoice(random, 1, 3, 6), drawChoice(random, 2, 8, 20), drawChoice(random, 0, 0, 0, 2<<20), drawChoice(random, 0, 0, 20),
		[]int{0, 0, 0, 0, 40}[seed%5], // a small outbox defers absent recipients
		[]int{0, 0, 48 << 10}[seed%3]) // a small log makes entries transient
}

func (t *trial) createSwarm(seed uint64, hasWiFi bool) error {
	text := t.drawScenario(seed, hasWiFi)
	parsed, err := scenario.Parse(text)
	if err != nil {
		return err
	}
	// The filters share the state of the trial, so one worker ticks even a long ladder.
	config := Config{Scenario: parsed, WorkerCount: 1, WrapNavigator: t.wrapNavigator, Store: store.Config{SegmentBytes: trialSegmentBytes, BlockBytes: trialBlockBytes}}
	config.GetFormats = t.getFormats
	if t.log != nil {
		_, _ = io.WriteString(t.log, text) // The log is only for reading; the result does not depend on it.
		config.ObserveEvent = func(event history.Event) { t.logRecord(event) }
		config.ObserveAudit = func(record history.AuditRecord) { t.logRecord(record) }
	}
	t.Swarm, err = NewSwarm(config)
	return err
}

func (t *trial) logRecord(record any) {
	text, _ := json.Marshal(record) // These types always encode.
	t.logLine("%s", text)
}

func (t *trial) logLine(format string, arguments ...any) {
	if t.log != nil && t.Swarm != nil {
		_, _ = fmt.Fprintf(t.log, "%8.3f %s\n", t.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (t *trial) startTraffic() {
	t.StartLoad()
	t.FilterPacket, t.FilterDatagram = t.filterPacket, t.filterDatagram
	t.unreadUntil, t.readCursors = map[mesh.NodeID]time.Duration{}, map[mesh.NodeID]uint64{}
	t.readInboxes()
	t.trackReach()
	if t.Scenario.HasWiFi() {
		t.startFillerTraffic()
	}
}

func (t *trial) runEpisode(index int) []string {
	t.injectFaults()
	t.logLine("faults end")
	if index == episodeCount-1 {
		t.StopLoad()
	}
	t.Run(RepairLimit)
	t.CheckRedundancy()
	violations := t.CheckSafety()
	if len(violations) == 0 {
		t.restartDeadNodes(t.drones)
	}
	return violations
}

// endAbsences brings every handheld back, with a reader of its inbox.
func (t *trial) endAbsences() {
	t.restartDeadNodes(t.handhelds)
	t.network.offlineUntil = nil
	clear(t.unreadUntil)
}

func (t *trial) runEpisodes() []string {
	t.startTraffic()
	for episode := range episodeCount {
		if violations := t.runEpisode(episode); len(violations) > 0 {
			return violations
		}
	}
	t.endAbsences()
	if violations := t.CheckCompletion(); len(violations) > 0 {
		return violations
	}
	if violations := t.runMassLoss(); len(violations) > 0 {
		return violations
	}
	violations := t.probeService()
	if len(violations) == 0 && t.random.IntN(3) == 0 {
		violations = t.runStreamFaults()
	}
	if len(violations) > 0 || t.ladder.ColumnCount == 2 || t.random.IntN(5) > 0 {
		return violations
	}
	return t.runPermanentPartition()
}

// probeService requires that the healed swarm serves a new job and a new message. A job may be refused
// while the links of a node that has just restarted are new, so it has three attempts.
func (t *trial) probeService() []string {
	sender, recipient := t.handhelds[0].id, t.handhelds[1].id
	sent := t.SendMessage(sender, message.Request{Recipients: []mesh.NodeID{recipient}, Content: message.Content{Body: []byte("probe")}})
	hasSucceeded := false
	for attempt := 0; attempt < 3 && !hasSucceeded; attempt++ {
		submitted := t.SubmitJob(recipient, 1000, 3*time.Second, false)
		t.RunUntil(4*time.Second, func() bool { return submitted.GetOutcome() != nil })
		hasSucceeded = submitted.GetLatency() != history.Never
	}
	t.Settle(scenario.DrainLimit)
	if isDelivered := sent != nil && sent.GetLatency() != history.Never; !isDelivered || !hasSucceeded {
		t.addError("the healed swarm does not serve new work: job succeeded %t, message delivered %t", hasSucceeded, isDelivered)
	}
	for _, current := range t.handhelds {
		t.restartNode(current.id, scenario.DiskSame) // The ledger on disk must agree with what the client saw.
	}
	return t.CheckCompletion()
}

func (t *trial) restartDeadNodes(nodes []*node) {
	for _, current := range nodes {
		if current.machine.process.IsDead() {
			t.restartNode(current.id, scenario.DiskSame)
		}
	}
}

func (t *trial) countOutcomes() {
	for _, record := range t.Index.Jobs {
		if outcome := record.GetOutcome(); outcome != nil {
			t.counters["trial_jobs_"+string(outcome.Status)]++
		}
	}
	for _, record := range t.Index.Messages {
		if record.AcknowledgedAt != history.Never {
			t.counters["trial_messages_acknowledged"]++
		}
	}
	t.counters["trial_messages_delivered"] += uint64(len(t.Index.Deliveries))
	t.counters["trial_simulated_seconds"] += uint64(t.scheduler.Now().Seconds())
}

// offerUnusualJob submits a job of any priority and deadline. Some are large: they take seconds to upload
// or to execute, and so are split, overtaken and interrupted at any row.
func (t *trial) offerUnusualJob(sender mesh.NodeID) {
	request := job.Request{Deadline: t.drawDuration(10*time.Millisecond, 5*time.Second), AllowLate: t.random.IntN(2) == 0, Urgent: t.random.IntN(3) == 0}
	sizeBytes := 1 + t.random.IntN(30_000)
	if t.random.IntN(4) == 0 {
		const bytesPerSecondOfReference, maxSeconds = 2_000_000, 3
		sizeBytes = 1 + t.random.IntN(int(t.ladder.ComputeFactor*bytesPerSecondOfReference*maxSeconds))
		if capacityBytes := t.tuning.Custody.CapacityBytes; capacityBytes > 0 {
			sizeBytes = min(sizeBytes, int(capacityBytes/4)) // a late job that no drone can store would wait forever
		}
		request.Deadline *= 4
	}
	t.SubmitRequest(sender, sizeBytes, request)
}

// offerExtraWork submits the kinds of request that a scenario's load lacks.
func (t *trial) offerExtraWork() {
	sender := drawChoice(t.random, t.handhelds...).id
	if !t.IsRunning(sender) {
		return
	}
	request := message.Request{Content: message.Content{Channel: "team", Body: fmt.Append(nil, t.random.Uint64()), Urgent: t.random.IntN(4) == 0}}
	switch t.random.IntN(4) {
	case 0:
		t.offerUnusualJob(sender)
	case 1:
		request.Channel = message.AllHands
		t.SendMessage(sender, request)
	default:
		for range 2 + t.random.IntN(2) {
			request.Recipients = append(request.Recipients, drawChoice(t.random, t.handhelds...).id)
		}
		t.SendMessage(sender, request)
	}
}
