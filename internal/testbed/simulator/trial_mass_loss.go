package simulator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	// One trial in regionTrialPeriod has a ladder of 10.5 km, in which each drone has another at least 5 km away.
	regionTrialPeriod, regionColumnCount, regionSpacingM = 8, 11, 1050
	regionRadiusM                                        = 2000
	// spreadLimit is the time in which a connected swarm must give each item that waits its distant holder.
	spreadLimit = 15 * time.Second
)

// massLossFaults are the kinds that may precede a mass loss. They lose no data, and restart no handheld.
var massLossFaults = []string{
	"power_loss", "fleet_power_loss", "drain", "pause", "slow_disk", "stalled_disk", "link_change", "isolate", "link_storm", "jam",
	"partition", "one_way_links", "packet_disorder", "datagram_disorder", "radar", "saturated_channel",
}

// massLoss is the phase of a trial that checks the promise of three copies. Messages wait for an absent recipient while other faults
// occur. Then two holders of one item are destroyed at once, in the midst of those faults, or all drones of a region after their end.
type massLoss struct {
	*trial
	sender, recipient mesh.NodeID
	messages          []*history.Message
	job               *history.Job
}

// runMassLoss runs a massLoss in each trial with a long ladder, and in a third of the others.
func (t *trial) runMassLoss() []string {
	isRegion := t.ladder.ColumnCount == regionColumnCount
	if !isRegion && t.random.IntN(3) > 0 {
		return nil
	}
	m := &massLoss{trial: t, sender: t.handhelds[0].id, recipient: t.handhelds[1].id}
	t.setOffline(m.recipient, time.Hour)
	const referenceBytesPerSecond, jobSeconds, maxJobBytes = 2_000_000, 6, 100_000
	m.job = t.SubmitJob(m.sender, min(int(t.ladder.ComputeFactor*referenceBytesPerSecond*jobSeconds), maxJobBytes), time.Minute, true)
	m.sendUnderFaults()
	if isRegion {
		m.endFaults()
		t.Run(spreadLimit)
		m.requireThreeCopies()
		m.sendMessages() // they are younger than any repair
		t.Run(t.drawDuration(0, 2*time.Second))
	}
	protected, victims := m.listProtectedItems(), m.chooseTwoHolders()
	if isRegion {
		victims = m.chooseRegion()
	}
	m.destroyDrones(victims, protected)
	m.endFaults()
	t.Run(2 * RepairLimit) // the destroyed drones may have split the ladder until now
	for _, item := range protected {
		if drones := t.FindCopies(item); len(drones) < 2 && (item != m.job.ID || m.job.GetOutcome() == nil) {
			t.addError("%s had three copies, but after the loss of %v only the drones %v have one", item, victims, drones)
		}
	}
	t.network.offlineUntil = nil
	return t.CheckCompletion()
}

func (m *massLoss) sendMessages() {
	for range 1 + m.random.IntN(4) {
		body := fmt.Appendf(nil, "%0*d", drawChoice(m.random, 20, 20, 3000, 20_000), len(m.Index.Messages))
		content := message.Content{Body: body, Urgent: m.random.IntN(4) == 0}
		if !m.IsRunning(m.sender) {
			return
		}
		if sent := m.SendMessage(m.sender, message.Request{Recipients: []mesh.NodeID{m.recipient}, Content: content}); sent != nil {
			m.messages = append(m.messages, sent)
		}
	}
}

// sendUnderFaults returns at a random moment of a fault period.
func (m *massLoss) sendUnderFaults() {
	m.sendMessages()
	m.Run(m.drawDuration(time.Second, 3*time.Second))
	enabled := slices.DeleteFunc(slices.Clone(m.faultKinds), func(kind faultKind) bool { return !slices.Contains(massLossFaults, kind.name) })
	m.isDataLossDroneDown, m.faultsEndAt = false, m.Now()+maxFaultPeriod
	for end := m.Now() + m.drawDuration(0, maxFaultPeriod-time.Second); m.Now() < end; m.Run(m.drawDuration(0, 600*time.Millisecond)) {
		kind := drawChoice(m.random, enabled...)
		m.logLine("inject %s", kind.name)
		kind.inject(m.trial)
		m.sendMessages()
	}
}

