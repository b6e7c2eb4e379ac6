package ledgertest

import (
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// ProveStall returns the statements that all members sign at signedAt for a stall at the head.
func (c *Chain) ProveStall(signedAt time.Time) *protocol.StallProof {
	head := c.State.Head()
	statement := protocol.NewStallStatement(c.Network.ID, &head.Committee.Document, head.Header.Height, protocol.NewTimestamp(signedAt))
	proof, message := &protocol.StallProof{Epoch: statement.Epoch, Height: statement.Height}, codec.Encode(statement)
	for index, member := range head.Committee.Document.Members {
		proof.Signatures = append(proof.Signatures, protocol.StallSignature{
			MemberIndex: uint64(index), Time: statement.Time, Signature: c.Network.FindKey(member.ConsensusKey).Sign(message),
		})
	}
	return proof
}
