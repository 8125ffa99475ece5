package tak

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// markStateName identifies the markList in the handheld's store.
	markStateName = "tak-marks"
	// maxPendingMarks bounds a markList. A further mark replaces the oldest.
	maxPendingMarks = 256
	// maxChatIDBytes bounds a stored ID. TAK's own are UUIDs.
	maxChatIDBytes = 128
	receiptTimeout = 24 * time.Hour
)

// pendingMark is a direct chat message whose device has not confirmed its "delivered" mark.
type pendingMark struct {
	DeviceID  string `json:"device_id"` // see session.getDeviceID
	ChatID    string `json:"chat_id"`
	MessageID string `json:"message_id"`
	// MessageKey, the idempotency key, replaces MessageID until the message is on disk, so that the mark is there first.
	MessageKey string `json:"message_key,omitempty"`
}

// markList holds a gateway's pending marks across connections and restarts.
type markList struct {
	mutex   sync.Mutex
	marks   []pendingMark // oldest first
	changed chan struct{} // closed and replaced by each change; nil until the list is loaded
}

// listMarks returns the marks, and a channel that the next change closes.
func (l *markList) listMarks(ctx context.Context, handheld service.User) ([]pendingMark, <-chan struct{}, error) {
	l.mutex.Lock()
	marks, changed := slices.Clone(l.marks), l.changed
	l.mutex.Unlock()
	if changed != nil {
		return marks, changed, nil
	}
	saved, err := handheld.Records.LoadState(ctx, markStateName)
	if err != nil {
		return nil, nil, err
	}
	_ = json.Unmarshal(saved, &marks) // there is none before the first direct chat
	for index, mark := range marks {
		if mark.MessageKey != "" {
			marks[index] = pendingMark{DeviceID: mark.DeviceID, ChatID: mark.ChatID}
			if marks[index].MessageID, err = handheld.Outbox.FindMessageID(ctx, mark.MessageKey); err != nil {
				return nil, nil, err
			}
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.changed == nil {
		l.changed, l.marks = make(chan struct{}), slices.DeleteFunc(marks, func(mark pendingMark) bool { return mark.MessageID == "" })
	}
	return slices.Clone(l.marks), l.changed, nil
}

func (l *markList) addMark(ctx context.Context, handheld service.User, added pendingMark) {
	if _, _, err := l.listMarks(ctx, handheld); err == nil { // only a process that is stopping fails to load it
		l.addMarkIfLoaded(handheld, added)
	}
}

// addMarkIfLoaded does not wait for the disk.
func (l *markList) addMarkIfLoaded(handheld service.User, added pendingMark) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.changed != nil && len(added.ChatID) <= maxChatIDBytes && !slices.Contains(l.marks, added) {
		l.marks = append(l.marks[max(0, len(l.marks)+1-maxPendingMarks):], added)
		l.saveMarks(handheld)
	}
}

func (l *markList) removeMarks(handheld service.User, removed []pendingMark) {
	if len(removed) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.changed != nil {
		l.marks = slices.DeleteFunc(l.marks, func(mark pendingMark) bool { return slices.Contains(removed, mark) })
		l.saveMarks(handheld)
	}
}

// saveMarks needs the mutex.
func (l *markList) saveMarks(handheld service.User) {
	saved, _ := json.Marshal(l.marks) // strings always encode
	handheld.Records.SaveState(markStateName, saved)
	close(l.changed)
	l.changed = make(chan struct{})
}

// forwardMarks awaits the delivery of each direct chat of the device that lacks its mark, whichever connection has sent it.
func (s *session) forwardMarks(ctx context.Context) error {
	var waiters sync.WaitGroup
	defer waiters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cancellations := map[pendingMark]context.CancelFunc{}
	for identified := s.identified; ; {
		marks, changed, err := s.marks.listMarks(ctx, s.handheld)
		if err != nil {
			return err
		}
		for mark, cancelWaiter := range cancellations {
			if !slices.Contains(marks, mark) {
				cancelWaiter()
				delete(cancellations, mark)
			}
		}
		for _, mark := range marks {
			if cancellations[mark] == nil && mark.MessageID != "" && s.isOrigin(mark.DeviceID) {
				waiterCtx, cancelWaiter := context.WithCancel(ctx)
				cancellations[mark] = cancelWaiter
				waiters.Go(func() { s.awaitReceipt(waiterCtx, mark) })
			}
		}
		select {
		case <-changed:
		case <-identified:
			identified = nil
		case <-ctx.Done():
			return nil
		}
	}
}

// awaitReceipt leaves mark to the next connection if this one fails.
func (s *session) awaitReceipt(ctx context.Context, mark pendingMark) {
	status, err := s.handheld.AwaitMessage(ctx, mark.MessageID, message.Delivered, receiptTimeout)
	if errors.Is(err, service.ErrNotFound) || err == nil && status.State != message.Delivered {
		s.marks.removeMarks(s.handheld, []pendingMark{mark})
	}
	if err != nil || status.State != message.Delivered {
		return
	}
	phone := ""
	if len(status.RecipientPhones) == 1 {
		phone = status.RecipientPhones[0].Callsign
	}
	receipt := s.newReceipt(s.handheld.GetRoster().GetPhone(status.Recipients[0], phone), mark.ChatID)
	_ = s.writeTrackedEvent(receipt, func() { s.receipts.addMark(mark) })
}
