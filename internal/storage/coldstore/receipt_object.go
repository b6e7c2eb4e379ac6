package coldstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
)

type entryPackID struct {
	source *object
	number int
}

// receiptObject reads parts of one copy of a segment's receipts. Only proveEntries and verifyEntry check them against the chain.
type receiptObject struct {
	*Reader
	source      *object
	heights     segment
	packs       *lru.Cache[entryPackID, []lazyEntry]
	getTransfer func(ordinal uint64) (transfer, error)
}

// readReceipts calls readChecked with each copy until it succeeds. Its entries link to unverified transfers, so either object can be the
// cause of a failure. A second call with verified transfers decides that.
func (r *Reader) readReceipts(heights segment, readChecked func(receiptObject) error) error {
	read := func(source receiptObject) error {
		if err := source.checkBranch(); err != nil {
			return err
		}
		return readChecked(source)
	}
	return r.archive.readFromCopies(r.ctx, r.listCopies(), r.archive.receipts, heights, func(source *object) error {
		err := read(receiptObject{r, source, heights, r.archive.entryPacks, func(ordinal uint64) (transfer, error) {
			linked, err := r.archive.readTransfer(r.ctx, heights, ordinal)
			return linked, wrapUnavailable(heights.Begin, err)
		}})
		if err == nil || r.ctx.Err() != nil || (errors.Is(err, errRequestFailed) && !errors.Is(err, damage.ErrUnavailable)) {
			return err
		}
		return r.readWithVerifiedTransfers(heights, source, read)
	})
}

