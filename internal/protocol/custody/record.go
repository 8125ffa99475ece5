package custody

import (
	"errors"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// A copy is stored as the whole pieces of its body, which are written while it arrives, and then one record.
// The store syncs writes in order, so a synced record implies its pieces. Pieces without a record are garbage.
const (
	// keyPrefix precedes the item ID. The value is the pairing, the partner, the envelope and the rest of the
	// body. If there are pieces or predecessors, it starts with a zero, which no pairing is, the count of the
	// pieces and the IDs of the predecessors.
	// A later pairing is not written: after a restart the recorded partner is only the first to be asked.
	keyPrefix = "custody/"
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
	if pieceCount > 0 || len(c.predecessors) > 0 {
		record = c.appendPredecessors(record.Uint(0).Size(pieceCount))
	}
	record = append(c.appendEnvelope(record.Uint(uint64(c.pairing)).Node(c.partner.ID)), rest...)
	return append(operations, store.Operation{Key: keyPrefix + c.ID, Value: record})
}

func (c *Copy) appendPieceDeletions(operations []store.Operation, firstIndex int) []store.Operation {
	for index := firstIndex; index < c.pieces.count; index++ {
		operations = append(operations, store.Operation{Key: formatPieceKey(c.ID, index), Delete: true})
	}
	return operations
}

// recoverCopies loads the store once. Recovered copies are unconfirmed until their partner answers, which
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
	s.findOrphans(lostRecords)
	s.linkRecovered()
	for _, c := range s.copies.All() {
		s.owners[c.Protocol].HandleCopy(c)
	}
}

// recoverCopy registers the copy of record, and removes its pieces from unusedPieces.
func (s *copyStore) recoverCopy(record []byte, unusedPieces map[string][]byte) error {
	reader, pieceCount := wire.NewReader(record), 0
	storedPairing := pairing(reader.Uint())
	var predecessors []string
	if storedPairing == 0 {
		pieceCount, predecessors, storedPairing = reader.Size(), readPredecessors(reader), pairing(reader.Uint())
	}
	partnerID, item := reader.Node(), readEnvelope(reader)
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
	item.Body, item.Predecessors = reader.Rest(), predecessors
	if pieceCount > 0 {
		item.Body = slices.Concat(append(parts, item.Body)...)
	}
	if reader.Err() != nil || s.owners[item.Protocol] == nil {
		return errors.New("the envelope is malformed or its protocol has no owner")
	}
	c := s.createCopy(item, len(item.Body))
	c.bodyState, c.isOnDisk, c.mayBeAcknowledged, c.isRecovered = bodySynced, true, true, true
	c.pieces = storedPieces{count: pieceCount, hasRecord: true}
	s.setPartner(c, partnerID, storedPairing)
	c.pairingIndex, c.isFirstAttempt, c.mayHaveOtherPair = 0, true, true
	s.config.Environment.Record(audit.Event{Kind: audit.Synced, Item: c.ID})
	return nil
}
