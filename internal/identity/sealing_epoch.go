package identity

import (
	"crypto/cipher"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A handheld seals only with a key that it can bring to every recipient: that of the latest epoch whose whole table it has held.
// A short contact can give it its own entry without those of others. See journal/bugs/bug-partial-key-table.md.

// GetSealingEpoch returns that epoch. It takes linear time while the latest table is incomplete.
func (k *Keyring) GetSealingEpoch() int {
	if k.sealingEpoch < k.groupEpoch && k.groupEpoch == k.keyEpoch && k.hasWholeKeyTable() {
		k.sealingEpoch = k.groupEpoch
	}
	return min(k.sealingEpoch, k.groupEpoch)
}

// RaiseSealingEpoch takes a result of GetSealingEpoch from an earlier run, whose table may since have been superseded.
func (k *Keyring) RaiseSealingEpoch(epoch int) {
	k.sealingEpoch = max(k.sealingEpoch, epoch)
	k.GetSealingEpoch() // the mission directory may have a whole table, which a stored bulletin will supersede
}

func (k *Keyring) hasWholeKeyTable() bool {
	hasEntry := map[mesh.NodeID]bool{}
	for _, table := range k.keyBulletins {
		for _, id := range table.handhelds {
			hasEntry[id] = true
		}
	}
	for member := range k.All() {
		if member.ID.IsHandheld() && !hasEntry[member.ID] {
			return false
		}
	}
	return true
}

// GetGroupSealer returns the one of IterateGroupCiphers with which this handheld seals data from sender, or nil on a drone.
func (k *Keyring) GetGroupSealer(sender mesh.NodeID) cipher.AEAD {
	k.usedEpoch = k.GetSealingEpoch()
	laterCount := k.groupEpoch - k.usedEpoch
	for aead := range k.IterateGroupCiphers(sender) {
		if laterCount--; laterCount < 0 {
			return aead
		}
	}
	return nil
}

// GetUsedEpoch returns the epoch of the latest result of GetGroupSealer.
func (k *Keyring) GetUsedEpoch() int { return k.usedEpoch }

// GetKeyEpoch returns the epoch that an unverified key bulletin states, or 0 for another bulletin.
func GetKeyEpoch(signed []byte) int {
	if len(signed) == 0 || signed[0] != bulletinGroupKey {
		return 0
	}
	return wire.NewReader(signed[1:]).Size()
}