func (m *massLoss) endFaults() {
	m.Run(max(m.faultsEndAt-m.Now(), 0) + 2*mesh.TickInterval)
	m.restartDeadNodes(m.drones)
}

// getCopyCount returns the copies that the sender's status of sent shows.
func (m *massLoss) getCopyCount(sent *history.Message) int {
	status, _ := m.GetHandheld(m.sender).Messages.ReadStatus(sent.ID) // an error gives no copies
	return status.CopyCount
}

func (m *massLoss) requireThreeCopies() {
	for _, sent := range m.messages {
		if count := m.getCopyCount(sent); count != 3 {
			m.addError("%s waits for an absent recipient, but shows %d copies %v after the last fault", sent.ID, count, spreadLimit)
		}
	}
}

// listProtectedItems returns the open items whose status shows three copies.
func (m *massLoss) listProtectedItems() (items []string) {
	for _, sent := range m.messages {
		if m.getCopyCount(sent) == 3 {
			items = append(items, sent.ID)
		}
	}
	if status, err := m.GetHandheld(m.sender).Jobs.Find(m.job.ID); err == nil && status.GetCopyCount() == 3 && !status.State.IsFinal() {
		items = append(items, m.job.ID)
	}
	return items
}

// drawHolders returns the drones with a copy of a random item, and then the others, each in random order.
func (m *massLoss) drawHolders() (drones []mesh.NodeID) {
	item := m.job.ID
	if len(m.messages) > 0 && m.random.IntN(4) > 0 {
		item = drawChoice(m.random, m.messages...).ID
	}
	for _, index := range m.random.Perm(len(m.drones)) {
		if id := m.drones[index].id; slices.Contains(m.FindCopies(item), id) {
			drones = slices.Insert(drones, 0, id)
		} else {
			drones = append(drones, id)
		}
	}
	return drones
}

func (m *massLoss) chooseTwoHolders() []mesh.NodeID { return m.drawHolders()[:2] }

// chooseRegion returns the drones within a circle that has a holder in it.
func (m *massLoss) chooseRegion() (victims []mesh.NodeID) {
	sin, cos := math.Sincos(2 * math.Pi * m.random.Float64())
	center := m.GetPosition(m.drawHolders()[0]).Add(geo.Point{X: cos, Y: sin}.Scale(regionRadiusM * m.random.Float64()))
	for _, current := range m.drones {
		if m.GetPosition(current.id).Distance(center) <= regionRadiusM {
			victims = append(victims, current.id)
		}
	}
	return victims
}

// destroyDrones wipes victims at once. They return within 3 s with empty disks.
func (m *massLoss) destroyDrones(victims []mesh.NodeID, protected []string) {
	name := "two_holders"
	if m.ladder.ColumnCount == regionColumnCount {
		name = "region"
	}
	m.logLine("inject %s: %v", name, victims)
	m.counters["trial_fault_"+name]++
	for _, item := range protected {
		if drones := m.FindCopies(item); len(slices.DeleteFunc(slices.Clone(drones), func(id mesh.NodeID) bool { return slices.Contains(victims, id) })) == 1 && len(drones) >= 3 {
			m.counters["trial_third_copy_rescues"]++
		}
	}
	m.Restart(scenario.DiskEmpty, victims...) // which also cancels the restarts that earlier faults have scheduled
	m.faultsEndAt = max(m.faultsEndAt, m.Now()+3*time.Second)
	for _, id := range victims {
		m.isDamaged[id] = true
		m.crashNode(id, scenario.DiskSame)
	}
}
