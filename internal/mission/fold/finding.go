package fold

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// maxPeople bounds the people of one sighting. It admits all that a scan can list.
const maxPeople = executor.MaxDetectionCount

// member is a sighting with all that decides its finding.
type member struct {
	root       *event.Record
	sighting   Sighting
	points     []GroundPoint
	winner     *event.Record // nil if no action names it
	withdrawal *event.Record // nil if it is valid
	audience   string
	// linkID is the action that has taken it as a part of one finding, or zero.
	linkID          message.ID
	assigneeAddress string
	// isExtended is set if only an extension applies winner to it.
	isExtended bool
	// isEnded is set if a command post has told its assignee that the finding is withdrawn.
	isEnded bool
}

// group is a finding under construction.
type group struct {
	members         []*member
	people          []anchor
	assigneeAddress string
}

// anchor is the first detection of a person. Later ones are compared with it alone, so a chain of matches cannot drift.
type anchor struct {
	GroundPoint
	source *member
}

// ListPictures returns the crops that came within a report, by the index of their person. Later releases send
// attachments instead. For an urgent photo it returns that.
func ListPictures(root *event.Record) (pictures [][]byte) {
	if isPhoto(root) {
		return [][]byte{root.GetShownBody()}
	}
	for _, detected := range listDetections(decodeBody[client.SurvivorReport](root)) {
		pictures = append(pictures, detected.Crop)
	}
	return pictures
}

func listDetections(report client.SurvivorReport) []client.Person {
	if len(report.People) == 0 {
		report.People = []client.Person{{Confidence: report.Confidence, Probability: report.Probability}}
		if report.PositionSource == client.PositionSourceGround {
			report.People[0].Position = report.Position
		}
	}
	if len(report.People[0].Crop) == 0 {
		report.People[0].Crop = report.Thumbnail
	}
	return report.People[:min(len(report.People), maxPeople)]
}

func (f *folder) newSighting(root *event.Record) Sighting {
	report := decodeBody[client.SurvivorReport](root)
	seen := Sighting{
		Sender: NewSender(f.Roster, &root.Event), JobID: report.JobID, Kind: report.Kind, ImageName: report.ImageName, Batch: report.Batch, DetectionCount: report.DetectionCount,
		Confidence: report.Confidence, Position: getValidPosition(report.Position), PositionSource: report.PositionSource, Warnings: report.Warnings,
		CapturedAt: GetValidTime(report.CapturedAt), CameraTime: report.CameraTime, ImageDigest: report.ImageDigest, SentAt: GetValidTime(root.SentAt),
		ThumbnailAttachment: report.ThumbnailAttachment, CropsAttachment: report.CropsAttachment, CropCount: report.CropCount,
	}
	for index, detected := range listDetections(report) {
		seen.People = append(seen.People, Person{
			Confidence: detected.Confidence, Probability: detected.Probability, Frame: detected.Frame,
			Position: getValidPosition(detected.Position), Camera: getValidPosition(detected.Camera),
		})
		if len(detected.Crop) > 0 {
			seen.People[index].Picture = fmt.Sprintf("%s-%d", root.ID, index)
		}
	}
	for _, copied := range f.copies[root.ID] { // the drones may have released the pictures of the original
		if report := decodeBody[client.SurvivorReport](copied); report.CropsAttachment != "" {
			seen.ThumbnailAttachment, seen.CropsAttachment, seen.CropCount = report.ThumbnailAttachment, report.CropsAttachment, report.CropCount
		}
	}
	return seen
}

// findWithdrawal returns the first one of the sighting root, or nil. The owner of a handheld may withdraw the reports of its phones.
func (f *folder) findWithdrawal(root *event.Record) *event.Record {
	for _, candidate := range f.byTopic[root.GetTopic()] {
		if candidate.Kind == event.KindWithdrawal && (candidate.Phone == "" || candidate.Phone == root.Phone) {
			return candidate
		}
	}
	return nil
}

func (f *folder) newMember(root *event.Record) *member {
	m := &member{root: root, sighting: f.newSighting(root), winner: f.getWinner(root.ID)}
	unassigned := folder{Viewpoint: f.Viewpoint}
	m.audience = fmt.Sprintf("%q %q", getAudienceKey(root), unassigned.listReaders(root))
	for _, detected := range m.sighting.People {
		if detected.Position != nil {
			m.points = append(m.points, NewGroundPoint(f.Roster.Origin, detected.Position))
		}
	}
	if m.withdrawal = f.findWithdrawal(root); m.withdrawal != nil {
		m.sighting.WithdrawnAt = cmp.Or(m.withdrawal.ReceivedAt, time.Unix(0, 0).UTC())
	}
	if link := cmp.Or(m.winner, getLast(f.decisions[root.ID])); link != nil && !link.Has(event.Batch) {
		m.linkID, m.assigneeAddress = cmp.Or(link.ActionID, link.ID), link.AssigneeAddress
	}
	m.isExtended = m.winner != nil && !f.namesRoot(m.winner, root)
	m.isEnded = m.withdrawal != nil && m.winner != nil && slices.ContainsFunc(f.decisions[root.ID], func(update *event.Record) bool {
		return update.Has(event.End) && update.ActionID == m.winner.ID
	})
	return m
}

// wasValidAt reports whether the sighting had not been withdrawn when later was sent.
func (m *member) wasValidAt(later *member) bool {
	return m.withdrawal == nil || !m.withdrawal.SentAt.Before(later.root.SentAt)
}

