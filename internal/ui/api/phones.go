package api

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	qr "github.com/piglig/go-qr"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// maxSmallRequestBytes limits the JSON of a pairing or a position.
const maxSmallRequestBytes = 4 << 10

func (s *Server) pairPhone(e *exchange) error {
	var request client.PairingRequest
	idempotencyKey := e.parseIdempotencyKey()
	if e.err != nil {
		return e.err
	}
	if _, err := e.readJSON(maxSmallRequestBytes, &request); err != nil {
		return err
	}
	host, err := s.selectPairingHost(e.request, request.Host)
	if err != nil {
		return err
	}
	phone, token, err := e.user.Phones.PairPhone(e.request.Context(), request.Callsign, request.IsSamePerson, idempotencyKey)
	if err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(s.listener.Addr().String()) // a bound address has a port
	page := url.URL{Scheme: "http", Host: net.JoinHostPort(host, port), Path: "/", Fragment: "token=" + token}
	pairing := client.Pairing{Phone: e.convertPhone(phone), Token: token}
	var certificateErr error
	if s.authority != nil {
		page.Scheme, pairing.CertificateURL = "https", "http://"+page.Host+certificatePath
		pairing.CertificateSHA256 = fmt.Sprintf("% X", sha256.Sum256(s.authority.Leaf.Raw))
		pairing.CertificateQRCode, certificateErr = encodeQRCode(pairing.CertificateURL)
	}
	pairing.URL = page.String()
	pairing.QRCode, err = encodeQRCode(pairing.URL)
	if errors.Join(err, certificateErr) != nil {
		return errors.Join(err, certificateErr)
	}
	return e.writeJSON(http.StatusCreated, pairing)
}

// selectPairingHost returns the host at which a phone reaches this server.
func (s *Server) selectPairingHost(request *http.Request, requested string) (string, error) {
	if requested != "" {
		if _, err := netip.ParseAddr(requested); err != nil && !slices.Contains(s.config.AllowedHosts, requested) {
			return "", fmt.Errorf("%w: host is %q, expected an IP address or an entry of api.allowed_hosts", errBadRequest, requested)
		}
		return requested, nil
	}
	if local := httpserver.GetLocalAddress(request); !local.IsLoopback() || !httpserver.GetIP(s.listener.Addr()).IsUnspecified() {
		return local.String(), nil
	}
	addresses := listInterfaceAddresses()
	if len(addresses) != 1 {
		return "", fmt.Errorf("%w: the handheld has the addresses %v; host must name the one on the phones' network", errBadRequest, addresses)
	}
	return addresses[0].String(), nil
}

// encodeQRCode returns the data URL of a PNG.
func encodeQRCode(text string) (string, error) {
	const modulePixels, borderModules = 8, 4
	code, err := qr.EncodeText(text, qr.Medium)
	if err != nil {
		return "", err
	}
	picture, err := code.ToPNGBytes(qr.NewQrCodeImgConfig(modulePixels, borderModules))
	return "data:image/png;base64," + base64.StdEncoding.EncodeToString(picture), err
}

func listPhones(e *exchange) error {
	return e.writeJSON(http.StatusOK, client.PhoneList{
		Phones: convertAll(e.user.Phones.ListPhones(), e.convertPhone), Revoked: convertAll(e.user.Phones.ListRevokedPhones(), e.convertPhone),
	})
}

// getPhoneCallsign returns the callsign in the path, which may be followed by "@" or by "@" and the handheld's ID.
func (e *exchange) getPhoneCallsign() string {
	address := strings.TrimSuffix(e.request.PathValue("callsign"), roster.PhoneSeparator+e.user.GetContact().ID.String())
	return strings.TrimSuffix(address, roster.PhoneSeparator)
}

func revokePhone(e *exchange) error {
	idempotencyKey := e.parseIdempotencyKey()
	if e.err != nil {
		return e.err
	}
	if err := e.user.Phones.RevokePhone(e.request.Context(), e.getPhoneCallsign(), idempotencyKey); err != nil {
		return err
	}
	e.writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (e *exchange) convertPhone(phone *service.Phone) client.Phone {
	contact := service.User{Handheld: e.user.Handheld, Phone: phone.Callsign}.GetContact()
	return client.Phone{Callsign: phone.Callsign, Address: contact.Address(), PairedAt: phone.PairedAt}
}

func setPosition(e *exchange) error {
	var position client.Position
	body, err := e.readJSON(maxSmallRequestBytes, &position)
	if err != nil {
		return err
	}
	if err := validatePosition(body); err != nil {
		return fmt.Errorf("%w: %w", errBadRequest, err)
	}
	if err := e.user.SetPosition(e.request.Context(), position); err != nil {
		return err
	}
	e.writer.WriteHeader(http.StatusNoContent)
	return nil
}
