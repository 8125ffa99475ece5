package incident

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	pageEntryCount = 256
	// pageReadCount is the number of pages that one read of the disk returns.
	pageReadCount = 64
)

// indexPage describes pageEntryCount evicted entries on disk. It is immutable.
type indexPage struct {
	number       int
	isRestored   [pageEntryCount]bool // the entry is in memory again, or on a later page
	totals       Totals               // of the other entries
	changeNumber uint64               // the highest of its entries
}

func getPageKey(number int) string { return fmt.Sprint(pagePrefix, number) }

// newPageWrite encodes the fields of entries that a query or a catch-up uses.
func newPageWrite(number int, entries []*entry) store.Operation {
	var buffer wire.Buffer
	for _, e := range entries {
		buffer = buffer.Text(e.id).Text(e.state).Text(string(e.status)).Text(string(e.verdict)).Text(e.address).Text(e.batchID).Text(e.text).
			Node(e.author).Uint(e.revision).Uint(e.cursor).Uint(e.changeNumber).Int(e.sizeBytes).Fixed64(math.Float64bits(e.probability)).Bool(e.at != nil)
		if e.at != nil {
			buffer = buffer.Int(int64(e.at.X)).Int(int64(e.at.Y)) // see RoundPoint
		}
		for _, keys := range [][]string{e.keys, e.groupKeys} {
			buffer = buffer.Size(len(keys))
			for _, key := range keys {
				buffer = buffer.Text(key)
			}
		}
	}
	return store.Operation{Key: getPageKey(number), Value: buffer, Archive: true}
}

// visitEntries calls visit with each entry of data that is not restored. The entry is valid only during that call,
// and its strings share the memory of the whole page.
func (p *indexPage) visitEntries(data []byte, visit func(slot int, e *entry)) {
	reader, text, e, at := wire.NewReader(data), string(data), &entry{kind: KindSurvivor}, &Point{}
	readText := func() string {
		value := reader.Bytes()
		end := len(data) - reader.GetRemainingBytes()
		return text[end-len(value) : end]
	}
	readKeys := func(keys []string) []string {
		for range reader.Count(2 * maxIncidentMessages) {
			keys = append(keys, readText())
		}
		return keys
	}
	for slot, isRestored := range p.isRestored {
		e.id, e.state, e.status, e.verdict = readText(), readText(), client.ResponseStatus(readText()), client.Verdict(readText())
		e.address, e.batchID, e.text = readText(), readText(), readText()
		e.author, e.revision, e.cursor, e.changeNumber, e.sizeBytes = reader.Node(), reader.Uint(), reader.Uint(), reader.Uint(), reader.Int()
		e.probability, e.at = math.Float64frombits(reader.Fixed64()), nil
		if reader.Bool() {
			at.X, at.Y, e.at = float64(reader.Int()), float64(reader.Int()), at
		}
		e.keys, e.groupKeys, e.order = readKeys(e.keys[:0]), readKeys(e.groupKeys[:0]), e.getOrder()
		if !isRestored && e.id != "" {
			visit(slot, e)
		}
	}
}

// visitPages reads pages from the disk, and calls visit as indexPage.visitEntries does.
func (l *Log) visitPages(ctx context.Context, pages []*indexPage, visit func(slot int, e *entry)) error {
	for chunk := range slices.Chunk(pages, pageReadCount) {
		contents, err := l.readPages(ctx, chunk)
		if err != nil {
			return fmt.Errorf("read the index of the findings: %w", err)
		}
		for _, page := range chunk {
			page.visitEntries(contents[page.number], visit)
		}
	}
	return nil
}

// readPages returns the contents of pages by their numbers. It derives the unreadable ones from the records, and writes them again.
func (l *Log) readPages(ctx context.Context, pages []*indexPage) (map[int][]byte, error) {
	keys := make([]string, len(pages))
	for index, page := range pages {
		keys[index] = getPageKey(page.number)
	}
	stored, err := l.handheld.ReadRecords(ctx, keys)
	contents, rebuilt := map[int][]byte{}, map[int][]*entry{}
	for index, record := range stored {
		if record.Err == nil {
			contents[pages[index].number] = record.Value
		} else {
			rebuilt[pages[index].number] = slices.Repeat([]*entry{{}}, pageEntryCount)
		}
	}
	if err == nil && len(rebuilt) > 0 {
		err = l.rebuildEntries(ctx, rebuilt)
	}
	if err != nil {
		return nil, err
	}
	for number, entries := range rebuilt {
		write := newPageWrite(number, entries)
		l.handheld.PostRecords([]store.Operation{write})
		contents[number] = write.Value
	}
	return contents, nil
}

// rebuildEntries fills in the entries of the pages with the numbers in entriesByPage.
func (l *Log) rebuildEntries(ctx context.Context, entriesByPage map[int][]*entry) error {
	self, origin := l.handheld.GetContact().ID, l.handheld.GetRoster().Origin
	return l.handheld.VisitRecords(ctx, recordPrefix, func(stored service.Record) error {
		if errors.Is(stored.Err, store.ErrUnreadable) { // it has no key, and ends the scan
			return stored.Err
		}
		id := strings.TrimPrefix(stored.Key, recordPrefix)
		l.mutex.RLock()
		defer l.mutex.RUnlock()
		for _, location := range l.index.evicted.findByKey(id) {
			entries := entriesByPage[location.getPageNumber()]
			if entries == nil {
				continue
			}
			record, err := decodeRecord[Incident](stored)
			if err != nil {
				return err
			}
			rebuilt := &entry{id: id, state: StateActive} // a query that selects a damaged record reports its loss
			if record != nil {
				rebuilt = newEntry(record, self, origin)
			}
			rebuilt.changeNumber, entries[location.getSlot()] = l.index.evicted.pages[location.getPageNumber()].changeNumber, rebuilt
		}
		return nil
	})
}
