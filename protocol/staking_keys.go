package protocol

import "github.com/nalora/nalora/protocol/codec"

var tagKeyProof = codec.Tag{Domain: "KP", Version: 1}

// AccountKeys is the payload of KindSetAccountKeys.
type AccountKeys struct {
	Key         PublicKey // Signs the account's transactions and read tokens from now on.
	RecoveryKey PublicKey // If not zero, the only key that can set the account's keys again.
}

// Code implements codec.Value.
func (k *AccountKeys) Code(c *codec.Codec) {
	k.Key.Code(c)
	k.RecoveryKey.codeOptional(c)
	if k.Key == (PublicKey{}) {
		c.Failf("account key is zero")
	}
}

// KeyProof shows that the holder of a validator's two keys agrees to their use by one owner. It can be
// made on the validator's machine, apart from the owner's key.
type KeyProof struct {
	NodeKey            PublicKey `json:"node_key"`
	ConsensusKey       PublicKey `json:"consensus_key"`
	NodeSignature      Signature `json:"node_signature"`
	ConsensusSignature Signature `json:"consensus_signature"`
}

// NewKeyProof signs the two public keys, network and owner with both private keys.
func NewKeyProof(network NetworkID, owner Address, nodeKey, consensusKey *PrivateKey) KeyProof {
	proof := KeyProof{NodeKey: nodeKey.PublicKey(), ConsensusKey: consensusKey.PublicKey()}
	message := proof.encodeMessage(network, owner)
	proof.NodeSignature = nodeKey.Sign(message)
	proof.ConsensusSignature = consensusKey.Sign(message)
	return proof
}

// Code implements codec.Value.
func (p *KeyProof) Code(c *codec.Codec) {
	p.NodeKey.Code(c)
	p.ConsensusKey.Code(c)
	p.NodeSignature.Code(c)
	p.ConsensusSignature.Code(c)
	if p.NodeKey == (PublicKey{}) || p.ConsensusKey == (PublicKey{}) {
		c.Failf("node key or consensus key is zero")
	}
}

func (p *KeyProof) encodeMessage(network NetworkID, owner Address) []byte {
	var c codec.Codec
	c.Tag(tagKeyProof)
	network.Code(&c)
	owner.Code(&c)
	p.NodeKey.Code(&c)
	p.ConsensusKey.Code(&c)
	return c.Buffer()
}

// Verify reports whether both keys signed the proof for network and owner.
func (p *KeyProof) Verify(network NetworkID, owner Address) bool {
	message := p.encodeMessage(network, owner)
	return p.NodeKey.Verify(message, &p.NodeSignature) && p.ConsensusKey.Verify(message, &p.ConsensusSignature)
}

// KeyChange is the payload of KindChangeValidatorKeys.
type KeyChange struct {
	NodeKey PublicKey // Names the validator.
	Next    KeyProof  // Either key may stay the same.
}

// Code implements codec.Value.
func (k *KeyChange) Code(c *codec.Codec) {
	k.NodeKey.Code(c)
	k.Next.Code(c)
}
