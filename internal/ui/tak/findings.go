package tak

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// A device has at most maxFindingMarkers survivor markers, and one in each square of findingCellM.
	maxFindingMarkers = 100
	findingCellM      = 25
	// maxUnlocatedFindings bounds the likely findings without a position that a device gets as chat.
	maxUnlocatedFindings = 20
	redARGB, yellowARGB  = "-65536", "-256"

	// findingUIDPrefix begins the UIDs of the survivor markers, which only the gateway may set.
	findingUIDPrefix = "survivor-"
	// stateWriteTimeout bounds how long a stalled disk delays the device's other events.
	stateWriteTimeout = 500 * time.Millisecond
	// findingStateName and chatFindingStateName identify each uidHistory in the handheld's store.
	findingStateName     = "tak-findings"
	chatFindingStateName = "tak-chat-findings"
	maxRememberedCount   = 5 * maxFindingMarkers
)

// uidHistory remembers the survivor markers that were sent to any device, across restarts. TAK keeps a marker
// while it is disconnected, so a new connection deletes those that are no longer current.
type uidHistory struct {
	mutex sync.Mutex
	uids  []string // most recently sent last; nil until it is loaded
}

// addUIDs returns all remembered UIDs, once those of current are on disk or that has failed.
func (h *uidHistory) addUIDs(ctx context.Context, handheld service.User, stateName string, current map[string]client.Marker) ([]string, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.uids == nil {
		saved, err := handheld.Records.LoadState(ctx, stateName)
		if err != nil {
			return nil, err
		}
		h.uids = []string{}
		_ = json.Unmarshal(saved, &h.uids) // there is none before the first marker
	}
	others := slices.DeleteFunc(slices.Clone(h.uids), func(uid string) bool { return current[uid].UID != "" })
	if len(others)+len(current) > len(h.uids) {
		h.uids = slices.AppendSeq(others[max(0, len(others)+len(current)-maxRememberedCount):], maps.Keys(current))
		saved, _ := json.Marshal(h.uids) // strings always encode
		writeCtx, cancel := context.WithTimeout(ctx, stateWriteTimeout)
		defer cancel()
		_ = handheld.Records.WriteState(writeCtx, stateName, saved) // a marker is worth more than its later deletion
	}
	return h.uids, nil
}

// sendFindings gives the device the most probable open findings, and deletes the markers of all others.
func (m *mapState) sendFindings(ctx context.Context) error {
	s := m.session
	clusters, omittedCount, err := s.incidents.ListClusters(ctx,
		incident.Query{Kind: fold.KindSurvivor, Status: incident.StatusOpen, Group: incident.GroupBatch, Limit: maxFindingMarkers}, findingCellM)
	if err != nil {
		return err
	}
	records, err := s.incidents.ReadClusters(ctx, clusters)
	if err != nil {
		return err
	}
	var events []*event
	current := map[string]client.Marker{}
	for index, record := range records {
		if record == nil {
			continue
		}
		marker := convertFinding(record, clusters[index])
		if current[marker.UID].UID != "" { // a client of the API chooses its job IDs
			marker.UID = findingUIDPrefix + record.ID
		}
		current[marker.UID] = marker
		if !reflect.DeepEqual(marker, m.findings[marker.UID]) {
			events = append(events, newMarker(record.GetContact(s.handheld.GetRoster()), &marker, time.Now()))
		}
	}
	rememberedUIDs, err := s.findingUIDs.addUIDs(ctx, s.handheld, findingStateName, current)
	if m.findings != nil {
		rememberedUIDs = slices.Sorted(maps.Keys(m.findings))
	}
	for _, uid := range rememberedUIDs {
		if current[uid].UID == "" {
			events = append(events, newMarker(roster.Contact{}, &client.Marker{UID: uid, Deleted: true}, time.Now()))
		}
	}
	if omittedCount > 0 && !m.hasOmissionNotice {
		text := fmt.Sprintf("The map shows only the %d most probable survivor markers. The rescuer page lists every finding.", maxFindingMarkers)
		events, m.hasOmissionNotice = append(events, newNotice("swarmnet-omitted-findings", text)), true
	}
	m.findings = current
	for _, outgoing := range events {
		if err == nil && outgoing != nil {
			err = s.writeEvent(outgoing)
		}
	}
	return errors.Join(err, m.sendUnlocatedFindings(ctx))
}

// sendUnlocatedFindings sends the most probable of the likely findings without a position as chat, and their
// withdrawals and dismissals. TAK shows a repeated message ID once.
func (m *mapState) sendUnlocatedFindings(ctx context.Context) error {
	query := incident.Query{
		Kind: fold.KindSurvivor, Status: incident.StatusOpen, IsUnlocated: true, MinProbability: fold.AlarmProbability, ChangedAfter: m.findingChangeCount,
		Order: incident.OrderProbability, Group: incident.GroupBatch, Limit: maxUnlocatedFindings,
	}
	err := m.sendFindingChat(ctx, query)
	if query.Status = incident.StatusEnded; !m.isConnected {
		query.Order, query.Group, query.Limit = "", "", client.MaxPageLimit
	}
	if err == nil {
		err = m.sendFindingChat(ctx, query)
	}
	// The post's response has no chat of its own; see describeResponse.
	query.Status, query.Verdict = string(client.ResponseClosed), string(client.VerdictNotPerson)
	query.Order, query.Group, query.Limit, query.MinProbability = "", "", client.MaxPageLimit, 0
	if err == nil {
		err = m.sendFindingChat(ctx, query)
	}
	return err
}

