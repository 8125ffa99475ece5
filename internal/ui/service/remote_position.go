package service

import (
	"encoding/json"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/store"
)

// remotePositionKey has a remotePosition while the owner has a mayday.
const remotePositionKey = "service/remote-position"

// remotePosition is the latest position of a TAK device that was away from the handheld's own fix. During a mayday it
// outlasts the connection, whose loss is no movement and must not send the assignee to the handheld.
type remotePosition struct {
	Device     geo.Point `json:"device"`
	Handheld   geo.Point `json:"handheld"`
	Callsign   string    `json:"callsign"`
	UnixTimeMS int64     `json:"unix_time_ms"` // gives reportedAt after a restart
	reportedAt time.Duration
}

// hasLeft reports whether the handheld has a fix that is away from point.
func (t *PositionTracker) hasLeft(point geo.Point) bool {
	fix := t.member.Navigator.GetFix()
	return fix.Valid && fix.Position.Distance(point) >= MinMovementM
}

// hasMayday reports whether the owner has a mayday that is not cancelled, also before History has applied it.
func (t *PositionTracker) hasMayday() bool {
	history := t.handheld.Outbox.stamper.History
	return t.isMaydayLatest || history != nil && len(history.ListMaydayIDs(t.handheld.GetContact().Address())) > 0
}

// recordMayday takes the body of each new mayday or cancellation of the owner.
func (t *PositionTracker) recordMayday(body []byte) {
	var mayday client.Mayday
	if json.Unmarshal(body, &mayday) != nil {
		return
	}
	if t.isMaydayLatest = !mayday.Cancel; mayday.Cancel {
		t.storeRemotePosition(nil)
		return
	}
	if mayday.Position != nil && !t.hasDevicePosition() { // mayday.Position is the later one
		t.remote = nil
	}
	t.updateRemotePosition()
}

// updateRemotePosition discards remote once the handheld's fix replaces it, so that a later mayday cannot restore it.
func (t *PositionTracker) updateRemotePosition() {
	if t.remote != nil && (t.hasLeft(t.remote.Handheld) || !t.hasDevicePosition() && !t.hasMayday()) {
		t.remote = nil
	}
	if t.remote != nil && t.hasMayday() {
		t.storeRemotePosition(t.remote)
	} else {
		t.storeRemotePosition(nil)
	}
}

// storeRemotePosition deletes the record if position is nil.
func (t *PositionTracker) storeRemotePosition(position *remotePosition) {
	if position == t.storedRemote {
		return
	}
	operation := store.Operation{Key: remotePositionKey, Delete: position == nil}
	if position != nil {
		operation.Value = encodeRecord(position)
	}
	t.storedRemote = position
	t.member.Store.Write(nil, operation)
}

func (t *PositionTracker) recoverRemotePosition() {
	for record, err := range t.member.Store.Read(store.KeyRange{Prefix: remotePositionKey, IsResidentOnly: true}) {
		var position remotePosition
		if err == nil && json.Unmarshal(record.Value, &position) == nil { // the handheld's fix replaces a lost record
			position.reportedAt = t.handheld.getNow() - max(0, t.member.Environment.Clock.WallTime().Sub(time.UnixMilli(position.UnixTimeMS)))
			t.remote, t.storedRemote, t.isMaydayLatest = &position, &position, true
		}
	}
}
