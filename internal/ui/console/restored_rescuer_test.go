package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueRestoredRescuerKeepsTheMaydaysOfItsBackup(t *testing.T) {
	knownissue.Expect(t, "a restored handheld that is no command post learns no mayday or cancellation that its lost disk had")
	runMission(t, func(m *mission) {
		rescuer := m.nodes[1]
		m.send(rescuer, "", client.Mayday{Text: "Cancelled"}, allHands)
		m.deliverAll()
		restoreBackup := m.createBackup(rescuer)
		m.send(rescuer, "", client.Mayday{Cancel: true}, allHands)
		m.send(m.nodes[2], "", client.Mayday{Text: "Trapped"}, allHands)
		m.deliverAll()
		expected := summarizeIncidents(rescuer.listIncidents("status=open"))
		restoreBackup()
		m.deliverAll()
		require.Equal(m.t, expected, summarizeIncidents(rescuer.listIncidents("status=open")))
	})
}
