package api_test

import (
	"net"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/api"
)

func TestAPIOutsideLoopbackServesHTTPS(t *testing.T) {
	f := newFixture(t, inprocess.Options{Address: "0.0.0.0:0"})
	certificate := string(f.sendRequest("GET", "/certificate.crt", "", "Authorization", "").body)
	f.Restart()
	pairing := decodeResponse[client.Pairing](t, f.sendRequest("POST", own+"/phones", `{"callsign": "Maria", "host": "127.0.0.1"}`), http.StatusCreated)
	page, err := url.Parse(pairing.URL)
	require.NoError(t, err)
	require.Equal(t, []string{"https", f.Endpoint.URL + "/certificate.crt"}, []string{page.Scheme, pairing.CertificateURL})

	endpoint := client.Endpoint{URL: "https://" + page.Host, Token: pairing.Token}
	_, err = client.New(endpoint).GetHandheld("").GetStatus(t.Context())
	require.ErrorContains(t, err, "expected the certificate")
	endpoint.Certificate = certificate
	status, err := client.New(endpoint).GetHandheld("").GetStatus(t.Context())
	require.NoError(t, err, "the certificate outlasts a restart")
	require.Equal(t, "Maria", status.Callsign)
}

func TestPlainHTTPFromAnotherHostGetsOnlyPublicAnswers(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	address := api.ServeAsRemote(t, f.Service, net.JoinHostPort("192.0.2.9", "1"))
	withoutRedirects := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for path, expected := range map[string]int{"/": http.StatusTemporaryRedirect, "/healthz": http.StatusOK, "/v1/roster": http.StatusForbidden} {
		received, err := withoutRedirects.Get("http://" + address + path)
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		require.Equal(t, expected, received.StatusCode, path)
	}
}
