// Package authority is the certificate authority of a benchmark network. Its key derives from the scenario's seed,
// so every host issues its own gateways' certificates, and every client verifies them, without communicating.
package authority

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"time"
)

// validity applies before and after the time of issue. It exceeds the longest scenario and any clock offset.
const validity = 7 * 24 * time.Hour

// Authority issues and verifies P-256 certificates, the kind that public authorities issue.
type Authority struct {
	key   *ecdsa.PrivateKey
	root  *x509.Certificate
	roots *x509.CertPool
}

// New returns the authority of seed.
func New(seed int64) (*Authority, error) {
	scalar := sha256.Sum256(fmt.Appendf(nil, "nalora-bench authority %d", seed))
	scalar[0] >>= 1 // It must be below the order of the curve.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return nil, fmt.Errorf("derive the certificate authority of seed %d: %w", seed, err)
	}
	template := newTemplate("nalora-bench authority")
	template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	root, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(root)
	return &Authority{key: key, root: root, roots: roots}, nil
}

func newTemplate(commonName string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, NotBefore: now.Add(-validity), NotAfter: now.Add(validity)}
}

// NewClientConfig returns a configuration that trusts only this authority.
func (a *Authority) NewClientConfig() *tls.Config { return &tls.Config{RootCAs: a.roots} }

// WriteRoot writes the authority's own certificate as a PEM file.
func (a *Authority) WriteRoot(path string) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.root.Raw}), 0o600)
}

// IssueCertificate writes a new server certificate for host, a name or an IP address, and its key as PEM files.
func (a *Authority) IssueCertificate(host, certificatePath, keyPath string) error {
	template := newTemplate(host)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, a.root, key.Public(), a.key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return fmt.Errorf("issue a certificate for %s: %w", host, err)
	}
	return errors.Join(
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600),
	)
}
