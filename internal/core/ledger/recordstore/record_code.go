package recordstore

import (
	"math/bits"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Coder codes the records of store. Its other fields spare each record their allocation.
type Coder struct {
	Store     *Store
	HasBlinds bool
	account   protocol.Account
	linkHash  protocol.Hash
	blind     Blind
}

// CodeRecord codes a link hash, in version 2 a blind, and except at the list head an account. Decoding writes to the store.
func (r *Coder) CodeRecord(index uint32, c *codec.Codec) {
	// Decoding must not read the record: a read and then a write of new memory are two page faults.
	if c.IsDecoding() {
		if byteCount := r.DecodePlain(index, c.Buffer()); byteCount > 0 {
			c.Alias(new([]byte), byteCount)
			return
		}
		r.account = protocol.Account{}
		r.account.Address.Shard = r.Store.Shard
	} else {
		stored := r.Store.GetRecord(index)
		// Without unused nonces, an account is hashed as it is encoded.
		if r.HasBlinds && !stored.Has(HasExtension) && !r.Store.IsListHead(index) {
			c.Reset(r.Store.AppendHashInput(append(append(c.Buffer(), stored.LinkHash[:]...), stored.Blind[:]...), index))
			return
		}
		r.linkHash, r.blind, r.account = stored.LinkHash, stored.Blind, r.Store.CopyAccount(index)
	}
	if r.linkHash.Code(c); r.HasBlinds {
		c.Fixed(r.blind[:])
	}
	if !r.Store.IsListHead(index) {
		r.account.Code(c)
	}
	if r.account.Address.Shard != r.Store.Shard {
		c.Failf("account %d is on shard %d, expected %d", index, r.account.Address.Shard, r.Store.Shard)
	}
	if c.IsDecoding() {
		r.Store.WriteAccount(index, &r.account, r.linkHash)
		r.Store.GetRecord(index).Blind = r.blind
	}
}

// DecodePlain applies decodePlainRecord to the record at index.
func (r *Coder) DecodePlain(index uint32, encoded []byte) (byteCount int) {
	if !r.HasBlinds || r.Store.IsListHead(index) {
		return 0
	}
	if byteCount = decodePlainRecord(encoded, r.Store.Shard, r.Store.GetRecord(index)); byteCount > 0 {
		r.Store.SetExtension(index, nil)
	}
	return byteCount
}

// CodeRecords codes the records in recordMask of the page that starts at firstIndex.
func (r *Coder) CodeRecords(firstIndex, recordMask uint32, c *codec.Codec) {
	if end := uint64(firstIndex) + uint64(bits.Len32(recordMask)); end > uint64(r.Store.Size) {
		c.Failf("record %d is outside the state of %d records", end-1, r.Store.Size)
	}
	for ; recordMask != 0 && c.Err() == nil; recordMask &= recordMask - 1 {
		r.CodeRecord(firstIndex+uint32(bits.TrailingZeros32(recordMask)), c)
	}
}
