package service

import (
	"context"
	"math"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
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
	Contact
	Position *client.Position // nil without a fix
	// DeviceCallsign is the callsign that is set on the rescuer's TAK device. It is not authenticated.
	DeviceCallsign string
	Age            time.Duration
}

// devicePosition is a position that a user's browser has reported.
type devicePosition struct {
	client.Position
	reportedAt time.Duration
}

// getPosition returns the present position of a phone, or that of the handheld, and whose it is.
func (h *Handheld) getPosition(phone string) (position *client.Position, source string) {
	device, isKnown := h.devicePositions[phone]
	isCurrent := isKnown && h.getNow()-device.reportedAt <= maxDevicePositionAge
	switch fix := h.member.Navigator.GetFix(); {
	case isCurrent && phone != "":
		return &device.Position, client.PositionSourcePhone
	case fix.Valid:
		return h.unprojectPoint(fix.Position), client.PositionSourceHandheld
	case h.deviceReport.Position != nil:
		return h.deviceReport.Position, client.PositionSourceHandheld
	case isCurrent:
		return &device.Position, client.PositionSourceHandheld
	}
	return nil, ""
}

func (h *Handheld) unprojectPoint(point geo.Point) *client.Position {
	latitude, longitude := h.GetRoster().Origin.Unproject(point)
	return &client.Position{Latitude: latitude, Longitude: longitude}
}

func (h *Handheld) projectPosition(position client.Position) geo.Point {
	return h.GetRoster().Origin.Project(position.Latitude, position.Longitude)
}

// startPositionReports publishes the position periodically. The handhelds' phases differ, so that
// their reports do not reach the command post together.
func (h *Handheld) startPositionReports() {
	var publish func()
	publish = func() {
		h.publishPosition()
		h.service.config.Loop.After(positionInterval, publish)
	}
	h.service.config.Loop.After(firstPositionDelay+time.Duration(h.member.ID.Index())*37*time.Millisecond%positionInterval, publish)
}

func (h *Handheld) publishPosition() {
	if h.member.Presence == nil {
		return
	}
	report := presence.Report{Callsign: h.deviceReport.DeviceCallsign, Phones: h.listOwnPhones()}
	position := h.deviceReport.Position
	if position == nil {
		position, _ = h.getPosition("")
	}
	if position != nil {
		report.Position, report.HasPosition = h.projectPosition(*position), true
	}
	const maxPositionRecipients = 64 // the traffic of a team grows with the square of its size
	audience := h.GetRoster().GetAudience(h.member.ID)
	h.member.Presence.SetAudience(audience[:min(len(audience), maxPositionRecipients)])
	if err := h.member.Presence.Publish(report); err != nil {
		h.service.config.Logger.Warn("position was not published", "handheld", h.member.ID, "error", err)
	}
}

func (h *Handheld) listOwnPhones() (phones []presence.Phone) {
	for _, paired := range h.ListPhones() {
		phone := presence.Phone{Callsign: paired.Callsign}
		if device, isKnown := h.devicePositions[paired.Callsign]; isKnown {
			phone.Position, phone.HasPosition, phone.Age = h.projectPosition(device.Position), true, h.getNow()-device.reportedAt
			phone.UncertaintyM = int(math.Ceil(min(device.UncertaintyM, math.MaxInt32)))
		}
		phones = append(phones, phone)
	}
	return phones
}

// SetDeviceReport publishes the Position and DeviceCallsign of an attached TAK device in place of the
// handheld's own fix. The zero report returns to that fix.
func (h *Handheld) SetDeviceReport(report PositionReport) {
	h.service.config.Loop.Post(func() {
		h.deviceReport = report
		h.publishPosition()
	})
}

// SetPosition records the position of the user's phone. The owner's stands in for a missing GPS fix.
func (u User) SetPosition(ctx context.Context, position client.Position) error {
	return u.service.config.Loop.Call(ctx, func() {
		_, isKnown := u.devicePositions[u.Phone]
		u.devicePositions[u.Phone] = devicePosition{position, u.getNow()}
		if !isKnown {
			u.publishPosition()
		}
	})
}

// ListPositions returns the latest report of each handheld that shares its position with this one, and
// of the phones of those and of this one.
func (h *Handheld) ListPositions(ctx context.Context) ([]PositionReport, error) {
	var ownPhones []presence.Phone
	received, err := callOnLoop(ctx, h.service, func() ([]presence.Report, error) {
		ownPhones = h.listOwnPhones()
		if h.member.Presence == nil {
			return nil, nil
		}
		return h.member.Presence.List(), nil
	})
	roster := h.GetRoster()
	var reports []PositionReport
	for _, report := range received {
		described := PositionReport{Contact: roster.GetContact(report.Node), DeviceCallsign: report.Callsign, Age: report.Age}
		if report.HasPosition {
			described.Position = h.unprojectPoint(report.Position)
		}
		reports = append(reports, described)
	}
	for _, report := range append(received, presence.Report{Node: h.member.ID, Phones: ownPhones}) {
		for _, phone := range report.Phones {
			described := PositionReport{Contact: roster.GetPhone(report.Node, phone.Callsign), Age: report.Age + phone.Age}
			if phone.HasPosition {
				described.Position = h.unprojectPoint(phone.Position)
				described.Position.UncertaintyM = float64(phone.UncertaintyM)
			}
			reports = append(reports, described)
		}
	}
	return reports, err
}
