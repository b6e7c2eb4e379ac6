package authority_test

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/authority"
)

func TestCertificateIsValidOnlyForItsSeedAndHost(t *testing.T) {
	newAuthority := func(seed int64) *authority.Authority {
		created, err := authority.New(seed)
		require.NoError(t, err)
		return created
	}
	for _, host := range []string{"127.0.0.1", "node7"} {
		certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
		require.NoError(t, newAuthority(1).IssueCertificate(host, certificatePath, keyPath))
		certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
		require.NoError(t, err)
		verifyCertificate := func(seed int64, name string) error {
			_, err := certificate.Leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: newAuthority(seed).NewClientConfig().RootCAs})
			return err
		}
		require.NoError(t, verifyCertificate(1, host))
		require.ErrorAs(t, verifyCertificate(2, host), new(x509.UnknownAuthorityError))
		require.ErrorAs(t, verifyCertificate(1, "node8"), new(x509.HostnameError))
	}
}
