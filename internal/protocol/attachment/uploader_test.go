package attachment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPowerCutMakesNoStoredAttachmentQueuedAgain(t *testing.T) {
	f := newFixture(t, 1, nil)
	reference := f.sendPicture(0, 2000, PriorityNormal, recipient)
	f.waitUntilStored()
	f.nodes[sender].Crash()
	f.restartNode(sender)
	isQueued, _ := f.endpoints[sender].IsQueued(reference.ID)
	require.False(t, isQueued)
}
