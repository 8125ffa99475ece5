package tak

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/ui/incident"
)

// findingInterval is the shortest time between two updates of the survivor markers.
const findingInterval = 500 * time.Millisecond

// mapState keeps the emergencies and markers of one device equal to the incident log.
type mapState struct {
	session     *session
	isConnected bool   // the device has had the state from before its connection
	changeCount uint64 // of the log, when emergencies and markers were last sent
	// emergencies holds the last event of each address, because a repetition may sound the device's alarm again.
	emergencies    map[string]*client.Mayday
	markerRevision uint64 // of the last marker that was sent
	// findings holds the survivor markers that the device has, by UID. It is nil until the first update.
	findings           map[string]client.Marker
	findingChangeCount uint64
	findingsSentAt     time.Time
	hasOmissionNotice  bool
}

func newMapState(s *session) *mapState {
	return &mapState{session: s, emergencies: map[string]*client.Mayday{}}
}

// sendUpdates sends emergencies first, so that no number of markers delays one.
func (m *mapState) sendUpdates(ctx context.Context, changeCount uint64) (err error) {
	if changeCount != m.changeCount {
		err = errors.Join(m.sendEmergencies(ctx), m.sendMarkers(ctx))
	}
	if err == nil && (changeCount != m.findingChangeCount || !m.isConnected) && time.Since(m.findingsSentAt) >= findingInterval {
		err = m.sendFindings(ctx)
		m.findingChangeCount, m.findingsSentAt = changeCount, time.Now()
	}
	m.changeCount, m.isConnected = changeCount, true
	return err
}

func (m *mapState) waitForChange(ctx context.Context, progress incident.Progress) error {
	var findingsDue <-chan time.Time
	if m.findingChangeCount != progress.ChangeCount {
		findingsDue = time.After(findingInterval - time.Since(m.findingsSentAt))
		time.Sleep(findingInterval / 10) // bounds the queries during a flood of reports
	}
	select {
	case <-progress.Changed:
	case <-findingsDue:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// listChanged returns the incidents of kind that the device lacks, most recently changed first.
func (m *mapState) listChanged(ctx context.Context, kind string) ([]*incident.Incident, error) {
	list, err := m.session.incidents.ListIncidents(ctx, incident.Query{Kind: kind, ChangedAfter: m.changeCount})
	return list.Incidents, err
}

// sendEmergencies sends one event for each person whose mayday has changed: the open one, or else a cancellation.
func (m *mapState) sendEmergencies(ctx context.Context) error {
	changed, err := m.listChanged(ctx, incident.KindMayday)
	if len(changed) == 0 || err != nil {
		return err
	}
	open, err := m.session.incidents.ListIncidents(ctx, incident.Query{Kind: incident.KindMayday, Status: incident.StatusOpen})
	isSent := map[string]bool{m.session.handheld.GetContact().Address(): true} // the device shows its own emergency
	for _, record := range changed {
		if isSent[record.Address] || err != nil {
			continue
		}
		isSent[record.Address] = true
		mayday := &client.Mayday{Cancel: true}
		if index := slices.IndexFunc(open.Incidents, func(other *incident.Incident) bool { return other.Address == record.Address }); index >= 0 {
			current := open.Incidents[index]
			mayday = &client.Mayday{Text: current.LatestText, Position: current.Position, PositionSource: current.PositionSource}
			if current.PositionSource == incident.PositionSourceLastKnown {
				mayday.Text = "The position is the last known one. " + mayday.Text
			}
		}
		if !reflect.DeepEqual(mayday, m.emergencies[record.Address]) {
			m.emergencies[record.Address] = mayday
			err = m.session.writeEvent(newEmergency(record.GetContact(m.session.handheld.GetRoster()), mayday, time.Now()))
		}
	}
	return err
}

func (m *mapState) sendMarkers(ctx context.Context) error {
	changed, err := m.listChanged(ctx, incident.KindMarker)
	for _, record := range slices.Backward(changed) {
		sender, marker := record.GetContact(m.session.handheld.GetRoster()), record.GetMarker()
		// A marker from this rescuer's own device is not sent back, because the device's copy has more detail.
		isOwn := sender == m.session.handheld.GetContact() && marker.CoTType != "" && record.Cursor == 0
		if outgoing := newMarker(sender, marker, time.Now()); err == nil && outgoing != nil && !isOwn && record.Revision > m.markerRevision {
			m.markerRevision, err = record.Revision, m.session.writeEvent(outgoing)
		}
	}
	return err
}
