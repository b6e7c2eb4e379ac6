package client

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// explainResult adds to err, which ended the wait for content in status, why each gateway that it waited for has failed.
// Those failures are only text, so that they change no caller's classification of err.
func (c *Client) explainResult(content *protocol.TransactionContent, status Status, err error) error {
	shard := content.Sender.Shard
	if status == StatusDebited {
		shard = content.Recipient.Shard
	}
	if err == nil || (status != StatusUnknown && status != StatusDebited) || int(shard) >= len(c.shards) {
		return c.explainError(err)
	}
	return c.ExplainTimeout(shard, err)
}

// ExplainTimeout adds to err, which ended a wait for callbacks, why each gateway of shard has last failed to deliver results.
func (c *Client) ExplainTimeout(shard protocol.ShardID, err error) error {
	for _, opened := range c.getConnections(shard) {
		if failure := opened.streamErr.Load(); failure != nil {
			err = fmt.Errorf("%w\n%s (%s)", err, (*failure).Error(), opened.gateway.URL)
		}
	}
	return c.explainError(err)
}
