package incident

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// contentTypeCoverageSnapshot is a JSON array of coverageMessage in the answer to a catch-up request.
	contentTypeCoverageSnapshot = client.ContentTypeInternalPrefix + "coverage+gzip"
	// coverageChunkScanCount is the number of scans from which an answer sends the collected messages.
	coverageChunkScanCount = 400
	// maxCoverageRetryDelay is the longest of the doubling delays after which an answer reads its footprints again.
	maxCoverageRetryDelay = time.Minute
)

// coverageMessage is a client.Coverage with the ID of the message that carried it.
type coverageMessage struct {
	MessageID string `json:"message_id"`
	client.Coverage
}

// splitCoverage halves messages. A single one fits a snapshot, since it has fitted a message without compression.
func splitCoverage(messages []coverageMessage) (first, second []coverageMessage) {
	if len(messages) == 1 {
		return nil, nil
	}
	return messages[:len(messages)/2], messages[len(messages)/2:]
}

// sendCoverage completes answer with the searched ground. A command post sends all that it has, and another
// handheld what its outbox has. It skips the messages of sentIDs and adds those that it sends, also before a read error.
func (l *Log) sendCoverage(ctx context.Context, answer catchUpAnswer, sentIDs map[string]bool) error {
	var chunk []coverageMessage
	scanCount := 0
	sendChunk := func() error {
		messages := chunk
		chunk, scanCount = nil, 0
		bodies, err := encodeCompressed(messages, splitCoverage)
		if err == nil {
			err = l.sendBodies(ctx, answer.post, contentTypeCoverageSnapshot, bodies)
		}
		for _, sent := range messages {
			sentIDs[sent.MessageID] = err == nil
		}
		return err
	}
	addMessage := func(id message.ID, coverage client.Coverage) error {
		if !sentIDs[id.String()] && (answer.revokedIDs == nil || slices.Contains(answer.revokedIDs, id.Sender.ID)) {
			chunk, scanCount = append(chunk, coverageMessage{id.String(), coverage}), scanCount+len(coverage.Scans)
		}
		if scanCount < coverageChunkScanCount {
			return nil
		}
		return sendChunk()
	}
	var err error
	if answer.self.IsCommandPost {
		err = l.visitStoredCoverage(ctx, addMessage)
	} else if answer.revokedIDs == nil {
		err = l.visitSentCoverage(ctx, addMessage)
	}
	return errors.Join(err, sendChunk())
}

func (l *Log) visitStoredCoverage(ctx context.Context, visit func(message.ID, client.Coverage) error) error {
	return l.handheld.VisitRecords(ctx, coveragePrefix, func(record service.Record) error {
		stored, err := decodeRecord[storedCoverage](record)
		if stored == nil {
			return err
		}
		id, _ := message.ParseID(strings.TrimPrefix(record.Key, coveragePrefix)) // addCoverage formatted it
		return visit(id, stored.Coverage)
	})
}

func (l *Log) visitSentCoverage(ctx context.Context, visit func(message.ID, client.Coverage) error) error {
	for beforeID := ""; ; {
		page, hasMore, err := l.handheld.ListAllMessages(ctx, beforeID, readChunkLength)
		if err != nil {
			return fmt.Errorf("read the outbox: %w", err)
		}
		for _, sent := range page {
			var coverage client.Coverage
			if err == nil && sent.ContentType == client.ContentTypeCoverage && json.Unmarshal(sent.Body, &coverage) == nil {
				err = visit(sent.ID, coverage)
			}
		}
		if err != nil || !hasMore {
			return err
		}
		beforeID = getLast(page).ID.String()
	}
}

// applyCoverageSnapshot accepts a handheld's own scans, and any of a command post.
func (t *transaction) applyCoverageSnapshot(cause input) error {
	if !t.self.IsCommandPost || cause.ID.Sender.ID == t.self.ID {
		return nil
	}
	messages, err := decodeCompressed[coverageMessage](cause.Body)
	if err != nil {
		return err
	}
	t.addCoverage(slices.DeleteFunc(messages, func(copied coverageMessage) bool {
		id, err := message.ParseID(copied.MessageID)
		return err != nil || id.Sender.ID != cause.ID.Sender.ID && !t.isFromCommandPost(cause)
	}))
	return nil
}
