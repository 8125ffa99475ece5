package api

import (
	"net/http"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/service"
)

func (s *Server) getRoster(e *exchange) error {
	roster := s.config.Service.GetRoster()
	return e.writeJSON(http.StatusOK, client.Roster{Contacts: convertAll(slices.Concat(roster.Contacts, roster.Phones), convertContact)})
}

func (s *Server) listHandhelds(e *exchange) error {
	var statuses []service.Status
	var err error
	if phone, isPhone := getPhone(e.request); isPhone {
		statuses = make([]service.Status, 1)
		statuses[0], err = phone.GetStatus(e.request.Context())
	} else {
		statuses, err = s.config.Service.GetStatuses(e.request.Context())
	}
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.StatusList{Handhelds: convertAll(statuses, convertStatus)})
}

func getHandheld(e *exchange) error {
	status, err := e.user.GetStatus(e.request.Context())
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, convertStatus(status))
}

func listPositions(e *exchange) error {
	reports, err := e.user.Positions.ListPositions(e.request.Context())
	if err != nil {
		return err
	}
	self := e.user.GetContact()
	reports = slices.DeleteFunc(reports, func(report service.PositionReport) bool { return report.Contact == self })
	return e.writeJSON(http.StatusOK, client.PositionList{Positions: convertAll(reports, func(report service.PositionReport) client.PositionReport {
		converted := client.PositionReport{Contact: convertContact(report.Contact), Position: report.Position, AgeMS: report.Age.Milliseconds()}
		if report.ContactAge != nil {
			converted.ContactAgeMS = new(report.ContactAge.Milliseconds())
		}
		return converted
	})})
}

func listGuests(e *exchange) error {
	team := e.parseString("team")
	if team == "" {
		e.rejectParameter("team", team, "a team name")
	}
	if err := e.checkParameters(); err != nil {
		return err
	}
	guests, err := e.user.ListGuests(e.request.Context(), team)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.Roster{Contacts: convertAll(guests, convertContact)})
}

func convertStatus(status service.Status) client.Status {
	var gateway *client.Contact
	if status.Gateway != nil {
		gateway = new(convertContact(*status.Gateway))
	}
	return client.Status{
		Mission: status.Mission, Gateway: gateway, RelayCount: status.RelayCount, NearbyCount: status.NearbyCount, CarriedCount: status.CarriedCount,
		Contact: convertContact(status.Contact), Position: status.Position, HandheldPosition: status.HandheldPosition, Drones: convertAll(status.Drones, mesh.NodeID.String),
		ScanCoreCount: status.ScanCoreCount, OpenJobCount: status.OpenJobCount, OpenMessageCount: status.OpenMessageCount, InboxCursor: status.InboxCursor, InboxReadCursor: status.InboxReadCursor,
		IsRecovering: status.IsRecovering, IsRevoked: status.IsRevoked, Faults: status.Faults, Limitations: status.Limitations,
		Versions: client.Versions(status.Versions), Unreadable: status.Unreadable,
	}
}

func convertContact(contact roster.Contact) client.Contact {
	return client.Contact{
		ID: contact.ID.String(), Callsign: contact.Callsign, Team: contact.Team, IsCommandPost: contact.IsCommandPost,
		Address: contact.Address(), IsPhone: contact.Phone != "", Handheld: contact.Handheld,
	}
}

// convertDronePair returns nil for a pair that is not set.
func convertDronePair(drones [2]mesh.NodeID) []string {
	if drones[0] == 0 {
		return nil
	}
	return convertAll(drones[:], mesh.NodeID.String)
}

// convertAll never returns nil, so an empty list is encoded as [].
func convertAll[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
