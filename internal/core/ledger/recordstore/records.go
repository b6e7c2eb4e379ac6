package recordstore

import (
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/nonceset"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	// RecordsPerPage is the unit of paging.
	RecordsPerPage = merkle.PageLeafCount
	// ListHeadIndex is the leaf that starts the sorted list of protocol.AccountLink. It is not an account.
	ListHeadIndex = 0
)

// Record holds the fields that every account has. It contains no pointer. Execution reads only its first 56 bytes.
type Record struct {
	KeyHash      [20]byte
	Flags        Flags
	Balance      uint64
	HighestNonce uint64
	EntryCount   uint64
	PaymentKeys  protocol.KeyChain
	EntryHash    protocol.Hash
	LinkHash     protocol.Hash
	Blind        Blind // Unused in protocol.LayoutPlain.
}

// Flags is the part of a Record that no hash covers.
type Flags uint8

// The bits of Flags.
const (
	// HasExtension spares most accounts the cache miss of looking for one.
	HasExtension Flags = 1 << iota
	// OwnsExtension is set while the executing block can modify the extension, which it has allocated.
	OwnsExtension
	// NeedsBlind is set from the account's first receipt in a block until that block hashes its leaf with a new blind.
	NeedsBlind
	// IsDirty is set while the record's leaf is out of date.
	IsDirty
)

// Has reports whether flag is set.
func (r *Record) Has(flag Flags) bool { return r.Flags&flag != 0 }

// HasKeyHash compares in two parts, because a comparison of all 20 bytes compiles to a call.
func (r *Record) HasKeyHash(keyHash *[20]byte) bool {
	return *(*[16]byte)(r.KeyHash[:]) == *(*[16]byte)(keyHash[:]) && *(*[4]byte)(r.KeyHash[16:]) == *(*[4]byte)(keyHash[16:])
}

// Extension holds the fields that are empty for most accounts. Only the block that allocated an
// extension modifies it, so undo logs and snapshots can share it.
type Extension struct {
	Key          protocol.PublicKey
	RecoveryKey  protocol.PublicKey
	UnusedNonces nonceset.Set
	Controls     *protocol.Controls
	Attachment   []byte
	// OwnsAttachment is set once the round that has allocated the extension can write to the bytes of Attachment.
	OwnsAttachment bool
	// Weight is the result of ComputeWeight at the end of the round that last modified the extension.
	Weight int
}

// ComputeWeight returns the number of records that take as much memory as e. The memory limits count records, and a sender
// chooses the size of its extension.
func (e *Extension) ComputeWeight() int {
	const recordBytes, extensionBytes, pageBytes, groupBytes, rangeBytes, controlsBytes = 256, 208, 96, 80, 16, 96
	byteCount := extensionBytes + len(e.Attachment) + pageBytes*len(e.UnusedNonces.Pages) + rangeBytes*e.UnusedNonces.CountRanges()
	for index := range e.UnusedNonces.Pages {
		byteCount += groupBytes * len(e.UnusedNonces.Pages[index].Groups)
	}
	if e.Controls != nil {
		byteCount += controlsBytes + len(protocol.PublicKey{})*len(e.Controls.Quorum.Keys)
	}
	return byteCount / recordBytes
}

// GetWeight returns Weight, or 0 if e is nil.
func (e *Extension) GetWeight() int {
	if e == nil {
		return 0
	}
	return e.Weight
}

// EmptyExtension stands for the extension of an account that has none. It is never modified.
var EmptyExtension Extension

// IsEmpty reports whether the account needs no extension.
func (e *Extension) IsEmpty() bool {
	return len(e.UnusedNonces.Pages) == 0 && e.Key == protocol.PublicKey{} && e.RecoveryKey == protocol.PublicKey{} && e.Controls == nil &&
		len(e.Attachment) == 0
}

type (
	// Page holds consecutive records.
	Page [RecordsPerPage]Record
	// ExtensionPage holds the extensions of one Page.
	ExtensionPage [RecordsPerPage]*Extension
)

