package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// On a shared channel, the news of a start or of a merge would fill a narrow mesh for 15 s. A record that the neighbor probably
// lacks, or has already, therefore travels in an anchor list, in under two bytes: an anchor, and the ascending indexes of its
// handhelds. A list fills only the unknown records. A drone with another record answers with that, as full news.

// listedAge is the age of a record from an anchor list. It exceeds the true age, and maxAgeError, so that no epoch is needed.
const listedAge = 2 * time.Minute

// appendAnchorLists sorts ids, and encodes them by anchor.
func (d *directory) appendAnchorLists(buffer wire.Buffer, ids []mesh.NodeID) wire.Buffer {
	slices.SortFunc(ids, func(a, b mesh.NodeID) int {
		return cmp.Or(cmp.Compare(d.getLocation(a).anchor, d.getLocation(b).anchor), cmp.Compare(a, b))
	})
	for len(ids) > 0 {
		anchor, count, previous := d.getLocation(ids[0]).getAnchor(), 1, 0
		for count < len(ids) && d.getLocation(ids[count]).getAnchor() == anchor {
			count++
		}
		buffer = buffer.Node(anchor).Size(count)
		for _, id := range ids[:count] {
			buffer, previous = buffer.Size(id.Index()-previous), id.Index()
		}
		ids = ids[count:]
	}
	return buffer
}

// readAnchorLists merges the lists that fill the rest of reader.
func (d *directory) readAnchorLists(reader *wire.Reader, source mesh.NodeID, now time.Duration) {
	for reader.More() {
		listed, index := location{anchor: uint16(reader.Count(int(mesh.MaxDroneID))), time: toLocationTime(now - listedAge)}, 0
		for range reader.Count(reader.GetRemainingBytes()) {
			if index += reader.Count(maxHandheldCount - index); reader.Err() != nil {
				return
			}
			id := mesh.HandheldID(index)
			switch known := d.getRecord(id); {
			case known == nil:
				d.observeLocation(id, listed)
			case known.anchor != listed.anchor || known.isAbsent:
				d.scheduleOutbox(source, !d.isUsable(known.location), now).addNews(id, detailRecord)
			}
			d.handleNews(id, source, listed, detailAnchor, false)
		}
	}
}
