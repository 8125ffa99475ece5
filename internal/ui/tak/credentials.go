package tak

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"net/netip"
	"regexp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/ui/pki"
)

// interfacePollInterval is how often the gateway checks at which address devices reach it.
const interfacePollInterval = 2 * time.Second

// credentials is the TLS configuration for one address of the gateway.
type credentials struct {
	host        netip.Addr
	tlsConfig   *tls.Config
	hasPackages bool // the data packages name host
}

// refreshCredentials loads or creates the gateway's authority and writes the data packages, unless
// they name the present address. Earlier packages remain valid for as long as the authority's file exists.
func (g *Gateway) refreshCredentials() error {
	address := g.listener.Addr().(*net.TCPAddr).AddrPort()
	interfaceAddresses, err := g.listInterfaceAddresses()
	if err != nil {
		return err
	}
	host := g.selectHost(address.Addr().Unmap(), interfaceAddresses)
	if current := g.credentials.Load(); current != nil && current.hasPackages && (current.host == host || host.IsLoopback()) {
		return nil // an interface that is down leaves the packages as they are
	}
	self := g.config.Handheld.GetContact()
	pathPrefix := getPathPrefix(g.config.CredentialDirectory, self.ID)
	issuer, err := pki.LoadOrCreateAuthority(pathPrefix+"-authority.pem", pki.NewTemplate(getUID(self)))
	if err != nil {
		return err
	}
	tlsConfig, err := newServerConfig(issuer, host)
	if err != nil {
		return err
	}
	err = writeDataPackages(pathPrefix, getUID(self), issuer, netip.AddrPortFrom(host, address.Port()))
	g.credentials.Store(&credentials{host, tlsConfig, err == nil})
	return err
}

// updateCredentials makes a failure a fault, since a full or damaged disk must not stop the handheld.
func (g *Gateway) updateCredentials() {
	detail := ""
	if err := g.refreshCredentials(); err != nil {
		detail = "cannot update the TAK gateway's credentials or data packages: " + err.Error()
	}
	g.config.Handheld.PostFault("tak", detail)
}

// followInterfaces rewrites the data packages when the devices' interface comes up or changes its address, and
// after a failure.
func (g *Gateway) followInterfaces(ctx context.Context) {
	for realtime.Sleep(ctx, interfacePollInterval) {
		g.updateCredentials()
	}
}

func issueClientCertificate(issuer pki.Authority, name string) (tls.Certificate, error) {
	return issuer.IssueCertificate(&x509.Certificate{Subject: pkix.Name{CommonName: name}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
}

// newServerConfig returns the TLS configuration of a server at host that accepts only the clients of issuer.
func newServerConfig(issuer pki.Authority, host netip.Addr) (*tls.Config, error) {
	certificate, err := issuer.IssueCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: host.String()}, IPAddresses: []net.IP{host.AsSlice()}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	})
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	pool.AddCert(issuer.Leaf)
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: pool,
		Time: func() time.Time { return issuer.Leaf.NotBefore }, SessionTicketsDisabled: true,
	}, nil
}

// credentialFilePattern matches the names of a gateway's authority and data packages.
var credentialFilePattern = regexp.MustCompile(`^tak-h[0-9]+-(authority\.pem|(atak|wintak|itak)\.zip)$`)

// IsCredentialFile reports whether name is one of the files that a gateway writes into its CredentialDirectory.
func IsCredentialFile(name string) bool { return credentialFilePattern.MatchString(name) }
