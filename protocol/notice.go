package protocol

import "github.com/nalora/nalora/protocol/codec"

// maxRestartOrderBytes exceeds the encoding of every ceremony.Order.
const maxRestartOrderBytes = 32 << 10

// Notice is a statement by or about validators. It needs no account and pays no fee. Exactly one field is set.
type Notice struct {
	Ready    *Ready
	Evidence *Evidence
	// RestartOrderHash is only in the first block after a restart ceremony. It appends a restart marker to every outbox: an entry of
	// amount 0 between the two union accounts, with this hash as its TransactionID.
	RestartOrderHash *Hash
	RestartView      uint64 // The view of that order. See Registry.RestartView.
	// RestartOrder is an encoded ceremony.Order of any shard. See Registry.ExecutedOrders.
	RestartOrder []byte
}

// IsRestart reports whether n is about a restart order.
func (n *Notice) IsRestart() bool { return n.RestartOrderHash != nil || len(n.RestartOrder) > 0 }

// Code implements codec.Value.
func (n *Notice) Code(c *codec.Codec) {
	codec.Optional(c, &n.Ready, (*Ready).Code)
	codec.Optional(c, &n.Evidence, (*Evidence).Code)
	if n.Ready == nil && n.Evidence == nil {
		if codec.Optional(c, &n.RestartOrderHash, (*Hash).Code); n.RestartOrderHash != nil {
			c.Varint(&n.RestartView)
		} else {
			c.Bytes(&n.RestartOrder, maxRestartOrderBytes)
		}
	}
	if (n.Ready != nil && n.Evidence != nil) || (n.Ready == nil && n.Evidence == nil && !n.IsRestart()) {
		c.Failf("notice must hold exactly one statement")
	}
}

// ReadyContent states that a member or candidate has recovered and can serve in the epoch after Epoch.
type ReadyContent struct {
	Network            NetworkID
	Shard              ShardID
	Epoch              uint64
	NodeKey            PublicKey
	NextConsensusKey   PublicKey // The key with which the validator signs in Epoch+1.
	MaxProtocolVersion uint64
}

// Code implements codec.Value. The encoding is the signed message.
func (r *ReadyContent) Code(c *codec.Codec) {
	c.Tag(tagReady)
	r.Network.Code(c)
	r.Shard.Code(c)
	c.Varint(&r.Epoch)
	r.NodeKey.Code(c)
	r.NextConsensusKey.Code(c)
	c.Varint(&r.MaxProtocolVersion)
}

// Sign sets NextConsensusKey in a copy of r and returns that copy as a notice, signed by both keys.
// They are the same key unless the validator changes its key at the boundary.
func (r ReadyContent) Sign(consensusKey, nextConsensusKey *PrivateKey) Notice {
	r.NextConsensusKey = nextConsensusKey.PublicKey()
	message := codec.Encode(&r)
	return Notice{Ready: &Ready{ReadyContent: r, Signature: consensusKey.Sign(message), NextSignature: nextConsensusKey.Sign(message)}}
}

// Ready is a signed ReadyContent.
type Ready struct {
	ReadyContent
	Signature     Signature // By the validator's registered or pending consensus key.
	NextSignature Signature // By NextConsensusKey, as proof of possession.
}

// Code implements codec.Value.
func (r *Ready) Code(c *codec.Codec) {
	r.ReadyContent.Code(c)
	r.Signature.Code(c)
	r.NextSignature.Code(c)
}

// Evidence is two conflicting sets of votes for one view: notarize votes for different blocks, or a
// finalization and a nullification that are both quorums. Every member that signed both is at fault.
type Evidence struct {
	First, Second Certificate
}

// Code implements codec.Value.
func (e *Evidence) Code(c *codec.Codec) {
	e.First.Code(c)
	e.Second.Code(c)
}
