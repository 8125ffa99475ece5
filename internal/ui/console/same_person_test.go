package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// pairOnBlankDisk erases the disk of p, and gives its phones personID.
func (m *mission) pairOnBlankDisk(p *commandPost, personID uint64) {
	m.eraseDisk(p)
	p.applyChange(func() { p.phonePersonID = personID })
}

func TestKnownIssueSamePersonContinuesTheWrongHolderOutOfReachOfAPost(t *testing.T) {
	knownissue.Expect(t, "same_person does not wait for a command post that knows a further holder")
	runMission(t, func(m *mission) {
		p, post := m.nodes[1], m.nodes[0]
		m.pairOnBlankDisk(p, 7)
		id := m.send(p, "Ana", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		m.pairOnBlankDisk(p, 9)
		m.send(p, "Ana", client.Mayday{Position: getPositionEast(500, 0)}, client.AddressCommandPost)
		m.deliverAll()
		m.pairOnBlankDisk(p, event.UnidentifiedPerson)
		m.deliverAll(post, m.nodes[firstPost])
		m.send(p, "Ana", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
		m.deliverAll()
		require.Equal(t, getPositionEast(100, 0), post.listIncidents("message_id=" + id)[0].GetDestination())
	})
}

func TestKnownIssueSamePersonContinuesALaterHolderAfterAnImage(t *testing.T) {
	knownissue.Expect(t, "an image of the disk does not show that the only known holder came later")
	runMission(t, func(m *mission) {
		p := m.nodes[1]
		m.pairOnBlankDisk(p, event.UnidentifiedPerson)
		m.send(p, "Ana", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		waitUntilIdle()
		restoreImage := m.createBackup(p)
		m.deliverAll()
		m.pairOnBlankDisk(p, 9)
		id := m.send(p, "Ana", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
		m.deliverAll()
		restoreImage()
		p.applyChange(func() { p.phonePersonID = event.UnidentifiedPerson })
		m.deliverAll()
		require.Equal(t, getPositionEast(900, 0), m.nodes[0].listIncidents("message_id=" + id)[0].GetDestination())
	})
}
