//go:build !purego

package signature

import "github.com/nalora/nalora/protocol/signature/internal/ifma"

func init() {
	if ifma.IsSupported {
		findInvalid = ifma.FindInvalid
	}
}
