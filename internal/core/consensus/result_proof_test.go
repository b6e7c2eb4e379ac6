package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

func TestMemberThatTrailsTheLeadersMessagesStoresOnlyCertifiedResults(t *testing.T) {
	const blockCount = 8
	for name, test := range map[string]struct {
		modifyMessage func(*Message)
		isStored      bool
	}{
		"genuine messages": {func(*Message) {}, true},
		"other headers": {modifyMessage: func(message *Message) {
			if message.Result != nil {
				message.Result.Header.Time += 2
			}
		}},
		"invalid certificates": {modifyMessage: func(message *Message) {
			for _, certificate := range message.Certificates {
				for _, signed := range certificate.ListSignatures() {
					signed[0] ^= 1
				}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c, slow := startUnneededSlowCluster(t)
			leader, engine := c.nodes[2], slow.engine
			var backlog []*Message
			c.dropMessages(func(from, to *testNode, message *Message) bool {
				if from == leader && to == slow && len(backlog) < 3*blockCount {
					backlog = append(backlog, message)
				}
				return to == slow
			})
			c.RunFor(2 * time.Millisecond)
			slow.pausedUntil = c.Now() + time.Hour // Only this test calls its engine from now on.
			c.requireBlocks(2*blockCount, 2*time.Second)
			now, epoch := c.getTime(), leader.engine.epoch
			engine.handleHeldRun(now)
			engine.executeProposals(now)
			finalization := epoch.getCertificate(epoch.finalizedView, protocol.VoteFinalize)
			require.NoError(t, engine.verifyAndAddCertificate(now, finalization, leader.id))
			checkCount, findInvalid, storedCount := 0, engine.config.FindInvalidSignatures, slow.storedCount
			engine.config.FindInvalidSignatures = func(items []signature.Item) []int {
				checkCount++
				return findInvalid(items)
			}
			for _, message := range backlog {
				test.modifyMessage(message)
				require.NoError(t, engine.handleMessage(now, leader.id, message))
			}
			engine.executeProposals(now)
			if test.isStored {
				require.GreaterOrEqual(t, slow.storedCount-storedCount, blockCount/2)
				require.Equal(t, 1, checkCount)
			} else {
				require.Equal(t, storedCount, slow.storedCount)
			}
		})
	}
}
