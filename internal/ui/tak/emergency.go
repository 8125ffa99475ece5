package tak

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// alertStateName identifies the alerts in the handheld's store.
	alertStateName = "tak-alerts"
	maxAlertCount  = 64
	// maxMaydayTextBytes leaves space for JSON escapes within message.MaxAllHandsBodyBytes.
	maxMaydayTextBytes = 600
	// emergencyUIDSuffix ends the UID of an alert of TAK's emergency tool.
	emergencyUIDSuffix = "-9-1-1"
	otherMaydayNotice  = "The alert has ended. Your mayday from the rescuer page stays open until you cancel it there."
	// slowDiskNotice is sent once a mayday has waited for slowDiskDelay.
	slowDiskDelay  = 5 * time.Second
	slowDiskNotice = "Not yet sent: the emergency waits for the handheld's disk."
)

// alert is an emergency that a TAK device has not cancelled. It lasts while the incident log shows its mayday open.
type alert struct {
	UID      string           `json:"uid"`
	Text     string           `json:"text"`
	Position *client.Position `json:"position,omitempty"`
	DeviceID string           `json:"device_id,omitempty"` // see session.getDeviceID
	// Origin is that of the latest mayday that named the alert: a device's ID, a slash and more; see newOrigin.
	Origin string `json:"origin,omitempty"`
	// Digest stands in for the UID of an alert that is known only from its mayday; see adoptLostAlerts.
	Digest string `json:"digest,omitempty"`
	// RestoreID is that of the store when the device sent the alert. One from a backup may have ended since.
	RestoreID []byte `json:"restore_id,omitempty"`
	// IsMigrated marks an alert of format 3, whose first maydays have no origin.
	IsMigrated bool `json:"migrated,omitempty"`
}

func (a alert) isNamedBy(mayday fold.MaydayMessage) bool {
	if mayday.Origin == "" {
		return a.IsMigrated && strings.Contains(mayday.Text, a.Text)
	}
	return mayday.Origin == a.Origin
}

// repeats reports whether the mayday of earlier is known to say all that a does.
func (a alert) repeats(earlier alert) bool {
	isVerified := a.UID == earlier.UID && bytes.Equal(a.RestoreID, earlier.RestoreID)
	return isVerified && a.Text == earlier.Text && (a.Position == nil || !fold.HasMoved(earlier.Position, a.Position))
}

// alertSet holds a gateway's alerts across connections and restarts. A handheld has one mayday, which
// stands for all of them.
type alertSet struct {
	alerts atomic.Pointer[[]alert] // oldest first; nil until it is loaded

	mutex       sync.Mutex // makes each change wait for the previous one's mayday
	cancelledAt time.Time
}

func (a *alertSet) loadAlerts(ctx context.Context, handheld service.User) ([]alert, error) {
	if a.alerts.Load() == nil {
		saved, err := handheld.Records.LoadState(ctx, alertStateName)
		if err != nil {
			return nil, err
		}
		var alerts []alert
		_ = json.Unmarshal(saved, &alerts) // there is none before the first alert
		for index, stored := range alerts {
			alerts[index].IsMigrated = stored.IsMigrated || stored.Origin == ""
		}
		a.alerts.CompareAndSwap(nil, &alerts)
	}
	return *a.alerts.Load(), nil
}

func (a *alertSet) saveAlerts(handheld service.User, alerts []alert) {
	a.alerts.Store(&alerts)
	saved, _ := json.Marshal(alerts) // a valid position has finite coordinates
	handheld.Records.SaveState(alertStateName, saved)
}

// emergencyState is the rescuer's emergency as the incident log shows it.
type emergencyState struct {
	isOpen bool
	alerts []alert
	// other is the latest open mayday to all hands that no TAK device has raised, or nil. It counts as a further alert.
	other *fold.MaydayMessage
	// located is the latest open mayday to all hands that has a position, or nil.
	located *fold.MaydayMessage
	// directedIDs holds the open maydays that did not go to all hands, which a cancellation leaves open.
	directedIDs []string
}

