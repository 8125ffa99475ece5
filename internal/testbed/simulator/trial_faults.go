package simulator

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// faultKind is one kind of random fault. Unless its comment says otherwise, it ends by trial.faultsEndAt.
type faultKind struct {
	name   string
	inject func(*trial)
}

var faultKinds = []faultKind{
	{"power_loss", func(t *trial) { t.crashNode(t.drawDrone(), scenario.DiskSame) }},
	{"fleet_power_loss", (*trial).crashFleet},
	{"process_kill", (*trial).killProcess},
	{"empty_disk", func(t *trial) { t.crashNode(t.dataLossDrone, scenario.DiskEmpty) }},
	{"stale_disk", func(t *trial) { t.crashNode(t.dataLossDrone, scenario.DiskStale) }},
	{"drone_lost", (*trial).destroyDataLossDrone},
	{"bit_flips", (*trial).flipBits},
	{"truncated_file", (*trial).truncateFile},
	{"drain", (*trial).drainDrone},
	{"pause", func(t *trial) { t.applyTimed(scenario.Event{Kind: scenario.EventPause}, t.drawNode()) }},
	{"clock_skew", (*trial).skewClock},
	{"full_disk", (*trial).fillDisk},
	{"failing_disk", (*trial).failDisk},
	{"slow_disk", (*trial).slowDisk},
	{"stalled_disk", (*trial).stallDisk},
	{"slow_processor", (*trial).slowProcessor},
	{"link_change", (*trial).changeLinks},
	{"overload", (*trial).offerOverload},
	{"isolate", func(t *trial) {
		t.applyTimed(scenario.Event{Kind: scenario.EventIsolate, Links: drawChoice(t.random, scenario.LinksAll, scenario.LinksMesh)}, t.drawDrone())
	}},
	{"link_storm", func(t *trial) {
		t.applyTimed(scenario.Event{Kind: scenario.EventLinkStorm, Fraction: drawChoice(t.random, 0.3, 0.7)})
	}},
	{"jam", func(t *trial) {
		center := t.GetPosition(t.drawDrone())
		t.applyTimed(scenario.Event{Kind: scenario.EventJam, Center: scenario.Position{center.X, center.Y}, RadiusM: 900, Loss: drawChoice(t.random, 0.3, 0.6, 0.9)})
	}},
	{"partition", (*trial).partitionNodes},
	{"one_way_links", (*trial).cutOneWay},
	{"packet_disorder", func(t *trial) { t.network.packetDisorder = t.drawDisorder() }},
	{"datagram_disorder", func(t *trial) { t.network.datagramDisorder = t.drawDisorder() }},
	{"handheld_offline", (*trial).takeHandheldOffline},
	{"handheld_absent", (*trial).switchHandheldOff},
	{"unread_inbox", (*trial).stallReader},
	{"message_backlog", (*trial).offerBacklog},
	{"backup_and_restore", (*trial).restoreBackup},
	{"all_hands_burst", (*trial).offerAllHandsBurst},
	{"handheld_restart", func(t *trial) { t.crashNode(t.drawHandheld(), scenario.DiskSame) }},
	{"handheld_disk_loss", func(t *trial) {
		t.crashNode(t.drawHandheld(), drawChoice(t.random, scenario.DiskEmpty, scenario.DiskStale))
	}},
}

// injectFaults runs the fault period of one episode. It enables a random subset of the kinds, because
// with all of them at once some mask the others.
func (t *trial) injectFaults() {
	share := drawChoice(t.random, 0.15, 0.4, 0.8)
	enabled := slices.DeleteFunc(slices.Clone(t.faultKinds), func(faultKind) bool { return t.random.Float64() > share })
	enabled = append(enabled, drawChoice(t.random, t.faultKinds...))
	t.dataLossDrone, t.isDataLossDroneDown = drawChoice(t.random, t.drones...).id, false
	t.faultsEndAt = t.Now() + t.drawDuration(minFaultPeriod, maxFaultPeriod)
	t.logLine("faults begin; %s may lose data", t.dataLossDrone)
	for maxGap := drawChoice(t.random, 100*time.Millisecond, 300*time.Millisecond, time.Second); t.Now() < t.faultsEndAt; {
		if t.random.IntN(3) == 0 {
			t.SnapshotDisk(drawChoice(t.random, t.dataLossDrone, t.drawHandheld()))
		}
		if t.random.IntN(2) == 0 {
			// The fault then hits the first steps of this request.
			t.offerExtraWork()
			t.Run(min(t.drawDuration(0, 60*time.Millisecond), t.faultsEndAt-t.Now()))
		}
		kind := drawChoice(t.random, enabled...)
		t.logLine("inject %s", kind.name)
		t.counters["trial_fault_"+kind.name]++
		kind.inject(t)
		t.injectReadFault()
		t.Run(min(t.drawDuration(0, maxGap), t.faultsEndAt-t.Now()))
	}
	t.Run(2 * mesh.TickInterval) // The last faults end.
}

