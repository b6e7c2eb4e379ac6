package httpserver

import (
	"crypto/tls"
	"fmt"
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
	certificate, err := tls.LoadX509KeyPair(f.CertificatePath, f.KeyPath)
	if previous, now := f.current.Load(), time.Now(); err == nil && previous != nil && CheckValidity(previous, now) == nil {
		err = CheckValidity(&certificate, now)
	}
	if err == nil {
		f.current.Store(&certificate)
	}
	return err
}

// GetCurrent returns nil until Load has succeeded.
func (f *CertificateFiles) GetCurrent() *tls.Certificate { return f.current.Load() }

// CheckValidity returns an error if now is outside the validity period of certificate.
func CheckValidity(certificate *tls.Certificate, now time.Time) error {
	if leaf := certificate.Leaf; now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("the certificate is valid from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	return nil
}
