package gateway

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/health"
)

// encodeKeyPair returns a self-signed certificate with serialNumber and its key, in PEM.
func encodeKeyPair(t *testing.T, serialNumber int64, validity time.Duration) (certificatePEM, keyPEM []byte) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber), NotBefore: time.Now(), NotAfter: time.Now().Add(validity)}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{
		Type:  "CERTIFICATE",
		Bytes: certificate,
	}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
}

// certificateFiles is a configured pair of files.
type certificateFiles struct {
	config.Gateway
	t *testing.T
}

func newCertificateFiles(t *testing.T) *certificateFiles {
	directory := t.TempDir()
	return &certificateFiles{t: t, Gateway: config.Gateway{
		TLSCertificate: filepath.Join(directory, "certificate.pem"), TLSKey: filepath.Join(directory, "key.pem"),
	}}
}

func (f *certificateFiles) writePair(certificatePEM, keyPEM []byte) {
	require.NoError(f.t, os.WriteFile(f.TLSCertificate, certificatePEM, 0o600))
	require.NoError(f.t, os.WriteFile(f.TLSKey, keyPEM, 0o600))
}

func (f *certificateFiles) startStore() *certificateStore {
	store, err := loadCertificateStore(&f.Gateway)
	require.NoError(f.t, err)
	go store.watchFiles(f.t.Context())
	return store
}

// requireAfterReload waits for one reload, and checks the served certificate and the conditions.
func requireAfterReload(t *testing.T, store *certificateStore, expectedSerialNumber int64, expectedCodes ...health.Code) {
	t.Helper()
	time.Sleep(certificateReloadInterval)
	synctest.Wait()
	served, err := store.getCertificate(nil)
	require.NoError(t, err)
	require.Equal(t, expectedSerialNumber, served.Leaf.SerialNumber.Int64())
	var codes []health.Code
	for _, condition := range store.listConditions(time.Now()) {
		codes = append(codes, condition.Code)
	}
	require.Equal(t, expectedCodes, codes)
}

func TestRenewedCertificateIsServedOnceBothFilesMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newCertificateFiles(t)
		_, err := loadCertificateStore(&files.Gateway)
		require.ErrorContains(t, err, "gateway.tls_certificate")

		certificate, oldKey := encodeKeyPair(t, 1, time.Hour)
		files.writePair(certificate, oldKey)
		store := files.startStore()
		requireAfterReload(t, store, 1)

		certificate, key := encodeKeyPair(t, 2, time.Hour)
		files.writePair(certificate, oldKey)
		requireAfterReload(t, store, 1, health.CodeCertificateUnreadable)
		files.writePair(certificate, key)
		requireAfterReload(t, store, 2)

		files.writePair(encodeKeyPair(t, 3, -time.Second))
		requireAfterReload(t, store, 2, health.CodeCertificateUnreadable)
	})
}

func TestCertificateExpiryIsReportedWithoutAnyHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newCertificateFiles(t)
		files.writePair(encodeKeyPair(t, 1, 2*time.Minute))
		store := files.startStore()
		requireAfterReload(t, store, 1)
		time.Sleep(100 * time.Second)
		requireAfterReload(t, store, 1, health.CodeCertificateExpiring)
		time.Sleep(time.Minute)
		requireAfterReload(t, store, 1, health.CodeCertificateInvalid)
		requireAfterReload(t, files.startStore(), 1, health.CodeCertificateInvalid)
		files.writePair(encodeKeyPair(t, 2, time.Hour))
		requireAfterReload(t, store, 2)
	})
}