func newEmergencyState(stored []alert, open []*fold.Incident) emergencyState {
	var maydays []fold.MaydayMessage
	for _, record := range open {
		maydays = append(maydays, record.Maydays...)
	}
	state := emergencyState{isOpen: len(open) > 0}
	state.alerts = slices.DeleteFunc(slices.Clone(stored), func(known alert) bool { return !slices.ContainsFunc(maydays, known.isNamedBy) })
	state.alerts = adoptLostAlerts(state.alerts, maydays)
	for _, mayday := range maydays {
		if mayday.IsAllHands && mayday.Position != nil {
			state.located = &mayday
		}
		switch {
		case mayday.Origin != "" || slices.ContainsFunc(stored, func(known alert) bool { return known.isNamedBy(mayday) }):
		case mayday.IsAllHands:
			state.other = &mayday
		default:
			state.directedIDs = append(state.directedIDs, mayday.ID)
		}
	}
	return state
}

// applyAlert raises, updates or cancels changed, and reports whether that needs a message.
func (e *emergencyState) applyAlert(changed alert, isCancel bool) bool {
	index := slices.IndexFunc(e.alerts, func(active alert) bool { return active.UID == changed.UID || active.Digest == digestUID(changed.UID) })
	switch {
	case isCancel && index >= 0:
		e.alerts = slices.Delete(e.alerts, index, index+1)
	case isCancel: // the emergency tool also cancels an alert that this gateway has no record of
		return len(e.alerts) == 0 && e.other == nil && e.directedIDs == nil && strings.HasSuffix(changed.UID, emergencyUIDSuffix)
	case index >= 0 && changed.repeats(e.alerts[index]):
		return false
	case index >= 0:
		changed.IsMigrated = e.alerts[index].IsMigrated
		e.alerts[index] = changed
	default:
		e.alerts = append(e.alerts[:min(len(e.alerts), maxAlertCount-1)], changed)
	}
	return true
}

// buildMayday returns the mayday that stands for all alerts, or else a cancellation that names ended.
func (e *emergencyState) buildMayday(ended alert) client.Mayday {
	alerts := e.alerts
	if e.other != nil && e.other.IsAllHands {
		alerts = append([]alert{{UID: emergencyUIDSuffix, Text: e.other.Text, Position: e.other.Position}}, alerts...)
	}
	if len(alerts) == 0 {
		return client.Mayday{Cancel: true, Except: e.directedIDs, Text: ended.Text, Position: ended.Position}
	}
	var mayday client.Mayday
	var texts []string
	for _, active := range alerts {
		if active.UID != "" || !slices.Contains(texts, active.Text) { // adopted alerts have the text of their whole mayday
			texts = append(texts, active.Text)
		}
		// An alert of the emergency tool has the rescuer's own position, whereas a geofence alert may be about anything.
		if mayday.Position == nil || active.Position != nil && strings.HasSuffix(active.UID, emergencyUIDSuffix) {
			mayday.Position = active.Position
		}
	}
	mayday.Text = truncateText(strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), "; "))
	return mayday
}

// refreshPosition takes the position of buildMayday. If that repeats the rescuer's own from an earlier mayday, it
// returns present once the rescuer has moved since. Recipients keep the last known position if present is nil.
func (e *emergencyState) refreshPosition(position *client.Position, changed alert, present *client.Position) *client.Position {
	var earlier *fold.MaydayMessage
	switch {
	case position == nil || position == changed.Position:
	case e.other != nil && position == e.other.Position:
		earlier = e.other
	case slices.ContainsFunc(e.alerts, func(active alert) bool {
		return active.Position == position && strings.HasSuffix(active.UID, emergencyUIDSuffix)
	}):
		earlier = e.located
	}
	if earlier == nil {
		return position
	}
	if fold.HasMoved(earlier.SenderStart, present) {
		return present
	}
	return earlier.Position
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxMaydayTextBytes)], "")
}

