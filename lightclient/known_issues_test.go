//go:build external

package lightclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueForkOutrunsSlowWitness(t *testing.T) {
	runWithHistory(t, "round trip of 6 s", func(t *testing.T, f *forkFixture) {
		assert.Error(knownissue.ExpectFailure(t), f.verifyForkWithSlowWitness(t, 6*time.Second))
	})
}