// readWithVerifiedTransfers downloads the segment's blocks, which reports a damaged copy of them.
func (r *Reader) readWithVerifiedTransfers(heights segment, source *object, read func(receiptObject) error) error {
	select {
	case r.archive.verifiedReadSlot <- struct{}{}:
		defer func() { <-r.archive.verifiedReadSlot }()
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
	defer r.archive.entryPacks.Purge() // Both can hold what a damaged copy has supplied.
	defer r.archive.transferPacks.Purge()
	blocks, err := r.archive.readBlocks(r.ctx, r.trusted, heights)
	if err != nil {
		return err
	}
	packs, _ := lru.New[entryPackID, []lazyEntry](2 * groupReceipts) // Fails only for a size below 1.
	return read(receiptObject{r, source, heights, packs, sortTransfers(blocks).getTransfer})
}

func (o receiptObject) readDirectory() (*receiptDirectory, error) {
	directory := o.source.receiptDirectory.Load()
	if directory == nil {
		directory = new(receiptDirectory)
		if err := o.source.decodeFrame(directoryFrame, directory); err != nil {
			return nil, err
		}
		o.source.receiptDirectory.Store(directory)
	}
	return directory, nil
}

// lazyEntry is a decoded element of a pack, which is completed at its first use.
type lazyEntry struct {
	*storedEntry
	time     protocol.Timestamp
	previous *lazyEntry // Nil unless it continues a run.
	entry    atomic.Pointer[Entry]
}

func (o receiptObject) readPack(number uint64) ([]lazyEntry, error) {
	id := entryPackID{source: o.source, number: int(min(number, maxFrames))}
	if entries, isCached := o.packs.Get(id); isCached {
		return entries, nil
	}
	directory, err := o.readDirectory()
	if err != nil {
		return nil, err
	}
	var pack entryPack
	frames, err := o.source.readPack(getFirstEntryFrame(o.heights), id.number)
	if err == nil {
		err = decodePack(frames, pack.codePack)
	}
	if err != nil {
		return nil, err
	}
	entries := make([]lazyEntry, len(pack))
	for index := range pack {
		stored := &pack[index]
		if stored.blockOffset >= min(uint64(len(directory.blockTimes)), o.heights.End-o.heights.Begin) {
			return nil, fmt.Errorf("%w: it has an entry of block %d of its segment", errInvalid, stored.blockOffset)
		}
		entries[index].storedEntry, entries[index].time = stored, directory.blockTimes[stored.blockOffset]
		if stored.flags&continuesRun != 0 {
			entries[index].previous = &entries[index-1]
		}
	}
	o.packs.Add(id, entries)
	return entries, nil
}

// completeEntry reads the transfers of stored and of its predecessors in the pack.
func (o receiptObject) completeEntry(stored *lazyEntry) (_ *Entry, err error) {
	if entry := stored.entry.Load(); entry != nil {
		return entry, nil
	}
	var linked transfer
	var previous *Entry
	var account protocol.Address
	if stored.previous != nil {
		if previous, err = o.completeEntry(stored.previous); err != nil {
			return nil, err
		}
		account = previous.Receipt.Account
	}
	if stored.flags&isLinked != 0 {
		if linked, err = o.getTransfer(stored.transferOrdinal); err != nil {
			return nil, err
		}
	}
	receipt := new(protocol.Receipt)
	if err := stored.completeReceipt(receipt, stored.time, linked, &account); err != nil {
		return nil, err
	} else if previous != nil {
		receipt.PreviousHash = previous.hash
	}
	receipt.Reference = bytes.Clone(receipt.Reference) // It would keep its whole pack of transfers in memory.
	encoded, height := receipt.AppendEncoding(make([]byte, 0, 192)), o.heights.Begin+stored.blockOffset
	entry := &Entry{Receipt: receipt, Encoded: encoded, Height: height, Index: stored.index, hash: sha256.Sum256(encoded)}
	stored.entry.Store(entry)
	return entry, nil
}

// visitEntries visits the entries of account from firstSequence on and up to the tip, until visit returns false.
func (o receiptObject) visitEntries(account protocol.Address, firstSequence uint64, isBackward bool, visit func(*Entry) bool) error {
	directory, err := o.readDirectory()
	if err != nil {
		return err
	}
	countPacksUpTo := func(sequence uint64) int {
		keys := directory.packKeys
		return sort.Search(len(keys), func(index int) bool { return compareKeys(keys[index], entryKey{account, sequence}) > 0 })
	}
	selectIndex := func(begin, end, step int) int {
		if isBackward {
			return end - 1 - step
		}
		return begin + step
	}
	begin, end := max(0, countPacksUpTo(firstSequence)-1), countPacksUpTo(math.MaxUint64)
	for packStep := range end - begin {
		number, isCollisionChecked := selectIndex(begin, end, packStep), false
		pack, err := o.readPack(uint64(number))
		if err != nil {
			return err
		}
		for step := range pack {
			stored := &pack[selectIndex(0, len(pack), step)]
			if stored.accountPrefix != getAccountPrefix(&account) || stored.sequence < firstSequence || !o.isBelowTip(stored) {
				continue
			}
			entry, err := o.completeEntry(stored)
			if err == nil && entry.Receipt.Account != account && !isCollisionChecked {
				isCollisionChecked, err = true, o.checkPrefixCollision(account, &pack[0], directory.packKeys[number])
			}
			if err != nil || (entry.Receipt.Account == account && !visit(entry)) {
				return err
			}
		}
	}
	return nil
}

// checkPrefixCollision fails if an altered transfer has given a run of account another account with the same prefix. A run begins with
// the first entry of its pack, which must have packKey, or else with the account's first entry, which has an index record.
func (o receiptObject) checkPrefixCollision(account protocol.Address, firstInPack *lazyEntry, packKey entryKey) error {
	if packKey.account != account {
		_, err := o.findByHash(query{hashProperty(&account, propertyEntry, nil), func(receipt *protocol.Receipt) bool {
			return receipt.Account == account
		}})
		return err
	}
	entry, err := o.completeEntry(firstInPack)
	if err == nil && entry.Receipt.Account != account {
		err = fmt.Errorf("%w: entry %d does not match the key of its pack", errInvalid, packKey.sequence)
	}
	return err
}

func (o receiptObject) isBelowTip(stored *lazyEntry) bool {
	return o.heights.Begin+stored.blockOffset <= o.tipHeight
}

// findNewest returns the newest entry of account that satisfies isMatch, or nil.
func (o receiptObject) findNewest(account protocol.Address, isMatch func(*protocol.Receipt) bool) (found *Entry, _ error) {
	err := o.visitEntries(account, 0, true, func(entry *Entry) bool {
		if isMatch(entry.Receipt) {
			found = entry
		}
		return found == nil
	})
	return found, err
}

// readRun returns the verified entries of account whose ordinals are at least first, up to the first one that reaches last.
func (o receiptObject) readRun(account protocol.Address, order ordering, first, last uint64) (run []Entry, err error) {
	var firstSequence uint64
	if order == bySequence {
		firstSequence = first
	}
	var previous *Entry
	var linkErr error
	err = o.visitEntries(account, firstSequence, false, func(entry *Entry) bool {
		if previous != nil && entry.Receipt.PreviousHash != previous.hash {
			linkErr = fmt.Errorf("%w: entry %d does not follow its predecessor", errInvalid, entry.Receipt.Sequence)
		}
		ordinal := order.getOrdinal(entry.Receipt)
		if previous = entry; ordinal >= first {
			run = append(run, *entry)
		}
		return linkErr == nil && ordinal < last && uint64(len(run)) <= last-first
	})
	if err = errors.Join(err, linkErr); err != nil || previous == nil {
		return nil, err
	}
	return run, o.verifyEntry(previous) // Its hash commits to the others.
}

// verifyEntry proves entry, and keeps the proof for LoadTree.
func (o receiptObject) verifyEntry(entry *Entry) error {
	size, readNode, err := o.proveEntries([]Entry{*entry})
	if err == nil {
		o.provenTrees.Store(entry.hash, provenTree{size, readNode})
	}
	return err
}

func (o receiptObject) readBucket(hash lookupHash) ([]byte, error) {
	frames, err := o.source.readFrames(firstBucketFrame+hash.getBucket(), firstBucketFrame+hash.getBucket()+1)
	return frames[0], err
}

// searchBucket reads the entries of the records with the hash of expected, up to the first match. It returns the last, and their number.
func (o receiptObject) searchBucket(records []byte, expected query) (last *Entry, recordCount int, err error) {
	visitRecords(records, func(suffix []byte, ordinal uint64) bool {
		if !bytes.Equal(suffix, expected.hash[1:]) {
			return true
		}
		recordCount++
		last, err = o.readIndexedEntry(ordinal, expected.hash)
		return err == nil && (last == nil || !expected.isMatch(last.Receipt))
	})
	return last, recordCount, err
}

// findByHash returns an entry that satisfies expected, or nil.
func (o receiptObject) findByHash(expected query) (*Entry, error) {
	records, err := o.readBucket(expected.hash)
	if err != nil {
		return nil, err
	}
	last, _, err := o.searchBucket(records, expected)
	if last == nil || !expected.isMatch(last.Receipt) {
		return nil, err
	}
	return last, nil
}

// readIndexedEntry returns the entry at ordinal, or nil if it is above the tip. It must have hash, so that an altered transfer is not
// mistaken for a collision.
func (o receiptObject) readIndexedEntry(ordinal uint64, hash lookupHash) (*Entry, error) {
	pack, err := o.readPack(ordinal / packEntries)
	if err == nil && ordinal%packEntries >= uint64(len(pack)) {
		err = fmt.Errorf("%w: it has no entry %d", errInvalid, ordinal)
	}
	if err != nil || !o.isBelowTip(&pack[ordinal%packEntries]) {
		return nil, err
	}
	entry, err := o.completeEntry(&pack[ordinal%packEntries])
	if err != nil {
		return nil, err
	}
	hasHash := hash.hasSameRecord(hashProperty(&entry.Receipt.Account, propertyEntry, nil))
	if visitLookupHashes(entry.Receipt, func(other lookupHash) { hasHash = hasHash || hash.hasSameRecord(other) }); !hasHash {
		return nil, fmt.Errorf("%w: entry %d does not match its index record", errInvalid, ordinal)
	}
	return entry, nil
}

// proveEntries verifies entries of one block, and returns the size of its tree and the nodes that prove them.
func (o receiptObject) proveEntries(entries []Entry) (uint64, protocol.NodeReader, error) {
	height := entries[0].Height
	if height < o.heights.Begin || height >= o.heights.End {
		return 0, nil, fmt.Errorf("%w: it has an entry of height %d", errInvalid, height)
	}
	header, err := o.archive.readHeader(o.ctx, o.trusted, height)
	if err != nil {
		return 0, nil, err
	}
	tree, err := o.readTree(header)
	if err != nil {
		return 0, nil, err
	}
	size := header.Receipts.Size
	if slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Index >= size }) {
		return 0, nil, fmt.Errorf("%w: it has an entry beyond the %d receipts at height %d", errInvalid, size, height)
	}
	leavesByGroup := map[uint64][]protocol.Hash{}
	for _, entry := range append(slices.Clone(entries), Entry{Index: size}) { // The last group has no stored root.
		if group := entry.Index / groupReceipts; leavesByGroup[group] == nil {
			if leavesByGroup[group], err = o.readGroupLeaves(height, tree, group); err != nil {
				return 0, nil, err
			}
		}
	}
	readNode := func(level uint8, index uint64) protocol.Hash {
		if level >= groupLevel {
			return protocol.NewLeafReader(tree.groupRoots)(level-groupLevel, index)
		}
		nodesPerGroup := uint64(groupReceipts >> level)
		return protocol.NewLeafReader(leavesByGroup[index/nodesPerGroup])(level, index%nodesPerGroup)
	}
	for _, entry := range entries {
		proof := protocol.ProveLeaves(size, []uint64{entry.Index}, readNode)
		if err := header.Receipts.VerifyLeaf(entry.Index, entry.hash, proof); err != nil {
			return 0, nil, err
		}
	}
	return size, readNode, nil
}

