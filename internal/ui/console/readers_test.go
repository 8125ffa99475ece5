package console

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// requireReaders checks which of the owner and the phones Ana and Ben of p read text.
func requireReaders(p *commandPost, text string, expected ...string) {
	p.t.Helper()
	var readers []string
	for _, phone := range []string{"", "Ana", "Ben"} {
		if canReadText(p, phone, text) {
			readers = append(readers, phone)
		}
	}
	require.Equal(p.t, expected, readers, "the readers of %q on %s", text, p.self)
}

func (m *mission) assignWithText(id, assignee, text string) {
	_, err := m.nodes[0].log.Respond(m.t.Context(), incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: &assignee, Text: text}, "")
	require.NoError(m.t, err)
	m.deliverAll()
}

func TestRevocationKeepsTheReadersOfPrivateIncidents(t *testing.T) {
	runMission(t, func(m *mission) {
		p := m.nodes[1]
		id := m.send(p, "Ana", client.Mayday{Text: privateText}, client.AddressCommandPost)
		m.send(p, "", "for the south", "team:south")
		m.deliverAll()
		m.assignWithText(id, "team:south", "")
		m.revoke(1)
		for range 2 {
			waitUntilIdle()
			requireReaders(p, privateText, "Ana")
			requireReaders(p, "for the south", "")
			m.restart(p)
		}
	})
}

func TestFormerTeamGivesNoReaderToTheTextOfOnePerson(t *testing.T) {
	runMission(t, func(m *mission) {
		p := m.nodes[3]
		m.moveRescuer(2, "south")
		m.send(p, "Ana", "as a member", "team:south", client.AddressCommandPost)
		m.deliverAll()
		m.moveRescuer(3, "east")
		ownID := m.send(p, "Ana", client.Mayday{Text: "assigned to the former team"}, client.AddressCommandPost)
		m.send(p, "Ana", "sent to the former team", "team:south")
		m.send(m.nodes[1], "", "named beside the former team", "team:south", "Ben@h3")
		otherID := m.send(m.nodes[1], "", "assigned from the former team", "team:south", client.AddressCommandPost)
		m.deliverAll()
		m.assignWithText(ownID, "team:south", "")
		m.assignWithText(otherID, "Ben@h3", "")
		requireReaders(p, "as a member", "", "Ana", "Ben")
		requireReaders(p, "assigned to the former team", "Ana")
		requireReaders(p, "sent to the former team", "Ana")
		requireReaders(p, "named beside the former team", "Ben")
		requireReaders(p, "assigned from the former team", "Ben")
	})
}

func TestOnlyTheAssignedPersonOfAHandheldReadsTheAnswer(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, client.AddressCommandPost, "Ben@h3")
		m.deliverAll()
		m.assignWithText(id, "Ana@h3", "bring insulin")
		requireReaders(m.nodes[3], "trapped", "Ana", "Ben")
		requireReaders(m.nodes[3], "bring insulin", "Ana")
	})
}

func TestAnswerToALaterFindingSkipsFormerTeamMates(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveRescuer(2, m.nodes[1].GetContact().Team)
		m.moveRescuer(2, "east")
		id := m.send(m.nodes[1], "", newReport("job", getPositionEast(10, 2)), client.AddressCommandPost)
		m.deliverAll()
		m.assignWithText(id, "h3", "use the side door")
		requireReaders(m.nodes[3], "use the side door", "")
		m.requireTextNotSent(m.nodes[2], "use the side door")
	})
}

func TestEachPersonReadsOnlyTheirOwnEditsOfAMarker(t *testing.T) {
	runMission(t, func(m *mission) {
		p, position := m.nodes[3], getPositionEast(10, 0)
		m.send(m.nodes[1], "", client.Marker{UID: "store", Position: position, Remarks: "first edit"}, "Ben@h3")
		m.send(m.nodes[1], "", client.Marker{UID: "store", Position: position, Remarks: "second edit"}, "Ana@h3")
		m.send(m.nodes[1], "", client.Marker{UID: "store", Deleted: true}, "team:south")
		m.deliverAll()
		requireReaders(p, "first edit", "Ben")
		requireReaders(p, "second edit", "Ana")
		shown := listAllIncidents(p, "")
		require.Len(t, shown, 1)
		require.Equal(t, fold.StateCancelled, shown[0].State)
		require.Nil(t, shown[0].Position)
		require.Empty(t, p.listIncidents("q=second"))
	})
}

func TestReplacementLearnsTheCallsignsOfItsPredecessor(t *testing.T) {
	runMission(t, func(m *mission) {
		lost := m.nodes[3]
		lost.applyChange(func() { lost.process.replica.AddPairing("Ana", testTime, 7, false) })
		m.deliverAll()
		p := m.replaceRescuer(3, 20)
		for _, phase := range []string{"on arrival", "after a restart"} {
			var callsigns []string
			p.applyChange(func() {
				p.process.replica.ObservePairings(func(pairing *event.Record) { callsigns = append(callsigns, pairing.Phone) })
			})
			m.deliverAll()
			p.applyChange(func() { assert.Equal(t, []string{"Ana"}, callsigns, phase) })
			m.restart(p)
		}
	})
}

