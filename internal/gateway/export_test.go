package gateway

import (
	"testing"
	"time"

	"github.com/nalora/nalora/internal/config"
)

// Overrides lets a test provoke a snapshot sync on a short chain, and fill the disk.
type Overrides = overrides

// RunWithOverrides is Run with Overrides.
var RunWithOverrides = runGateway

// WriteExpiredCertificate makes settings name the files of an expired certificate.
func WriteExpiredCertificate(t *testing.T, settings *config.Gateway) {
	files := newCertificateFiles(t)
	files.writePair(encodeKeyPair(t, 1, -time.Second))
	settings.TLSCertificate, settings.TLSKey = files.TLSCertificate, files.TLSKey
}
