package crosscheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// No signature of the requester is needed, so this also holds after its operator has rotated the keys.
func TestClaimOfALaterEpochHoldsUntilAThirdOfItsShardDecides(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		f := newFixture(t, 2)
		var isOpen, isProved bool
		f.checker.config.ObserveSuccessor = func(_ time.Time, open, proved bool) { isOpen, isProved = open, proved }
		later := *f.Reference.CertifyHeight(6)
		later.Header.Epoch = 40
		members := f.GetCommittee(1).Directory.NodeKeys
		f.checker.QueryWitnesses()
		f.checker.Tick(f.Now)
		require.NoError(t, f.receiveMessage(members[0], &message{header: &later}))
		require.NoError(t, f.receiveMessage(members[1], &message{}))
		require.True(t, isOpen)
		require.False(t, isProved)
		require.False(t, f.checker.QueryWitnesses())
		f.checker.Tick(f.Now)
		response := new(message)
		if isConfirmed {
			response.header = &later
		}
		require.NoError(t, f.receiveMessage(members[2], response))
		assert.Equal(t, isConfirmed, isProved)
		assert.Equal(t, isConfirmed, isOpen)
	}
}
