package batch

import (
	"context"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// IncompleteTimeout is how long an unchanged file that seems incomplete may wait for its rest. It is then
// submitted as it is, and its job names any fault.
const IncompleteTimeout = time.Minute

// IsDecodable reports whether an image ends with a whole and undamaged frame, which a partial copy does not.
func IsDecodable(ctx context.Context, content []byte) (isDecodable bool) {
	defer func() { isDecodable = recover() == nil && isDecodable }() // no file may end a drone's process
	file, err := thermal.Open(content)
	return err == nil && file.IsComplete(ctx)
}
