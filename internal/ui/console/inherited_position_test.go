package console

import (
	"testing"

	"github.com/vuhara/swarmnet/client"
)

func TestReplacementSendsPositionsForAnInheritedMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		moveTo := func(sender *commandPost, eastM float64) {
			sender.applyChange(func() { sender.ownPosition = getPositionEast(eastM, 0) })
			m.deliverAll()
		}
		moveTo(m.nodes[1], 100)
		moveTo(m.nodes[1], 400)
		m.requireDestination(400)
		replacement := m.replaceHandheld(m.nodes[1])
		moveTo(replacement, 400)
		moveTo(replacement, 700)
		m.requireDestination(700)
	})
}

func TestAssigneeDoesNotFollowAReplacementOnItsWayToTheSender(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		replacement := m.replaceHandheld(m.nodes[1])
		for _, step := range [][2]float64{{3000, 100}, {2000, 100}, {110, 100}, {500, 500}} { // its position, and the expected destination
			m.restart(replacement)
			replacement.applyChange(func() { replacement.ownPosition = getPositionEast(step[0], 0) })
			m.deliverAll()
			m.requireDestination(step[1])
		}
	})
}
