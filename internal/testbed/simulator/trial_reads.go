package simulator

import "time"

// readFaultNames are the faults of injectReadFault.
var readFaultNames = []string{"failing_reads", "stalled_reads"}

// injectReadFault accompanies a quarter of the other faults. It draws from a stream of its own, so a seed keeps those.
func (t *trial) injectReadFault() {
	random := t.readFaultRandom
	if random.IntN(4) != 0 {
		return
	}
	target := drawChoice(random, drawChoice(random, t.drones...), drawChoice(random, t.handhelds...))
	duration := max(0, min(time.Duration(random.Int64N(int64(5*time.Second))), t.faultsEndAt-t.Now()))
	name, disk, process := drawChoice(random, readFaultNames...), t.GetDisk(target.id), target.machine.process
	t.logLine("inject %s on %s for %v", name, target.id, duration)
	t.counters["trial_fault_"+name]++
	if name == readFaultNames[0] {
		disk.FailsReads = true
		t.After(duration, func() { disk.FailsReads = false })
	} else {
		process.ReadDelay = duration
		t.After(duration, func() { process.ReadDelay = 0 })
	}
}
