package service

import (
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/store"
)

// phoneRestoreKey holds the store's restore ID once the phones of that backup are unpaired.
const phoneRestoreKey = "service/restore-phones"

// unpairRestoredPhones runs at each start. A backup does not show which of its phones were revoked later, so all are.
// Each start repeats this until its write is synced.
func (r *PhoneRegistry) unpairRestoredPhones() {
	acknowledgement, isPending := store.FindPendingRestore(r.member.Store, phoneRestoreKey)
	if !isPending {
		return
	}
	operations := []store.Operation{acknowledgement}
	for _, paired := range r.ListPhones() {
		name, revoked := identity.FoldCallsign(paired.Callsign), r.newRevokedPhone(paired)
		revoked.AwaitsPairing = true
		r.setPhone(name, revoked)
		operations = append(operations, store.Operation{Key: phonePrefix + name, Value: encodeRecord(revoked)})
	}
	r.member.Store.Write(nil, operations...)
}
