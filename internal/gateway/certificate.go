package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/internal/node"
)

const (
	certificateReloadInterval = httpserver.CertificateReloadInterval
	// A certificate expires soon within maxExpiryWarning, or within a quarter of its validity if that is shorter.
	// ACME clients renew when a third remains.
	maxExpiryWarning = 14 * 24 * time.Hour
)

// certificateStore holds the API's TLS certificate. It is safe for concurrent use.
type certificateStore struct {
	*httpserver.CertificateFiles
	loadErr atomic.Pointer[error]
}

// loadCertificateStore returns nil if settings has no certificate.
func loadCertificateStore(settings *config.Gateway) (store *certificateStore, err error) {
	if settings.TLSCertificate != "" {
		files := &httpserver.CertificateFiles{CertificatePath: settings.TLSCertificate, KeyPath: settings.TLSKey}
		store = &certificateStore{CertificateFiles: files}
		err = store.loadFiles()
	}
	return store, err
}

func (s *certificateStore) loadFiles() error {
	if err := s.Load(); err != nil {
		return fmt.Errorf(`keys "gateway.tls_certificate" and "gateway.tls_key": %w`, err)
	}
	return nil
}

// watchFiles loads renewed files until ctx ends.
func (s *certificateStore) watchFiles(ctx context.Context) {
	node.RepeatUntilDone(ctx, certificateReloadInterval, func() { s.loadErr.Store(new(s.loadFiles())) })
}

func (s *certificateStore) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.GetCurrent(), nil
}

func (s *certificateStore) listConditions(now time.Time) (conditions []health.Condition) {
	certificate := s.GetCurrent()
	first := httpserver.FindFirstToExpire(certificate)
	if err := httpserver.CheckValidity(certificate, now); err != nil {
		conditions = append(conditions, health.CodeCertificateInvalid.NewCondition("%v", err))
	} else if first.NotAfter.Sub(now) < min(maxExpiryWarning, first.NotAfter.Sub(first.NotBefore)/4) {
		conditions = append(conditions, health.CodeCertificateExpiring.NewCondition("at %s", first.NotAfter.Format(time.RFC3339)))
	}
	if err := s.loadErr.Load(); err != nil && *err != nil {
		conditions = append(conditions, health.CodeCertificateUnreadable.NewCondition("%v", *err))
	}
	return conditions
}
