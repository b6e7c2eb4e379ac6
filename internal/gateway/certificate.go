package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/node"
)

const (
	certificateReloadInterval = 5 * time.Second
	// A certificate expires soon within maxExpiryWarning, or within a quarter of its validity if that is shorter.
	// ACME clients renew when a third remains.
	maxExpiryWarning = 14 * 24 * time.Hour
)

// certificateStore holds the API's TLS certificate. It is safe for concurrent use.
type certificateStore struct {
	settings *config.Gateway
	current  atomic.Pointer[tls.Certificate]
	loadErr  atomic.Pointer[error]
}

// loadCertificateStore returns nil if settings has no certificate.
func loadCertificateStore(settings *config.Gateway) (store *certificateStore, err error) {
	if settings.TLSCertificate != "" {
		store = &certificateStore{settings: settings}
		err = store.loadFiles()
	}
	return store, err
}

// loadFiles keeps the previous certificate if the files are invalid, or would replace a valid one by one that is not.
func (s *certificateStore) loadFiles() error {
	certificate, err := tls.LoadX509KeyPair(s.settings.TLSCertificate, s.settings.TLSKey)
	if previous, now := s.current.Load(), time.Now(); err == nil && previous != nil && checkValidity(previous, now) == nil {
		err = checkValidity(&certificate, now)
	}
	if err != nil {
		return fmt.Errorf(`keys "gateway.tls_certificate" and "gateway.tls_key": %w`, err)
	}
	s.current.Store(&certificate)
	return nil
}

func checkValidity(certificate *tls.Certificate, now time.Time) error {
	if leaf := certificate.Leaf; now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("the certificate is valid from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	return nil
}

// watchFiles loads renewed files until ctx ends.
func (s *certificateStore) watchFiles(ctx context.Context) {
	node.RepeatUntilDone(ctx, certificateReloadInterval, func() { s.loadErr.Store(new(s.loadFiles())) })
}

func (s *certificateStore) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.current.Load(), nil
}

func (s *certificateStore) listConditions(now time.Time) (conditions []health.Condition) {
	certificate := s.current.Load()
	leaf := certificate.Leaf
	if err := checkValidity(certificate, now); err != nil {
		conditions = append(conditions, health.CodeCertificateInvalid.NewCondition("%v", err))
	} else if leaf.NotAfter.Sub(now) < min(maxExpiryWarning, leaf.NotAfter.Sub(leaf.NotBefore)/4) {
		conditions = append(conditions, health.CodeCertificateExpiring.NewCondition("at %s", leaf.NotAfter.Format(time.RFC3339)))
	}
	if err := s.loadErr.Load(); err != nil && *err != nil {
		conditions = append(conditions, health.CodeCertificateUnreadable.NewCondition("%v", *err))
	}
	return conditions
}
