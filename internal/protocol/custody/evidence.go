package custody

import (
	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// recordSync adds to the audit log that all of c is on disk. The first revision of a job is its input, which the checker
// compares with the upload.
func (s *copyStore) recordSync(c *Copy) {
	event := audit.Event{Kind: audit.Synced, Item: c.ID}
	if s.config.Environment.Audit != nil && c.Protocol == mesh.ProtocolJob && c.Revision == 0 {
		event.InputDigest = audit.GetInputDigest(c.Body)
	}
	s.config.Environment.Record(event)
}
