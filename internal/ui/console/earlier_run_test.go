package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

func TestMaydayThatAPeerSuppliesAgainIsNotCancelled(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.send(sender, "", client.Mayday{Text: "radio check"}, allHands)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		id := m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		sender.setRecordError(getEventKey(event.ParseIDs(id)[0]), store.ErrCorrupt)
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		for _, p := range m.listNodes() {
			require.True(m.t, listOpenMessages(p)[id], p.self.String())
		}
	})
}

func TestCancellationEndsAMaydayWhoseRecordIsDamaged(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		id := m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		sender.setRecordError(getEventKey(event.ParseIDs(id)[0]), store.ErrCorrupt)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.restart(sender)
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestAssignmentOfADamagedMaydayEndsWithItsClosure(t *testing.T) {
	runMission(t, func(m *mission) {
		post, assignee := m.nodes[0], m.nodes[3]
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		assignee.setRecordError(getEventKey(event.ParseIDs(id)[0]), store.ErrCorrupt)
		m.respond(post, id, client.ResponseAssigned, "h3")
		m.deliver(getLastSent(post), assignee)
		require.Len(m.t, listAssignments(assignee), 1, "before the repair")
		m.deliverAll()
		require.Len(m.t, listAssignments(assignee), 1)
		m.respond(post, id, client.ResponseClosed, "")
		m.deliverAll()
		require.Empty(m.t, listAssignments(assignee))
	})
}

func TestCompletedCancellationSparesALaterMaydayThatIsClosed(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		m.send(sender, "", client.Mayday{Text: "radio check"}, client.AddressCommandPost)
		m.deliverAll()
		m.eraseDisk(sender)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		id := m.send(sender, "", client.Mayday{Text: "trapped"}, client.AddressCommandPost)
		m.deliver(getLastSent(sender), post)
		m.respond(post, id, client.ResponseClosed, "")
		m.deliver(getLastSent(post), sender)
		m.deliverAll()
		m.respond(post, id, client.ResponseAcknowledged, "")
		m.deliverAll()
		require.True(m.t, listOpenMessages(post)[id])
	})
}

// sendMaydayAfterDiskLoss ends an assigned mayday of h1 as end says. h1 then loses its disk, its fix and an hour of its
// clock, and sends a mayday from 2,000 m east.
func (m *mission) sendMaydayAfterDiskLoss(end string) (id string) {
	sender := m.nodes[1]
	m.moveSender(100)
	earlierID := m.assignAndMoveMayday(allHands)
	m.deliverAll()
	switch end {
	case "closed":
		m.respond(m.nodes[0], earlierID, client.ResponseClosed, "")
	case "cancelled":
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
	}
	m.deliverAll()
	sender.applyChange(func() { sender.ownPosition = nil })
	m.clockSteps[sender.self] = -time.Hour
	m.eraseDisk(sender)
	return m.send(sender, "", client.Mayday{Text: "trapped", Position: getPositionEast(2000, 0)}, allHands)
}

func TestMaydayAfterADiskLossTakesNothingFromAnEndedOne(t *testing.T) {
	for _, end := range []string{"closed", "cancelled"} {
		t.Run(end, func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.sendMaydayAfterDiskLoss(end)
				m.deliver(getLastSent(m.nodes[1]), m.nodes[0])
				m.deliverAll(m.nodes[1])
				for _, p := range []*commandPost{m.nodes[0], m.nodes[2], m.nodes[firstPost]} {
					record := p.listIncidents("status=open")[0]
					require.Equal(m.t, []any{id, "trapped", getPositionEast(2000, 0)}, []any{record.ID, record.Text, record.GetDestination()}, p.self.String())
				}
			})
		})
	}
}

func TestAssigneeGetsThePositionOfAMaydayAfterADiskLoss(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMaydayAfterDiskLoss("open")
		m.requireDestination(2000)
	})
}

func TestRestartKeepsWhatFollowedALostDisk(t *testing.T) {
	t.Run("mayday", func(t *testing.T) {
		runMission(t, func(m *mission) {
			m.sendMaydayAfterDiskLoss("open")
			m.restart(m.nodes[1])
			m.requireDestination(2000)
		})
	})
}

