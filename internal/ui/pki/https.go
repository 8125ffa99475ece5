package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// Apple's systems refuse a server certificate that is valid for more than 825 days. The period
	// extends both ways, because a handheld's clock may be wrong.
	serverValidityMargin = 400 * 24 * time.Hour
	serverRenewalPeriod  = 24 * time.Hour
)

// releaseTime precedes every use of this release, whatever the handheld's clock says.
var releaseTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// getValidityStart returns when a server certificate that is issued now becomes valid. A clock by which it would have
// expired before releaseTime was never set.
func getValidityStart() time.Time {
	if now := time.Now(); now.Add(serverValidityMargin).After(releaseTime) {
		return now.Add(-serverValidityMargin)
	}
	return releaseTime
}

// privateNetworks are the address ranges that no public server has.
var privateNetworks = []string{"10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16", "172.16.0.0/12", "192.168.0.0/16", "::1/128", "fc00::/7", "fe80::/10"}

// NewBrowserTemplate returns the template of an authority that phones install. Its name constraints
// admit only private networks, addresses and hostNames, so its key cannot impersonate a site on the internet.
func NewBrowserTemplate(name string, addresses []netip.Addr, hostNames []string) *x509.Certificate {
	template := NewTemplate(name)
	template.PermittedDNSDomains = append([]string{"localhost"}, hostNames...)
	networks := slices.Clone(privateNetworks)
	for _, address := range addresses {
		networks = append(networks, netip.PrefixFrom(address, address.BitLen()).String())
	}
	for _, network := range networks {
		_, parsed, _ := net.ParseCIDR(network) // each is well formed
		template.PermittedIPRanges = append(template.PermittedIPRanges, parsed)
	}
	return template
}

// NewHTTPSConfig returns a TLS configuration that presents a certificate for the address, or the one
// of hostNames, that each client has connected to. It thus follows interfaces that come up later.
func (a Authority) NewHTTPSConfig(hostNames []string) *tls.Config {
	var mutex sync.Mutex
	certificates := map[string]*tls.Certificate{}
	return &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: "swarmnet handheld"}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
		host := strings.ToLower(hello.ServerName)
		if host == "localhost" || slices.ContainsFunc(hostNames, func(name string) bool { return strings.EqualFold(name, host) }) {
			template.DNSNames = []string{host}
		} else {
			template.IPAddresses = []net.IP{hello.Conn.LocalAddr().(*net.TCPAddr).IP}
			host = template.IPAddresses[0].String()
		}
		mutex.Lock()
		defer mutex.Unlock()
		validityStart := getValidityStart()
		if cached := certificates[host]; cached != nil && cached.Leaf.NotBefore.Sub(validityStart).Abs() < serverRenewalPeriod {
			return cached, nil
		}
		template.NotBefore, template.NotAfter = validityStart, validityStart.Add(2*serverValidityMargin)
		issued, err := a.IssueCertificate(template)
		if err != nil {
			return nil, err
		}
		certificates[host] = &issued
		return &issued, nil
	}}
}
