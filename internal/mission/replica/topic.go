package replica

import (
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Each event of a topic is compared with all others, so the replica keeps the headers of long topics in memory.
const minCachedTopicLength, maxCachedHeaderCount = 128, 1 << 15

// listHeaders returns those of the events of topic. The result may include an event that is damaged or evicted.
func (t *transaction) listHeaders(topic string) []*event.Event {
	links, cache := t.getLinks(topic), t.replica.headers
	headers := make([]*event.Event, 0, len(links))
	t.visitCount += len(links)
	for _, entry := range links {
		if header := cache[entry.id]; header != nil && !t.changed.Has(entry.id) {
			headers = append(headers, header)
		} else if stored := t.getEvent(entry.id); stored != nil {
			if headers = append(headers, &stored.Event); len(links) >= minCachedTopicLength && len(cache) < maxCachedHeaderCount && !t.changed.Has(entry.id) {
				header := stored.Event
				header.BodyHash = nil // it would keep the body in memory
				cache[entry.id] = &header
			}
		}
	}
	return headers
}

// listTopicStatuses returns the status events of the topic of root that concern it.
func (t *transaction) listTopicStatuses(root *event.Event) (statuses []*storedEvent) {
	for _, header := range t.listHeaders(root.GetTopic()) {
		if concerns(header, root) {
			if status := t.getEvent(header.ID); status != nil {
				statuses = append(statuses, status)
			}
		}
	}
	return statuses
}

// forgetHeaders takes each transaction that is applied.
func (r *Replica) forgetHeaders(t *transaction) {
	if len(r.headers) == maxCachedHeaderCount && t.visitCount < maxCachedHeaderCount {
		clear(r.headers)
	}
	for id := range t.changed.All() {
		delete(r.headers, id)
	}
}

// groupByOriginal returns the copies in the topic of a job by the sighting that they repeat, and its status events under the zero ID.
func (t *transaction) groupByOriginal(topic string) map[message.ID][]message.ID {
	groups := map[message.ID][]message.ID{}
	for _, header := range t.listHeaders(topic) {
		if header.Has(event.Status) {
			groups[message.ID{}] = append(groups[message.ID{}], header.ID)
		} else if len(header.Names) > 0 {
			groups[header.Names[0]] = append(groups[header.Names[0]], header.ID)
		}
	}
	return groups
}
