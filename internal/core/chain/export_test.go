package chain

import (
	"github.com/nalora/nalora/protocol"
)

// AppendVersion2Block appends block to the log as format version 2 did, without a marker. The next Open finds it.
func (c *Chain) AppendVersion2Block(block *protocol.Block) error {
	_, err := c.store.BlockLog.Append(block)
	return err
}

// GetResidentLimit returns the number of accounts that may stay in memory.
func (c *Chain) GetResidentLimit() int { return c.checkpoints.GetResidentLimit() }
