package tak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

// findingInterval is the shortest time between two updates of the survivor markers.
const findingInterval = 500 * time.Millisecond

// mapState keeps the emergencies and markers of one device equal to the incident log.
type mapState struct {
	session     *session
	isConnected bool   // the device has had the state from before its connection
	changeCount uint64 // of the log, when emergencies and markers were last sent
	// emergencies holds the last event of each UID, because a repetition may sound the device's alarm again.
	emergencies map[string]*client.Mayday
	// markerRevisions holds those of the latest update, since a marker that changes during one is listed again.
	markerRevisions map[string]uint64
	tasks           map[string]client.Marker // as last sent, by UID
	cancelledOrigin string                   // that of the device's own alerts that it was last told to end
	// findings holds the survivor markers that the device has, by UID. It is nil until the first update.
	findings           map[string]client.Marker
	findingChangeCount uint64
	findingsSentAt     time.Time
	hasOmissionNotice  bool
	unlocatedNoticeAt  time.Time
	hasChangedFinding  bool // the device has changed a survivor marker
}

func newMapState(s *session) *mapState {
	return &mapState{session: s, emergencies: map[string]*client.Mayday{}}
}

// waitForLoad returns once the incident log has loaded. Until then it sends the emergencies that the log has in memory.
func (m *mapState) waitForLoad(ctx context.Context) error {
	for {
		err := m.session.incidents.Refresh(ctx)
		if err == nil {
			return nil
		}
		if errors.Is(err, incident.ErrHasOnlyNewIncidents) {
			changed, _ := m.listChanged(ctx, fold.KindMayday) // the next iteration repeats a failed read
			changed = slices.DeleteFunc(changed, func(record *fold.Incident) bool { return m.session.incidents.CheckCurrent(record.ID) != nil })
			if err := m.sendChangedEmergencies(ctx, changed); err != nil {
				return err
			}
		}
		if !realtime.Sleep(ctx, findingInterval) {
			return ctx.Err()
		}
	}
}

// sendUpdates sends emergencies first, so that no number of markers delays one.
func (m *mapState) sendUpdates(ctx context.Context, changeCount uint64) (err error) {
	if changeCount != m.changeCount {
		err = errors.Join(m.sendEmergencies(ctx), m.sendMarkers(ctx), m.sendTasks(ctx))
	}
	if err == nil && (changeCount != m.findingChangeCount || !m.isConnected || m.hasChangedFinding) && time.Since(m.findingsSentAt) >= findingInterval {
		err = m.sendFindings(ctx)
		m.findingChangeCount, m.findingsSentAt, m.hasChangedFinding = changeCount, time.Now(), false
	}
	m.changeCount, m.isConnected = changeCount, true
	return err
}

