package attachment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// fullStore reports free space, and then refuses every write.
type fullStore struct{ store.Store }

func (f fullStore) Write(done func(error), _ ...store.Operation) {
	f.Store.Write(func(error) { done(store.ErrFull) })
}

func TestAttachmentThatItsRecipientCannotWriteStaysInCustody(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.endpoints[recipient].archive.store = fullStore{f.nodes[recipient].Store}
	reference := f.sendPicture(0, 20_000, PriorityNormal, recipient)
	f.waitUntilStored()
	f.nodes[sender].Crash()
	f.Run(10 * time.Second)
	require.Equal(t, 2, f.countCopies())
	require.Empty(t, f.received[recipient])
	f.endpoints[recipient].archive.store = f.nodes[recipient].Store
	f.waitForAttachment(recipient, reference, time.Minute)
	f.waitUntilReleased()
}

func TestAttachmentThatIsQueuedAgainIsNotEvicted(t *testing.T) {
	f := newFixture(t, 1, func(f *fixture) { f.tuning.RetentionBytes = 100_000 })
	f.sendPicture(0, 40_000, PriorityNormal, bystander)
	f.waitUntilStored()
	f.Filter = func(datagram harness.Datagram) bool {
		return len(datagram.Payload) < 40_000 && datagram.Destination != bystander
	}
	queued := f.sendPicture(0, 40_000, PriorityNormal, bystander)
	for index := range 10 {
		f.waitForAttachment(recipient, f.sendPicture(index, 20_000, PriorityNormal, recipient), 5*time.Second)
	}
	require.Positive(t, f.nodes[sender].Environment.Counters["attachment_evictions"])
	require.True(t, f.hasAttachment(sender, queued))
}
