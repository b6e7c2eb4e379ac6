//go:build external

package dispatch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueSilentGatewayHoldsALateHedge(t *testing.T) {
	f := newFixture(&Browser, newGateways(2, 0), 0)
	f.addTransfer()
	attempt, _ := f.awaitAttempt()
	silent := attempt.Gateway
	for f.timeoutCount < 5 || attempt.Gateway == silent {
		if attempt.Gateway != silent {
			attempt.HandleFailure(f.now, connectionLost)
		}
		attempt, _ = f.awaitAttempt()
	}
	attempt.HandleFailure(f.now, connectionLost)
	failedAt := f.now
	require.NotEmpty(t, f.open)
	for attempt, _ = f.awaitAttempt(); attempt.Gateway == silent; {
		attempt, _ = f.awaitAttempt()
	}
	assert.LessOrEqual(knownissue.ExpectFailure(t), f.now.Sub(failedAt), 2*maxBackoff, "until the next attempt at the honest gateway")
}
