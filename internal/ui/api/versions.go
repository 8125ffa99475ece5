package api

import (
	"net/http"

	"github.com/vuhara/swarmnet/client"
)

func startVersionSurvey(e *exchange) error {
	if err := e.user.StartVersionSurvey(e.request.Context()); err != nil {
		return err
	}
	return getVersionSurvey(e)
}

func getVersionSurvey(e *exchange) error {
	survey, err := e.user.GetVersionSurvey(e.request.Context())
	if err != nil {
		return err
	}
	converted, roster := client.VersionSurvey{IsRunning: survey.IsRunning, Devices: make([]client.DeviceVersions, len(survey.Devices))}, e.user.GetRoster()
	for index, device := range survey.Devices {
		converted.Devices[index] = client.DeviceVersions{ID: device.ID.String(), Callsign: roster.GetContact(device.ID).Callsign, Program: device.Program}
		if device.HasAnswered {
			converted.Devices[index].Versions = new(client.Versions(device.Versions))
		}
	}
	return e.writeJSON(http.StatusOK, converted)
}
