package api

import (
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
	"github.com/vuhara/swarmnet/internal/ui/pki"
)

const certificatePath = "/certificate.crt"

// configureHTTPS loads or creates the certificate authority if the API leaves loopback.
func (s *Server) configureHTTPS() error {
	bound := httpserver.GetIP(s.listener.Addr())
	if bound.IsLoopback() {
		return nil
	}
	if s.config.AuthorityFile == "" {
		return fmt.Errorf("address %s is not loopback, so HTTPS needs an AuthorityFile", bound)
	}
	addresses := []netip.Addr{bound}
	if bound.IsUnspecified() {
		addresses = listInterfaceAddresses()
	}
	name := "swarmnet " + s.config.Service.GetHandhelds()[0].GetContact().Callsign
	authority, err := pki.LoadOrCreateAuthority(s.config.AuthorityFile, pki.NewBrowserTemplate(name, addresses, s.config.AllowedHosts))
	s.authority = &authority
	return err
}

// listInterfaceAddresses returns the IPv4 addresses of this host at which a phone could reach it.
func listInterfaceAddresses() (addresses []netip.Addr) {
	networks, _ := net.InterfaceAddrs() // without them, a pairing needs an explicit host
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil && prefix.Addr().Is4() && prefix.Addr().IsGlobalUnicast() {
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses
}

// requireHTTPS answers plain HTTP from another host only with the certificate and the health.
func (s *Server) requireHTTPS(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		path := request.URL.Path
		switch {
		case s.config.AllowPlainHTTP || httpserver.IsEncrypted(request) || httpserver.IsLocal(request), path == certificatePath, path == "/healthz":
			next.ServeHTTP(writer, request)
		case request.Header.Get("Authorization") == "" && !strings.HasPrefix(path, "/v1/"):
			http.Redirect(writer, request, "https://"+request.Host+request.URL.RequestURI(), http.StatusTemporaryRedirect)
		default:
			httpserver.WriteProblem(writer, http.StatusForbidden, "https_required",
				fmt.Sprintf("plain HTTP is served only to the handheld itself; use https://%s and trust http://%[1]s%s", request.Host, certificatePath))
		}
	})
}

func (s *Server) getCertificate(e *exchange) error {
	if s.authority == nil {
		return fmt.Errorf("certificate %w: the API listens on loopback, without HTTPS", service.ErrNotFound)
	}
	// With this media type, iOS offers to install the certificate and Android downloads it.
	httpserver.WriteBody(e.writer, http.StatusOK, "application/x-x509-ca-cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.authority.Leaf.Raw}))
	return nil
}
