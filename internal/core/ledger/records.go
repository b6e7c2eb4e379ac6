package ledger

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/protocol"
)

const (
	recordsPerPage = merkle.PageLeafCount
	// listHeadIndex is the leaf that starts the sorted list of protocol.AccountLink. It is not an account.
	listHeadIndex = 0
)

// record holds the fields that every account has. It contains no pointer.
type record struct {
	keyHash [20]byte
	// lastUnhashed is the account's newest receipt that receiptLog has not hashed. It is noReceipt between blocks.
	lastUnhashed receiptSlot
	balance      uint64
	highestNonce uint64
	entryCount   uint64
	entryHash    protocol.Hash
	linkHash     protocol.Hash
	paymentKeys  protocol.KeyChain
	// hasExtension spares most accounts the cache miss of looking for one.
	hasExtension bool
	// ownsExtension is set while the executing block can modify the extension, which it has allocated.
	ownsExtension bool
	// needsBlind is set from the account's first receipt in a block of version 2 until that block hashes its leaf.
	needsBlind bool
	blind      blind // Unused in version 1.
}

// hasKeyHash compares in two parts, because a comparison of all 20 bytes compiles to a call.
func (r *record) hasKeyHash(keyHash *[20]byte) bool {
	return *(*[16]byte)(r.keyHash[:]) == *(*[16]byte)(keyHash[:]) && *(*[4]byte)(r.keyHash[16:]) == *(*[4]byte)(keyHash[16:])
}

// extension holds the fields that are empty for most accounts. Only the block that allocated an
// extension modifies it, so undo logs and snapshots can share it.
type extension struct {
	key          protocol.PublicKey
	recoveryKey  protocol.PublicKey
	unusedNonces nonceSet
	controls     *protocol.Controls
	// weight is the result of computeWeight at the end of the round that last modified the extension.
	weight int
}

// computeWeight returns the number of records that take as much memory as e. The memory limits count records, and a sender
// chooses the size of its extension.
func (e *extension) computeWeight() int {
	const recordBytes, extensionBytes, pageBytes, groupBytes, rangeBytes, controlsBytes = 256, 176, 96, 80, 16, 96
	byteCount := extensionBytes + pageBytes*len(e.unusedNonces.pages) + rangeBytes*e.unusedNonces.countRanges()
	for index := range e.unusedNonces.pages {
		byteCount += groupBytes * len(e.unusedNonces.pages[index].groups)
	}
	if e.controls != nil {
		byteCount += controlsBytes + len(protocol.PublicKey{})*len(e.controls.Quorum.Keys)
	}
	return byteCount / recordBytes
}

func (e *extension) getWeight() int {
	if e == nil {
		return 0
	}
	return e.weight
}

// emptyExtension stands for the extension of an account that has none. It is never modified.
var emptyExtension extension

func (e *extension) isEmpty() bool {
	return len(e.unusedNonces.pages) == 0 && e.key == protocol.PublicKey{} && e.recoveryKey == protocol.PublicKey{} && e.controls == nil
}

type (
	page          [recordsPerPage]record
	extensionPage [recordsPerPage]*extension
)

func (p *extensionPage) sumWeights() (weight int) {
	for index := 0; p != nil && index < len(p); index++ {
		weight += p[index].getWeight()
	}
	return weight
}

func countPages(recordCount int) int { return (recordCount + recordsPerPage - 1) / recordsPerPage }

// recordStore is an array of accounts in leaf order. Its pages never move, so it grows without a copy.
type recordStore struct {
	shard protocol.ShardID
	// firstLeaf is the leaf index of record 0. It is 0 except in a snapshot's copy of some records.
	firstLeaf int
	// isBlinded selects the state tree of version 2.
	isBlinded  bool
	size       int
	pages      []*page          // Nil where absent from memory.
	extensions []*extensionPage // Nil until an account of the page has one.
}

// growStore extends the store to size records. The caller must then set every added record.
func (s *recordStore) growStore(size int) {
	s.size = size
	s.allocatePages(size)
}

func (s *recordStore) allocatePages(size int) {
	for len(s.pages)*recordsPerPage < size {
		s.pages, s.extensions = append(s.pages, new(page)), append(s.extensions, nil)
	}
}

func (s *recordStore) getRecord(index uint32) *record {
	records := s.pages[index/recordsPerPage]
	if records == nil { // An implicit check would load the page's first cache line on every access.
		panic("ledger: access to an absent page")
	}
	return &records[index%recordsPerPage]
}

