package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// PairingRequest names the phone to pair.
type PairingRequest struct {
	Callsign string `json:"callsign"`
	// Host is the address at which the phone reaches the handheld. It is needed only if the API listens on several.
	Host string `json:"host,omitempty"`
	// IsSamePerson makes the phone the replacement for the earlier one of Callsign, whose messages it then reads. Without
	// it, a callsign that the handheld has used before gets a number, as in "Anna-2".
	IsSamePerson bool `json:"same_person,omitempty"`
}

// Phone is a phone that is paired with a handheld.
type Phone struct {
	Callsign string    `json:"callsign"`
	Address  string    `json:"address"`
	PairedAt time.Time `json:"paired_at"`
}

// PhoneList is the body of a listing of paired phones.
type PhoneList struct {
	Phones []Phone `json:"phones"`
	// Revoked lists the persons whose phones were revoked. See PairingRequest.IsSamePerson.
	Revoked []Phone `json:"revoked,omitempty"`
}

// PhoneState is how far a message has come between a handheld and one of its phones.
type PhoneState string

// The values of PhoneState. Only PhoneReceived is final.
const (
	PhoneUnconfirmed PhoneState = "unconfirmed"
	PhoneNotPaired   PhoneState = "not_paired" // the message waits on the handheld
	PhoneReceived    PhoneState = "received"   // the phone has acknowledged it in its inbox; its person may not have read it
)

// PhoneReceipt is the state of a sent message at one phone.
type PhoneReceipt struct {
	Contact
	State PhoneState `json:"state"`
}

// Pairing holds the credentials of a phone. The handheld cannot show them again.
type Pairing struct {
	Phone
	Token  string `json:"token"`
	URL    string `json:"url"`     // opens the rescuer page as the phone
	QRCode string `json:"qr_code"` // of URL, as the data URL of a PNG
	// The certificate is what the phone installs to trust the handheld's HTTPS. A loopback API has none.
	CertificateURL    string `json:"certificate_url,omitempty"`
	CertificateQRCode string `json:"certificate_qr_code,omitempty"`
	CertificateSHA256 string `json:"certificate_sha256,omitempty"`
}

// PairPhone creates the token of a phone. It replaces any earlier token of that callsign.
func (h *Handheld) PairPhone(ctx context.Context, request PairingRequest) (Pairing, error) {
	return requestJSON[Pairing](ctx, h.client, call{method: http.MethodPost, path: h.path + "/phones", value: request})
}

// ListPhones returns the paired phones in the order of their callsigns.
func (h *Handheld) ListPhones(ctx context.Context) ([]Phone, error) {
	list, err := requestJSON[PhoneList](ctx, h.client, call{path: h.path + "/phones"})
	return list.Phones, err
}

// RevokePhone makes the token of a phone invalid and ends its open requests. The path has the callsign in the form
// of an address, because a URL's path cannot hold the callsign "..".
func (h *Handheld) RevokePhone(ctx context.Context, callsign string) error {
	_, err := h.client.requestBytes(ctx, call{method: http.MethodDelete, path: h.path + "/phones/" + url.PathEscape(callsign) + "@", idempotencyKey: NewIdempotencyKey()})
	return err
}

// SetPosition reports the position of the phone whose token the client has. With the handheld's own
// token it stands in for a missing GPS fix.
func (h *Handheld) SetPosition(ctx context.Context, position Position) error {
	_, err := h.client.requestBytes(ctx, call{method: http.MethodPut, path: h.path + "/position", value: position})
	return err
}