// SumWeights returns the sum of the weights of the extensions. p can be nil.
func (p *ExtensionPage) SumWeights() (weight int) {
	for index := 0; p != nil && index < len(p); index++ {
		weight += p[index].GetWeight()
	}
	return weight
}

// CountPages returns the number of pages that hold recordCount records.
func CountPages(recordCount int) int { return (recordCount + RecordsPerPage - 1) / RecordsPerPage }

// Store is an array of accounts in leaf order. Its pages never move, so it grows without a copy.
type Store struct {
	Shard protocol.ShardID
	// FirstLeaf is the leaf index of record 0. It is 0 except in a snapshot's copy of some records.
	FirstLeaf  int
	Size       int
	Pages      []*Page          // Nil where absent from memory.
	Extensions []*ExtensionPage // Nil until an account of the page has one.
	allocator  paged.Allocator[Page]
}

// GrowStore extends the store to size records. The caller must then set every added record.
func (s *Store) GrowStore(size int) {
	s.Size = size
	s.AllocatePages(size)
}

// AllocatePages appends pages until they hold size records.
func (s *Store) AllocatePages(size int) {
	for len(s.Pages)*RecordsPerPage < size {
		s.Pages, s.Extensions = append(s.Pages, s.allocator.Allocate(CountPages(size))), append(s.Extensions, nil)
	}
}

// GetRecord returns the record at index, whose page must be resident.
func (s *Store) GetRecord(index uint32) *Record {
	records := s.Pages[index/RecordsPerPage]
	if records == nil { // An implicit check would load the page's first cache line on every access.
		panic("ledger: access to an absent page")
	}
	return &records[index%RecordsPerPage]
}

// GetExtension returns the extension of the record at index, or nil.
func (s *Store) GetExtension(index uint32) *Extension {
	if s.GetRecord(index).Has(HasExtension) {
		return s.Extensions[index/RecordsPerPage][index%RecordsPerPage]
	}
	return nil
}

// ReadExtension is GetExtension for callers that only read, and never returns nil.
func (s *Store) ReadExtension(index uint32) *Extension {
	if extended := s.GetExtension(index); extended != nil {
		return extended
	}
	return &EmptyExtension
}

// SetExtension must follow every assignment of a whole record.
func (s *Store) SetExtension(index uint32, value *Extension) {
	if stored := s.GetRecord(index); value == nil {
		stored.Flags &^= HasExtension
	} else {
		stored.Flags |= HasExtension
	}
	target := &s.Extensions[index/RecordsPerPage]
	if *target == nil {
		if value == nil {
			return
		}
		*target = new(ExtensionPage)
	}
	(*target)[index%RecordsPerPage] = value
}

// IsListHead reports whether the record at index starts the list of links.
func (s *Store) IsListHead(index uint32) bool { return s.FirstLeaf+int(index) == ListHeadIndex }

// HashAddresses sets each hashes[position] to the hash of the address of the record at indexes[position].
func (s *Store) HashAddresses(hashes []protocol.Hash, indexes []uint32) {
	// Encoding an address right after building it would stall on the forwarding of its unaligned stores.
	var addresses [digest.BatchSize]protocol.Address
	for batch := range slices.Chunk(indexes, digest.BatchSize) {
		for position, index := range batch {
			addresses[position].Shard = s.Shard
			addresses[position].KeyHash = s.GetRecord(index).KeyHash
		}
		protocol.HashMessages(hashes[:len(batch)], func(output []byte, position int) []byte {
			return addresses[position].AppendEncoding(output)
		})
		hashes = hashes[len(batch):]
	}
}

// ListLinkStarts returns the protocol.AccountLink.AddressHash of each record at indexes. It is zero for the list head.
func (s *Store) ListLinkStarts(indexes []uint32) []protocol.Hash {
	hashes := make([]protocol.Hash, len(indexes))
	s.HashAddresses(hashes, indexes)
	for position, index := range indexes {
		if s.IsListHead(index) {
			hashes[position] = protocol.Hash{}
		}
	}
	return hashes
}

