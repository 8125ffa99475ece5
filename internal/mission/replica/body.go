package replica

import (
	"cmp"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// ReadBody returns the body of the event id, or store.ErrNotFound if that is absent or damaged. It reads the store; see store.Store.Prefetch.
func (r *Replica) ReadBody(id message.ID) ([]byte, error) {
	t := r.beginTransaction()
	if stored := t.getEvent(id); stored != nil && stored.Body != nil {
		return stored.Body, nil
	}
	return nil, cmp.Or(t.err, store.ErrNotFound)
}
