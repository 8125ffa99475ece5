package setsync

import (
	"errors"
	"slices"
	"sort"
)

const (
	// maxBucketItems bounds the items that are read to summarize a range that ends within a bucket.
	maxBucketItems = 128
	// maxRefreshItems bounds the items that one call of refresh reads, and thus how long it blocks the event loop.
	maxRefreshItems = 8192
	// branchCount is the number of parts into which a range with differing fingerprints is split.
	branchCount = 16
)

// errLoading reports that a Set needs further calls of refresh.
var errLoading = errors.New("the summaries of the set are incomplete")

// bucket caches the summary of the items from lower up to the next bucket.
type bucket struct {
	lower   Item
	summary summary
	isStale bool
}

// Set is a cache of range summaries over a Source. The Source alone defines the content: a change marks one bucket
// as stale, and the bucket is read again when it is needed. Incremental sums were rejected, because a repeated
// or failed write would leave them wrong until a restart.
type Set struct {
	source  Source
	buckets []bucket // in ascending order; the first begins at the zero Item
	horizon uint64
}

// NewSet returns a Set of the items of source. It does not read source yet.
func NewSet(source Source) *Set { return &Set{source: source, buckets: []bucket{{isStale: true}}} }

// Invalidate must be called after the source has gained or lost item. Extra calls are harmless.
func (s *Set) Invalidate(item Item) { s.buckets[s.findBucket(item)].isStale = true }

// SetHorizon declares that this node neither wants nor offers the items whose Time is below horizon.
func (s *Set) SetHorizon(horizon uint64) { s.horizon = min(horizon, infinity.Time-1) }

// ComputeFingerprint returns the fingerprint of all items from the horizon on. It reports false while the set is
// loading, which each call advances, or if the source fails.
func (s *Set) ComputeFingerprint() (fingerprint Fingerprint, isReady bool) {
	if s.refresh() != nil {
		return Fingerprint{}, false
	}
	total, err := s.summarize(interval{Item{Time: s.horizon}, infinity})
	return total.computeFingerprint(), err == nil
}

func (s *Set) findBucket(item Item) int {
	return sort.Search(len(s.buckets), func(index int) bool { return item.isBefore(s.buckets[index].lower) }) - 1
}

func (s *Set) getBucketInterval(index int) interval {
	if index+1 == len(s.buckets) {
		return interval{s.buckets[index].lower, infinity}
	}
	return interval{s.buckets[index].lower, s.buckets[index+1].lower}
}

// readItems returns the first maxCount items of span, and the end of the part of span that they cover.
func (s *Set) readItems(span interval, maxCount int) (items []Item, end Item, err error) {
	for item, err := range s.source(span.lower) {
		switch {
		case err != nil:
			return nil, Item{}, err
		case !item.isBefore(span.upper):
			return items, span.upper, nil
		case len(items) == maxCount:
			return items, computeSeparator(items[maxCount-1], item), nil
		}
		items = append(items, item)
	}
	return items, span.upper, nil
}

// refresh reads the stale buckets again. It returns errLoading if some remain. The methods below require that it has succeeded.
func (s *Set) refresh() error {
	budget := maxRefreshItems
	for index := 0; index < len(s.buckets); index++ {
		if !s.buckets[index].isStale {
			continue
		}
		if budget <= 0 {
			return errLoading
		}
		span := s.getBucketInterval(index)
		items, end, err := s.readItems(span, maxRefreshItems)
		if err != nil {
			return err
		}
		budget -= len(items) + 1
		parts := divideItems(span.lower, items, (len(items)+maxBucketItems-1)/maxBucketItems)
		if len(parts) == 0 && index == 0 {
			parts = []bucket{{}}
		}
		if end != span.upper {
			parts = append(parts, bucket{lower: end, isStale: true})
		}
		s.buckets = slices.Replace(s.buckets, index, index+1, parts...)
		index--
	}
	return nil
}

// divideItems returns partCount buckets of equal size, of which the first begins at lower.
func divideItems(lower Item, items []Item, partCount int) []bucket {
	parts := make([]bucket, partCount)
	for index := range parts {
		start, end := index*len(items)/partCount, (index+1)*len(items)/partCount
		if index > 0 {
			lower = computeSeparator(items[start-1], items[start])
		}
		parts[index] = bucket{lower: lower, summary: summarizeItems(items[start:end])}
	}
	return parts
}

func (s *Set) summarize(span interval) (total summary, err error) {
	for index := s.findBucket(span.lower); index < len(s.buckets) && s.buckets[index].lower.isBefore(span.upper); index++ {
		whole := s.getBucketInterval(index)
		part := interval{getMax(whole.lower, span.lower), getMin(whole.upper, span.upper)}
		if part == whole {
			total.add(s.buckets[index].summary)
			continue
		}
		items, _, err := s.readItems(part, maxRefreshItems)
		if err != nil {
			return summary{}, err
		}
		total.add(summarizeItems(items))
	}
	return total, nil
}

// split returns up to branchCount parts of span, and their fingerprints.
func (s *Set) split(span interval) ([]segment, error) {
	first, last := s.findBucket(span.lower), s.findBucket(span.upper)
	if s.buckets[last].lower == span.upper {
		last--
	}
	var bounds []Item
	if bucketCount := last - first + 1; bucketCount > 2 {
		partCount := min(branchCount, bucketCount)
		for index := 1; index < partCount; index++ {
			bounds = append(bounds, s.buckets[first+index*bucketCount/partCount].lower)
		}
	} else {
		items, _, err := s.readItems(span, maxRefreshItems)
		if err != nil {
			return nil, err
		}
		for index := 1; index < branchCount && len(items) >= branchCount; index++ {
			start := index * len(items) / branchCount
			bounds = append(bounds, computeSeparator(items[start-1], items[start]))
		}
	}
	var parts []segment
	for _, upper := range append(bounds, span.upper) {
		part, err := s.describe(interval{span.lower, upper})
		if err != nil {
			return nil, err
		}
		parts, span.lower = append(parts, part), upper
	}
	return parts, nil
}

// describe returns the segment with the count and the fingerprint of span.
func (s *Set) describe(span interval) (segment, error) {
	total, err := s.summarize(span)
	return segment{interval: span, itemCount: total.itemCount, fingerprint: total.computeFingerprint()}, err
}

func getMin(a, b Item) Item {
	if b.isBefore(a) {
		return b
	}
	return a
}

func getMax(a, b Item) Item {
	if a.isBefore(b) {
		return b
	}
	return a
}