func (m *mapState) waitForChange(ctx context.Context, progress incident.Progress) error {
	var findingsDue <-chan time.Time
	if m.findingChangeCount != progress.ChangeCount || m.hasChangedFinding {
		findingsDue = time.After(findingInterval - time.Since(m.findingsSentAt))
		time.Sleep(findingInterval / 10) // bounds the queries during a flood of reports
	}
	select {
	case <-progress.Changed:
	case <-findingsDue:
	case uid := <-m.session.changedFindings:
		if m.findings[uid].UID != "" {
			m.findings[uid], m.hasChangedFinding = client.Marker{UID: uid}, true
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}

// listChanged returns the incidents of kind that the device lacks, most recently changed first.
func (m *mapState) listChanged(ctx context.Context, kind string) ([]*fold.Incident, error) {
	list, err := m.session.incidents.ListIncidents(ctx, incident.Query{Kind: kind, ChangedAfter: m.changeCount})
	return list.Incidents, err
}

// sendEmergencies sends one event for each person whose mayday has changed: the open one, or else a cancellation.
func (m *mapState) sendEmergencies(ctx context.Context) error {
	changed, err := m.listChanged(ctx, fold.KindMayday)
	if err != nil {
		return err
	}
	return m.sendChangedEmergencies(ctx, changed)
}

func (m *mapState) sendChangedEmergencies(ctx context.Context, changed []*fold.Incident) error {
	if len(changed) == 0 {
		return nil
	}
	open, err := m.session.incidents.ListIncidents(ctx, incident.Query{Kind: fold.KindMayday, Status: incident.StatusOpen})
	fold.SortMaydays(open.Incidents)
	self, isSent := m.session.handheld.GetContact().Address(), map[string]bool{}
	for _, record := range changed {
		if record.Address == self && !record.IsOpen() && m.isConnected && err == nil {
			err = m.cancelOwnAlerts(ctx, record)
		}
		if isSent[record.Address] || err != nil {
			continue
		}
		isSent[record.Address] = true
		err = m.sendAddressEmergencies(record, changed, open.Incidents)
	}
	return err
}

// sendAddressEmergencies sends the emergencies of the address of sender. A lost disk can give that to several persons,
// and each further one with an open mayday gets a numbered UID.
func (m *mapState) sendAddressEmergencies(sender *fold.Incident, changed, open []*fold.Incident) error {
	// A device shows the emergency that it has raised itself. It may have any other from an earlier connection.
	selectLatestOfPersons := func(records []*fold.Incident) (latest []*fold.Incident) {
		for _, record := range records {
			if record.Address == sender.Address && slices.ContainsFunc(record.Maydays, func(sent fold.MaydayMessage) bool { return !m.session.isOrigin(sent.Origin) }) &&
				!slices.ContainsFunc(latest, func(other *fold.Incident) bool { return other.PersonID == record.PersonID }) {
				latest = append(latest, record)
			}
		}
		return latest
	}
	changed, open = selectLatestOfPersons(changed), selectLatestOfPersons(open)
	slices.SortFunc(open, func(a, b *fold.Incident) int { return cmp.Compare(a.PersonID, b.PersonID) })
	contact := sender.GetContact(m.session.handheld.GetRoster())
	for index := 0; ; index++ {
		uid, mayday := getUID(contact)+emergencyUIDSuffix, &client.Mayday{Cancel: true}
		if index > 0 {
			uid = fmt.Sprint(getUID(contact), "-", index+1, emergencyUIDSuffix)
		}
		if m.emergencies[uid] == nil && (len(changed) == 0 || index >= max(len(changed), len(open))) {
			return nil
		}
		if index < len(open) {
			record := open[index]
			mayday = &client.Mayday{Text: record.LatestText, Position: record.Position, PositionSource: record.PositionSource}
			switch record.PositionSource {
			case client.PositionSourcePairedHandheld:
				mayday.SenderStart = record.SenderStart
			case fold.PositionSourceLastKnown:
				mayday.Text = "The position is the last known one. " + mayday.Text
			}
		}
		if !reflect.DeepEqual(mayday, m.emergencies[uid]) {
			outgoing := newEmergency(contact, mayday, time.Now())
			outgoing.UID, m.emergencies[uid] = uid, mayday
			if err := m.session.writeEvent(outgoing); err != nil {
				return err
			}
		}
	}
}

// cancelOwnAlerts tells the device that the alerts that it raised in ended are over, so that it stops repeating them.
// A new connection is not told, because the device may have raised them again in the meantime.
func (m *mapState) cancelOwnAlerts(ctx context.Context, ended *fold.Incident) error {
	s, previousOrigin := m.session, m.cancelledOrigin
	alerts, err := s.alerts.loadAlerts(ctx, s.handheld)
	for _, raised := range alerts {
		if err == nil && raised.UID != "" && s.isOrigin(raised.DeviceID) && raised.Origin != previousOrigin && slices.ContainsFunc(ended.Maydays, raised.isNamedBy) {
			cancellation := newEmergency(s.handheld.GetContact(), &client.Mayday{Cancel: true}, time.Now())
			cancellation.UID, m.cancelledOrigin = raised.UID, raised.Origin
			err = s.writeEvent(cancellation)
		}
	}
	return err
}

func (m *mapState) sendMarkers(ctx context.Context) error {
	changed, err := m.listChanged(ctx, fold.KindMarker)
	sectors, sectorErr := m.listChanged(ctx, fold.KindSector)
	revisions, err := map[string]uint64{}, errors.Join(err, sectorErr)
	for _, record := range slices.Backward(slices.Concat(sectors, changed)) {
		revisions[record.ID] = record.Revision
		marker := record.GetMarker()
		// A marker is not sent back to the device that it came from, whose copy has more detail.
		if m.session.isOrigin(record.Origin) || strings.HasPrefix(marker.UID, findingUIDPrefix) || m.markerRevisions[record.ID] == record.Revision {
			continue
		}
		if outgoing := newMarker(record.GetContact(m.session.handheld.GetRoster()), marker, time.Now()); err == nil && outgoing != nil {
			m.session.forgetRelayed(marker.UID)
			err = m.session.writeEvent(outgoing)
		}
	}
	m.markerRevisions = revisions
	return err
}
