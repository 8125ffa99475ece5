package client

import (
	"context"
	"net/http"
)

// BulletinList holds changes of the membership that the mission's authority has signed.
type BulletinList struct {
	Bulletins [][]byte `json:"bulletins"`
}

// Publication is the result of PublishBulletins.
type Publication struct {
	NewCount int `json:"new_count"` // of the bulletins that the handheld did not have
}

// PublishBulletins returns once the bulletins are on the handheld's disk. The handheld passes them to the swarm.
func (h *Handheld) PublishBulletins(ctx context.Context, bulletins [][]byte) (Publication, error) {
	return requestJSON[Publication](ctx, h.client, call{method: http.MethodPost, path: h.path + "/bulletins", value: BulletinList{bulletins}})
}

// ListBulletins returns the bulletins that the handheld has.
func (h *Handheld) ListBulletins(ctx context.Context) ([][]byte, error) {
	list, err := requestJSON[BulletinList](ctx, h.client, call{method: http.MethodGet, path: h.path + "/bulletins"})
	return list.Bulletins, err
}
