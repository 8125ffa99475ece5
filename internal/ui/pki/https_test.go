package pki

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// requireValidCertificate checks the certificate that a handheld issues at the start of clockYear for a phone at the start of phoneYear.
func requireValidCertificate(t *testing.T, clockYear, phoneYear int) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(clockYear, time.January, 1, 0, 0, 0, 0, time.UTC)))
		authority, err := LoadOrCreateAuthority(filepath.Join(t.TempDir(), "authority.pem"), NewBrowserTemplate("test", nil, nil))
		require.NoError(t, err)
		certificate, err := authority.NewHTTPSConfig(nil).GetCertificate(&tls.ClientHelloInfo{ServerName: "localhost"})
		require.NoError(t, err)
		require.WithinRange(t, time.Date(phoneYear, time.January, 1, 0, 0, 0, 0, time.UTC), certificate.Leaf.NotBefore, certificate.Leaf.NotAfter)
		require.LessOrEqual(t, certificate.Leaf.NotAfter.Sub(certificate.Leaf.NotBefore), 825*24*time.Hour)
	})
}

func TestServerCertificateIsValidDespiteAClockThatWasNeverSet(t *testing.T) {
	requireValidCertificate(t, 2000, 2027)
	requireValidCertificate(t, 2025, 2029)
	requireValidCertificate(t, 2035, 2035)
}

func TestKnownIssueWrongDateLocksOutPhones(t *testing.T) {
	knownissue.Expect(t, "a handheld cannot know that a plausible date is wrong")
	requireValidCertificate(t, 2035, 2027)
}
