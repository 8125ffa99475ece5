package service

import (
	"encoding/json"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/fold"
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

// getLastFix returns the latest valid fix of this run, or else the one that remote has stored, or an invalid one.
func (t *PositionTracker) getLastFix() geo.Fix {
	if fix := t.member.Navigator.GetFix(); fix.Valid {
		t.lastFix, t.lastFixAt = fix, max(1, t.handheld.getNow())
	}
	return t.lastFix
}

// hasLeft reports whether the last fix of the handheld is away from point.
func (t *PositionTracker) hasLeft(point geo.Point) bool {
	fix := t.getLastFix()
	return fix.Valid && fix.Position.Distance(point) >= fold.MinMovementM
}

// isOwnerAtRemoteDevice reports whether an attached TAK device is away from the handheld, and the handheld has not moved since that report.
func (t *PositionTracker) isOwnerAtRemoteDevice() bool {
	return t.hasDevicePosition() && t.remote != nil && !t.hasLeft(t.remote.Handheld)
}

// hasMayday reports whether the owner has a mayday that is neither cancelled nor closed, or may have one.
func (t *PositionTracker) hasMayday() bool {
	openIDs, err := t.handheld.Log.replica.ListOpenMaydayIDs("")
	return len(openIDs) > 0 || err != nil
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
	if mayday.Position != nil && !t.hasDevicePosition() { // a later report must not repeat an earlier position
		t.remote = nil
		if t.deviceReport.Position != nil && mayday.Position.Validate() == nil {
			t.deviceReport.Position, t.deviceTime = mayday.Position, t.handheld.getNow()
		}
	}
	t.updateRemotePosition()
}

// updateRemotePosition discards remote once the handheld's fix replaces it, so that a later mayday cannot restore it.
func (t *PositionTracker) updateRemotePosition() {
	// A closure may be overruled or undone, so it keeps the position of a device that was lost before it.
	isRetained := t.remote != nil && (t.hasMayday() || t.isMaydayLatest && t.remote == t.storedRemote && !t.hasDevicePosition())
	if t.remote != nil && (t.hasLeft(t.remote.Handheld) || !t.hasDevicePosition() && !isRetained) {
		t.remote = nil
	}
	if t.remote != nil && isRetained {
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
		// Only a movement uses the reserve of a full disk, which the reports of a resting device would exhaust.
		operation.UseReserve = t.storedRemote == nil ||
			max(t.reservedRemote.Device.Distance(position.Device), t.reservedRemote.Handheld.Distance(position.Handheld)) >= fold.MinMovementM
	}
	if operation.UseReserve {
		t.reservedRemote = position
	}
	t.storedRemote = position
	t.member.Store.Write(nil, operation)
}

func (t *PositionTracker) recoverRemotePosition() {
	for record, err := range t.member.Store.Read(store.KeyRange{Prefix: remotePositionKey, IsResidentOnly: true}) {
		var position remotePosition
		if err == nil && json.Unmarshal(record.Value, &position) == nil { // the handheld's fix replaces a lost record
			position.reportedAt = t.handheld.getNow() - max(0, t.member.Environment.Clock.WallTime().Sub(time.UnixMilli(position.UnixTimeMS)))
			t.remote, t.storedRemote, t.reservedRemote, t.isMaydayLatest = &position, &position, &position, true
			t.lastFix = geo.Fix{Valid: true, Position: position.Handheld}
		}
	}
}
