package roster

import (
	"slices"
	"sync"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// maxCorrespondentCount bounds the callsigns in a CorrespondentTable. A further one is not recorded.
const maxCorrespondentCount = 1 << 14

// CorrespondentTable holds the phones that have written to this process. The phones of other teams are not
// announced, so only their messages show that a callsign is ambiguous.
type CorrespondentTable struct {
	mutex      sync.Mutex
	byCallsign map[string][]message.Phone // normalized
}

// AddPhone reports whether phone is new.
func (t *CorrespondentTable) AddPhone(phone message.Phone) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := identity.FoldCallsign(phone.Callsign)
	if t.byCallsign == nil {
		t.byCallsign = map[string][]message.Phone{}
	}
	if known := t.byCallsign[name]; slices.Contains(known, phone) || known == nil && len(t.byCallsign) >= maxCorrespondentCount {
		return false
	}
	t.byCallsign[name] = append(t.byCallsign[name], phone)
	return true
}

// listPhones accepts a nil table.
func (t *CorrespondentTable) listPhones(callsign string) []message.Phone {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.byCallsign[identity.FoldCallsign(callsign)])
}
