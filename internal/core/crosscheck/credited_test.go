package crosscheck

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol"
)

func TestRestartedWitnessShowsAHeaderThatItCreditedLongAgo(t *testing.T) {
	f := newFixture(t, 2)
	source := f.Reference.Network.NewChain(t, 1)
	chaintest.AppendTransfers(source, 0, 1)
	f.Reference.ReceiveFrom(source)
	for range maxScannedBlocks / 64 {
		for range 65 {
			f.Reference.AppendBlock(protocol.Body{})
		}
		f.FinalizeThrough(uint64(len(f.Reference.Results) - 1))
		f.RunJobs()
	}
	f.openChecker(t)
	requester := f.GetCommittee(1).Directory.NodeKeys[0]
	require.NoError(t, f.receiveMessage(requester, &message{isRequest: true}))
	require.Empty(t, f.sentMessages, "an empty response would count as that of a witness")
	require.NoError(t, f.receiveMessage(requester, &message{isRequest: true}))
	assert.Equal(t, source.CertifyTip(), f.sentMessages[requester].header)
}
