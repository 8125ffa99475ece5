package fold

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: an action on one scan of an image decides a further scan only if that has no detection that the operator has not seen.

// hasDetection reports whether s has detected, which is from another scan of its image with the job kind kind. A report has
// no pixel coordinates, so that takes the same kind, and the same confidence or ground position. An imported report has no kind.
func (s Sighting) hasDetection(detected Person, kind string) bool {
	return (s.Kind == kind || s.Kind == "" || kind == "") && slices.ContainsFunc(s.People, func(own Person) bool {
		if own.Frame == detected.Frame && own.Confidence == detected.Confidence {
			return true
		}
		if own.Position == nil || detected.Position == nil {
			return false
		}
		origin := geo.Origin{Latitude: own.Position.Latitude, Longitude: own.Position.Longitude}
		return NewGroundPoint(origin, own.Position).CanMatch(NewGroundPoint(origin, detected.Position))
	})
}

// coversPeople reports whether s has every detection of rescan, which is of the same image.
func (s Sighting) coversPeople(rescan Sighting) bool {
	return s.DetectionCount >= rescan.DetectionCount && !slices.ContainsFunc(rescan.People, func(detected Person) bool { return !s.hasDetection(detected, rescan.Kind) })
}

// addsLikelierPerson reports whether s has a detection that other, of the same image, lacks, and that is likelier than all of its own.
func (s Sighting) addsLikelierPerson(other Sighting) bool {
	return slices.ContainsFunc(s.People, func(detected Person) bool {
		return !slices.ContainsFunc(other.People, func(known Person) bool { return known.getProbability() >= detected.getProbability() }) && !other.hasDetection(detected, s.Kind)
	})
}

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
