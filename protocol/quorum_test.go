package protocol_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func multiplyExactly(factor int64, value uint64) *big.Int {
	return new(big.Int).Mul(big.NewInt(factor), new(big.Int).SetUint64(value))
}

func TestThresholdsMatchBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		total := rapid.Uint64().Draw(t, "total")
		stakes := []uint64{0, total, rapid.Uint64Max(total).Draw(t, "stake")}
		for offset := range uint64(5) {
			stakes = append(stakes, min(total, total/3+offset-2), min(total, total/3*2+offset-2))
		}
		for _, stake := range stakes {
			require.Equal(t, multiplyExactly(3, stake).Cmp(multiplyExactly(2, total)) > 0, protocol.IsQuorum(stake, total), stake)
			require.Equal(t, multiplyExactly(3, stake).Cmp(multiplyExactly(1, total)) >= 0, protocol.IntersectsQuorums(stake, total), stake)
		}
	})
}

func TestEveryVerifierNeedsMoreThanTwoThirds(t *testing.T) {
	for _, third := range []uint64{2, 1000, protocol.MaxAmount / 3} {
		chain := newSampleChain(third, third, 1, third-1)
		document := &chain.committee.Document
		for name, verify := range map[string]func() error{
			"certificate":  func() error { return chain.certifyHeader(chain.closing).Certificate.Verify(chain.network, document) },
			"header":       func() error { return chain.certifyHeader(chain.closing).Verify(chain.network, document) },
			"epoch change": func() error { return chain.buildEpochChange().Verify(chain.network, document) },
			"slice":        func() error { return chain.verifySlice(chain.buildSlice(0, 3)) },
			"document chain": func() error {
				_, _, err := chain.buildStrictChain().Verify(chain.network, document, 1, protocol.ChainStrict)
				return err
			},
			"receipt proof": func() error { return chain.verifyReceiptProof(chain.buildReceiptProof()) },
		} {
			for _, chain.signerIndexes = range [][]int{nil, {0, 1}, {0, 2, 3}, {0, 1, 1, 0}} {
				require.ErrorIs(t, verify(), protocol.ErrNoQuorum, name)
			}
			chain.signerIndexes = []int{0, 1, 2}
			require.NoError(t, verify(), name)
		}
	}
}

func TestCertificateRejectsMalformedSigners(t *testing.T) {
	chain := newSampleChain(1, 1, 1, 1)
	chain.signerIndexes = []int{0, 1, 2}
	for name, test := range map[string]struct {
		modify   func(c *protocol.Certificate)
		expected error
	}{
		"padding byte":          {func(c *protocol.Certificate) { c.Signers = append(c.Signers, 0) }, protocol.ErrInvalidCertificate},
		"signer past the end":   {func(c *protocol.Certificate) { c.AddSignature(4, c.Signatures[0]) }, protocol.ErrInvalidCertificate},
		"bit without signature": {func(c *protocol.Certificate) { c.Signers[0] |= 8 }, protocol.ErrInvalidCertificate},
		"signature without bit": {
			func(c *protocol.Certificate) { c.Signatures = append(c.Signatures, c.Signatures[0]) }, protocol.ErrInvalidCertificate,
		},
		"duplicated signature": {func(c *protocol.Certificate) { c.Signatures[2] = c.Signatures[1] }, protocol.ErrInvalidSignature},
		"reordered signatures": {func(c *protocol.Certificate) { slices.Reverse(c.Signatures) }, protocol.ErrInvalidSignature},
		"invalid past a quorum": {
			func(c *protocol.Certificate) { c.AddSignature(3, protocol.Signature{1}) }, protocol.ErrInvalidSignature,
		},
		"relabelled as notarize": {func(c *protocol.Certificate) { c.Vote.Kind = protocol.VoteNotarize }, protocol.ErrInvalidSignature},
	} {
		certificate := chain.certifyHeader(chain.closing).Certificate
		test.modify(&certificate)
		require.ErrorIs(t, certificate.Verify(chain.network, &chain.committee.Document), test.expected, name)
	}
}

func TestHeaderRejectsValidSignaturesOfOtherStatements(t *testing.T) {
	chain := newSampleChain(1, 1, 1, 1)
	document := &chain.committee.Document
	for name, modify := range map[string]func(vote *protocol.Vote){
		"notarization":  func(vote *protocol.Vote) { vote.Kind = protocol.VoteNotarize },
		"nullification": func(vote *protocol.Vote) { vote.Kind = protocol.VoteNullify },
		"other header":  func(vote *protocol.Vote) { vote.HeaderHash[0]++ },
		"other epoch":   func(vote *protocol.Vote) { vote.Epoch++ },
	} {
		certified := chain.certifyHeader(chain.closing)
		modify(&certified.Certificate.Vote)
		certified.Certificate = chain.signVote(certified.Certificate.Vote)
		require.ErrorIs(t, certified.Verify(chain.network, document), protocol.ErrInvalidCertificate, name)
	}
	for name, modify := range map[string]func(header *protocol.Header){
		"other network":                   func(header *protocol.Header) { header.Network[0]++ },
		"other shard":                     func(header *protocol.Header) { header.Shard++ },
		"next epoch of the same members":  func(header *protocol.Header) { header.Epoch++ },
		"closing before the end":          func(header *protocol.Header) { header.Time-- },
		"not closing at the end of epoch": func(header *protocol.Header) { header.NextDocumentHash = protocol.Hash{} },
	} {
		header := chain.closing
		modify(&header)
		require.Error(t, chain.certifyHeader(header).Verify(chain.network, document), name)
	}
}

func TestAddSignatureKeepsMemberOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indexes := rapid.SliceOf(rapid.IntRange(0, protocol.MaxCommitteeSize-1)).Draw(t, "indexes")
		certificate := protocol.Certificate{Vote: protocol.Vote{Kind: protocol.VoteNullify}}
		for _, index := range indexes {
			certificate.AddSignature(index, protocol.Signature{byte(index)})
		}
		require.NoError(t, codec.Decode(codec.Encode(&certificate), &certificate))
		var listedIndexes []int
		for index, signed := range certificate.ListSignatures() {
			require.Equal(t, byte(index), signed[0])
			listedIndexes = append(listedIndexes, index)
		}
		require.Equal(t, slices.Compact(slices.Sorted(slices.Values(indexes))), listedIndexes)
	})
}

func TestDocumentValidation(t *testing.T) {
	first, second := protocol.PublicKey{1}, protocol.PublicKey{2}
	for name, members := range map[string][]protocol.Member{
		"no members":   nil,
		"zero stake":   {{ConsensusKey: first}},
		"repeated key": {{ConsensusKey: first, Stake: 1}, {ConsensusKey: first, Stake: 1}},
		"total 2^63":   {{ConsensusKey: first, Stake: protocol.MaxAmount}, {ConsensusKey: second, Stake: 1}},
		"total wraps":  {{ConsensusKey: first, Stake: 2}, {ConsensusKey: second, Stake: 1<<64 - 1}},
	} {
		require.ErrorIs(t, (&protocol.StakeDocument{Members: members}).Validate(), protocol.ErrInvalidDocument, name)
	}
	require.NoError(t, (&protocol.StakeDocument{Members: []protocol.Member{{ConsensusKey: first, Stake: protocol.MaxAmount}}}).Validate())
}
