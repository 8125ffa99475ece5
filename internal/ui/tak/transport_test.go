package tak

import (
	"archive/zip"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"software.sslmate.com/src/go-pkcs12"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// importDataPackage does what a TAK client does with a data package. It returns the server's address and
// the client's TLS configuration.
func importDataPackage(t *testing.T, content []byte) (string, *tls.Config) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	readEntry := func(pattern string) []byte {
		names, _ := fs.Glob(archive, strings.TrimPrefix(pattern, "cert/"))
		require.Len(t, names, 1, pattern)
		entry, err := fs.ReadFile(archive, names[0])
		require.NoError(t, err)
		return entry
	}
	keySuffix := ""
	if _, err := fs.Stat(archive, "MANIFEST"); err == nil {
		keySuffix = "0"
		for _, file := range archive.File[:len(archive.File)-1] {
			require.Contains(t, string(readEntry("MANIFEST/manifest.xml")), `<Content ignore="false" zipEntry="`+file.Name+`"`)
		}
	}
	if strings.HasSuffix(archive.File[0].Name, ".zip") {
		return importDataPackage(t, readEntry("*.zip"))
	}
	require.Contains(t, string(readEntry("*.pref")), "<entry key")
	var preferences preferenceFile
	require.NoError(t, xml.Unmarshal(readEntry("*.pref"), &preferences))
	values := map[string]string{}
	for _, group := range preferences.Groups {
		for _, entry := range group.Entries {
			values[entry.Key] = entry.Value
		}
	}
	key, leaf, _, err := pkcs12.DecodeChain(readEntry(values["certificateLocation"+keySuffix]), values["clientPassword"+keySuffix])
	require.NoError(t, err)
	trusted, err := pkcs12.DecodeTrustStore(readEntry(values["caLocation"+keySuffix]), values["caPassword"+keySuffix])
	require.NoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key}, nil
	}}
	config.RootCAs.AddCert(trusted[0])
	address, isTLS := strings.CutSuffix(values["connectString0"], ":ssl")
	require.True(t, isTLS)
	return address, config
}

func loadDataPackage(t *testing.T, directory, application string) (string, *tls.Config) {
	content, err := secretfile.Read(filepath.Join(directory, "tak-h0-"+application+".zip"))
	require.NoError(t, err)
	return importDataPackage(t, content)
}

func dialTLS(t *testing.T, address string, config *tls.Config) *testDevice {
	connection, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	return newTestDevice(t, connection)
}

func newTLSGatewayConfig(t *testing.T) (*inprocess.Swarm, Config) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	return swarm, Config{Handheld: swarm.GetHandheld(inprocess.Alpha1), Incidents: swarm.Server.GetIncidentLog(swarm.GetHandheld(inprocess.Alpha1)), CredentialDirectory: t.TempDir(), Logger: inprocess.Logger}
}

func TestEachDataPackageConnectsAndRelaysChat(t *testing.T) {
	swarm, config := newTLSGatewayConfig(t)
	serveGateway(t, config)
	recipient := connectDevice(t, startGateway(t, swarm, inprocess.Alpha2), "second")
	for application, maxVersion := range map[string]uint16{"atak": tls.VersionTLS13, "wintak": tls.VersionTLS12, "itak": tls.VersionTLS12} {
		address, clientConfig := loadDataPackage(t, config.CredentialDirectory, application)
		clientConfig.MaxVersion = maxVersion
		sender := dialTLS(t, address, clientConfig)
		sender.sendText(`<?xml version="1.0"?>` + "\n" + `<auth><cot username="a" password="b" uid="c"/></auth>`)
		sender.sendChat(application, "swarmnet-h1", application)
		require.Equal(t, application, recipient.expectEvent(typeChat).Detail.Remarks.value.Text)
		require.Equal(t, application, sender.expectEvent(typeChatDelivered).UID)
	}
}

func TestClientWithoutTheGatewaysCertificateIsRefused(t *testing.T) {
	swarm, config := newTLSGatewayConfig(t)
	address := serveGateway(t, config)
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "private"})
	_, own := loadDataPackage(t, config.CredentialDirectory, "atak")
	config.CredentialDirectory = t.TempDir()
	serveGateway(t, config)
	_, foreign := loadDataPackage(t, config.CredentialDirectory, "atak")
	foreign.RootCAs = own.RootCAs

	for expected, clientConfig := range map[string]*tls.Config{"certificate required": {RootCAs: own.RootCAs}, "unknown certificate authority": foreign} {
		_, err := dialTLS(t, address, clientConfig).reader.readEvent()
		require.ErrorContains(t, err, expected)
	}
	plain := connectDevice(t, address, "first")
	notice, err := plain.reader.readEvent()
	require.NoError(t, err)
	require.Contains(t, notice.Detail.Remarks.value.Text, "requires TLS")
	_, err = plain.reader.readEvent()
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "private", dialTLS(t, address, own).expectEvent(typeChat).Detail.Remarks.value.Text)
}

func TestDataPackageIsValidUntilTheAuthorityIsDeleted(t *testing.T) {
	_, config := newTLSGatewayConfig(t)
	serveGateway(t, config)
	_, first := loadDataPackage(t, config.CredentialDirectory, "atak")
	afterRestart := dialTLS(t, serveGateway(t, config), first)
	afterRestart.sendEvent("ping", typePing, "")
	afterRestart.expectEvent(typePong)

	authorityPath := filepath.Join(config.CredentialDirectory, "tak-h0-authority.pem")
	require.NoError(t, os.Truncate(authorityPath, 100))
	refusing := serveGateway(t, config)
	require.Contains(t, getGatewayFault(t, config), "delete the file to create a new authority")
	_, err := io.ReadAll(dialGateway(t, refusing).connection)
	require.NoError(t, err, "a gateway without credentials closes each connection")
	require.NoError(t, os.Remove(authorityPath))
	address := serveGateway(t, config)
	_, second := loadDataPackage(t, config.CredentialDirectory, "atak")
	first.RootCAs = second.RootCAs
	_, err = dialTLS(t, address, first).reader.readEvent()
	require.ErrorContains(t, err, "unknown certificate authority")
}

func TestDataPackageNamesTheAddressInTheClientsNetwork(t *testing.T) {
	var interfaceAddresses []net.Addr
	for _, host := range []string{"127.0.0.1", "198.51.100.1", "192.0.2.1"} {
		interfaceAddresses = append(interfaceAddresses, &net.IPNet{IP: net.ParseIP(host).To4(), Mask: net.CIDRMask(24, 32)})
	}
	for _, test := range []struct{ bound, allowed, expected string }{
		{"::", "192.0.2.9/32", "192.0.2.1"}, {"0.0.0.0", "203.0.113.0/24", "127.0.0.1"}, {"198.51.100.1", "192.0.2.0/24", "198.51.100.1"},
	} {
		gateway := &Gateway{config: Config{AllowedClients: []netip.Prefix{netip.MustParsePrefix(test.allowed)}}}
		require.Equal(t, test.expected, gateway.selectHost(netip.MustParseAddr(test.bound), interfaceAddresses).String())
	}
}

func TestProtocolNames(t *testing.T) {
	var protocol Protocol
	for name, expected := range map[string]Protocol{"TLS": ProtocolTLS, "ssl": ProtocolTLS, "Tcp": ProtocolTCP} {
		require.NoError(t, protocol.UnmarshalText([]byte(name)))
		require.Equal(t, expected, protocol)
	}
	require.ErrorContains(t, protocol.UnmarshalText([]byte("quic")), `"quic", expected tls or tcp`)
}
