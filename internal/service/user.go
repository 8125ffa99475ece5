package service

import (
	"crypto/sha256"
	"fmt"

	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// User is a handheld as its owner or one of its phones sees it. Each sees its own sent messages and the
// deliveries that are meant for it. A phone sees its own jobs, and the owner sees all.
type User struct {
	*Handheld
	Phone string // the callsign of the phone; empty for the owner
}

// GetContact returns the user's callsign and team. It may be called on the loop.
func (u User) GetContact() roster.Contact { return u.GetRoster().GetPhone(u.member.ID, u.Phone) }

// ScopeKey returns the idempotency key under which the user's key is stored. The users of a handheld
// choose their keys independently.
func (u User) ScopeKey(key string) string {
	if u.Phone == "" || key == "" {
		return key
	}
	return fmt.Sprintf("phone/%s/%x", u.Phone, sha256.Sum256([]byte(key)))
}

// CanSee reports whether the user may see a job of phone, which is empty for the owner.
func (u User) CanSee(phone string) bool { return u.Phone == "" || u.Phone == phone }
