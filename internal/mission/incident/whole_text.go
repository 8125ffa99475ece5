package incident

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// maxTextPartRunes keeps a part and its title within message.MaxBodyBytes.
const maxTextPartRunes = 10_000

// hasTruncatedSubject reports whether getAssigneeSubject omits the middle of the text.
func (i *Incident) hasTruncatedSubject() bool {
	return i.hasPrivateText() && len(i.getAssigneeText()) > maxAssigneeTextBytes
}

// scheduleWholeText takes each response that has been applied to record. The whole text follows this post's
// update with a truncated subject, so that it does not delay that update.
func (t *transaction) scheduleWholeText(record *Incident, response client.Response, cause input) {
	if cause.ID.Sender.ID == t.self.ID && response.IsUpdate && record.Kind != KindReference && len(response.Subject) > maxAssigneeTextBytes {
		t.log.updateSummary(func(s *summary) { s.DueTextIDs = getUnion(s.DueTextIDs, []string{record.ID}) })
	}
}

// sendWholeTexts sends the texts of summary.DueTextIDs to their assignees as chat, once for each part and list of recipients.
func (l *Log) sendWholeTexts(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	for _, id := range l.summary.DueTextIDs {
		record := t.getIncident(id)
		if record == nil || !record.IsOpen() || record.Assignee == "" || !record.hasTruncatedSubject() ||
			strings.HasPrefix(record.AssigneeAddress, client.AddressTeamPrefix) && (!t.isResponsible(record) || t.needsLaterRoster(record)) {
			continue
		}
		parts := slices.Collect(slices.Chunk([]rune(record.getAssigneeText()), maxTextPartRunes))
		for index, part := range parts {
			request := addressAssignee(t.roster, t.self.ID, record.AssigneeAddress)
			request.ContentType = client.ContentTypeChat
			request.Body = []byte(record.prependTitle(fmt.Sprintf("whole text, part %d of %d\n%s", index+1, len(parts), string(part))))
			name := fmt.Sprintf("text/%.16x", sha256.Sum256(fmt.Appendln(nil, record.ID, record.AssigneeAddress, string(request.Body))))
			if sendErr := t.sendAutomatic(request, name); sendErr != nil && !errors.Is(sendErr, message.ErrRevoked) {
				err = fmt.Errorf("send the whole text of incident %s to the assignee %s: %w", record.ID, record.Assignee, sendErr)
				break
			}
		}
	}
	if err = errors.Join(err, t.err); err == nil && l.summary.DueTextIDs != nil {
		l.updateSummary(func(s *summary) { s.DueTextIDs = nil })
		l.requestSummaryWrite()
	}
	return err
}
