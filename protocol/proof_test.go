package protocol_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// newSampleState returns the state tree of count accounts on shard 0, as one proof per leaf.
func newSampleState(count int) (*protocol.Header, []protocol.AccountProof) {
	proofs := make([]protocol.AccountProof, count+1)
	sortedHashes := []protocol.Hash{{}}
	for index := 1; index <= count; index++ {
		account := &protocol.Account{
			Address:     deriveSampleAddress(0, fmt.Sprint("account ", index)),
			RecoveryKey: deriveSampleKey("recovery").PublicKey(),
			Balance:     1000,
			Nonces: protocol.Nonces{
				Highest: 3000,
				Unused:  protocol.NonceRanges{{First: 2, Last: 3}, {First: 7, Last: 7}, {First: 1000, Last: 2999}},
			},
			EntryCount: 6,
			EntryHash:  protocol.Hash{6},
		}
		proofs[index] = protocol.AccountProof{
			Index:   uint64(index),
			Account: account,
			Link:    protocol.AccountLink{AddressHash: protocol.HashValue(&account.Address)},
		}
		sortedHashes = append(sortedHashes, proofs[index].Link.AddressHash)
	}
	slices.SortFunc(sortedHashes, func(left, right protocol.Hash) int { return bytes.Compare(left[:], right[:]) })
	var leaves []protocol.Hash
	for index := range proofs {
		proof := &proofs[index]
		proof.Link.NextHash = sortedHashes[(slices.Index(sortedHashes, proof.Link.AddressHash)+1)%len(sortedHashes)]
		leaves = append(leaves, protocol.HashChildren(protocol.HashValue(&proof.Link), hideAccount(*proof).AccountHash))
	}
	for index := range proofs {
		proofs[index].Proof = proveSampleLeaves(leaves, uint64(index))
	}
	return &protocol.Header{Accounts: protocol.NewTree(leaves)}, proofs
}

// hideAccount turns a proof of presence into a proof of absence for the addresses after it.
func hideAccount(proof protocol.AccountProof) *protocol.AccountProof {
	if proof.Account != nil {
		proof.Account, proof.AccountHash = nil, proof.Account.ComputeHash()
	}
	return &proof
}

func TestEachAddressHasExactlyOneAccountProof(t *testing.T) {
	const accountCount = 6
	header, proofs := newSampleState(accountCount)
	for index := 1; index < 60; index++ {
		address := deriveSampleAddress(0, fmt.Sprint("account ", index))
		var results []*protocol.Account
		for _, proof := range proofs {
			for _, candidate := range []*protocol.AccountProof{&proof, hideAccount(proof)} {
				if account, err := candidate.Verify(header, address); err == nil {
					results = append(results, account)
					break
				}
			}
		}
		expected := []*protocol.Account{nil}
		if index <= accountCount {
			expected[0] = proofs[index].Account
			_, err := hideAccount(proofs[index]).Verify(header, address)
			require.ErrorIs(t, err, protocol.ErrInvalidProof)
		}
		require.Equal(t, expected, results)
	}
}

func TestAbsenceOnAnotherShardIsRejected(t *testing.T) {
	header, proofs := newSampleState(0)
	_, err := proofs[0].Verify(header, deriveSampleAddress(0, "absent"))
	require.NoError(t, err)
	_, err = proofs[0].Verify(header, deriveSampleAddress(1, "absent"))
	require.ErrorIs(t, err, protocol.ErrInvalidProof)
}

func TestProofsAreTamperEvident(t *testing.T) {
	chain := newSampleChain(4, 3, 2, 2)
	chain.signerIndexes = []int{0, 1, 3}
	t.Run("account", func(t *testing.T) {
		header, proofs := newSampleState(6)
		requireTamperEvident := func(proof *protocol.AccountProof, address protocol.Address) {
			codectest.RequireTamperEvident(t, proof, func(proof *protocol.AccountProof) error {
				_, err := proof.Verify(header, address)
				return err
			})
		}
		requireTamperEvident(&proofs[3], proofs[3].Account.Address)
		absent := deriveSampleAddress(0, "absent")
		index := slices.IndexFunc(proofs, func(proof protocol.AccountProof) bool {
			_, err := hideAccount(proof).Verify(header, absent)
			return err == nil
		})
		requireTamperEvident(hideAccount(proofs[index]), absent)
	})
	t.Run("receipts", func(t *testing.T) {
		codectest.RequireTamperEvident(t, chain.buildReceiptProof(), chain.verifyReceiptProof)
	})
	t.Run("epoch change", func(t *testing.T) {
		codectest.RequireTamperEvident(t, chain.buildEpochChange(), func(change *protocol.EpochChange) error {
			return change.Verify(chain.network, &chain.committee.Document)
		})
	})
	t.Run("slice", func(t *testing.T) {
		for _, bounds := range [][2]uint64{{1, 3}, {5, 7}} {
			slice, inbox := chain.buildSlice(bounds[0], bounds[1])
			codectest.RequireTamperEvident(t, slice, func(slice *protocol.Slice) error { return chain.verifySlice(slice, inbox) })
		}
	})
}

func TestSliceExtendsOnlyItsOwnCursor(t *testing.T) {
	chain := newSampleChain(1)
	for end := range uint64(len(chain.outbox) + 1) {
		for begin := range end + 1 {
			slice, inbox := chain.buildSlice(begin, end)
			extended, err := slice.Verify(chain.network, &chain.committee.Document, 1, inbox)
			require.NoError(t, err)
			require.Equal(t, protocol.NewTree(hashValues(chain.outbox[:end])), extended.ComputeTree())
			require.Equal(t, protocol.NewTree(hashValues(chain.outbox[:begin])), inbox.ComputeTree())
			_, err = slice.Verify(chain.network, &chain.committee.Document, 0, inbox)
			require.ErrorIs(t, err, protocol.ErrInvalidProof, "other destination")
			if begin < end {
				require.ErrorIs(t, chain.verifySlice(slice, &extended), protocol.ErrInvalidProof, "redelivered")
				slice.FirstIndex = end
				require.ErrorIs(t, chain.verifySlice(slice, &extended), protocol.ErrInvalidProof, "relabelled")
			}
		}
	}
}

func TestSliceRejectsAddedAndRemovedParts(t *testing.T) {
	chain := newSampleChain(1)
	for _, end := range []uint64{4, 7} {
		for name, modify := range map[string]func(slice *protocol.Slice){
			"first entry removed": func(slice *protocol.Slice) { slice.Entries = slice.Entries[1:] },
			"last entry removed":  func(slice *protocol.Slice) { slice.Entries = slice.Entries[:len(slice.Entries)-1] },
			"entry repeated":      func(slice *protocol.Slice) { slice.Entries = slices.Concat(slice.Entries, slice.Entries[:1]) },
			"remainder extended":  func(slice *protocol.Slice) { slice.Remainder = append(slice.Remainder, protocol.Hash{}) },
			"channel proof empty": func(slice *protocol.Slice) { slice.Channel.Proof = nil },
			"next document toggled": func(slice *protocol.Slice) {
				slice.NextDocument = nil
				if end < 7 {
					slice.NextDocument = &chain.nextCommittee.Document
				}
			},
			"current document as next": func(slice *protocol.Slice) { slice.NextDocument = &chain.committee.Document },
		} {
			slice, inbox := chain.buildSlice(1, end)
			modify(slice)
			require.Error(t, chain.verifySlice(slice, inbox), name)
		}
	}
}