func (s *recordStore) getExtension(index uint32) *extension {
	if s.getRecord(index).hasExtension {
		return s.extensions[index/recordsPerPage][index%recordsPerPage]
	}
	return nil
}

// readExtension is getExtension for callers that only read, and never returns nil.
func (s *recordStore) readExtension(index uint32) *extension {
	if extended := s.getExtension(index); extended != nil {
		return extended
	}
	return &emptyExtension
}

// setExtension must follow every assignment of a whole record.
func (s *recordStore) setExtension(index uint32, value *extension) {
	s.getRecord(index).hasExtension = value != nil
	target := &s.extensions[index/recordsPerPage]
	if *target == nil {
		if value == nil {
			return
		}
		*target = new(extensionPage)
	}
	(*target)[index%recordsPerPage] = value
}

func (s *recordStore) isListHead(index uint32) bool { return s.firstLeaf+int(index) == listHeadIndex }

// hashAddresses sets each hashes[position] to the hash of the address of the record at indexes[position].
func (s *recordStore) hashAddresses(hashes []protocol.Hash, indexes []uint32) {
	// Encoding an address right after building it would stall on the forwarding of its unaligned stores.
	var addresses [hashBatchSize]protocol.Address
	for batch := range slices.Chunk(indexes, hashBatchSize) {
		for position, index := range batch {
			addresses[position].Shard = s.shard
			addresses[position].KeyHash = s.getRecord(index).keyHash
		}
		protocol.HashMessages(hashes[:len(batch)], func(output []byte, position int) []byte {
			return addresses[position].AppendEncoding(output)
		})
		hashes = hashes[len(batch):]
	}
}

// listLinkStarts returns the protocol.AccountLink.AddressHash of each record at indexes. It is zero for the list head.
func (s *recordStore) listLinkStarts(indexes []uint32) []protocol.Hash {
	hashes := make([]protocol.Hash, len(indexes))
	s.hashAddresses(hashes, indexes)
	for position, index := range indexes {
		if s.isListHead(index) {
			hashes[position] = protocol.Hash{}
		}
	}
	return hashes
}

// readAccount overwrites account with everything but the unused nonces. Assigning a composite literal would copy each field twice.
func (s *recordStore) readAccount(index uint32, account *protocol.Account) {
	stored, extended := s.getRecord(index), s.readExtension(index)
	account.Address.Shard = s.shard
	account.Address.KeyHash = stored.keyHash
	account.Key = extended.key
	account.RecoveryKey = extended.recoveryKey
	account.Balance, account.Nonces.Highest, account.EntryCount = stored.balance, stored.highestNonce, stored.entryCount
	account.EntryHash = stored.entryHash
	account.PaymentKeys = stored.paymentKeys
	account.Controls = extended.controls
}

// copyAccount returns the whole account at index without aliasing the store.
func (s *recordStore) copyAccount(index uint32) (account protocol.Account) {
	s.readAccount(index, &account)
	account.Nonces.Unused = s.readExtension(index).unusedNonces.listRanges()
	account.Controls = account.Controls.Clone()
	return account
}

// appendHashInput appends the message of protocol.Account.ComputeHash for the record at index to output.
func (s *recordStore) appendHashInput(output []byte, index uint32) []byte {
	var account protocol.Account
	s.readAccount(index, &account)
	return account.AppendHashInput(output, &s.readExtension(index).unusedNonces.hash)
}

// writeAccount replaces the record at index, and takes ownership of the account's unused nonces and controls.
func (s *recordStore) writeAccount(index uint32, account *protocol.Account, linkHash protocol.Hash) {
	*s.getRecord(index) = record{
		keyHash: account.Address.KeyHash, balance: account.Balance, highestNonce: account.Nonces.Highest,
		entryCount: account.EntryCount, entryHash: account.EntryHash, paymentKeys: account.PaymentKeys, linkHash: linkHash,
	}
	extended := extension{
		key: account.Key, recoveryKey: account.RecoveryKey, unusedNonces: newNonceSet(account.Nonces.Unused), controls: account.Controls,
	}
	if extended.isEmpty() {
		s.setExtension(index, nil)
	} else {
		extended.weight = extended.computeWeight()
		s.setExtension(index, new(extended))
	}
}