// drawDrone prefers a drone that holds a job.
func (t *trial) drawDrone() mesh.NodeID {
	candidate := drawChoice(t.random, t.drones...).id
	for attempt := 0; attempt < 3 && (!t.IsRunning(candidate) || !t.IsHoldingJobs(candidate)); attempt++ {
		candidate = drawChoice(t.random, t.drones...).id
	}
	return candidate
}

func (t *trial) drawHandheld() mesh.NodeID { return drawChoice(t.random, t.handhelds...).id }

func (t *trial) drawNode() mesh.NodeID {
	return drawChoice(t.random, t.drawDrone(), t.drawDrone(), t.drawHandheld())
}

// drawFaultDuration returns a duration that ends by faultsEndAt.
func (t *trial) drawFaultDuration() time.Duration {
	limit := drawChoice(t.random, 50*time.Millisecond, 500*time.Millisecond, 3*time.Second)
	return max(0, min(t.drawDuration(mesh.TickInterval, limit), t.faultsEndAt-t.Now()))
}

func (t *trial) applyTimed(event scenario.Event, targets ...mesh.NodeID) {
	event.ForS = scenario.Seconds(t.drawFaultDuration().Seconds())
	t.Apply(event, targets...)
}

func (t *trial) restartNode(id mesh.NodeID, disk scenario.Disk) {
	t.GetDisk(id).IsFailing, t.GetDisk(id).FailsReads = false, false // A process refuses to start on a disk that cannot sync or read.
	t.Restart(disk, id)
}

func (t *trial) isAlive(id mesh.NodeID) bool { return !t.getNode(id).machine.process.IsDead() }

// scheduleRestart restarts id after delay, unless another fault has restarted or lost it by then.
func (t *trial) scheduleRestart(id mesh.NodeID, disk scenario.Disk, delay time.Duration) {
	target := t.getNode(id).machine
	process := target.process
	t.After(delay, func() {
		if target.process == process && (id != t.dataLossDrone || !t.isDataLossDroneDown) {
			t.restartNode(id, disk)
		}
	})
}

func (t *trial) crashNode(id mesh.NodeID, disk scenario.Disk) {
	if t.isAlive(id) {
		t.Kill(id)
		t.scheduleRestart(id, disk, t.drawFaultDuration())
	}
}

func (t *trial) crashFleet() {
	for _, current := range t.drones {
		t.crashNode(current.id, scenario.DiskSame)
	}
}

// killProcess leaves unsynced writes in the page cache, where a later power loss can still drop them.
func (t *trial) killProcess() {
	id := t.drawNode()
	if t.isAlive(id) {
		t.KillProcess(id)
		t.scheduleRestart(id, scenario.DiskSame, t.drawFaultDuration())
	}
}

// destroyDataLossDrone keeps dataLossDrone down until the episode ends, so that repair has to use other drones.
func (t *trial) destroyDataLossDrone() {
	t.isDataLossDroneDown = true
	if t.isAlive(t.dataLossDrone) {
		t.Kill(t.dataLossDrone)
	}
}

func (t *trial) flipBits() {
	for range 1 + t.random.IntN(30) {
		t.GetDisk(t.dataLossDrone).FlipBit(t.random)
	}
	if t.random.IntN(2) == 0 {
		t.crashNode(t.dataLossDrone, scenario.DiskSame)
	}
}

func (t *trial) truncateFile() {
	t.crashNode(t.dataLossDrone, scenario.DiskSame)
	t.GetDisk(t.dataLossDrone).TruncateFile(t.random)
}

func (t *trial) drainDrone() {
	id := t.drawDrone()
	if t.isAlive(id) {
		t.Apply(scenario.Event{Kind: scenario.EventDrain}, id)
		t.scheduleRestart(id, scenario.DiskSame, t.faultsEndAt-t.Now())
	}
}

// skewClock lasts for the rest of the trial.
func (t *trial) skewClock() {
	offset := drawChoice[scenario.Seconds](t.random, 0.5, 10, 600, 86_400) * drawChoice[scenario.Seconds](t.random, -1, 1)
	t.Apply(scenario.Event{Kind: scenario.EventClockSkew, OffsetS: offset, DriftPPM: drawChoice(t.random, -20_000.0, -200, 0, 200, 20_000)}, t.drawNode())
}

func (t *trial) fillDisk() {
	disk := t.GetDisk(t.drawNode())
	disk.LimitBytes = 1
	t.After(t.faultsEndAt-t.Now(), func() { disk.LimitBytes = 0 })
}

func (t *trial) failDisk() {
	disk := t.GetDisk(t.drawNode())
	disk.IsFailing = true
	t.After(t.drawFaultDuration(), func() { disk.IsFailing = false })
}

func (t *trial) slowDisk() {
	target := t.getNode(t.drawNode()).machine
	target.extraSyncLatency = t.drawDuration(10*time.Millisecond, 400*time.Millisecond)
	t.After(t.faultsEndAt-t.Now(), func() { target.extraSyncLatency = 0 })
}

func (t *trial) stallDisk() {
	target := t.getNode(t.drawNode()).machine
	target.stallEnd = max(target.stallEnd, t.Now()+t.drawFaultDuration())
}
