package incident

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/store"
)

// maxPeople bounds the people of one report that the log keeps.
const maxPeople = 200

func (t *transaction) applySurvivorReport(cause input, report client.SurvivorReport) {
	cause.ID, cause.SenderPhone = getOriginalID(cause, report.RepeatOf), cmp.Or(cause.SenderPhone, report.SubmittedBy)
	if report.IsWithdrawn {
		t.withdrawReport(cause, report.JobID)
		return
	}
	if t.hasKey(cause.ID.String()) {
		t.replaceAttachments(cause, report)
		return
	}
	seen := Sighting{
		JobID: report.JobID, ImageName: report.ImageName, Batch: report.Batch, DetectionCount: report.DetectionCount, Confidence: report.Confidence,
		Position: report.Position, PositionSource: report.PositionSource, Warnings: report.Warnings, CapturedAt: report.CapturedAt,
		CameraTime: report.CameraTime, ImageDigest: report.ImageDigest,
		ThumbnailAttachment: report.ThumbnailAttachment, CropsAttachment: report.CropsAttachment, CropCount: report.CropCount,
	}
	if len(report.People) == 0 {
		report.People = []client.Person{{Confidence: report.Confidence, Probability: report.Probability}}
		if report.PositionSource == client.PositionSourceGround {
			report.People[0].Position = report.Position
		}
	}
	if len(report.People[0].Crop) == 0 {
		report.People[0].Crop = report.Thumbnail
	}
	var pictures []store.Operation
	for index, detected := range report.People[:min(len(report.People), maxPeople)] {
		seen.People = append(seen.People, Person{Confidence: detected.Confidence, Probability: detected.Probability, Frame: detected.Frame, Position: detected.Position})
		if len(detected.Crop) > 0 {
			seen.People[index].Picture = fmt.Sprintf("%s-%d", cause.ID, index)
			pictures = append(pictures, store.Operation{Key: picturePrefix + seen.People[index].Picture, Value: detected.Crop, Archive: true})
		}
	}
	if len(pictures) > 0 {
		t.log.handheld.PostRecords(pictures) // apart from the records, so that a nearly full store loses only pictures
	}
	t.addSighting(cause, seen)
}

// replaceAttachments gives a known sighting the pictures of its report's copy. Those of the original were addressed
// to other handhelds, so the drones may have released them.
func (t *transaction) replaceAttachments(cause input, copied client.SurvivorReport) {
	if copied.RepeatOf == "" || copied.CropsAttachment == "" {
		return
	}
	record := t.getIncident(cause.ID.String())
	if record == nil {
		return
	}
	for index := range record.Sightings {
		if seen := &record.Sightings[index]; seen.Address == t.getSender(cause).Address && seen.JobID == copied.JobID && seen.CropsAttachment != copied.CropsAttachment {
			seen.ThumbnailAttachment, seen.CropsAttachment, seen.CropCount = copied.ThumbnailAttachment, copied.CropsAttachment, copied.CropCount
			record.summarizeSightings(cause.ReceivedAt)
			t.saveIncident(record, record.Cursor) // a higher cursor would repeat the alarm
			return
		}
	}
}

// addSighting adds seen to the open incident of the same people, or to a new one.
func (t *transaction) addSighting(cause input, seen Sighting) {
	seen.Sender, seen.SentAt, seen.Position = t.getSender(cause), getSentTime(cause), getValidPosition(seen.Position)
	for index := range seen.People {
		seen.People[index].Position = getValidPosition(seen.People[index].Position)
	}
	seen.CapturedAt = getValidTime(seen.CapturedAt)
	for _, key := range []string{getJobKey(seen.Address, seen.JobID), getJobKey(seen.SenderID.String(), seen.JobID)} {
		if t.hasKey(referencePrefix + key) {
			seen.WithdrawnAt = cause.ReceivedAt.UTC()
		}
	}
	record := t.findSightedIncident(seen, cause.audience)
	if record == nil {
		record = t.newIncident(KindSurvivor, cause)
	}
	record.Sightings = append(record.Sightings, seen)
	record.summarizeSightings(cause.ReceivedAt)
	t.saveWithMessage(record, cause)
}

// listJobKeys returns the keys by which the sender, and the owner of a sending phone's handheld, withdraw the sighting.
func (s Sighting) listJobKeys() []string {
	if s.Handheld == "" {
		return []string{getJobKey(s.SenderID.String(), s.JobID)}
	}
	return []string{getJobKey(s.Address, s.JobID), getJobKey(getAnyPhoneAddress(s.SenderID), s.JobID)}
}

// withdrawReport lets only the person who sent a report, or the owner of that handheld, withdraw it. If the
// report has not arrived, a reference keeps the withdrawal for it.
func (t *transaction) withdrawReport(cause input, jobID string) {
	key := getJobKey(t.getSender(cause).Address, jobID)
	if phoneKey := getJobKey(getAnyPhoneAddress(cause.ID.Sender.ID), jobID); cause.SenderPhone == "" && t.findGroup(key) == nil && t.findGroup(phoneKey) != nil {
		key = phoneKey
	}
	records := t.getIncidents(t.findGroup(key))
	if len(records) == 0 && !t.hasKey(referencePrefix+key) {
		reference := t.getReference(key)
		reference.State, reference.EndedAt = StateWithdrawn, cause.ReceivedAt.UTC()
		t.saveIncident(reference, cause.Cursor)
	}
	for _, record := range records {
		validCount := len(record.ListValidSightings())
		for index, seen := range record.Sightings {
			if slices.Contains(seen.listJobKeys(), key) && !seen.isWithdrawn() {
				record.Sightings[index].WithdrawnAt = cause.ReceivedAt.UTC()
			}
		}
		if len(record.ListValidSightings()) < validCount {
			record.summarizeSightings(cause.ReceivedAt)
			t.saveIncident(record, cause.Cursor)
		}
	}
}

// findSightedIncident returns an open incident with audience that has one of the people of seen, or nil.
func (t *transaction) findSightedIncident(seen Sighting, audience Audience) *Incident {
	if seen.isWithdrawn() {
		return nil
	}
	for _, detected := range seen.People {
		if detected.Position == nil {
			continue
		}
		point := newGroundPoint(t.roster.Origin, detected.Position)
		center := getMatchCell(point)
		for offset := range 9 {
			cell := gridCell{center.column + offset%3 - 1, center.row + offset/3 - 1}
			t.restoreEntries(t.log.index.evicted.findByPerson(cell, point))
			for _, candidate := range slices.Clone(t.log.index.cells[cell]) {
				if !slices.ContainsFunc(candidate.people, point.canMatch) {
					continue
				}
				if record := t.getIncident(candidate.id); record != nil && record.hasAudience(audience) {
					return record
				}
			}
		}
	}
	return nil
}
