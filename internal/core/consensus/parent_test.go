package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// The leader has had a block notarized without this member, and sends it only the certificate.
func TestMemberAsksAThirdOfTheSignersForAWithheldParentOnceABlockIsDue(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.establishLeader(c.nodes[0])
	excluded, signers := c.nodes[6], c.nodes[:6]
	c.dropMessages(func(_, _ *testNode, _ *Message) bool { return true })
	c.RunFor(testBlockInterval)
	epoch := excluded.engine.epoch
	notarization := buildCertificate(signers, epoch.view, protocol.VoteNotarize, protocol.Hash{1})
	message := &Message{Sender: c.nodes[0].engine.getSenderStatus(), Certificates: []*protocol.Certificate{notarization}}
	require.NoError(t, excluded.receiveMessage(c.nodes[0], message))
	require.True(t, c.RunUntil(time.Second, func() bool { return excluded.fetchedHolders != nil }))
	assert.WithinDuration(t, excluded.engine.getDueTime(), c.getTime(), time.Millisecond)

	var signerIDs []peer.ID
	for _, signer := range signers {
		signerIDs = append(signerIDs, signer.id)
	}
	assert.Subset(t, signerIDs, excluded.fetchedHolders)
	var stake uint64
	for _, id := range excluded.fetchedHolders {
		stake += epoch.members[epoch.memberIndexes[id]].stake
	}
	assert.GreaterOrEqual(t, 3*stake, epoch.totalStake)
}
