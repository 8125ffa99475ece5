package incident

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// catchUpAnswer selects what this handheld sends for one catch-up request.
type catchUpAnswer struct {
	roster        *roster.Roster
	self          roster.Contact
	post          mesh.NodeID
	revokedIDs    []mesh.NodeID // nil unless the request asks only for the incidents of these handhelds
	includesEnded bool          // the request has endedRequestWord
	isSelected    bool          // this handheld is one of sharedAnswerCount
}

// parseCatchUpRequest takes one of summary.CatchUpIDs.
func (l *Log) parseCatchUpRequest(request string) catchUpAnswer {
	words := strings.Split(request, " ")
	requestID, _ := message.ParseID(words[0]) // applyCatchUpRequest formatted it
	a := catchUpAnswer{roster: l.handheld.GetRoster(), self: l.handheld.GetContact(), post: requestID.Sender.ID, includesEnded: slices.Contains(words, endedRequestWord)}
	for _, word := range words[1:] {
		if id, err := mesh.ParseNodeID(word); err == nil {
			a.revokedIDs = append(a.revokedIDs, id)
		}
	}
	digest := fnv.New32a()
	digest.Write(fmt.Append(nil, words[0], a.self.ID))
	rank := 1 // the smallest roster that has had this handheld
	for _, contact := range a.roster.Contacts {
		if contact.ID < a.self.ID {
			rank++
		}
	}
	sample := int(digest.Sum32() >> 1)
	a.isSelected = sample%max(1, len(a.roster.Contacts)) < sharedAnswerCount || sample%rank < earlyAnswerCount
	return a
}

// isAbsent reports whether author cannot answer the request itself.
func (a catchUpAnswer) isAbsent(author mesh.NodeID) bool {
	return author == a.post || a.roster.GetContact(author).IsRevoked || slices.Contains(a.revokedIDs, author)
}

// answerForm is the form in which an answer has a record.
type answerForm int

const (
	formOmitted answerForm = iota
	formWhole              // in a contentTypeSnapshot
	formEnded              // in a contentTypeEndedSnapshot
	formStatus             // see Incident.selectStatus
)

// selectForm decides by the index alone, and may be restricted by restrictForm. Several handhelds answer for an absent
// author, and one may lack the incident's end. The post therefore gets that end in a form that may arrive first.
func (a catchUpAnswer) selectForm(e *entry) answerForm {
	isAuthorAbsent, isPost := a.revokedIDs != nil || a.isAbsent(e.author), a.self.IsCommandPost
	isAuthoritative := isPost || e.isOwn
	switch {
	case a.revokedIDs != nil && !e.hasAuthor(a.revokedIDs):
	case e.hasCancellations():
		if isAuthoritative {
			return formWhole
		}
	case e.deletedBy != 0 && (a.isAbsent(e.deletedBy) || (isPost || e.deletedBy == a.self.ID) && (isAuthorAbsent || e.deletedBy != e.author || e.isDeletionPrivate)),
		e.kind == KindMarker && !e.isOpen() && e.deletedBy == 0 && isPost, // format 3 did not record who deleted it
		e.kind != KindReference && (e.isOpen() && (isAuthoritative || isAuthorAbsent) || e.isEndUnannounced && isAuthoritative):
		return formWhole
	case e.kind != KindMarker && isAuthorAbsent && (a.includesEnded && (isAuthoritative || e.isOpen()) || isPost && !e.isOpen()):
		return formStatus
	case e.kind != KindReference && isAuthoritative && a.includesEnded:
		return formEnded
	}
	return formOmitted
}

// restrictForm removes what the post may not read, and what enough other handhelds send.
func (a catchUpAnswer) restrictForm(record *Incident, form answerForm) answerForm {
	isAllHands := (record.IsAllHands || record.Channel == message.AllHands) && !record.IsDeletionDirected
	isForeign := record.SenderID != a.self.ID && record.DeletedBy != a.self.ID && !a.self.IsCommandPost
	// A recipient cannot tell whether another text also went to the command posts.
	isUnreadable := isForeign && record.Kind == KindMessage && !isAllHands || record.Kind != KindReference && !record.admitsPost(a.roster, a.post)
	switch deletion := (Audience{IsPrivate: record.IsDeletionPrivate, Addressees: record.DeletionAddressees}); {
	case isForeign && isAllHands && !a.isSelected && (record.Kind == KindMarker || record.Kind == KindMessage || form == formStatus), !deletion.admitsPost(a.roster, a.post):
		return formOmitted
	case !isUnreadable:
		return form
	case len(record.Actions) > 0 && (form == formStatus || a.includesEnded): // every command post gets the responses
		return formStatus
	}
	return formOmitted
}