// relayEmergency sends a mayday to all hands, whatever destinations the event names, unless the incident log
// shows the same alert open at the same position.
func (s *session) relayEmergency(ctx context.Context, received *event) (err error) {
	details := received.Detail.Emergency.value
	isCancel := received.Type == typeEmergencyCancel || details.Cancel == "true"
	if strings.HasPrefix(received.UID, uidPrefix) && isCancel {
		return errors.New("only its sender or a command post can end this emergency")
	} else if strings.HasPrefix(received.UID, uidPrefix) {
		return nil // an echo
	}
	text := truncateText(strings.Trim(details.Type+": "+received.Detail.Remarks.value.Text, ": "))
	changed := alert{UID: received.UID, Text: text, Position: received.getPosition(), DeviceID: s.getDeviceID()}
	if changed.Position == nil {
		changed.Position, err = s.getOwnPosition(ctx)
		if err != nil {
			return err
		}
	}
	if changed.RestoreID, err = s.handheld.Records.GetRestoreID(ctx); err != nil {
		return err
	}
	s.alerts.mutex.Lock()
	defer s.alerts.mutex.Unlock()
	stored, err := s.alerts.loadAlerts(ctx, s.handheld)
	if err != nil {
		return err
	}
	open, err := s.incidents.ListOwnMaydays(ctx)
	state := newEmergencyState(stored, open)
	if err != nil && isCancel {
		return err
	} else if err != nil { // without the log, no alert counts as ended or as a repetition
		state.alerts = slices.DeleteFunc(slices.Clone(stored), func(known alert) bool { return known.UID == changed.UID })
	}
	switch isChanged := state.applyAlert(changed, isCancel); {
	case !isChanged && isCancel && (state.other != nil || state.directedIDs != nil) && strings.HasSuffix(changed.UID, emergencyUIDSuffix):
		return s.writeEvent(newNotice(rand.Text(), otherMaydayNotice))
	case !isChanged || isCancel && !state.isOpen && time.Since(s.alerts.cancelledAt) < repeatInterval:
		return nil
	}
	mayday, origin := state.buildMayday(changed), newOrigin(changed.DeviceID, state.alerts)
	if present, positionErr := s.handheld.GetReportedPosition(ctx); positionErr == nil {
		mayday.Position = state.refreshPosition(mayday.Position, changed, present)
	}
	for index := range state.alerts {
		state.alerts[index].Origin = origin
	}
	s.alerts.saveAlerts(s.handheld, state.alerts) // durable with the message
	err = s.sendMayday(ctx, mayday, origin)
	switch {
	case ctx.Err() != nil: // the message may yet reach the disk
	case err != nil:
		s.alerts.saveAlerts(s.handheld, stored)
	case len(state.alerts) == 0 && (state.other != nil || state.directedIDs != nil):
		return s.writeEvent(newNotice(rand.Text(), otherMaydayNotice))
	case mayday.Cancel:
		s.alerts.cancelledAt = time.Now()
	default:
		s.alerts.cancelledAt = time.Time{}
	}
	return err
}

// sendMayday returns once the message is on the handheld's disk, or is refused. It has no timeout, because
// the stored alerts must agree with that outcome.
func (s *session) sendMayday(ctx context.Context, mayday client.Mayday, origin string) error {
	content, err := client.NewContent(mayday)
	if err != nil {
		return err
	}
	request, err := s.handheld.GetRoster().AddressMessage(s.handheld.GetContact(), []string{client.AddressAllHands})
	if err != nil {
		return err
	}
	request.ContentType, request.Body, request.Urgent, request.IdempotencyKey = content.ContentType, content.Data, true, incident.NewOriginKey(origin)
	notice := time.AfterFunc(slowDiskDelay, func() { _ = s.writeEvent(newNotice(rand.Text(), slowDiskNotice)) }) // the output ends with its next write
	defer notice.Stop()
	select {
	case result := <-s.handheld.Outbox.PostMessage(request):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *session) getOwnPosition(ctx context.Context) (*client.Position, error) {
	status, err := s.handheld.GetStatus(ctx)
	return status.Position, err
}