// readAccount overwrites account with everything but the unused nonces. Assigning a composite literal would copy each field twice.
func (s *Store) readAccount(index uint32, account *protocol.Account) {
	stored, extended := s.GetRecord(index), s.ReadExtension(index)
	account.Address.Shard = s.Shard
	account.Address.KeyHash = stored.KeyHash
	account.Key = extended.Key
	account.RecoveryKey = extended.RecoveryKey
	account.Balance, account.Nonces.Highest, account.EntryCount = stored.Balance, stored.HighestNonce, stored.EntryCount
	account.EntryHash = stored.EntryHash
	account.PaymentKeys = stored.PaymentKeys
	account.Controls, account.Attachment = extended.Controls, extended.Attachment
}

// CopyAccount returns the whole account at index without aliasing the store.
func (s *Store) CopyAccount(index uint32) (account protocol.Account) {
	s.readAccount(index, &account)
	account.Nonces.Unused = s.ReadExtension(index).UnusedNonces.ListRanges()
	account.Controls, account.Attachment = account.Controls.Clone(), slices.Clone(account.Attachment)
	return account
}

// AppendHashInput appends the message of protocol.Account.ComputeHash for the record at index to output.
func (s *Store) AppendHashInput(output []byte, index uint32) []byte {
	if stored := s.GetRecord(index); !stored.Has(HasExtension) {
		return appendPlainAccount(output, s.Shard, stored)
	}
	var account protocol.Account
	s.readAccount(index, &account)
	return account.AppendHashInput(output, &s.ReadExtension(index).UnusedNonces.Hash)
}

// WriteAccount replaces the record at index, and takes ownership of the account's unused nonces and controls.
func (s *Store) WriteAccount(index uint32, account *protocol.Account, linkHash protocol.Hash) {
	*s.GetRecord(index) = Record{
		KeyHash: account.Address.KeyHash, Balance: account.Balance, HighestNonce: account.Nonces.Highest,
		EntryCount: account.EntryCount, EntryHash: account.EntryHash, PaymentKeys: account.PaymentKeys, LinkHash: linkHash,
	}
	extended := Extension{
		Key: account.Key, RecoveryKey: account.RecoveryKey, UnusedNonces: nonceset.NewSet(account.Nonces.Unused),
		Controls: account.Controls, Attachment: slices.Clone(account.Attachment),
	}
	if extended.IsEmpty() {
		s.SetExtension(index, nil)
	} else {
		extended.Weight = extended.ComputeWeight()
		s.SetExtension(index, new(extended))
	}
}

// PrefetchRecords prefetches the records at indexes.
func (s *Store) PrefetchRecords(indexes []uint32) {
	var records [2 * prefetch.BatchSize]*Record
	for batch := range slices.Chunk(indexes, len(records)) {
		for position, index := range batch {
			records[position] = s.GetRecord(index)
		}
		prefetch.Values(records[:len(batch)])
	}
}

// ListIndexes returns count consecutive indexes from firstIndex on.
func ListIndexes(firstIndex, count int) []uint32 {
	indexes := make([]uint32, count)
	for position := range indexes {
		indexes[position] = uint32(firstIndex + position)
	}
	return indexes
}

// ComputePrefixes sets prefixes to the first 64 bits of ListLinkStarts for the records from firstIndex on.
func (s *Store) ComputePrefixes(prefixes []uint64, firstIndex int) {
	var hashes [digest.BatchSize]protocol.Hash
	for batch := range slices.Chunk(ListIndexes(firstIndex, len(prefixes)), digest.BatchSize) {
		s.HashAddresses(hashes[:], batch)
		for position, index := range batch {
			prefixes[int(index)-firstIndex] = binary.BigEndian.Uint64(hashes[position][:])
		}
	}
	if s.IsListHead(uint32(firstIndex)) {
		prefixes[ListHeadIndex] = 0
	}
}

// Blind is the secret that keeps the hash of an account's leaf from confirming a guess of its balance.
type Blind [15]byte