// This history equals one in which the mayday is later than the cancellation, so no handheld may end it.
func TestCancellationThatARestartLeavesUnorderedIsShownEverywhere(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		m.eraseDisk(sender)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.restart(sender)
		m.deliverAll()
		for _, p := range m.listNodes() {
			records := p.listIncidents("status=open")
			require.Len(m.t, records, 1, p.self.String())
			require.Equal(m.t, []string{fold.UnorderedCancellationWarning}, records[0].Warnings, p.self.String())
		}
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestMaydayWithAKnownOrderHasNoWarning(t *testing.T) {
	for name, sendEvents := range map[string]func(m *mission, sender *commandPost){
		"the sender repeats it after the unordered cancellation": func(m *mission, sender *commandPost) {
			m.eraseDisk(sender)
			m.send(sender, "", client.Mayday{Cancel: true}, allHands)
			m.restart(sender)
			m.deliverAll()
		},
		"the cancellation has ended another one, and the clock is behind": func(m *mission, sender *commandPost) {
			m.send(sender, "", client.Mayday{Cancel: true}, allHands)
			m.deliverAll()
			m.clockSteps[sender.self] = -time.Hour
			m.eraseDisk(sender)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				sender := m.nodes[1]
				m.send(sender, "", client.Mayday{Text: "first"}, allHands)
				m.deliverAll()
				sendEvents(m, sender)
				m.send(sender, "", client.Mayday{Text: "second"}, allHands)
				m.deliverAll()
				records := m.nodes[0].listIncidents("status=open")
				require.Len(m.t, records, 1)
				require.Empty(m.t, records[0].Warnings)
			})
		})
	}
}

// restoreIDKey holds the store.Store.GetRestoreID of a process.
const restoreIDKey = "store/restore-id"

// An image that is put back looks like a restart, but the mayday that returns to it is later than its cancellation.
func TestStoredCancellationSparesALaterMayday(t *testing.T) {
	for name, c := range map[string]struct{ isCaughtUp, isErased, isClockBehind, isRestored bool }{
		"mayday knows the cancellation": {isClockBehind: true},
		"mayday has the later time":     {isErased: true},
		"image has caught up":           {isCaughtUp: true, isErased: true, isClockBehind: true},
		"nothing shows the order":       {isErased: true, isClockBehind: true},
		"image is marked as restored":   {isErased: true, isClockBehind: true, isRestored: true},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				sender := m.nodes[1]
				m.eraseDisk(sender)
				m.send(sender, "", client.Mayday{Cancel: true}, allHands)
				if c.isCaughtUp {
					m.deliverAll()
				}
				restoreImage := m.createBackup(sender)
				m.deliverAll()
				if c.isClockBehind {
					m.clockSteps[sender.self] = -time.Hour
				}
				if m.restart(sender); c.isErased {
					m.eraseDisk(sender)
				}
				id := m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
				m.deliverAll()
				restoreImage()
				if c.isRestored {
					sender.applyChange(func() { sender.storeRecords([]store.Operation{{Key: restoreIDKey, Value: []byte{1}}}) })
					m.restart(sender)
				}
				m.deliverAll()
				for _, p := range m.listNodes() {
					require.True(m.t, listOpenMessages(p)[id], p.self.String())
				}
			})
		})
	}
}

func TestStoredMaydayLeavesThePositionToALaterOne(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.sendMaydayAfterDiskLoss("open")
		restoreImage := m.createBackup(sender)
		m.deliverAll()
		m.send(sender, "", client.Mayday{Text: "moved", Position: getPositionEast(3000, 0)}, allHands)
		m.deliverAll()
		restoreImage()
		m.requireDestination(3000)
	})
}

func getLastSent(p *commandPost) message.Status {
	sent := p.listSent()
	return sent[len(sent)-1]
}

func getEventKey(id message.ID) string {
	return string(event.AppendID(wire.Buffer("mission/event/"), id))
}

// The earlier mayday is an incident of its own and has the higher clock. The handheld has no fix that would correct the position.
func TestMaydayAfterADiskLossKeepsItsPositionBesideAnEarlierIncident(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.send(sender, "", client.Mayday{Position: getPositionEast(100, 0)}, "h2")
		m.deliverAll()
		m.clockSteps[sender.self] = -3 * time.Hour
		m.eraseDisk(sender)
		id := m.send(sender, "", client.Mayday{Position: getPositionEast(2000, 0)}, allHands)
		for range 2 {
			m.deliverAll()
			require.Len(m.t, sender.listIncidents("status=open"), 2)
			for _, p := range m.listNodes() {
				require.Equal(m.t, getPositionEast(2000, 0), p.listIncidents("message_id=" + id)[0].GetDestination(), p.self.String())
			}
			m.restart(sender)
		}
	})
}
