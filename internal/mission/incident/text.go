package incident

import (
	"crypto/sha256"
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// urgentPhotoText is the text of every urgent photo's incident, so it identifies no photo.
const urgentPhotoText = "Urgent photo in the chat"

// TextCopy is a resent urgent text that went to no command post. No response names it, so its sender passes on the
// original's ID and actions.
type TextCopy struct {
	MessageID string      `json:"message_id"`
	Recipient mesh.NodeID `json:"recipient"`
}

// getTextKey returns the group of the open urgent messages of address that have text, and no copy.
func getTextKey(address, text string, isImported bool) string {
	return fmt.Sprintf("text/%s/%.16x/%t", address, sha256.Sum256([]byte(text)), isImported)
}

func (t *transaction) applyUrgentText(cause input) error {
	if _, err := message.ParseID(cause.originalID); err != nil || !cause.audience.IsPrivate || cause.audience.Addressees != nil {
		t.addUrgentText(cause, false)
	} else if original := t.getIncident(cause.originalID); original != nil {
		for _, recipient := range cause.recipients {
			original.Copies = getUnion(original.Copies, []TextCopy{{cause.ID.String(), recipient}})
			t.scheduleRecord(original, recipient)
		}
		t.indexIncident(original, true)
	}
	return nil
}

func (t *transaction) applyUrgentPhoto(cause input) error {
	cause.Body = []byte(urgentPhotoText)
	return t.applyUrgentText(cause)
}

// selectCopyStatus returns the status for the recipient of one of Copies, or a former team mate. It has no answers, which are for the sender's team.
func (i *Incident) selectCopyStatus() *Incident {
	status := i.selectStatus()
	status.Copies = i.Copies
	for index := range status.Actions {
		status.Actions[index].Text = ""
	}
	return status
}

// linkTextCopies adds the ID of original to the incident of the first of copies that this handheld has.
func (t *transaction) linkTextCopies(original input, copies []TextCopy) {
	for _, copied := range copies {
		if record := t.getIncident(copied.MessageID); record != nil && record.Kind == KindMessage && record.SenderID == original.ID.Sender.ID {
			t.saveWithMessage(record, original)
			return
		}
	}
}

// addUrgentText takes a text from the inbox or the outbox or, if isImported is set, from a snapshot.
func (t *transaction) addUrgentText(cause input, isImported bool) {
	if cause.ID.Sender.ID == t.self.ID && t.isFromCommandPost(cause) {
		return
	}
	record := t.findResentText(cause, isImported)
	switch {
	case record == nil:
		record = t.newIncident(KindMessage, cause)
		record.Text, record.Channel, record.IsImported = string(cause.Body), cause.Channel, isImported
	case isImported:
		record.MessageIDs = append([]string{cause.ID.String()}, record.MessageIDs...)
	}
	t.locateSender(record)
	t.saveWithMessage(record, cause)
}

// findResentText returns the open incident that has the original or the resent copy of cause, or nil. A text
// cannot name its original, so a recipient pairs one from a snapshot with an equal later one from the inbox. That
// may be a new message instead, and therefore needs a new acknowledgement. A text that was ever closed is not paired.
func (t *transaction) findResentText(cause input, isImported bool) *Incident {
	if original := t.getIncident(cause.originalID); original != nil && original.IsOpen() {
		return original
	}
	if len(cause.groupIDs) == 1 || string(cause.Body) == urgentPhotoText {
		return nil
	}
	for _, record := range t.getIncidents(t.log.index.groups[getTextKey(t.getSender(cause).Address, string(cause.Body), !isImported)]) {
		known, _ := message.ParseID(record.ID) // newIncident formatted it
		if !record.hasClosure() && record.hasAudience(cause.audience) && isImported == (cause.ID.Sequence < known.Sequence) {
			return record
		}
	}
	return nil
}
