package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unique"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// The entries of most findings are on disk. Page n has those whose revision is in [n, n+1) × pageEntryCount, so a change
// moves an entry to the newest page. A page only grows, and its outline says which entries are current. A query that holds
// the outlines of one moment therefore sees each finding exactly once.
const (
	pageEntryCount = 512
	// pageReadCount is the number of pages that one read of the disk returns.
	pageReadCount = 32
)

// pageOutline is the part of a page that stays in memory. It is immutable.
type pageOutline struct {
	number    uint64
	isCurrent [pageEntryCount / 64]uint64 // one bit for each revision
	groups    []entryGroup
}

// groupKey holds the fields by which the usual queries select findings.
type groupKey struct {
	state      string
	status     client.ResponseStatus
	verdict    client.Verdict
	batchID    string
	ownAddress string // of the sender, if that is a person of this handheld
}

// entryGroup summarizes the current entries of a page that have one groupKey.
type entryGroup struct {
	groupKey
	count           int
	likelyCount     int    // the open ones of at least fold.AlarmProbability
	likelyCursor    uint64 // the highest of those
	probability     float64
	highest, latest match
}

func (g *entryGroup) isOpen() bool {
	return g.state == fold.StateActive && g.status != client.ResponseClosed
}

func (g *entryGroup) addEntry(e *entry) {
	if g.count++; g.count == 1 || compareByRank(e.getMatch(), g.highest) < 0 {
		g.highest = e.getMatch()
	}
	if e.revision > g.latest.revision {
		g.latest = e.getMatch()
	}
	if g.probability = max(g.probability, e.probability); e.isOpen() && e.probability >= fold.AlarmProbability {
		g.likelyCount, g.likelyCursor = g.likelyCount+1, max(g.likelyCursor, e.cursor)
	}
}

func (p *pageOutline) hasEntry(revision uint64) bool {
	return revision/pageEntryCount == p.number && p.isCurrent[revision%pageEntryCount/64]&(1<<(revision%64)) != 0
}

func (x *index) listPages() []*pageOutline { return slices.Clone(x.outlines) }

func (x *index) findPage(number uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(x.outlines, number, func(page *pageOutline, number uint64) int { return cmp.Compare(page.number, number) })
}

func (x *index) setPage(page *pageOutline) {
	if position, isFound := x.findPage(page.number); isFound {
		x.outlines[position] = page
	} else {
		x.outlines = slices.Insert(x.outlines, position, page)
	}
}

func getPageKey(prefix string, number uint64) string { return fmt.Sprintf("%s%012d", prefix, number) }

func appendTieBreak(buffer wire.Buffer, tie tieBreak) wire.Buffer {
	return buffer.Uint(uint64(math.Float32bits(tie.confidence))).Int(int64(tie.personCount)).Int(tie.sentMS)
}

func readTieBreak(reader *wire.Reader) tieBreak {
	return tieBreak{math.Float32frombits(uint32(reader.Uint())), int32(reader.Int()), reader.Int()}
}

// These flags announce the optional fields of an entry on a page.
const (
	entryHasPosition = 1 << iota
	entryHasRank
)

func appendEntry(buffer wire.Buffer, e *entry) wire.Buffer {
	buffer = buffer.Uint(e.revision).Text(e.id).Text(e.state).Text(string(e.status)).Text(string(e.verdict)).Text(e.address).Text(e.assigneeAddress).
		Text(e.batchID).Text(e.text).Uint(e.cursor).Fixed64(math.Float64bits(e.probability))
	var flags byte
	var optionalFields wire.Buffer
	if e.at != nil {
		flags, optionalFields = flags|entryHasPosition, optionalFields.Int(int64(e.at.X)).Int(int64(e.at.Y)) // see fold.RoundPoint
	}
	if e.recurrenceRank != 0 {
		flags, optionalFields = flags|entryHasRank, optionalFields.Fixed64(math.Float64bits(e.recurrenceRank))
	}
	buffer = append(appendTieBreak(buffer, e.tieBreak).Byte(flags), optionalFields...).Size(len(e.keys))
	for _, key := range e.keys {
		buffer = buffer.Text(key)
	}
	return buffer
}

