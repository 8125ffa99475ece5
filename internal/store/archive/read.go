package archive

import (
	"errors"
	"fmt"
	"sort"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// cursor is a position in one index. It keeps the block that it read last.
type cursor struct {
	archive              *Archive
	index                *indexFile
	contents             *indexContents
	block                []reference // nil beyond either end of the index
	blockIndex, position int
	isDescending         bool
}

func (a *Archive) newCursors(indexes []indexFile, isDescending bool) []cursor {
	cursors := make([]cursor, len(indexes))
	for position := range indexes {
		index := &indexes[position]
		cursors[position] = cursor{archive: a, index: index, contents: index.source.contents.Load(), isDescending: isDescending}
	}
	return cursors
}

// findFloor returns the position of the last reference whose key is at most key, or -1.
func findFloor(sorted []reference, key string) int {
	return sort.Search(len(sorted), func(position int) bool { return sorted[position].key > key }) - 1
}

func (c *cursor) loadBlock(blockIndex int) (err error) {
	if c.block != nil && blockIndex == c.blockIndex {
		return nil
	}
	c.block, c.blockIndex = nil, blockIndex
	if blockIndex >= 0 && blockIndex < len(c.contents.blocks) {
		c.block, err = readBlock(c.contents.reader, c.contents.blocks[blockIndex])
	}
	return err
}

// stepOnce moves to the adjacent reference in the cursor's direction.
func (c *cursor) stepOnce() (err error) {
	switch {
	case c.isDescending && c.position > 0:
		c.position--
	case c.isDescending:
		err = c.loadBlock(c.blockIndex - 1)
		c.position = len(c.block) - 1
	case c.position+1 < len(c.block):
		c.position++
	default:
		c.position, err = 0, c.loadBlock(c.blockIndex+1)
	}
	return err
}

// seekKey moves to the first reference after key in the cursor's direction, or to key itself with isInclusive.
func (c *cursor) seekKey(key string, isInclusive bool) error {
	err := c.loadBlock(max(0, findFloor(c.contents.blocks, key)))
	if c.block != nil {
		c.position = findFloor(c.block, key)
		isEqual := c.position >= 0 && c.block[c.position].key == key
		if isEqual && !isInclusive || !isEqual && (c.position < 0 || !c.isDescending) {
			err = c.stepOnce()
		}
	}
	if err == nil {
		return nil
	}
	err = c.archive.rebuildIndex(c.index, c.contents)
	if err != nil {
		return err
	}
	c.contents = c.index.source.contents.Load()
	return c.seekKey(key, isInclusive)
}

func (c *cursor) moveNext() error {
	key := c.block[c.position].key
	err := c.stepOnce()
	if err != nil {
		return c.seekKey(key, false) // rebuilds the index
	}
	return nil
}

// findLive returns the live reference of key and the index that holds it, which is nil if there is none.
func (a *Archive) findLive(cursors []cursor, key string) (reference, *indexFile, error) {
	for position := len(cursors) - 1; position >= 0; position-- {
		c := &cursors[position]
		err := c.seekKey(key, true)
		if err != nil {
			return reference{}, nil, err
		}
		if c.block != nil && c.block[c.position].key == key && a.current.isLive(c.block[c.position].address) {
			return c.block[c.position], c.index, nil
		}
	}
	return reference{}, nil, nil
}

// visitReferences calls visit with the references of indexes, dead ones too, in key order from start on,
// until it returns false.
func (a *Archive) visitReferences(indexes []indexFile, start string, isDescending bool, visit func(reference) bool) (err error) {
	cursors := a.newCursors(indexes, isDescending)
	for position := 0; position < len(cursors) && err == nil; position++ {
		err = cursors[position].seekKey(start, true)
	}
	for err == nil {
		var first *cursor
		for position := range cursors {
			c := &cursors[position]
			if c.block != nil && (first == nil || c.block[c.position].key > first.block[first.position].key == isDescending) {
				first = c
			}
		}
		if first == nil || !visit(first.block[first.position]) {
			break
		}
		err = first.moveNext()
	}
	return err
}

// Get returns the state of key. Its kind is Deletion if the key has no record. The only error is
// files.ErrUnreadable.
func (a *Archive) Get(key string) (entry.Entry, error) {
	found, _, err := a.findRecord(key)
	return found, err
}

// HasIntactRecord reports whether key has a value, or a record that says that its value was lost earlier.
func (a *Archive) HasIntactRecord(key string) (bool, error) {
	_, isIntact, err := a.findRecord(key)
	return isIntact, err
}

func (a *Archive) findRecord(key string) (found entry.Entry, isIntact bool, err error) {
	found = entry.Entry{Key: key, Kind: entry.Deletion}
	err = a.runRead(func() error {
		for position := len(a.current.indexes) - 1; position >= 0; position-- {
			candidate, isFound, err := a.searchIndex(&a.current.indexes[position], key)
			if err != nil {
				return err
			}
			if isFound && a.current.isLive(candidate.address) {
				found, isIntact, err = a.readRecord(candidate)
				return err
			}
		}
		return nil
	})
	return found, isIntact, err
}

// searchIndex is indexContents.findReference, and rebuilds a damaged index.
func (a *Archive) searchIndex(index *indexFile, key string) (_ reference, isFound bool, _ error) {
	for {
		contents := index.source.contents.Load()
		candidate, isFound, err := contents.findReference(key)
		if err == nil {
			return candidate, isFound, nil
		}
		if err := a.rebuildIndex(index, contents); err != nil {
			return reference{}, false, err
		}
	}
}

// ReadBatch returns the records from start on, inclusively, for as long as accept returns true for their key
// and size. With files.ErrUnreadable it returns those before the failure.
func (a *Archive) ReadBatch(start string, isDescending bool, accept func(key string, sizeBytes int64) bool) (batch []entry.Entry, err error) {
	err = a.runRead(func() error {
		var recordErr error
		indexErr := a.visitReferences(a.current.indexes, start, isDescending, func(next reference) bool {
			if !a.current.isLive(next.address) {
				return true
			}
			if !accept(next.key, next.sizeBytes) {
				return false
			}
			var record entry.Entry
			record, _, recordErr = a.readRecord(next)
			if recordErr == nil {
				batch = append(batch, record)
			}
			return recordErr == nil
		})
		return errors.Join(indexErr, recordErr)
	})
	return batch, err
}

func (a *Archive) runRead(read func() error) error {
	a.readMutex.RLock()
	defer a.readMutex.RUnlock()
	if a.isClosed {
		return fmt.Errorf("%w: %w", files.ErrUnreadable, errClosed)
	}
	err := read()
	a.countIncident(err)
	return err
}
