package setsync

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
)

// maxPendingRanges bounds a session's memory. The search is depth-first, so a correct responder stays far below it.
const maxPendingRanges = 4096

// session is the initiator's state of one reconciliation.
type session struct {
	// pending holds the ranges that may differ, disjoint and ascending. Every other range has been compared.
	pending []interval
	// nonce changes whenever pending does, so an answer to any retransmission is valid, and a late one is not.
	nonce        uint32
	attemptCount int
	dueTime      time.Duration
}

// discardBefore removes the parts of pending that precede bound.
func (s *session) discardBefore(bound Item) {
	s.pending = slices.DeleteFunc(s.pending, func(span interval) bool { return !bound.isBefore(span.upper) })
	if len(s.pending) > 0 {
		s.pending[0].lower = getMax(s.pending[0].lower, bound)
	}
}

// encodeRequest returns the request for the first pending ranges.
func (s *session) encodeRequest(set *Set, scope string) ([]byte, error) {
	if err := set.refresh(); err != nil {
		return nil, err
	}
	writer := newSegmentWriter(scope)
	for _, span := range s.pending[:min(len(s.pending), branchCount)] {
		part, err := set.describe(span)
		if err != nil {
			return nil, err
		}
		if writer.add(part) != span.upper {
			break
		}
	}
	request := packet{kind: kindRequest, nonce: s.nonce, scope: scope}
	return request.encode(writer.buffer), nil
}

// applyResponse advances pending, and returns the items that only the responder has and that only set has. After an error, s is unchanged.
func (s *session) applyResponse(set *Set, response *packet) (missing, surplus []Item, err error) {
	if err := set.refresh(); err != nil {
		return nil, nil, err
	}
	start := s.pending[0].lower
	if !start.isBefore(response.end) || len(s.pending) > maxPendingRanges {
		return nil, nil, wire.ErrMalformed
	}
	var differing []interval
	for _, part := range response.segments {
		if part.lower.isBefore(start) || response.end.isBefore(part.upper) {
			return nil, nil, wire.ErrMalformed
		}
		if !part.isList {
			own, err := set.describe(part.interval)
			if err != nil {
				return nil, nil, err
			}
			if own.fingerprint != part.fingerprint {
				differing = append(differing, part.interval)
			}
			continue
		}
		if len(surplus) >= maxBatchItems {
			differing = append(differing, part.interval)
			continue
		}
		own, end, err := set.readItems(part.interval, len(part.items)+maxBatchItems-len(surplus))
		if err != nil {
			return nil, nil, err
		}
		listedCount, _ := slices.BinarySearchFunc(part.items, end, Item.Compare)
		missing, surplus = appendAbsent(missing, part.items[:listedCount], own), appendAbsent(surplus, own, part.items)
		if end != part.upper {
			differing = append(differing, interval{end, part.upper})
		}
	}
	s.discardBefore(getMax(response.end, Item{Time: response.horizon}))
	s.pending = append(differing, s.pending...)
	// The horizon may have risen since the request.
	isEvicted := func(item Item) bool { return item.Time < set.horizon }
	return slices.DeleteFunc(missing, isEvicted), slices.DeleteFunc(surplus, isEvicted), nil
}

// appendAbsent appends the items that are not in sorted.
func appendAbsent(result, items, sorted []Item) []Item {
	for _, item := range items {
		if _, isPresent := slices.BinarySearchFunc(sorted, item, Item.Compare); !isPresent {
			result = append(result, item)
		}
	}
	return result
}
