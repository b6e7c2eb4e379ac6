//go:build external

package payout_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueUnmarkedSubtotalIsPaid(t *testing.T) {
	if file, err := readText(t, "Name,Recipient,Amount\nAlpha,@,70\nAlpha,@,30\nAlpha,@,100", minorUnits); err == nil {
		assert.EqualValues(knownissue.ExpectFailure(t), 100, file.Total, "the last row is the subtotal of the others")
	}
}
