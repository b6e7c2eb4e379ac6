package chain

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// RefuseAbandoned makes the chain refuse every finalization, run and snapshot for whose vote isAbandoned holds. It is called on the loop.
func (c *Chain) RefuseAbandoned(isAbandoned func(*protocol.Vote) bool) { c.isAbandoned = isAbandoned }

func (c *Chain) checkNotAbandoned(finalization *protocol.Certificate) error {
	if vote := &finalization.Vote; c.isAbandoned != nil && c.isAbandoned(vote) {
		return fmt.Errorf("a restart order has abandoned view %d of epoch %d", vote.View, vote.Epoch)
	}
	return nil
}
