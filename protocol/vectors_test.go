package protocol_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

const vectorsPath = "testdata/vectors.json"

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsPath+" after a deliberate change of format")

type sample struct {
	name  string
	value codec.Value
}

// listSamples returns a value of every structure. The proofs verify against the sample genesis.
func listSamples() []sample {
	chain := newSampleChain(4, 3, 2, 2)
	chain.signerIndexes = []int{0, 1, 3}
	certified, transfer := chain.certifyHeader(chain.closing), chain.signTransfer()
	partialSlice, inbox := chain.buildSlice(3, 5)
	closingSlice, _ := chain.buildSlice(3, 7)
	stateHeader, accountProofs := newSampleState(6)
	nullification := chain.signVote(protocol.Vote{Network: chain.network, View: 300, Kind: protocol.VoteNullify, IsSingleView: true})
	termNullification := chain.signVote(protocol.Vote{Network: chain.network, View: 300, Kind: protocol.VoteNullify})
	ready := protocol.Ready{ReadyContent: protocol.ReadyContent{
		Network:            chain.network,
		NodeKey:            chain.committee.Directory.NodeKeys[0],
		NextConsensusKey:   deriveSampleKey("next").PublicKey(),
		MaxProtocolVersion: 1,
	}}
	ready.Signature = deriveConsensusKey(0, 0).Sign(codec.Encode(&ready.ReadyContent))
	ready.NextSignature = deriveSampleKey("next").Sign(codec.Encode(&ready.ReadyContent))
	notices := []protocol.Notice{{Ready: &ready}, {Evidence: &protocol.Evidence{First: certified.Certificate, Second: nullification}}}
	block := &protocol.Block{Header: chain.ancestor, Body: protocol.Body{
		BatchIDs:     deriveSampleLeaves(1),
		Slices:       []protocol.Slice{*partialSlice},
		Notices:      notices,
		Transactions: []*protocol.Transaction{transfer},
		Version:      protocol.Version1,
	}}
	block.Header.BodyHash = block.Body.ComputeHash()
	return append([]sample{
		{"genesis", chain.genesis},
		{"allocations", &protocol.Allocations{{Address: transfer.Sender, Balance: 1000}}},
		{"committee", chain.committee},
		{"address", &transfer.Sender},
		{"transaction", transfer},
		{"header", &chain.closing},
		{"certified_header", certified},
		{"nullification", &nullification},
		{"term_nullification", &termNullification},
		{"epoch_change", chain.buildEpochChange()},
		{"account", accountProofs[3].Account},
		{"accounts_tree", &stateHeader.Accounts},
		{"account_proof", &accountProofs[3]},
		{"absence_proof", hideAccount(accountProofs[3])},
		{"receipt", &chain.receipts[1]},
		{
			"void_receipt", &protocol.Receipt{
				Kind:     protocol.ReceiptVoid,
				Account:  transfer.Sender,
				Sequence: 8,
				Voided:   protocol.NonceRanges{{First: 1, Last: 200}},
			},
		},
		{"receipt_proof", chain.buildReceiptProof()},
		{"inbox", inbox},
		{"partial_slice", partialSlice},
		{"closing_slice", closingSlice},
		{"ready_notice", &notices[0]},
		{"evidence_notice", &notices[1]},
		{"block", block},
	}, slices.Concat(listServiceSamples(chain), listVersion2Samples(chain), listVersion3Samples(chain))...)
}

// listServiceSamples returns the structures of light clients, read access and staking.
func listServiceSamples(chain *sampleChain) []sample {
	key := deriveSampleKey("sender")
	sender := deriveSampleAddress(0, "sender")
	validUntil := sampleGenesisTime.Add(time.Minute)
	grant := protocol.ReadGrant{Network: chain.network, Address: sender, Scope: protocol.ScopeHistory, ExpiresAt: validUntil}
	delegation := &protocol.Delegation{ReadGrant: grant, Key: key.PublicKey(), Delegate: deriveSampleKey("delegate").PublicKey()}
	delegation.Signature = key.Sign(delegation.EncodeContent())
	delegatedToken := &protocol.ReadToken{ReadGrant: grant, Key: delegation.Delegate, Delegation: delegation}
	delegatedToken.Signature = deriveSampleKey("delegate").Sign(delegatedToken.EncodeContent())

	stateHeader, accountProofs := newSampleState(6)
	viewHeader := chain.closing
	viewHeader.Accounts = stateHeader.Accounts
	proof := protocol.NewKeyProof(chain.network, sender, deriveSampleKey("node"), deriveSampleKey("consensus"))
	resolution := &protocol.Resolution{ResolutionContent: protocol.ResolutionContent{
		Network:         chain.network,
		Nonce:           1,
		ValidUntil:      validUntil,
		Admissions:      []protocol.Admission{{Owner: sender, NodeKey: proof.NodeKey}},
		Removals:        chain.committee.Directory.NodeKeys[:1],
		Parameters:      &chain.genesis.Parameters,
		Union:           &chain.genesis.Union,
		ProtocolVersion: 1,
	}}
	resolution.Approve(deriveSampleKey("union"))
	return []sample{
		{"read_token", protocol.NewReadToken(grant, key)},
		{"delegated_token", delegatedToken},
		{"strict_chain", chain.buildStrictChain()},
		{"hop_chain", chain.buildHopChain()},
		{
			"account_view", &protocol.AccountView{
				Header:  *chain.certifyHeader(viewHeader),
				History: proveSampleLeaves(chain.history, 2),
				Account: accountProofs[3],
			},
		},
		{"peer_committee_proof", &protocol.PeerCommitteeProof{
			Header:   *chain.certifyHeader(chain.closing),
			Channel:  (&protocol.ChannelTable{Channels: chain.channels}).ProveChannel(1),
			Document: chain.genesis.BuildCommittee(1).Document,
		}},
		{"account_keys", &protocol.AccountKeys{Key: key.PublicKey(), RecoveryKey: deriveSampleKey("recovery").PublicKey()}},
		{"register_transaction", protocol.NewRegisterOperation(proof, 3).NewContent(chain.network, sender, 2, validUntil).Sign(key)},
		{"key_change", &protocol.KeyChange{NodeKey: chain.committee.Directory.NodeKeys[0], Next: proof}},
		{"resolution", resolution},
		{"registry", &protocol.Registry{
			DocumentHash:    protocol.HashValue(&chain.committee.Document),
			Parameters:      chain.genesis.Parameters,
			Union:           chain.genesis.Union,
			TargetVersion:   1,
			NextValidatorID: 1,
			Validators: []protocol.Validator{{
				Owner:        sender,
				NodeKey:      proof.NodeKey,
				ConsensusKey: proof.ConsensusKey,
				Stake:        4,
				Bond:         5,
				IsAdmitted:   true,
				Withdrawals:  []protocol.Withdrawal{{Amount: 1, ReleaseEpoch: 65}},
			}},
			Terms: []protocol.Term{{Members: chain.committee.Document.Members[:1], ValidatorIDs: []uint64{0}}},
		}},
	}
}