// selectStatus returns a KindReference with the incident's actions and withdrawals, and nothing of its content. The
// recipient keeps them for the messages that have not arrived.
func (i *Incident) selectStatus() *Incident {
	status := &Incident{Kind: KindReference, State: StateActive, Sender: i.Sender, MessageIDs: i.MessageIDs, Actions: slices.Clone(i.Actions)}
	for index := range status.Actions {
		status.Actions[index].Briefing = nil // its subject may quote a private text
	}
	if slices.ContainsFunc(i.Sightings, Sighting.isWithdrawn) {
		for _, seen := range i.Sightings {
			status.Sightings = append(status.Sightings, Sighting{Sender: seen.Sender, JobID: seen.JobID, WithdrawnAt: seen.WithdrawnAt})
		}
	}
	return status
}

// answerCatchUp takes one of summary.CatchUpIDs, and sends what progress does not list as sent.
func (l *Log) answerCatchUp(ctx context.Context, request string, progress *answerProgress) error {
	answer := l.parseCatchUpRequest(request)
	if answer.roster.GetContact(answer.post).IsRevoked {
		return message.ErrRecipientRevoked
	}
	if !progress.hasSentIncidents {
		if err := l.sendIncidents(ctx, answer, progress.sentIncidentIDs); err != nil {
			return err
		}
		progress.hasSentIncidents, progress.sentIncidentIDs = true, nil
	}
	err := l.sendCoverage(ctx, answer, progress.sentCoverageIDs)
	if errors.Is(err, store.ErrUnreadable) && progress.coverageRetryDelay == 0 {
		l.logger.Error("the answer to a catch-up request lacks unreadable footprints; retrying", "post", answer.post.String(), "error", err)
	}
	return err
}

// sendIncidents sends the cancellations first, so that a restored post does not take a person's next mayday for a part of a cancelled one.
// It skips sentIDs, and adds to them.
func (l *Log) sendIncidents(ctx context.Context, answer catchUpAnswer, sentIDs map[string]bool) error {
	forms := map[string]answerForm{}
	var matches []match
	addEntry := func(e *entry) {
		if form := answer.selectForm(e); (form != formOmitted || e.hasEdits) && !sentIDs[e.id] {
			added := e.getMatch().cloneID()
			added.order = float64(slices.Index([]bool{e.hasCancellations(), e.kind == KindMayday, e.isOpen(), true}, true))
			matches, forms[added.id] = append(matches, added), form
		}
	}
	if err := l.visitPages(ctx, l.visitResidentEntries(nil, addEntry), func(_ int, e *entry) { addEntry(e) }); err != nil {
		return err
	}
	slices.SortFunc(matches, func(a, b match) int { return compareByRank(b, a) })
	for chunk := range slices.Chunk(matches, readChunkLength) {
		records, err := l.readMatches(ctx, chunk)
		if err == nil {
			err = l.sendAnswer(ctx, answer, forms, records)
		}
		if err != nil {
			return err
		}
		for _, sent := range chunk {
			sentIDs[sent.id] = true
		}
	}
	return nil
}

// sendAnswer sends the ended ones of records first, so that a restored post adds no open message to them.
func (l *Log) sendAnswer(ctx context.Context, answer catchUpAnswer, forms map[string]answerForm, records []*Incident) error {
	byForm := map[answerForm][]*Incident{}
	for _, record := range records {
		if record.Kind == KindMarker {
			for _, edit := range record.selectEdits(answer.roster, answer.post) { // each may have another author
				form := answer.restrictForm(edit, answer.selectForm(newEntry(edit, answer.self.ID, answer.roster.Origin)))
				byForm[form] = append(byForm[form], edit)
			}
			continue
		}
		form := answer.restrictForm(record, forms[record.ID])
		if form == formStatus {
			record = record.selectStatus()
		}
		if form != formStatus || len(record.Actions)+len(record.Sightings) > 0 {
			byForm[form] = append(byForm[form], record)
		}
	}
	if err := l.sendSnapshot(ctx, answer.post, contentTypeEndedSnapshot, byForm[formEnded]); err != nil {
		return err
	}
	return l.sendSnapshot(ctx, answer.post, contentTypeSnapshot, append(byForm[formStatus], byForm[formWhole]...))
}
