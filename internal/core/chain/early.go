package chain

import (
	"cmp"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// ExecuteEarly is Execute, except that it stores nothing. The block becomes the head, but no query finds it until AdoptHead, and any
// move of the head discards it.
func (c *Chain) ExecuteEarly(parentHash protocol.Hash, blockTime protocol.Timestamp, candidates *protocol.Body) (*ledger.Result, error) {
	if err := cmp.Or(c.checkNoForgery(), c.checkPinnedRecords()); err != nil {
		return nil, err
	}
	if err := c.MoveHead(parentHash); err != nil {
		return nil, err
	}
	result, err := c.state.Execute(blockTime, candidates)
	if err == nil {
		c.speculative = append(c.speculative, result)
	}
	return result, err
}

// IsHead reports whether result is the head, and is not final.
func (c *Chain) IsHead(result *ledger.Result) bool {
	return len(c.speculative) > 0 && c.speculative[len(c.speculative)-1] == result
}

// AdoptHead appends the result of ExecuteEarly, for which IsHead must hold, to the log. After an error it is no longer the head.
func (c *Chain) AdoptHead(result *ledger.Result) error {
	err := c.checkNoForgery()
	if err == nil {
		err = c.appendBlock(result.Version.Hash, result.Block, result.Block, false)
	}
	if err != nil {
		c.rollBackToLength(len(c.speculative) - 1)
	}
	return err
}
