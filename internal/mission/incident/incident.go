package incident

import (
	"crypto/rand"
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/service"
)

// NewOriginKey returns a new idempotency key. The log shows origin with the mayday or marker that is sent under it,
// so a gateway recognizes its own messages after a restart.
func NewOriginKey(origin string) string {
	return service.OriginKeyPrefix + rand.Text() + "/" + origin
}

// getLast returns the zero value for an empty slice.
func getLast[T any](items []T) (last T) {
	if len(items) > 0 {
		last = items[len(items)-1]
	}
	return last
}

// appendDistinct appends those of added that items lacks.
func appendDistinct[T comparable](items []T, added ...T) []T {
	for _, item := range added {
		if !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	return items
}

func isNil(record *fold.Incident) bool { return record == nil }
