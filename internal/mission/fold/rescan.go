package fold

import "github.com/vuhara/swarmnet/internal/protocol/message"

// deferRescans returns members, which are in the order of their sending, with each sighting that no action names behind
// the first closed one of its image. Two handhelds' clocks then do not decide whether an image stays dismissed.
func deferRescans(members []*member) (ordered []*member) {
	type image struct{ digest, audience string }
	firstClosed := map[image]int{} // the index in members
	for index, m := range members {
		key := image{m.sighting.ImageDigest, m.audience}
		if _, isKnown := firstClosed[key]; !isKnown && key.digest != "" && isClosure(m.winner) && !m.isExtended && m.withdrawal == nil {
			firstClosed[key] = index
		}
	}
	deferred := map[int][]*member{}
	for index, m := range members {
		if closedIndex := firstClosed[image{m.sighting.ImageDigest, m.audience}]; index < closedIndex && (m.isExtended || m.winner == nil && m.linkID == (message.ID{})) {
			deferred[closedIndex] = append(deferred[closedIndex], m)
		} else {
			ordered = append(append(ordered, m), deferred[index]...)
		}
	}
	return ordered
}
