package follower

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

func TestHistoryRetainsTheNewestViewsButNotTheirMessages(t *testing.T) {
	f := &Follower{}
	var lastMessage weak.Pointer[[1024]byte]
	for height := range uint64(retainedViews + 10) {
		message := new([1024]byte)
		lastMessage = weak.Make(message)
		f.history.appendView(&View{
			Tip: &protocol.CertifiedHeader{
				Header:      protocol.Header{Height: height + 1},
				Certificate: protocol.Certificate{Signers: message[:1]},
			},
		})
	}
	runtime.GC()
	require.Nil(t, lastMessage.Value())
	require.Len(t, f.ListViews(0), retainedViews)
	require.Equal(t, []*View{f.GetView()}, f.ListViews(retainedViews+9))
}

func TestViewHasOnlyTheSignaturesThatAQuorumOfItsEpochNeeds(t *testing.T) {
	tip, version := &protocol.CertifiedHeader{}, &ledger.Version{Committee: &protocol.Committee{}}
	for index, stake := range []uint64{1, 5, 1, 3} {
		member := protocol.Member{ConsensusKey: protocol.PublicKey{byte(index)}, Stake: stake}
		version.Committee.Document.Members = append(version.Committee.Document.Members, member)
		tip.Certificate.AddSignature(index, protocol.Signature{byte(index)})
	}
	require.Equal(t, []protocol.Signature{{1}, {3}}, newView(time.Time{}, tip, version).Tip.Certificate.Signatures)
	version.Committee.Document.Epoch++
	require.Len(t, newView(time.Time{}, tip, version).Tip.Certificate.Signatures, 4)
}

func TestOnlyALateArrivalIsALag(t *testing.T) {
	f, blockTime := &Follower{}, time.Unix(1000, 0)
	require.False(t, f.IsLagging())
	for _, delay := range []time.Duration{maxLag + time.Millisecond, maxLag} {
		tip := &protocol.CertifiedHeader{Header: protocol.Header{Time: protocol.NewTimestamp(blockTime)}}
		f.history.appendView(&View{Tip: tip, ArrivedAt: blockTime.Add(delay)})
		require.Equal(t, delay > maxLag, f.IsLagging())
	}
}
