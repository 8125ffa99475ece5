package api

import (
	"net/http"

	"github.com/vuhara/swarmnet/client"
)

// maxBulletinRequestBytes is twice the JSON of a mission's largest number of bulletins.
const maxBulletinRequestBytes = 8 << 20

func publishBulletins(e *exchange) error {
	var request client.BulletinList
	if _, err := e.readJSON(maxBulletinRequestBytes, &request); err != nil {
		return err
	}
	newCount, err := e.user.PublishBulletins(e.request.Context(), request.Bulletins)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.Publication{NewCount: newCount})
}

func listBulletins(e *exchange) error {
	bulletins, err := e.user.ListBulletins(e.request.Context())
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.BulletinList{Bulletins: append([][]byte{}, bulletins...)})
}