func (m *member) hasSameImage(other *member) bool {
	return m.sighting.ImageDigest != "" && m.sighting.ImageDigest == other.sighting.ImageDigest
}

// accepts reports whether added, which no action links to a finding, joins this one. A closed finding takes only a
// further scan of one of its images, and two assignments never merge. Nor does one whose assignee has been told of its end.
func (g *group) accepts(added *member) bool {
	first := g.members[0]
	if len(g.members) >= MaxIncidentMessages || added.audience != first.audience || added.isEnded || first.isEnded {
		return false
	}
	isSameImage := slices.ContainsFunc(g.members, func(other *member) bool { return other.hasSameImage(added) && other.wasValidAt(added) })
	if isClosure(first.winner) || isClosure(added.winner) {
		if added.winner == nil && added.linkID == (message.ID{}) {
			return isSameImage
		}
		if added.winner != first.winner {
			return false
		}
	} else if added.assigneeAddress != "" && g.assigneeAddress != "" && added.assigneeAddress != g.assigneeAddress {
		return false
	}
	return isSameImage || slices.ContainsFunc(g.people, func(person anchor) bool {
		return slices.ContainsFunc(added.points, person.CanMatch) && person.source.wasValidAt(added)
	})
}

func (g *group) addMember(added *member) {
	g.members, g.assigneeAddress = append(g.members, added), cmp.Or(g.assigneeAddress, added.assigneeAddress)
	known := g.people
	for _, point := range added.points {
		if !slices.ContainsFunc(known, func(person anchor) bool { return person.CanMatch(point) && person.source.withdrawal == nil }) {
			g.people = append(g.people, anchor{point, added})
		}
	}
}

// foldSightings takes the sightings in the order of their sending. Each joins the finding of its action or else the first that
// accepts it, so its finding depends only on earlier sightings, and on those of its image.
func (f *folder) foldSightings(roots []*event.Record) (incidents []*Incident) {
	slices.SortFunc(roots, func(a, b *event.Record) int { return cmp.Or(a.SentAt.Compare(b.SentAt), event.CompareIDs(a.ID, b.ID)) })
	var groups []*group
	byLink := map[message.ID]*group{}
	members := make([]*member, len(roots))
	for index, root := range roots {
		members[index] = f.newMember(root)
	}
	for _, added := range deferRescans(members) {
		joined := byLink[added.linkID]
		for index := 0; joined == nil && index < len(groups); index++ {
			if groups[index].accepts(added) {
				joined = groups[index]
			}
		}
		if joined == nil {
			joined = &group{}
			groups = append(groups, joined)
		}
		if joined.addMember(added); added.linkID != (message.ID{}) {
			byLink[added.linkID] = joined
		}
	}
	for _, finding := range groups {
		incidents = append(incidents, f.foldFinding(finding.members))
	}
	return incidents
}

// areSightingsHandled reports whether the command posts have seen every valid sighting, or its image with the same people.
// An open finding needs only the sightings of as many people as it has.
func areSightingsHandled(members []*member, isOpen bool) bool {
	var known, all []Sighting
	isComplete := true
	for _, m := range members {
		if all = append(all, m.sighting); m.winner != nil {
			known = append(known, m.sighting)
		} else if m.withdrawal == nil && !slices.ContainsFunc(members, func(other *member) bool {
			return other.winner != nil && other.withdrawal == nil && other.hasSameImage(m) && other.sighting.coversPeople(m.sighting)
		}) {
			isComplete = false
		}
	}
	return isComplete || isOpen && slices.ContainsFunc(known, func(seen Sighting) bool { return !seen.isWithdrawn() }) && countPeople(known) >= countPeople(all)
}

func (f *folder) foldFinding(members []*member) *Incident {
	var roots, validRoots []*event.Record
	var all, valid []Sighting
	for _, m := range members {
		seen := m.sighting
		seen.WithdrawnAt = time.Time{}
		if roots, all = append(roots, m.root), append(all, seen); m.withdrawal == nil {
			valid, validRoots = append(valid, seen), append(validRoots, m.root)
		}
	}
	record := f.newIncident(KindSurvivor, roots...)
	deciding := f.applyActions(record, roots, func(deciding *event.Record) bool { return areSightingsHandled(members, !isClosure(deciding)) })
	for _, m := range slices.SortedStableFunc(slices.Values(members), func(a, b *member) int { return cmp.Compare(a.root.Cursor, b.root.Cursor) }) {
		record.Sightings, record.MessageIDs = append(record.Sightings, m.sighting), append(record.MessageIDs, m.root.ID.String())
		record.setPartReaders(m.root.ID.String(), f.listReaders(m.root))
		for _, copied := range f.copies[m.root.ID] {
			record.RootIDs = append(record.RootIDs, copied.ID.String())
		}
		if m.withdrawal != nil {
			record.Cursor = max(record.Cursor, m.withdrawal.Cursor)
			if len(valid) == 0 && m.sighting.WithdrawnAt.After(record.EndedAt) {
				record.State, record.EndedAt, record.EndSentAt = StateWithdrawn, m.sighting.WithdrawnAt, getEndTime(m.withdrawal)
			}
		}
	}
	if len(valid) == 0 {
		valid = all
	}
	record.summarizeSightings(valid)
	attachment, pictureID := record.GetThumbnail()
	record.HasThumbnail = attachment != "" || pictureID != ""
	f.applyBriefing(record, deciding, getLast(roots).ID)
	f.listUnnamedRoots(record, validRoots, deciding)
	return record
}