// visitEntries calls visit with each current entry of content. The entry is valid only during that call, and its strings
// share the memory of the whole page.
func (p *pageOutline) visitEntries(content []byte, visit func(*entry)) {
	reader, text, e, at := wire.NewReader(content), string(content), &entry{kind: fold.KindSurvivor}, &fold.Point{}
	readText := func() string {
		value := reader.Bytes()
		end := len(content) - reader.GetRemainingBytes()
		return text[end-len(value) : end]
	}
	for reader.More() {
		e.revision, e.id, e.state, e.status, e.verdict = reader.Uint(), readText(), readText(), client.ResponseStatus(readText()), client.Verdict(readText())
		e.address, e.assigneeAddress, e.batchID, e.text = readText(), readText(), readText(), readText()
		e.cursor, e.probability, e.tieBreak, e.at, e.keys = reader.Uint(), math.Float64frombits(reader.Fixed64()), readTieBreak(reader), nil, e.keys[:0]
		flags := reader.Byte()
		if flags&entryHasPosition != 0 {
			at.X, at.Y, e.at = float64(reader.Int()), float64(reader.Int()), at
		}
		if e.recurrenceRank = 0; flags&entryHasRank != 0 {
			e.recurrenceRank = math.Float64frombits(reader.Fixed64())
		}
		for range reader.Count(reader.GetRemainingBytes()) {
			e.keys = append(e.keys, readText())
		}
		if e.order, e.changeNumber = e.getOrder(), e.revision; p.hasEntry(e.revision) {
			visit(e)
		}
	}
}

// compact returns content without the entries that are not current.
func (p *pageOutline) compact(content []byte) (compacted []byte) {
	p.visitEntries(content, func(e *entry) { compacted = appendEntry(compacted, e) })
	return compacted
}

// summarize derives the groups from content.
func (p *pageOutline) summarize(content []byte, self mesh.NodeID) {
	var groups []entryGroup
	positions := map[groupKey]int{}
	p.visitEntries(content, func(e *entry) {
		key := groupKey{e.state, e.status, e.verdict, e.batchID, ""}
		if event.ParseScope(e.address).Handheld == self {
			key.ownAddress = e.address
		}
		position, isKnown := positions[key]
		if !isKnown {
			position, positions[key], groups = len(groups), len(groups), append(groups, entryGroup{groupKey: key})
		}
		groups[position].addEntry(e)
	})
	p.groups = groups
	p.decode(p.encode()) // releases the page's text
}

func (p *pageOutline) encode() (buffer wire.Buffer) {
	for _, word := range p.isCurrent {
		buffer = buffer.Fixed64(word)
	}
	buffer = buffer.Size(len(p.groups))
	for _, g := range p.groups {
		buffer = buffer.Text(g.state).Text(string(g.status)).Text(string(g.verdict)).Text(g.batchID).Text(g.ownAddress).
			Size(g.count).Size(g.likelyCount).Uint(g.likelyCursor).Fixed64(math.Float64bits(g.probability))
		for _, first := range []match{g.highest, g.latest} {
			if g.batchID == "" { // only a batch is listed without reading its page
				first.id = ""
			}
			buffer = appendTieBreak(buffer.Text(first.id).Fixed64(math.Float64bits(first.order)), first.tieBreak).Uint(first.revision)
		}
	}
	return buffer
}

func (p *pageOutline) decode(value []byte) (isValid bool) {
	reader := wire.NewReader(value)
	readName := func() string { return unique.Make(reader.Text()).Value() }
	readMatch := func() match {
		return match{reader.Text(), math.Float64frombits(reader.Fixed64()), readTieBreak(reader), reader.Uint()}
	}
	for index := range p.isCurrent {
		p.isCurrent[index] = reader.Fixed64()
	}
	p.groups = make([]entryGroup, reader.Count(pageEntryCount))
	for index := range p.groups {
		p.groups[index] = entryGroup{
			groupKey{readName(), client.ResponseStatus(readName()), client.Verdict(readName()), readName(), readName()},
			reader.Size(), reader.Size(), reader.Uint(), math.Float64frombits(reader.Fixed64()), readMatch(), readMatch(),
		}
	}
	return reader.Err() == nil
}

