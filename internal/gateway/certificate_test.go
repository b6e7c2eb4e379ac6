package gateway

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
)

// encodeKeyPair returns a self-signed certificate with serialNumber and its key, in PEM.
func encodeKeyPair(t *testing.T, serialNumber int64) (certificatePEM, keyPEM []byte) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{
		Type:  "CERTIFICATE",
		Bytes: certificate,
	}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
}

func TestRenewedCertificateIsServedOnceBothFilesMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		settings := &config.Gateway{
			TLSCertificate: filepath.Join(directory, "certificate.pem"),
			TLSKey:         filepath.Join(directory, "key.pem"),
		}
		_, err := newTLSConfig(settings, logger)
		require.ErrorContains(t, err, "gateway.tls_certificate")

		certificate, key := encodeKeyPair(t, 1)
		require.NoError(t, os.WriteFile(settings.TLSCertificate, certificate, 0o600))
		require.NoError(t, os.WriteFile(settings.TLSKey, key, 0o600))
		tlsConfig, err := newTLSConfig(settings, logger)
		require.NoError(t, err)
		getSerialNumber := func() int64 {
			served, err := tlsConfig.GetCertificate(nil)
			require.NoError(t, err)
			return served.Leaf.SerialNumber.Int64()
		}
		require.EqualValues(t, 1, getSerialNumber())

		certificate, key = encodeKeyPair(t, 2)
		require.NoError(t, os.WriteFile(settings.TLSCertificate, certificate, 0o600))
		time.Sleep(certificateReloadInterval)
		require.EqualValues(t, 1, getSerialNumber(), "the key is still the old one")

		require.NoError(t, os.WriteFile(settings.TLSKey, key, 0o600))
		time.Sleep(certificateReloadInterval)
		require.EqualValues(t, 2, getSerialNumber())
	})
}