func TestReplacementLearnsACallsignWhosePairingEventIsLost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[3], "Ana", client.Mayday{Text: privateText}, client.AddressCommandPost)
		m.send(m.nodes[0], "", privateText, "Ben@h3", client.AddressCommandPost)
		m.deliverAll()
		p, isReserved := m.replaceRescuer(3, 20), map[string]bool{}
		p.applyChange(func() {
			p.process.replica.ObservePairings(func(pairing *event.Record) { isReserved[pairing.Phone] = true })
		})
		m.deliverAll()
		p.applyChange(func() { assert.Equal(t, map[string]bool{"Ana": true, "Ben": true}, isReserved) })
	})
}

func TestKnownIssueOutdatedPostSendsAPrivateTextToAFormerMember(t *testing.T) {
	knownissue.Expect(t, "a post that has not heard of a move addresses the members that it knows")
	runMission(t, func(m *mission) {
		m.moveRescuer(2, "south")
		outdatedRoster := m.nodes[0].GetRoster()
		m.moveRescuer(2, "east")
		m.nodes[0].laterRoster.Store(outdatedRoster)
		m.assignNewIncident(client.Mayday{Text: privateText}, client.AddressCommandPost, "team:south")
		m.requireTextNotSent(m.nodes[2], privateText)
	})
}

func TestKnownIssueSamePersonContinuesTheWrongHolder(t *testing.T) {
	knownissue.Expect(t, "same_person continues the only holder of a callsign that the log knows")
	runMission(t, func(m *mission) {
		p := m.nodes[1]
		p.applyChange(func() { p.phonePersonID = 7 })
		id := m.send(p, "Ana", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		for _, personID := range []uint64{9, event.UnidentifiedPerson} { // the second holder's pairing is lost with its disk
			m.eraseDisk(p)
			p.applyChange(func() { p.phonePersonID = personID })
		}
		m.deliverAll()
		m.send(p, "Ana", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
		m.deliverAll()
		require.Equal(t, getPositionEast(100, 0), m.nodes[0].listIncidents("message_id=" + id)[0].Position)
	})
}

func TestReplacedEditOfAMarkerAddsNoReader(t *testing.T) {
	runMission(t, func(m *mission) {
		p, marker := m.nodes[3], client.Marker{UID: "store", Position: getPositionEast(10, 0)}
		m.moveRescuer(2, "south")
		firstID := m.send(p, "", marker, "team:south")
		m.moveRescuer(3, "east")
		ids := event.ParseIDs(firstID, m.send(p, "", marker, "team:south"))
		m.deliverAll()
		records, err := p.ReadEvents(m.t.Context(), ids)
		require.NoError(t, err)
		require.Len(t, records, 2)
		require.Equal(t, []string{""}, fold.Fold(fold.NewViewpoint(p.GetRoster(), p.self), records)[0].Readers)
	})
}

func TestReadersFollowAMoveAndItsReversalOnAFullDisk(t *testing.T) {
	runMission(t, func(m *mission) {
		p := m.nodes[3]
		m.moveRescuer(3, "east")
		id := m.send(m.nodes[1], "", client.Mayday{Text: privateText}, client.AddressCommandPost, "Ben@h3")
		m.deliverAll()
		m.assignWithText(id, "team:east", "")
		m.moveRescuer(3, "south")
		require.Empty(t, listAllIncidents(p, "Ana"))
		p.applyChange(func() { p.writeErr = store.ErrFull })
		m.send(m.nodes[1], "", "urgent", "Ben@h3") // its write fails
		m.deliverAll()
		m.moveRescuer(3, "east")
		require.Len(t, listAllIncidents(p, "Ana"), 1)
		m.moveRescuer(3, "south")
		require.Empty(t, listAllIncidents(p, "Ana"))
	})
}

func TestReadersOfAnUnwrittenIncidentFollowAMove(t *testing.T) {
	runMission(t, func(m *mission) {
		p := m.nodes[3]
		m.moveRescuer(3, "east")
		m.deliverAll()
		p.applyChange(func() { p.writeErr = store.ErrFull })
		id := m.send(m.nodes[1], "", client.Mayday{Text: privateText}, client.AddressCommandPost, "Ben@h3")
		m.deliverAll()
		m.assignWithText(id, "team:east", "")
		require.Len(m.t, listAllIncidents(p, "Ana"), 1)
		m.moveRescuer(3, "south")
		require.Empty(m.t, listAllIncidents(p, "Ana"))
	})
}

func TestReadersOfAMarkersDeletionFollowAMove(t *testing.T) {
	runMission(t, func(m *mission) {
		p := m.nodes[3]
		m.send(m.nodes[1], "", client.Marker{UID: "store", Position: getPositionEast(10, 0)}, "Ana@h3")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Marker{UID: "store", Deleted: true})
		m.deliverAll()
		require.Empty(m.t, listAllIncidents(p, ""))
		m.moveRescuer(3, "north")
		require.Len(m.t, listAllIncidents(p, ""), 1)
	})
}
