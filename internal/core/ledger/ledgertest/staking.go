package ledgertest

import (
	"cmp"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// ApproveResolution completes content with the network, the shard and, unless it has them, the union's
// next nonce and a validity of 24 h. It returns the resolution with two of the genesis union's approvals.
func (c *Chain) ApproveResolution(content protocol.ResolutionContent) *protocol.Resolution {
	head := c.State.Head()
	content.Network, content.Shard = c.Network.ID, c.Shard
	if content.Nonce == 0 {
		content.Nonce = head.Registry.UnionNonces.Highest + 1
	}
	if content.ValidUntil == 0 {
		content.ValidUntil = head.Header.Time.Add(protocol.MaxValidity)
	}
	resolution := &protocol.Resolution{ResolutionContent: content}
	resolution.Approve(c.Network.UnionKeys[0])
	resolution.Approve(c.Network.UnionKeys[1])
	return resolution
}

// ApproveAction returns the submission of ApproveResolution for one action, whose reference is "bank".
func (c *Chain) ApproveAction(kind protocol.ActionKind, account protocol.Address, amount uint64) protocol.Operation {
	action := &protocol.AccountAction{Kind: kind, Account: account, Amount: amount, Reference: "bank"}
	return protocol.NewResolutionOperation(c.ApproveResolution(protocol.ResolutionContent{Action: action}))
}

// SignReady returns the notice of the validator with nodeKey for the current epoch, without a key change.
func (c *Chain) SignReady(nodeKey protocol.PublicKey) protocol.Notice {
	head := c.State.Head()
	validator := head.Registry.FindValidator(nodeKey)
	key := c.Network.FindKey(cmp.Or(validator.PendingConsensusKey, validator.ConsensusKey))
	return protocol.ReadyContent{
		Network: c.Network.ID, Shard: c.Shard, Epoch: head.Committee.Document.Epoch, NodeKey: nodeKey, MaxProtocolVersion: protocol.Version,
	}.Sign(key, key)
}

// SignAllReady returns SignReady for every member and candidate that is not yet ready.
func (c *Chain) SignAllReady() (notices []protocol.Notice) {
	registry := c.State.Head().Registry
	for _, validator := range registry.Validators {
		if registry.NeedsReady(validator.NodeKey) {
			notices = append(notices, c.SignReady(validator.NodeKey))
		}
	}
	return notices
}

// SignReplacement returns the transactions that remove the members at memberIndexes and register
// candidates with equal stakes. Account 0 owns the candidates, which take the next unused validator indexes.
func (c *Chain) SignReplacement(memberIndexes ...int) []*protocol.Transaction {
	head, owner := c.State.Head(), c.GetAccount(0)
	var content protocol.ResolutionContent
	var registrations []*protocol.Transaction
	for offset, memberIndex := range memberIndexes {
		index := int(head.Registry.NextValidatorID) + offset
		proof := protocol.NewKeyProof(c.Network.ID, owner.Address,
			c.Network.GetNodeKey(c.Shard, index), c.Network.GetConsensusKey(c.Shard, index))
		content.Removals = append(content.Removals, head.Committee.Directory.NodeKeys[memberIndex])
		content.Admissions = append(content.Admissions, protocol.Admission{Owner: owner.Address, NodeKey: proof.NodeKey})
		registrations = append(registrations,
			c.SignOperation(owner, protocol.NewRegisterOperation(proof, head.Committee.Document.Members[memberIndex].Stake)))
	}
	return append([]*protocol.Transaction{c.SignOperation(owner, protocol.NewResolutionOperation(c.ApproveResolution(content)))},
		registrations...)
}

// ReplaceMembers commits SignReplacement, and then closes the epoch with every validator ready. The
// new members come last in the next document.
func (c *Chain) ReplaceMembers(memberIndexes ...int) {
	result := c.AppendTransactions(c.SignReplacement(memberIndexes...)...)
	require.Empty(c.t, result.Skipped)
	for _, receipt := range result.Receipts {
		require.Equal(c.t, protocol.ReasonNone, receipt.Reason)
	}
	require.Empty(c.t, c.CloseEpoch(c.SignAllReady()...).SkippedNotices)
}