func (m *mapState) sendFindingChat(ctx context.Context, query incident.Query) error {
	s := m.session
	list, err := s.incidents.ListIncidents(ctx, query)
	if err != nil || len(list.Incidents) == 0 {
		return err
	}
	opened := map[string]client.Marker{}
	for _, record := range list.Incidents {
		if record.IsOpen() {
			opened[record.ID] = client.Marker{UID: record.ID}
		}
	}
	sentIDs, err := s.chatFindingIDs.addUIDs(ctx, s.handheld, chatFindingStateName, opened)
	if err == nil && query.Verdict != "" && list.MatchCount > len(list.Incidents) && len(sentIDs) > 0 { // a large batch was dismissed
		query.MessageIDs = sentIDs
		list, err = s.incidents.ListIncidents(ctx, query)
	}
	if query.Status == incident.StatusEnded && !m.isConnected || query.Verdict != "" { // only the ends of what a device has had
		list.Incidents = slices.DeleteFunc(list.Incidents, func(record *fold.Incident) bool { return !slices.Contains(sentIDs, record.ID) })
		list.MatchCount = len(list.Incidents)
	}
	for _, record := range slices.Backward(list.Incidents) {
		id, text, sender := record.ID, describeFinding(record), record.GetContact(s.handheld.GetRoster())
		if record.State == fold.StateWithdrawn {
			id, text = id+"-withdrawn", "Survivor report withdrawn. "+describeScan(record)+"."
		} else if !record.IsOpen() {
			id, text = fmt.Sprintf("%s-dismissed-%d", id, len(record.Actions)), "Survivor report dismissed by the command post: not a person. "+describeScan(record)+"."
		} else if count := countDismissals(record); count > 0 {
			id = fmt.Sprintf("%s-reopened-%d", id, count)
		}
		if record.Batch != nil {
			text += fmt.Sprintf(" Its batch has %d more.", record.Batch.IncidentCount-1)
		}
		if now := time.Now(); err == nil {
			err = errors.Join(s.announceContact(sender, nil, now, now), s.writeEvent(newChat(sender, s.getRoom(""), id, text, record.ReceivedAt)))
		}
	}
	if omittedCount := list.MatchCount - len(list.Incidents); err == nil && omittedCount > 0 && time.Since(m.unlocatedNoticeAt) >= repeatInterval {
		m.unlocatedNoticeAt = time.Now()
		err = s.writeEvent(newNotice(rand.Text(), fmt.Sprintf("The chat omits news of %s without a position. The rescuer page lists every finding.", fold.FormatCount(omittedCount, "likely finding"))))
	}
	return err
}

func countDismissals(record *fold.Incident) (count int) {
	for _, action := range record.Actions {
		if action.Status == client.ResponseClosed && action.Verdict == client.VerdictNotPerson {
			count++
		}
	}
	return count
}

// convertFinding returns the marker of cluster, whose best incident is record. Only a likely one is red.
func convertFinding(record *fold.Incident, cluster incident.Cluster) client.Marker {
	first := record.Sightings[0]
	marker := client.Marker{
		UID: findingUIDPrefix + first.SenderID.String() + "-" + first.JobID, Name: fmt.Sprintf("Survivor? x%d %s", record.DetectionCount, formatProbability(record.Probability)),
		Position: record.Position, Color: yellowARGB, Remarks: describeFinding(record),
	}
	if cluster.Probability >= fold.AlarmProbability {
		marker.Color = redARGB
	}
	if record.Verdict == client.VerdictPerson {
		marker.Name = fmt.Sprintf("Survivor x%d confirmed", record.DetectionCount)
	}
	if cluster.Count > 1 {
		marker.Name += fmt.Sprintf(" (+%d)", cluster.Count-1)
		marker.Remarks += fmt.Sprintf(" The marker also stands for %s nearby or in the same batch; the rescuer page lists them.", fold.FormatCount(cluster.Count-1, "other finding"))
	}
	marker.Icon = "COT_MAPPING_SPOTMAP/" + typeSpotMarker + "/" + marker.Color
	return marker
}

func describeScan(record *fold.Incident) string {
	return strings.TrimSuffix("Scan by "+fold.FormatName(record.Callsign, record.Handheld)+" of "+record.Name, " of ")
}

func describeFinding(record *fold.Incident) string {
	source := client.SurvivorReport{Position: record.Position, PositionSource: record.PositionSource}.DescribePosition()
	if record.Position != nil && record.Position.UncertaintyM > 0 {
		source += fmt.Sprintf(", within %.0f m", record.Position.UncertaintyM)
	}
	summary := fmt.Sprintf("Possible survivors: %d, probability %s from %s. %s. The position is %s.",
		record.DetectionCount, formatProbability(record.Probability), fold.FormatCount(len(record.ListValidSightings()), "sighting"), describeScan(record), source)
	if record.Assignee != "" {
		summary += " Assigned to " + record.Assignee + "."
	}
	return strings.Join(append([]string{summary}, record.Warnings...), " ")
}

// formatProbability returns at most "99%", because no number of sightings makes a finding certain.
func formatProbability(probability float64) string {
	return fmt.Sprintf("%.0f%%", 100*min(probability, 0.99))
}
