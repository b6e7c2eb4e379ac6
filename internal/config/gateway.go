package config

import "errors"

// Gateway holds the settings of a gateway's public API.
type Gateway struct {
	TLSCertificate string `toml:"tls_certificate,omitempty"` // Path of a PEM certificate chain. Without one the API is plain HTTP.
	TLSKey         string `toml:"tls_key,omitempty"`         // Path of the certificate's PEM private key.
}

func (g *Gateway) resolvePaths(filePath string) { ResolvePaths(filePath, &g.TLSCertificate, &g.TLSKey) }

func (g *Gateway) validate() error {
	if (g.TLSCertificate == "") != (g.TLSKey == "") {
		return errors.New(`keys "gateway.tls_certificate" and "gateway.tls_key" must be set together`)
	}
	return nil
}
