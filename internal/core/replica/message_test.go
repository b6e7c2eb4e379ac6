package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestProposalMustNotCarryTransactions(t *testing.T) {
	transaction := protocol.TransactionContent{Amount: 1, Nonce: 1}.AttachSignature(protocol.Signature{})
	encoded := codec.Encode(&Proposal{Time: 1, Body: protocol.Body{Transactions: []*protocol.Transaction{transaction}}})
	require.ErrorContains(t, codec.Decode(encoded, new(Proposal)), "expected only batch IDs")
}

func FuzzProposal(f *testing.F) {
	codectest.Fuzz(f, &Proposal{Time: 1, Body: protocol.Body{BatchIDs: []protocol.Hash{{1}}}})
}

func FuzzFetchMessage(f *testing.F) {
	codectest.Fuzz(f,
		&FetchMessage{Kind: FetchBatchRequest, BatchIDs: []protocol.Hash{{1}}}, &FetchMessage{Kind: FetchBatchReply, Batch: []byte{1}},
		&FetchMessage{Kind: FetchBlockRequest, Hash: protocol.Hash{1}, Height: 2},
		&FetchMessage{Kind: FetchBlockReply, Blocks: []*protocol.Block{{}, {}}})
}

func FuzzNoticeMessage(f *testing.F) {
	codectest.Fuzz(f, &noticeMessage{Notice: protocol.Notice{Ready: &protocol.Ready{}}})
}

func TestProposalOfAnEarlierProtocolVersionIsRejected(t *testing.T) {
	for _, body := range []protocol.Body{{Version: protocol.Version1}, {Version: protocol.Version2}} {
		_, err := new(application).decodeProposal(codec.Encode(&Proposal{Time: 1, Body: body}))
		require.ErrorContains(t, err, fmt.Sprint("expected version ", protocol.FirstRollingVersion))
	}
}
