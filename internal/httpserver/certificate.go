package httpserver

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// CertificateReloadInterval is how often a server calls CertificateFiles.Load.
const CertificateReloadInterval = 5 * time.Second

// CertificateFiles holds the TLS certificate that was last loaded from two PEM files. It is safe for concurrent use.
type CertificateFiles struct {
	CertificatePath, KeyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// Load keeps the previous certificate if the files are invalid, or would replace a valid one by one that is not.
func (f *CertificateFiles) Load() error {
	certificate, err := f.readFiles()
	if previous, now := f.current.Load(), time.Now(); err == nil && previous != nil && CheckValidity(previous, now) == nil {
		err = CheckValidity(&certificate, now)
		if findIssuer(&certificate) == nil && findIssuer(previous) != nil {
			err = fmt.Errorf("%s lacks the certificate of its issuer, unlike the previous chain; append it, even if it is a root",
				f.CertificatePath)
		}
	}
	if err == nil {
		f.current.Store(&certificate)
	}
	return err
}

// readFiles checks the whole chain. tls.X509KeyPair skips an incomplete PEM block, and parses only the leaf.
func (f *CertificateFiles) readFiles() (tls.Certificate, error) {
	chain, chainErr := os.ReadFile(f.CertificatePath)
	key, keyErr := os.ReadFile(f.KeyPath)
	certificate, err := tls.X509KeyPair(chain, key)
	if err := cmp.Or(chainErr, keyErr, err); err != nil {
		return certificate, err
	}
	if expectedCount := bytes.Count(chain, []byte("-----BEGIN CERTIFICATE-")); len(certificate.Certificate) < expectedCount {
		return certificate, fmt.Errorf("%s is truncated or damaged: %d of its %d certificates are complete",
			f.CertificatePath, len(certificate.Certificate), expectedCount)
	}
	_, err = x509.ParseCertificates(bytes.Join(certificate.Certificate, nil))
	return certificate, err
}

// GetCurrent returns nil until Load has succeeded.
func (f *CertificateFiles) GetCurrent() *tls.Certificate { return f.current.Load() }

// findIssuer returns the certificate in the chain that issued the leaf and expires last, or nil.
func findIssuer(certificate *tls.Certificate) (issuer *x509.Certificate) {
	for _, encoded := range certificate.Certificate[1:] {
		parsed, err := x509.ParseCertificate(encoded)
		if err == nil && bytes.Equal(parsed.RawSubject, certificate.Leaf.RawIssuer) &&
			(issuer == nil || parsed.NotAfter.After(issuer.NotAfter)) {
			issuer = parsed
		}
	}
	return issuer
}

// FindFirstToExpire returns the leaf or its issuer. Clients need no later certificate of the chain if they trust its subject.
func FindFirstToExpire(certificate *tls.Certificate) *x509.Certificate {
	if issuer := findIssuer(certificate); issuer != nil && issuer.NotAfter.Before(certificate.Leaf.NotAfter) {
		return issuer
	}
	return certificate.Leaf
}

// CheckValidity returns an error if now is outside the validity period of the leaf or of its issuer.
func CheckValidity(certificate *tls.Certificate, now time.Time) error {
	for _, checked := range [...]*x509.Certificate{certificate.Leaf, FindFirstToExpire(certificate)} {
		if now.Before(checked.NotBefore) || now.After(checked.NotAfter) {
			return fmt.Errorf("the certificate is valid from %s to %s, with the subject %q",
				checked.NotBefore.Format(time.RFC3339), checked.NotAfter.Format(time.RFC3339), checked.Subject)
		}
	}
	return nil
}
