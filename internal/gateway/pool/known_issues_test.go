//go:build external

package pool

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueBurstDelaysOtherSenders(t *testing.T) {
	assert.LessOrEqual(knownissue.ExpectFailure(t), countTransactionsAheadOfWallet(t), 4096)
}
