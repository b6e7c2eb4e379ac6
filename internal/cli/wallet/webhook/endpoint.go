package webhook

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	secretPrefix = "whsec_"
	// The format permits secrets of 24 to 64 bytes.
	minSecretBytes, maxSecretBytes = 24, 64
	generatedSecretBytes           = 32
)

// ValidateURL requires TLS unless the host is a loopback or private address, because an event discloses a payment.
func ValidateURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "https" && parsed.Scheme != "http") {
		return errors.New("expected an https URL")
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme == "http" && parsed.Hostname() != "localhost" && !address.IsLoopback() && !address.IsPrivate() {
		return fmt.Errorf("the host is %q, expected https, or http to localhost or a loopback or private IP address", parsed.Hostname())
	}
	return nil
}

// GenerateSecret returns a new secret in the text form that receivers' libraries take.
func GenerateSecret() string {
	secret := make([]byte, generatedSecretBytes)
	_, _ = rand.Read(secret) // Documented never to fail.
	return secretPrefix + base64.StdEncoding.EncodeToString(secret)
}

// ParseSecrets reads one secret per line. Its errors do not quote text.
func ParseSecrets(text string) (secrets []*standardwebhooks.Webhook, _ error) {
	for index, field := range strings.Fields(text) {
		digits, hasPrefix := strings.CutPrefix(field, secretPrefix)
		key, err := base64.StdEncoding.DecodeString(digits)
		if !hasPrefix || err != nil || len(key) < minSecretBytes || len(key) > maxSecretBytes {
			return nil, fmt.Errorf("secret %d is malformed, expected %q and the base64 of %d to %d bytes",
				index+1, secretPrefix, minSecretBytes, maxSecretBytes)
		}
		secret, err := standardwebhooks.NewWebhookRaw(key)
		if err != nil {
			return nil, err
		}
		secrets = append(secrets, secret)
	}
	if len(secrets) == 0 {
		return nil, errors.New("the file has no secret")
	}
	return secrets, nil
}
