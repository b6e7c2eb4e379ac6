package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/config"
)

const certificateReloadInterval = time.Minute

// newTLSConfig loads the configured certificate. Handshakes load it again periodically, so that a renewal
// needs no restart. While the files are invalid, the previous certificate stays in use.
func newTLSConfig(settings *config.Gateway, logger *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		certificate, err := tls.LoadX509KeyPair(settings.TLSCertificate, settings.TLSKey)
		if err != nil {
			return fmt.Errorf(`keys "gateway.tls_certificate" and "gateway.tls_key": %w`, err)
		}
		current.Store(&certificate)
		return nil
	}
	reload := &rate.Sometimes{Interval: certificateReloadInterval}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reload.Do(func() {
			if err := loadCertificate(); err != nil {
				logger.Error("cannot reload the TLS certificate", "error", err)
			}
		})
		return current.Load(), nil
	}}, loadCertificate()
}
