package tak

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

const (
	// alertStateName identifies the active alerts in the handheld's store.
	alertStateName = "tak-alerts"
	maxAlertCount  = 64
	// maxMaydayTextBytes leaves space for JSON escapes within message.MaxAllHandsBodyBytes.
	maxMaydayTextBytes = 600
	// emergencyUIDSuffix ends the UID of an alert of TAK's emergency tool.
	emergencyUIDSuffix = "-9-1-1"
)

// alert is an emergency of a TAK device that is not cancelled.
type alert struct {
	UID      string           `json:"uid"`
	Text     string           `json:"text"`
	Position *client.Position `json:"position,omitempty"`
}

// alertSet holds a gateway's alerts across connections and restarts. A handheld has one mayday, which
// stands for all of them.
type alertSet struct {
	mutex    sync.Mutex
	alerts   []alert // oldest first
	isLoaded bool
}

// applyAlert raises, updates or cancels changed, and returns the handheld's mayday after that, or nil if the
// cancellation names no alert. The caller holds the mutex.
func (a *alertSet) applyAlert(ctx context.Context, handheld service.User, changed alert, isCancel bool) (*client.Mayday, error) {
	if !a.isLoaded {
		saved, err := handheld.Records.LoadState(ctx, alertStateName)
		if err != nil {
			return nil, err
		}
		_ = json.Unmarshal(saved, &a.alerts) // there is none before the first alert
		a.isLoaded = true
	}
	index := slices.IndexFunc(a.alerts, func(active alert) bool { return active.UID == changed.UID })
	switch {
	case isCancel && index >= 0:
		a.alerts = slices.Delete(a.alerts, index, index+1)
	case isCancel && (len(a.alerts) > 0 || !strings.HasSuffix(changed.UID, emergencyUIDSuffix)):
		return nil, nil
	case isCancel: // the emergency tool cancels a mayday that this gateway has no record of
	case index >= 0:
		a.alerts[index] = changed
	case len(a.alerts) < maxAlertCount:
		a.alerts = append(a.alerts, changed)
	default:
		a.alerts[maxAlertCount-1] = changed
	}
	saved, err := json.Marshal(a.alerts)
	handheld.Records.SaveState(alertStateName, saved)
	if len(a.alerts) == 0 {
		return &client.Mayday{Cancel: true, Text: changed.Text, Position: changed.Position}, err
	}
	mayday := &client.Mayday{Position: a.alerts[0].Position}
	var texts []string
	for _, active := range a.alerts {
		texts = append(texts, active.Text)
		if strings.HasSuffix(active.UID, emergencyUIDSuffix) {
			mayday.Position = active.Position // the rescuer's own, whereas a geofence alert may be about anything
		}
	}
	mayday.Text = truncateText(strings.Join(texts, "; "))
	return mayday, err
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxMaydayTextBytes)], "")
}

// relayEmergency sends a mayday to all hands, whatever destinations the event names.
func (s *session) relayEmergency(ctx context.Context, received *event) (err error) {
	details := received.Detail.Emergency.value
	changed := alert{received.UID, truncateText(strings.Trim(details.Type+": "+received.Detail.Remarks.value.Text, ": ")), received.getPosition()}
	if changed.Position == nil {
		changed.Position, err = s.getOwnPosition(ctx)
		if err != nil {
			return err
		}
	}
	s.alerts.mutex.Lock()
	defer s.alerts.mutex.Unlock()
	mayday, err := s.alerts.applyAlert(ctx, s.handheld, changed, received.Type == typeEmergencyCancel || details.Cancel == "true")
	if mayday == nil || err != nil {
		return err
	}
	content, err := client.NewContent(*mayday)
	if err != nil {
		return err
	}
	request, err := s.handheld.GetRoster().AddressMessage(s.handheld.GetContact(), []string{client.AddressAllHands})
	if err == nil {
		s.relayIfChanged(ctx, "", fmt.Sprint(mayday.Cancel, mayday.Text), content, request)
	}
	return err
}

func (s *session) getOwnPosition(ctx context.Context) (*client.Position, error) {
	status, err := s.handheld.GetStatus(ctx)
	return status.Position, err
}
