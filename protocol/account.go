package protocol

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

// Account is the state of one address.
type Account struct {
	Address     Address
	Key         PublicKey // Zero until the first rotation: Address then identifies the key. See also HasKey.
	RecoveryKey PublicKey // Zero if there is none.
	Balance     uint64
	Nonces      Nonces
	EntryCount  uint64 // The number of receipts of this account.
	EntryHash   Hash   // The hash of its newest receipt, which chains to all earlier ones.
	// PaymentKeys selects version 2 of the format once the account has used a key.
	PaymentKeys KeyChain
	// Controls is nil for most accounts, and otherwise selects version 3.
	Controls *Controls
	// Attachment is empty except in some accounts that no key controls: the slot of an Authorization, a Reserve, or a node of
	// the ledger's index of slots.
	Attachment []byte
}

// Code implements codec.Value.
func (a *Account) Code(c *codec.Codec) {
	a.codeAttachment(c)
	a.codeFields(c, a.Nonces.Unused.Code)
}

// codeFields defines the format. The message that AppendHashInput writes differs from it only in codeUnused.
func (a *Account) codeFields(c *codec.Codec, codeUnused func(c *codec.Codec)) {
	extensionCount := c.VersionedTag(tagAccount, a.PaymentKeys.Count > 0, a.Controls != nil)
	isExtended, hasControls := extensionCount >= 1, extensionCount >= 2
	a.Address.Code(c)
	a.Key.codeOptional(c)
	a.RecoveryKey.codeOptional(c)
	c.Uint64(&a.Balance)
	c.Varint(&a.Nonces.Highest)
	codeUnused(c)
	c.Varint(&a.EntryCount)
	a.EntryHash.Code(c)
	if c.IsDecoding() {
		if a.PaymentKeys, a.Controls = (KeyChain{}), nil; hasControls {
			a.Controls = new(Controls)
		}
	}
	if isExtended {
		if a.PaymentKeys.Code(c); a.PaymentKeys.Count == 0 && !hasControls {
			c.Failf("account of version 2 has no payment key")
		}
	}
	if hasControls {
		if a.Controls.Code(c); a.Controls.IsEmpty() {
			c.Failf("account of version 3 has no order and is not frozen")
		}
	}
}

// ComputeHash returns the account's hash in the state tree: that of its encoding with the unused nonces
// replaced by their optional hash, and an Attachment by its hash.
func (a *Account) ComputeHash() Hash {
	return sha256.Sum256(a.AppendHashInput(nil, new(a.Nonces.Unused.ComputeHash())))
}

// HasKey reports whether key is the account's current key. Under a quorum that is the operating key, and a zero Key means none.
func (a *Account) HasKey(key PublicKey) bool {
	if a.Key == (PublicKey{}) {
		return !a.Controls.HasQuorum() && NewAddress(a.Address.Shard, key) == a.Address
	}
	return a.Key == key
}

// AccountLink threads the leaves of the state tree, which are in creation order, into a list sorted
// by HashValue(&address). A link whose interval holds an address's hash proves that address absent.
//
// A leaf is HashChildren(HashValue(link), account.ComputeHash()). The head of the list comes first: it has
// a zero AddressHash, and the zero hash instead of an account's hash.
//
// From version 2 on an account has two leaves, which StateLayout arranges.
// The first has the account and a link whose NextHash is a secret value
// below AddressHash, so it proves no absence and its hash reveals nothing. The second has the real link and the
// zero hash instead of an account's hash.
type AccountLink struct {
	AddressHash Hash
	NextHash    Hash // The next higher AddressHash, or zero for the last link.
}

// Code implements codec.Value.
func (l *AccountLink) Code(c *codec.Codec) {
	c.Tag(tagAccountLink)
	l.AddressHash.Code(c)
	l.NextHash.Code(c)
}

// AccountProof proves an account's state, or its absence without disclosing another account.
type AccountProof struct {
	Index       uint64
	Link        AccountLink
	Account     *Account // Nil in a proof of absence.
	AccountHash Hash     // Only in a proof of absence under version 1: the hash of the preceding link's account.
	Proof       Proof
}

// Code implements codec.Value.
func (p *AccountProof) Code(c *codec.Codec) {
	c.Varint(&p.Index)
	p.Link.Code(c)
	codec.Optional(c, &p.Account, (*Account).Code)
	if p.Account == nil {
		p.AccountHash.Code(c)
	}
	p.Proof.Code(c)
}

// Verify returns the state of address under the trusted header, or nil if it has no account there.
func (p *AccountProof) Verify(header *Header, address Address) (*Account, error) {
	return p.verifyWithPrefix(header, address, nil)
}

// verifyWithPrefix is Verify for an account whose hash input starts with prefix.
func (p *AccountProof) verifyWithPrefix(header *Header, address Address, prefix []byte) (*Account, error) {
	if address.Shard != header.Shard {
		return nil, fmt.Errorf("%w: header of shard %d for an address on shard %d", ErrInvalidProof, header.Shard, address.Shard)
	}
	addressHash, accountHash := HashValue(&address), p.AccountHash
	if p.Account != nil {
		if p.Account.Address != address || p.Link.AddressHash != addressHash {
			return nil, fmt.Errorf("%w: proof is not for the account %s", ErrInvalidProof, address)
		}
		accountHash = sha256.Sum256(p.Account.AppendHashInput(prefix, new(p.Account.Nonces.Unused.ComputeHash())))
	} else if bytes.Compare(addressHash[:], p.Link.AddressHash[:]) <= 0 ||
		(p.Link.NextHash != (Hash{}) && bytes.Compare(addressHash[:], p.Link.NextHash[:]) >= 0) {
		return nil, fmt.Errorf("%w: link does not exclude the account %s", ErrInvalidProof, address)
	}
	if err := header.Accounts.VerifyLeaf(p.Index, HashChildren(HashValue(&p.Link), accountHash), p.Proof); err != nil {
		return nil, err
	}
	return p.Account, nil
}
