package protocol_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (s *sampleChain) newStallStatement() *protocol.StallStatement {
	return protocol.NewStallStatement(s.network, &s.committee.Document, 4, sampleGenesisTime.Add(time.Minute))
}

// proveStall returns a proof for newStallStatement with the signatures of statement.
func (s *sampleChain) proveStall(statement *protocol.StallStatement, memberIndexes ...int) *protocol.StallProof {
	proof := &protocol.StallProof{Height: s.newStallStatement().Height}
	for _, index := range memberIndexes {
		proof.Signatures = append(proof.Signatures, protocol.StallSignature{
			MemberIndex: uint64(index), Time: statement.Time, Signature: deriveConsensusKey(0, index).Sign(codec.Encode(statement)),
		})
	}
	return proof
}

func TestStallProofExpiresWithItsOldestStatement(t *testing.T) {
	chain := newSampleChain(10, 10, 9, 31)
	statement := chain.newStallStatement()
	now, proof := statement.Time.Time(), chain.proveStall(statement, 0, 1)
	remaining, err := proof.Verify(chain.network, &chain.committee.Document, now.Add(-protocol.MaxStallClockLead))
	require.NoError(t, err)
	require.Equal(t, protocol.StallProofLifetime, remaining, "a clock lead does not extend the lifetime")

	statement.Time = statement.Time.Add(-3 * time.Second)
	proof.Signatures[0] = chain.proveStall(statement, 0).Signatures[0]
	remaining, err = proof.Verify(chain.network, &chain.committee.Document, now)
	require.NoError(t, err)
	require.Equal(t, protocol.StallProofLifetime-3*time.Second, remaining)
}

func TestInvalidStallProofsAreRejected(t *testing.T) {
	chain := newSampleChain(10, 10, 9, 31)
	valid := chain.newStallStatement()
	signAltered := func(alter func(*protocol.StallStatement)) *protocol.StallProof {
		statement := *valid
		alter(&statement)
		return chain.proveStall(&statement, 0, 1)
	}
	forged, laterEpoch := chain.proveStall(valid, 0, 2), chain.proveStall(valid, 0, 1)
	forged.Signatures[1].MemberIndex, laterEpoch.Epoch = 1, 1
	for name, proof := range map[string]*protocol.StallProof{
		"forged":             forged,
		"epoch of the proof": laterEpoch,
		"wrong epoch":        signAltered(func(s *protocol.StallStatement) { s.Epoch++ }),
		"wrong shard":        signAltered(func(s *protocol.StallStatement) { s.Shard++ }),
		"wrong network":      signAltered(func(s *protocol.StallStatement) { s.Network[0]++ }),
		"wrong height":       signAltered(func(s *protocol.StallStatement) { s.Height-- }),
		"stale":              signAltered(func(s *protocol.StallStatement) { s.Time = s.Time.Add(-protocol.StallProofLifetime) }),
		"future-dated":       signAltered(func(s *protocol.StallStatement) { s.Time = s.Time.Add(protocol.MaxStallClockLead) + 1 }),
		"maximum time":       signAltered(func(s *protocol.StallStatement) { s.Time = math.MaxInt64 }),
		"minimum time":       signAltered(func(s *protocol.StallStatement) { s.Time = math.MinInt64 }),
		"repeated signer":    chain.proveStall(valid, 0, 0),
		"unknown signer":     chain.proveStall(valid, 0, 1, 4),
		"below threshold":    chain.proveStall(valid, 0, 2),
		"empty":              chain.proveStall(valid),
	} {
		_, err := proof.Verify(chain.network, &chain.committee.Document, valid.Time.Time())
		require.Error(t, err, name)
	}
}

// Certificates and evidence consist of votes, so neither can hold the signature of a statement.
func TestStallStatementIsNeitherAVoteNorANotice(t *testing.T) {
	encoded := codec.Encode(newSampleChain(1).newStallStatement())
	for _, other := range []codec.Value{&protocol.Vote{Kind: protocol.VoteNotarize}, &protocol.ReadyContent{}} {
		require.NotEqual(t, codec.Encode(other)[:3], encoded[:3])
		require.ErrorIs(t, codec.Decode(encoded, other), codec.ErrMalformed)
	}
}

func BenchmarkVerifyStallProofOf12Statements(b *testing.B) {
	chain := newSampleChain(slices.Repeat([]uint64{1}, 25)...)
	statement := chain.newStallStatement()
	proof := chain.proveStall(statement, chain.signerIndexes[:12]...)
	for b.Loop() {
		_, err := proof.Verify(chain.network, &chain.committee.Document, statement.Time.Time())
		require.NoError(b, err)
	}
	b.ReportMetric(float64(len(codec.Encode(proof))), "bytes")
}
