package service

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/presence"
)

const (
	// positionInterval is the time in which a walking rescuer moves by about twice the error of a GPS fix.
	positionInterval = 15 * time.Second
	// firstPositionDelay leaves time for the first links to come up.
	firstPositionDelay = 3 * time.Second
	// maxDevicePositionAge is how long a position from a browser counts as its user's present one.
	maxDevicePositionAge = 2 * time.Minute
)

// PositionReport is the latest position of a handheld or a phone.
type PositionReport struct {
	roster.Contact
	Position *client.Position // nil without a fix
	// DeviceCallsign is the callsign that is set on the rescuer's TAK device. It is not authenticated.
	DeviceCallsign string
	Age            time.Duration
	// ContactAge is the time since a phone's latest request to its handheld, as far as is known here. It is nil for a
	// handheld, and for a phone that has made none since its handheld's start.
	ContactAge *time.Duration
}

// devicePosition is a position that a user's browser has reported.
type devicePosition struct {
	client.Position
	reportedAt time.Duration
}

// PositionTracker publishes the positions of a handheld and its phones, and lists those of others.
type PositionTracker struct {
	component
	deviceReport             PositionReport            // see SetDeviceReport
	deviceTime, deviceExpiry time.Duration             // of deviceReport.Position
	devicePositions          map[string]devicePosition // by User.Phone
	remote, storedRemote     *remotePosition
	reservedRemote           *remotePosition // the latest storedRemote that was written with UseReserve
	lastFix                  geo.Fix         // see getLastFix
	lastFixAt                time.Duration   // zero before the first fix of this run
	isMaydayLatest           bool            // the owner has sent a mayday, and no cancellation after it
}

// hasDevicePosition reports whether the position of an attached TAK device is current.
func (t *PositionTracker) hasDevicePosition() bool {
	return t.deviceReport.Position != nil && t.handheld.getNow() < t.deviceExpiry
}

// getPosition returns the present position of a phone, or that of the handheld, and whose it is.
func (t *PositionTracker) getPosition(phone string) (position *client.Position, source string) {
	device, isKnown := t.devicePositions[phone]
	isCurrent := isKnown && t.handheld.getNow()-device.reportedAt <= maxDevicePositionAge
	switch fix := t.member.Navigator.GetFix(); {
	case isCurrent && phone != "":
		return &device.Position, client.PositionSourcePhone
	case fix.Valid:
		return t.unprojectPoint(fix.Position), client.PositionSourceHandheld
	case t.hasDevicePosition():
		return t.deviceReport.Position, client.PositionSourceHandheld
	case isCurrent:
		return &device.Position, client.PositionSourceHandheld
	}
	return nil, ""
}

// getReportedPosition returns the position that other handhelds are given for a phone or the owner, or nil.
func (t *PositionTracker) getReportedPosition(phone string) *client.Position {
	position, source := t.getPosition(phone)
	switch {
	case phone != "" && source != client.PositionSourcePhone:
		return nil
	case phone == "" && t.hasDevicePosition():
		return t.deviceReport.Position
	}
	return position
}

// getSenderStart returns the client.Mayday.SenderStart of request. A mayday with only its handheld's position takes the
// phone's last fix of any age, because position reports do not reach other teams.
func (t *PositionTracker) getSenderStart(request message.Request) *client.Position {
	var mayday client.Mayday
	device, isKnown := t.devicePositions[request.SenderPhone]
	if isKnown && request.SenderPhone != "" && json.Unmarshal(request.Body, &mayday) == nil && mayday.PositionSource == client.PositionSourcePairedHandheld {
		return &device.Position
	}
	return t.getReportedPosition(request.SenderPhone)
}

func (t *PositionTracker) unprojectPoint(point geo.Point) *client.Position {
	latitude, longitude := t.handheld.GetRoster().Origin.Unproject(point)
	return &client.Position{Latitude: latitude, Longitude: longitude}
}

func (t *PositionTracker) projectPosition(position client.Position) geo.Point {
	return t.handheld.GetRoster().Origin.Project(position.Latitude, position.Longitude)
}

// startPositionReports publishes the position periodically. The handhelds' phases differ, so that
// their reports do not reach the command post together.
func (t *PositionTracker) startPositionReports() {
	var publish func()
	publish = func() {
		t.publishPosition()
		t.service.config.Loop.After(positionInterval, publish)
	}
	t.service.config.Loop.After(firstPositionDelay+time.Duration(t.member.ID.Index())*37*time.Millisecond%positionInterval, publish)
}

func (t *PositionTracker) publishPosition() {
	if t.member.Presence == nil {
		return
	}
	t.getLastFix() // an outage may begin before a device reports
	t.updateRemotePosition()
	if t.remote == nil && !t.hasDevicePosition() && t.getReportedPosition("") != nil { // that is later, so the device's is no longer the last known one
		t.deviceReport.Position = nil
	}
	const maxPositionRecipients = 64 // the traffic of a team grows with the square of its size
	audience := t.handheld.GetRoster().GetAudience(t.member.ID)
	t.member.Presence.SetAudience(audience[:min(len(audience), maxPositionRecipients)])
	if err := t.member.Presence.Publish(t.buildReport()); err != nil {
		t.service.config.Logger.Warn("position was not published", "handheld", t.member.ID, "error", err)
	}
}

