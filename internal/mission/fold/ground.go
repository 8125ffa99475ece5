package fold

import (
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Ground is the searched ground of one event, without invalid footprints.
type Ground struct {
	ID message.ID
	Sender
	client.Coverage
	// IsWithdrawn is set if a withdrawal by its handheld or by a command post names it. It then counts as unsearched.
	IsWithdrawn bool
}

// ListGround returns the searched ground of records.
func ListGround(contacts *roster.Roster, records []*event.Record) (grounds []Ground) {
	withdrawals := map[message.ID][]*event.Record{}
	for _, record := range records {
		if record.Kind == event.KindWithdrawal {
			for _, id := range record.Names {
				withdrawals[id] = append(withdrawals[id], record)
			}
		}
	}
	for _, root := range records {
		if root.Kind != event.KindGround {
			continue
		}
		ground := Ground{ID: root.ID, Sender: NewSender(contacts, &root.Event), Coverage: decodeBody[client.Coverage](root)}
		ground.Scans = slices.DeleteFunc(ground.Scans, func(scan client.CoveredScan) bool {
			return len(scan.Footprint) < 3 || slices.ContainsFunc(scan.Footprint, func(corner client.Position) bool { return corner.Validate() != nil })
		})
		for index, scan := range ground.Scans {
			ground.Scans[index].CapturedAt = GetValidTime(scan.CapturedAt)
		}
		ground.IsWithdrawn = slices.ContainsFunc(withdrawals[root.ID], func(withdrawal *event.Record) bool {
			return withdrawal.GetAuthor() == root.GetAuthor() || contacts.GetContact(withdrawal.GetAuthor()).IsCommandPost && withdrawal.Phone == ""
		})
		grounds = append(grounds, ground)
	}
	return grounds
}