func (o receiptObject) readTree(header *protocol.Header) (*blockTree, error) {
	tree, size := new(blockTree), header.Receipts.Size
	if err := o.source.decodeFrame(firstTreeFrame+int(header.Height-o.heights.Begin), tree); err != nil {
		return nil, err
	}
	if uint64(len(tree.packNumbers)) != size || uint64(len(tree.groupRoots)) != size/groupReceipts {
		return nil, fmt.Errorf("%w: the receipt tree at height %d does not have %d leaves", errInvalid, header.Height, size)
	}
	return tree, nil
}

// readTreeEntry returns the entry of the leaf at index of the block at height.
func (o receiptObject) readTreeEntry(height uint64, tree *blockTree, index uint64) (*Entry, error) {
	pack, err := o.readPack(tree.packNumbers[index])
	if err != nil {
		return nil, err
	}
	for slot := range pack {
		if o.heights.Begin+pack[slot].blockOffset == height && pack[slot].index == index {
			return o.completeEntry(&pack[slot])
		}
	}
	return nil, fmt.Errorf("%w: it lacks receipt %d of height %d", errInvalid, index, height)
}

func (o receiptObject) readGroupLeaves(height uint64, tree *blockTree, group uint64) (leaves []protocol.Hash, _ error) {
	for index := group * groupReceipts; index < min((group+1)*groupReceipts, uint64(len(tree.packNumbers))); index++ {
		entry, err := o.readTreeEntry(height, tree, index)
		if err != nil {
			return nil, err
		}
		leaves = append(leaves, entry.hash)
	}
	return leaves, nil
}
