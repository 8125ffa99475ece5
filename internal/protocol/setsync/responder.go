package setsync

const (
	// maxListedItems is the size up to which a differing range is listed, which then costs no more than splitting it.
	maxListedItems = 2 * branchCount
	// maxBatchItems bounds a list, and the surplus items that one response yields.
	maxBatchItems = 256
)

// respond answers as many ranges of request as fit into one packet, and always a part of the first.
func (s *Set) respond(request *packet) ([]byte, error) {
	if err := s.refresh(); err != nil {
		return nil, err
	}
	response := packet{kind: kindResponse, nonce: request.nonce, scope: request.scope, horizon: s.horizon}
	writer := newSegmentWriter(request.scope)
	for _, asked := range request.segments {
		parts, end, err := s.compare(asked)
		if err != nil {
			return nil, err
		}
		for _, part := range parts {
			if response.end = writer.add(part); response.end != part.upper {
				return response.encode(writer.buffer), nil
			}
		}
		if response.end = end; end != asked.upper {
			break
		}
	}
	return response.encode(writer.buffer), nil
}

// compare returns the segments that answer asked up to end. It returns none if the fingerprints are equal.
func (s *Set) compare(asked segment) (parts []segment, end Item, err error) {
	span := interval{getMax(asked.lower, Item{Time: s.horizon}), asked.upper}
	if !span.lower.isBefore(span.upper) {
		return nil, span.upper, nil
	}
	own, err := s.describe(span)
	switch {
	case err != nil || own.fingerprint == asked.fingerprint:
		return nil, span.upper, err
	case span != asked.interval:
		// The initiator has not known the horizon, so its fingerprint covers other items.
		return []segment{own}, span.upper, nil
	case own.itemCount <= maxListedItems || own.itemCount > 2*asked.itemCount || 2*own.itemCount < asked.itemCount:
		// Beyond maxListedItems, the difference has at least half as many items as the list.
		items, end, err := s.readItems(span, maxBatchItems)
		return []segment{{interval: interval{span.lower, end}, isList: true, items: items}}, end, err
	}
	parts, err = s.split(span)
	return parts, span.upper, err
}
