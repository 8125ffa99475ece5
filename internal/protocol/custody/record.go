package custody

import (
	"errors"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// A copy is stored as the whole pieces of its body, which are written while it arrives, and then one record.
// The store syncs writes in order, so a synced record implies its pieces. Pieces without a record are garbage.
const (
	// keyPrefix precedes the item ID. The value is recordTag, a recordHead, the envelope and the rest of the body.
	keyPrefix = "custody/"
	// recordTag distinguishes this layout from that of the formats 1 to 4, which starts with 0 or a number above mesh.MaxDroneID.
	recordTag = 1
	// piecePrefix precedes the index of the piece and the item ID.
	piecePrefix = "custody-piece/"
	pieceBytes  = 32 << 10
)

// storedPieces tracks the pieces of a copy.
type storedPieces struct {
	count int // that the store may have, of any revision
	// streamedCount pieces of the current revision were written ahead of the record.
	streamedCount int
	// hasRecord ends the streaming: the pieces of a record are only replaced together with it.
	hasRecord bool
}

// recordHead is what a record has before the envelope. A later assignment is not written: after a restart, the
// recorded holders are only the first to be asked.
type recordHead struct {
	pieceCount   int
	predecessors []string
	assignment   assignment
	isWaiting    bool
}

// readRecordHead reads the head of a record of any format on the drone self.
func readRecordHead(reader *wire.Reader, self mesh.NodeID) (head recordHead) {
	first := reader.Uint()
	if first <= recordTag {
		head.pieceCount, head.predecessors = reader.Size(), readPredecessors(reader)
	}
	switch first {
	case recordTag:
		head.assignment, head.isWaiting = readAssignment(reader), reader.Bool()
		return head
	case 0:
		first = reader.Uint()
	}
	// The formats 1 to 4 have a number whose quotient is the generation and whose remainder is the primary, and then the other drone.
	const divisor = uint64(mesh.MaxDroneID) + 1
	head.assignment = assignment{generation: first / divisor, primary: reader.Node(), partner: self}
	if mesh.NodeID(first%divisor) == self {
		head.assignment.primary, head.assignment.partner = self, head.assignment.primary
	}
	return head
}

func formatPieceKey(id string, index int) string {
	return string(wire.Buffer(piecePrefix).Size(index)) + id
}

func newPieceWrite(id string, body []byte, index int) store.Operation {
	return store.Operation{Key: formatPieceKey(id, index), Value: body[index*pieceBytes:][:pieceBytes]}
}

// streamPieces writes what has arrived of a job's input. The pieces share the syncs of other writes, so the
// sync that a result waits for has few bytes left. A refused piece ends the copy before its record is reported.
func (s *copyStore) streamPieces(c *Copy) {
	pieces, revision := &c.pieces, c.Revision
	if c.IsComplete() || c.Protocol != mesh.ProtocolJob || pieces.hasRecord {
		return
	}
	for body, finalBytes := c.GetPrefix(); pieces.streamedCount < finalBytes/pieceBytes; pieces.streamedCount++ {
		operation := newPieceWrite(c.ID, body, pieces.streamedCount)
		operation.IsLazy, operation.UseReserve = true, c.mayBeAcknowledged
		s.config.Store.Write(func(err error) {
			if err != nil {
				s.handleWrite(c, revision, err)
			}
		}, operation)
	}
	pieces.count = max(pieces.count, pieces.streamedCount)
}

// appendWrites appends the operations that store the current revision of c; the last one writes the record.
func (c *Copy) appendWrites(operations []store.Operation) []store.Operation {
	pieceCount := len(c.Body) / pieceBytes
	for index := c.pieces.streamedCount; index < pieceCount; index++ {
		operations = append(operations, newPieceWrite(c.ID, c.Body, index))
	}
	operations = c.appendPieceDeletions(operations, pieceCount)
	c.pieces.count, c.pieces.streamedCount, c.pieces.hasRecord = max(c.pieces.count, pieceCount), 0, true

	rest := c.Body[pieceCount*pieceBytes:]
	record := make(wire.Buffer, 0, 48+len(c.ID)+len(c.Header)+len(rest))
	stored := c.assignment
	if c.IsPrimary() {
		stored.partner = c.partnerID // a restart needs a drone to ask
	}
	record = stored.appendTo(c.appendPredecessors(record.Uint(recordTag).Size(pieceCount))).Bool(c.isWaiting)
	record = append(c.appendEnvelope(record), rest...)
	return append(operations, store.Operation{Key: keyPrefix + c.ID, Value: record})
}

func (c *Copy) appendPieceDeletions(operations []store.Operation, firstIndex int) []store.Operation {
	for index := firstIndex; index < c.pieces.count; index++ {
		operations = append(operations, store.Operation{Key: formatPieceKey(c.ID, index), Delete: true})
	}
	return operations
}

// recoverCopies loads the store once. Recovered copies are unconfirmed until another holder answers, which
// also sends a lost copy again.
func (s *copyStore) recoverCopies() {
	if s.isRecovered {
		return
	}
	s.isRecovered, s.writeAt = true, s.getNow()
	unusedPieces := map[string][]byte{}
	for piece, err := range s.config.Store.Read(store.KeyRange{Prefix: piecePrefix, IsResidentOnly: true}) {
		if err != nil {
			piece.Value = nil
		}
		unusedPieces[piece.Key] = piece.Value
	}
	var lostRecords []store.Operation
	for record, err := range s.config.Store.Read(store.KeyRange{Prefix: keyPrefix, IsResidentOnly: true}) {
		if err == nil {
			err = s.recoverCopy(record.Value, unusedPieces)
		}
		if errors.Is(err, store.ErrCorrupt) {
			s.countEvent("custody_lost_copies")
			lostRecords = append(lostRecords, store.Operation{Key: record.Key, Delete: true})
		} else if err != nil {
			s.config.Environment.Logger.Error("custody record is unreadable and stays on disk", "key", record.Key, "error", err)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(unusedPieces)) {
		s.config.Store.Write(nil, store.Operation{Key: key, Delete: true})
	}
	s.hasStartedEmpty = s.copies.Len() == 0
	s.findOrphans(lostRecords)
	s.linkRecovered()
	for _, c := range s.copies.All() {
		s.announceCopy(c)
	}
}

// recoverCopy registers the copy of record, and removes its pieces from unusedPieces.
func (s *copyStore) recoverCopy(record []byte, unusedPieces map[string][]byte) error {
	reader := wire.NewReader(record)
	head, item := readRecordHead(reader, s.config.Environment.Self.ID), readEnvelope(reader)
	pieceCount := head.pieceCount
	var parts [][]byte
	for index := range pieceCount {
		parts = append(parts, unusedPieces[formatPieceKey(item.ID, index)])
		if len(parts[index]) != pieceBytes {
			return store.ErrCorrupt
		}
	}
	for index := range pieceCount {
		delete(unusedPieces, formatPieceKey(item.ID, index))
	}
	item.Body, item.Predecessors = reader.Rest(), head.predecessors
	if pieceCount > 0 {
		item.Body = slices.Concat(append(parts, item.Body)...)
	}
	if reader.Err() != nil || !s.hasOwner(item.Protocol) {
		return errors.New("the envelope is malformed or its protocol has no owner")
	}
	c := s.createCopy(item, len(item.Body))
	c.bodyState, c.isOnDisk, c.mayBeAcknowledged, c.isRecovered = bodySynced, true, true, true
	c.pieces = storedPieces{count: pieceCount, hasRecord: true}
	c.isWaiting, c.mayHaveOtherSet, c.isDormant = head.isWaiting, true, head.assignment.distant == c.self
	c.mayHaveWaited = !s.config.Tuning.DisableDistantHolder
	s.setAssignment(c, head.assignment)
	s.recordSync(c)
	return nil
}