// buildReport returns the present positions of the handheld and its phones, or else the last known ones with their ages.
func (t *PositionTracker) buildReport() presence.Report {
	report := presence.Report{Callsign: t.deviceReport.DeviceCallsign, Phones: t.listOwnPhones()}
	report.Phones = report.Phones[:min(len(report.Phones), presence.MaxPhoneCount)] // an earlier release could pair more
	if t.remote != nil && !t.hasDevicePosition() {
		report.Position, report.HasPosition, report.Age = t.remote.Device, true, t.handheld.getNow()-t.remote.reportedAt
		report.Callsign = t.remote.Callsign
	} else if position := t.getReportedPosition(""); position != nil {
		report.Position, report.HasPosition = t.projectPosition(*position), true
	} else if stale := t.deviceReport.Position; stale != nil { // a later mayday needs the last known position
		report.Position, report.HasPosition, report.Age = t.projectPosition(*stale), true, t.handheld.getNow()-t.deviceTime
	} else if t.lastFixAt > 0 {
		report.Position, report.HasPosition, report.Age = t.lastFix.Position, true, t.handheld.getNow()-t.lastFixAt
	}
	for index := range report.Phones {
		report.Phones[index].Age -= report.Age
		report.Phones[index].ContactAge -= report.Age
	}
	return report
}

func (t *PositionTracker) listOwnPhones() (phones []presence.Phone) {
	for _, paired := range t.handheld.Phones.ListPhones() {
		phone := presence.Phone{Callsign: paired.Callsign}
		phone.ContactAge, phone.HasContact = paired.GetContactAge()
		if device, isKnown := t.devicePositions[paired.Callsign]; isKnown {
			phone.Position, phone.HasPosition, phone.Age = t.projectPosition(device.Position), true, t.handheld.getNow()-device.reportedAt
			phone.UncertaintyM = int(math.Ceil(min(device.UncertaintyM, math.MaxInt32)))
		}
		phones = append(phones, phone)
	}
	return phones
}

// SetDeviceReport publishes the Position and DeviceCallsign of an attached TAK device in place of the
// handheld's own fix, to which the zero report or the end of positionLifetime returns. During a mayday, that return
// waits until the handheld moves. A position without a callsign gets the handheld's ID, since a callsign marks it as a device's.
func (t *PositionTracker) SetDeviceReport(report PositionReport, positionLifetime time.Duration) {
	t.service.config.Loop.Post(func() {
		now := t.handheld.getNow()
		if report.Position == nil {
			t.deviceReport.DeviceCallsign, t.deviceExpiry = report.DeviceCallsign, now
		} else {
			report.DeviceCallsign = cmp.Or(report.DeviceCallsign, t.member.ID.String())
			t.deviceReport, t.deviceTime, t.deviceExpiry, t.remote = report, now, now+positionLifetime, nil
			if device := t.projectPosition(*report.Position); t.hasLeft(device) {
				t.remote = &remotePosition{device, t.lastFix.Position, report.DeviceCallsign, t.member.Environment.Clock.WallTime().UnixMilli(), now}
			}
		}
		t.publishPosition()
	})
}

// GetReportedPosition returns the position that a mayday of the user would have as its client.Mayday.SenderStart, or nil.
func (u User) GetReportedPosition(ctx context.Context) (*client.Position, error) {
	return callOnLoop(ctx, u.Positions.service, func() (*client.Position, error) { return u.Positions.getReportedPosition(u.Phone), nil })
}

// SetPosition records the position of the user's phone. The owner's stands in for a missing GPS fix.
func (u User) SetPosition(ctx context.Context, position client.Position) error {
	return u.service.config.Loop.Call(ctx, func() {
		_, isKnown := u.Positions.devicePositions[u.Phone]
		u.Positions.devicePositions[u.Phone] = devicePosition{position, u.getNow()}
		if !isKnown {
			u.Positions.publishPosition()
		}
	})
}

// ListPositions returns the latest report of each handheld that shares its position with this one, and
// of the phones of those and of this one.
func (t *PositionTracker) ListPositions(ctx context.Context) ([]PositionReport, error) {
	var ownPhones []presence.Phone
	received, err := callOnLoop(ctx, t.service, func() ([]presence.Report, error) {
		ownPhones = t.listOwnPhones()
		if t.member.Presence == nil {
			return nil, nil
		}
		return t.member.Presence.List(), nil
	})
	return t.describeReports(received, presence.Report{Node: t.member.ID, Phones: ownPhones}), err
}

// ListOwnPositions returns the report of this handheld and those of its phones, as other handhelds would now get them.
func (t *PositionTracker) ListOwnPositions(ctx context.Context) ([]PositionReport, error) {
	own, err := callOnLoop(ctx, t.service, func() (presence.Report, error) {
		t.getLastFix()
		t.updateRemotePosition()
		return t.buildReport(), nil
	})
	own.Node = t.member.ID
	return t.describeReports([]presence.Report{own}, presence.Report{}), err
}

// describeReports returns the handhelds of received, and then their phones and those of own.
func (t *PositionTracker) describeReports(received []presence.Report, own presence.Report) (reports []PositionReport) {
	roster := t.handheld.GetRoster()
	for _, report := range received {
		described := PositionReport{Contact: roster.GetContact(report.Node), DeviceCallsign: report.Callsign, Age: report.Age}
		if report.HasPosition {
			described.Position = t.unprojectPoint(report.Position)
		}
		reports = append(reports, described)
	}
	for _, report := range append(received, own) {
		for _, phone := range report.Phones {
			described := PositionReport{Contact: roster.GetPhone(report.Node, phone.Callsign), Age: report.Age + phone.Age}
			if phone.HasContact {
				described.ContactAge = new(report.Age + phone.ContactAge)
			}
			if phone.HasPosition {
				described.Position = t.unprojectPoint(phone.Position)
				described.Position.UncertaintyM = float64(phone.UncertaintyM)
			}
			reports = append(reports, described)
		}
	}
	return reports
}
