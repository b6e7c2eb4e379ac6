package httpserver

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBrokenChainDoesNotReplaceAWorkingOne(t *testing.T) {
	key, directory := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), t.TempDir()
	encodeCertificate := func(subject, issuer string, validity time.Duration) []byte {
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject},
			NotBefore: time.Now().Add(-2 * time.Hour), NotAfter: time.Now().Add(validity),
		}
		encoded, err := x509.CreateCertificate(nil, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), key)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	}
	files := &CertificateFiles{CertificatePath: filepath.Join(directory, "chain.pem"), KeyPath: filepath.Join(directory, "key.pem")}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.KeyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	loadChain := func(blocks ...[]byte) error {
		require.NoError(t, os.WriteFile(files.CertificatePath, slices.Concat(blocks...), 0o600))
		return files.Load()
	}
	leaf, intermediate := encodeCertificate("leaf", "intermediate", time.Hour), encodeCertificate("intermediate", "root", time.Hour)
	expired := encodeCertificate("intermediate", "root", -time.Hour)
	require.NoError(t, loadChain(leaf, intermediate))
	working := files.GetCurrent()
	require.ErrorContains(t, loadChain(leaf, intermediate[:100]), "truncated")
	require.ErrorContains(t, loadChain(leaf), "lacks the certificate of its issuer")
	renewed := encodeCertificate("leaf", "next intermediate", time.Hour)
	require.ErrorContains(t, loadChain(renewed), "lacks the certificate of its issuer")
	require.ErrorContains(t, loadChain(renewed, intermediate), "lacks the certificate of its issuer")
	require.ErrorContains(t, loadChain(leaf, expired), "is valid from")
	require.Same(t, working, files.GetCurrent())
	require.NoError(t, loadChain(leaf, expired, intermediate, encodeCertificate("root", "old root", -time.Hour)), "a valid path exists")
}