func (s sample) newZeroValue() codec.Value {
	return reflect.New(reflect.TypeOf(s.value).Elem()).Interface().(codec.Value)
}

type vector struct {
	Type        string        `json:"type"`
	Encoding    string        `json:"encoding"`
	Hash        protocol.Hash `json:"sha256"`
	Text        string        `json:"text,omitempty"`
	AccountHash protocol.Hash `json:"account_hash,omitzero"`
}

func TestCommittedVectors(t *testing.T) {
	computed := map[string]vector{}
	for _, sample := range listSamples() {
		entry := vector{
			Type:     reflect.TypeOf(sample.value).Elem().Name(),
			Encoding: hex.EncodeToString(codec.Encode(sample.value)),
			Hash:     protocol.HashValue(sample.value),
		}
		switch value := sample.value.(type) {
		case *protocol.Address:
			entry.Text = value.String()
		case *protocol.Account:
			entry.AccountHash = value.ComputeHash()
		}
		computed[sample.name] = entry
	}
	if *updateVectors {
		data, err := json.MarshalIndent(computed, "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(vectorsPath, append(data, '\n'), 0o644))
	}
	data, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	var committed map[string]vector
	require.NoError(t, json.Unmarshal(data, &committed))
	require.Len(t, committed, len(computed))
	for _, sample := range listSamples() {
		require.Equal(t, committed[sample.name], computed[sample.name], "the format of %s changed; see -update-vectors", sample.name)
		encoding, err := hex.DecodeString(committed[sample.name].Encoding)
		require.NoError(t, err)
		decoded := sample.newZeroValue()
		require.NoError(t, codec.Decode(encoding, decoded))
		require.Equal(t, sample.value, decoded)
	}
}

func TestHopChainVectorVerifiesOnlyWithHops(t *testing.T) {
	chain := newSampleChain(4, 3, 2, 2)
	chain.signerIndexes = []int{0, 1, 3}
	_, _, err := chain.buildHopChain().Verify(chain.network, &chain.committee.Document, 3, protocol.ChainHops)
	require.NoError(t, err)
	_, _, err = chain.buildHopChain().Verify(chain.network, &chain.committee.Document, 3, protocol.ChainStrict)
	require.ErrorIs(t, err, protocol.ErrInvalidProof)
}

func TestMutatedSamplesDecodeCanonically(t *testing.T) {
	for _, sample := range listSamples() {
		for _, mutation := range codectest.ListMutations(codec.Encode(sample.value)) {
			codectest.CheckCanonical(t, mutation, sample.newZeroValue())
		}
	}
}

// FuzzDecode covers the decoder of each sample's type, and through them every nested structure.
func FuzzDecode(f *testing.F) {
	samples := listSamples()
	for index, sample := range samples {
		f.Add(uint8(index), codec.Encode(sample.value))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		codectest.CheckCanonical(t, data, samples[int(index)%len(samples)].newZeroValue())
	})
}

// FuzzVerify requires that verifiers never panic, and accept only what the committee signed.
func FuzzVerify(f *testing.F) {
	chain := newSampleChain(4, 3, 2, 2)
	seedSlice, inbox := chain.buildSlice(3, 7)
	stateHeader, accountProofs := newSampleState(6)
	for _, seed := range []codec.Value{seedSlice, chain.buildReceiptProof(), chain.buildEpochChange(), &accountProofs[3]} {
		f.Add(codec.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if slice := new(protocol.Slice); codec.Decode(data, slice) == nil && chain.verifySlice(slice, inbox) == nil {
			require.Equal(t, hashValues(chain.outbox[3:3+len(slice.Entries)]), hashValues(slice.Entries))
		}
		if proof := new(protocol.ReceiptProof); codec.Decode(data, proof) == nil && chain.verifyReceiptProof(proof) == nil {
			require.Subset(t, chain.receipts, proof.Receipts)
		}
		change := new(protocol.EpochChange)
		if codec.Decode(data, change) == nil && change.Verify(chain.network, &chain.committee.Document) == nil {
			require.Equal(t, chain.nextCommittee, change.Next)
		}
		if proof := new(protocol.AccountProof); codec.Decode(data, proof) == nil {
			if account, err := proof.Verify(stateHeader, accountProofs[3].Account.Address); err == nil {
				require.Equal(t, accountProofs[3].Account, account)
			}
		}
	})
}
