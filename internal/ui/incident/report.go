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
	if report.IsWithdrawn {
		t.withdrawReport(cause, report.JobID)
		return
	}
	cause.SenderPhone = cmp.Or(cause.SenderPhone, report.SubmittedBy)
	seen := Sighting{
		JobID: report.JobID, ImageName: report.ImageName, Batch: report.Batch, DetectionCount: report.DetectionCount, Confidence: report.Confidence,
		Position: report.Position, PositionSource: report.PositionSource, Warnings: report.Warnings, CapturedAt: report.CapturedAt,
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

// addSighting adds seen to the open incident of the same people, or to a new one.
func (t *transaction) addSighting(cause input, seen Sighting) {
	seen.Sender, seen.SentAt, seen.Position = t.getSender(cause), getSentTime(cause), getValidPosition(seen.Position)
	for index := range seen.People {
		seen.People[index].Position = getValidPosition(seen.People[index].Position)
	}
	record := t.findSightedIncident(seen)
	if record == nil {
		record = t.newIncident(KindSurvivor, cause)
	}
	record.Sightings = append(record.Sightings, seen)
	record.summarizeSightings()
	t.saveWithMessage(record, cause)
}

// withdrawReport lets only the handheld that sent a report withdraw it.
func (t *transaction) withdrawReport(cause input, jobID string) {
	key := getJobKey(cause.ID.Sender.ID, jobID)
	record := t.getIncident(key)
	if record == nil {
		t.endIncident(key, StateWithdrawn, cause)
		return
	}
	for index, seen := range record.Sightings {
		if seen.SenderID == cause.ID.Sender.ID && seen.JobID == jobID && !seen.isWithdrawn() {
			record.Sightings[index].WithdrawnAt = cause.ReceivedAt.UTC()
		}
	}
	record.summarizeSightings()
	if len(record.ListValidSightings()) == 0 && record.State == StateActive {
		record.State, record.EndedAt = StateWithdrawn, cause.ReceivedAt.UTC()
	}
	t.saveIncident(record, cause.Cursor)
}

// findSightedIncident returns an open incident that has one of the people of seen, or nil.
func (t *transaction) findSightedIncident(seen Sighting) *Incident {
	for _, detected := range seen.People {
		if detected.Position == nil {
			continue
		}
		point := newGroundPoint(t.roster.Origin, detected.Position)
		center := getMatchCell(point)
		for offset := range 9 {
			for _, candidate := range t.log.index.cells[gridCell{center.column + offset%3 - 1, center.row + offset/3 - 1}] {
				if slices.ContainsFunc(candidate.people, point.canMatch) {
					return t.getIncident(candidate.id)
				}
			}
		}
	}
	return nil
}