func (l *Log) loadOutlines(ctx context.Context) error {
	return l.handheld.VisitRecords(ctx, outlinePrefix, func(stored service.Record) error {
		if err := checkReadable(stored); err != nil {
			return err
		}
		page := &pageOutline{}
		page.number, _ = strconv.ParseUint(strings.TrimPrefix(stored.Key, outlinePrefix), 10, 64) // getPageKey formatted it
		if !page.decode(stored.Value) {
			page = &pageOutline{number: page.number}
			l.requestRebuild()
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.index.setPage(page)
		l.index.changeCount = max(l.index.changeCount, page.number*pageEntryCount)
		for _, group := range page.groups {
			l.index.changeCount = max(l.index.changeCount, group.latest.revision)
		}
		return nil
	})
}

// visitPages reads pages from the disk, and calls visit as pageOutline.visitEntries does.
func (l *Log) visitPages(ctx context.Context, pages []*pageOutline, visit func(*entry)) error {
	for chunk := range slices.Chunk(pages, pageReadCount) {
		contents, err := l.readPages(ctx, chunk)
		if err != nil {
			return err
		}
		for index, page := range chunk {
			if contents[index] == nil {
				return errPageLost
			}
			page.visitEntries(contents[index], visit)
		}
	}
	return nil
}

// errPageLost is returned to a query that has met a lost page. Its outlines are then outdated.
var errPageLost = fmt.Errorf("%w: a page of the index of the findings is lost, and is being derived again", store.ErrUnreadable)

// readPages returns nil in place of a lost page, and requests a rebuild.
func (l *Log) readPages(ctx context.Context, pages []*pageOutline) ([][]byte, error) {
	keys := make([]string, len(pages))
	for index, page := range pages {
		keys[index] = getPageKey(pagePrefix, page.number)
	}
	contents, err := l.readValues(ctx, keys)
	if err != nil {
		return nil, fmt.Errorf("read the index of the findings: %w", err)
	}
	if slices.ContainsFunc(contents, func(content []byte) bool { return content == nil }) {
		l.requestRebuild()
	}
	return contents, nil
}

// retryAfterRebuild lets a short rebuild end, calls query, and calls it again if it has met a lost page. It must not run on the goroutine of Run.
func (l *Log) retryAfterRebuild(ctx context.Context, query func() error) error {
	l.mutex.RLock()
	isRebuilding := l.isRebuilding || l.rebuilder.isRequested.Load()
	l.mutex.RUnlock()
	if isRebuilding {
		_ = l.Refresh(ctx) // its error concerns only the load
	}
	err := query()
	if errors.Is(err, errPageLost) && l.Refresh(ctx) == nil {
		err = query()
	}
	return err
}

// changedPage is a copy of a page that a refold changes.
type changedPage struct {
	outline    *pageOutline
	content    []byte
	isAppended bool
}

// pageSet holds changed pages by their numbers.
type pageSet map[uint64]*changedPage

// readAffectedPages returns the pages of the entries stale, and with addsEntries the newest page if it has room.
func (r *refold) readAffectedPages(stale []*entry, addsEntries bool) (pageSet, error) {
	var numbers []uint64
	if addsEntries {
		numbers = append(numbers, (r.index.changeCount+1)/pageEntryCount)
	}
	for _, previous := range stale {
		if r.index.byID[previous.id] == nil {
			numbers = appendDistinct(numbers, previous.revision/pageEntryCount)
		}
	}
	var outlines []*pageOutline
	for _, number := range numbers {
		if position, isFound := r.index.findPage(number); isFound {
			outlines = append(outlines, r.index.outlines[position])
		}
	}
	contents, err := r.readPages(r.ctx, outlines)
	pages := pageSet{}
	for index, content := range contents {
		pages[outlines[index].number] = &changedPage{outline: new(*outlines[index]), content: slices.Clip(content)}
	}
	return pages, err
}

func (s pageSet) removeEntry(revision uint64) {
	if page := s[revision/pageEntryCount]; page != nil {
		page.outline.isCurrent[revision%pageEntryCount/64] &^= 1 << (revision % 64)
	}
}

func (s pageSet) addEntry(added *entry) {
	number := added.revision / pageEntryCount
	if s[number] == nil {
		s[number] = &changedPage{outline: &pageOutline{number: number}}
	}
	s[number].content, s[number].isAppended = appendEntry(s[number].content, added), true
	s[number].outline.isCurrent[added.revision%pageEntryCount/64] |= 1 << (added.revision % 64)
}

// storePages needs the mutex.
func (l *Log) storePages(pages pageSet) {
	for number, page := range pages {
		if position, isFound := l.index.findPage(number); isFound && !page.isAppended && l.index.outlines[position].isCurrent == page.outline.isCurrent {
			continue
		}
		page.outline.summarize(page.content, l.viewpoint.Self)
		l.index.setPage(page.outline)
		if l.put(getPageKey(outlinePrefix, number), page.outline.encode()); page.isAppended {
			l.put(getPageKey(pagePrefix, number), page.content)
		}
	}
}
