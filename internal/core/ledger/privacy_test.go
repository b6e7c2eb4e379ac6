package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// proveAccounts returns the verified proofs of the accounts with indexes below count, funded or not.
func proveAccounts(t *testing.T, chain *ledgertest.Chain, count int) (proofs []protocol.AccountProof) {
	for index := range count {
		address := chain.GetAccount(index).Address
		proof := chain.State.ProveAccount(address)
		account, err := proof.Verify(&chain.State.Head().Header, address)
		require.NoError(t, err)
		_, exists := chain.State.GetAccount(address)
		require.Equal(t, exists, account != nil)
		proofs = append(proofs, proof)
	}
	return proofs
}

// A stranger who guesses every field of an account must find no hash that confirms the guess.
func TestProofsHoldNoHashThatConfirmsAGuessOfAnotherAccount(t *testing.T) {
	const targetIndex = 3
	for _, version := range []protocol.FormatVersion{protocol.Version1, protocol.Version2, protocol.Version} {
		chain, _ := newChains(t, ledgertest.Options{})
		chain.Version = version
		chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(1), chain.GetAccount(targetIndex).Address, 1))
		proofs := proveAccounts(t, chain, 200)
		addressHash, accountHash := proofs[targetIndex].Link.AddressHash, proofs[targetIndex].Account.ComputeHash()
		proofs = slices.Delete(proofs, targetIndex, targetIndex+1)
		guesses := []protocol.Hash{accountHash}
		for _, proof := range proofs {
			link := protocol.AccountLink{AddressHash: addressHash, NextHash: proof.Link.NextHash}
			guesses = append(guesses, protocol.HashChildren(protocol.HashValue(&link), accountHash))
		}
		isConfirmed := slices.ContainsFunc(proofs, func(proof protocol.AccountProof) bool {
			encoded := codec.Encode(&proof)
			return slices.ContainsFunc(guesses, func(guess protocol.Hash) bool { return bytes.Contains(encoded, guess[:]) })
		})
		require.Equal(t, version == protocol.Version1, isConfirmed)
	}
}

func TestBlindDependsOnEveryPrivateInputAndChangesWithItsAccount(t *testing.T) {
	readBlind := func(chain *ledgertest.Chain) protocol.Hash {
		return chain.State.ProveAccount(chain.GetAccount(1).Address).Link.NextHash
	}
	blinds := map[protocol.Hash]bool{}
	for variant := range 4 {
		amounts := [3]uint64{1, 1, 1}
		if variant < len(amounts) {
			amounts[variant]++
		}
		chain, source := newChains(t, ledgertest.Options{})
		chain.Version = protocol.Version1
		chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(4), chain.GetAccount(5).Address, amounts[0]))
		chain.Version = 0
		chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(4), chain.GetAccount(5).Address, amounts[1]))
		idleBlind := readBlind(chain)
		source.AppendTransactions(source.SignTransfer(source.GetAccount(4), chain.GetAccount(5).Address, amounts[2]))
		chain.ReceiveFrom(source)
		require.Equal(t, idleBlind, readBlind(chain))
		chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(2), chain.GetAccount(1).Address, 1))
		require.NotEqual(t, idleBlind, readBlind(chain))
		blinds[readBlind(chain)] = true
	}
	require.Len(t, blinds, 4)
}

func TestBlindedLeafProvesNoAbsence(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	chain.AppendTransactions()
	for _, proof := range proveAccounts(t, chain, 8) {
		proof.AccountHash, proof.Account = proof.Account.ComputeHash(), nil
		for index := range 40 {
			_, err := proof.Verify(&chain.State.Head().Header, chain.GetAccount(index).Address)
			require.ErrorIs(t, err, protocol.ErrInvalidProof)
		}
	}
}

func TestChannelProofsDiscloseNoAmount(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	source.AppendTransactions(source.SignTransfer(source.GetAccount(1), destination.GetAccount(1).Address, 31_337))
	destination.ReceiveFrom(source)
	for _, chain := range []*ledgertest.Chain{source, destination} {
		head, peer := chain.State.Head(), 1-chain.Shard
		require.EqualValues(t, 31_337, head.Channels[peer].SentAmount+head.Channels[peer].ReceivedAmount)
		proof := head.BuildChannelTable().ProveChannel(peer)
		require.NoError(t, proof.Verify(&head.Header, peer))
		require.Zero(t, proof.Channel.SentAmount+proof.Channel.ReceivedAmount)
	}
}

func TestProofOfAbsenceChangesOnlyInTheRootOfAllAccounts(t *testing.T) {
	const accountCount = 100
	chain, _ := newChains(t, ledgertest.Options{AccountCount: accountCount})
	chain.AppendTransactions()
	expected := proveAccounts(t, chain, 4*accountCount)[accountCount:]
	for index := range accountCount / 2 {
		chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(2*index), chain.GetAccount(2*index+1).Address, 1))
	}
	proofs := proveAccounts(t, chain, 4*accountCount)[accountCount:]
	for index, proof := range proofs {
		last := len(proof.Proof) - 1
		require.Equal(t, proofs[0].Proof[len(proofs[0].Proof)-1], proof.Proof[last], "all proofs end with the same hash")
		expected[index].Proof[last] = proof.Proof[last]
		require.Equal(t, expected[index], proof)
	}
}

func TestNoLeafProvesAFalseAbsenceOrAccount(t *testing.T) {
	for _, accountCount := range []int{6, 7, 8, 30, 31, 32} { // With the list head, they surround a power of two.
		chain, _ := newChains(t, ledgertest.Options{AccountCount: accountCount})
		header, proofs := &chain.AppendTransactions().Block.Header, proveAccounts(t, chain, 4*accountCount)
		for index := range 2 * accountCount {
			address := chain.GetAccount(index).Address
			expected, exists := chain.State.GetAccount(address)
			for _, proof := range proofs {
				// The leaf of an account is also offered as a link, and each leaf with the account that the reader expects.
				asLink, withAccount := proof, proof
				if withAccount.Account = &expected; proof.Account != nil {
					asLink.Account, asLink.AccountHash = nil, proof.Account.ComputeHash()
				}
				for _, offered := range []protocol.AccountProof{proof, asLink, withAccount} {
					if account, err := offered.Verify(header, address); err == nil && exists {
						require.Equal(t, &expected, account)
					} else if err == nil {
						require.Nil(t, account)
					}
				}
			}
		}
	}
}
