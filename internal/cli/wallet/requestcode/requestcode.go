// Package requestcode draws the link of a payment request as a QR code.
package requestcode

import (
	"strings"

	"github.com/skip2/go-qrcode"

	"github.com/nalora/nalora/protocol"
)

const pixelsPerModule = 6

// newCode uses upper case, for which the alphanumeric mode needs a third fewer modules.
func newCode(request *protocol.PaymentRequest) (*qrcode.QRCode, error) {
	return qrcode.New(strings.ToUpper(request.String()), qrcode.Medium)
}

// EncodePNG returns the image file.
func EncodePNG(request *protocol.PaymentRequest) ([]byte, error) {
	code, err := newCode(request)
	if err != nil {
		return nil, err
	}
	return code.PNG(-pixelsPerModule)
}

// FormatForTerminal returns at most 80 columns that set their own colors, so that a light terminal does not invert them.
func FormatForTerminal(request *protocol.PaymentRequest) (string, error) {
	const whiteOnBlack, reset = "\x1b[97;40m", "\x1b[0m"
	code, err := newCode(request)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	for line := range strings.Lines(code.ToSmallString(false)) {
		text.WriteString(whiteOnBlack + strings.TrimSuffix(line, "\n") + reset + "\n")
	}
	return text.String(), nil
}
