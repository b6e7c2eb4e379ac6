package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/internal/core/statesync"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// blockFetchTest is the fetcher of a node at height 0, whose messages stay in mailbox.
type blockFetchTest struct {
	fetcher
	node    *chaintest.Node
	mailbox peertest.Mailbox
	members []peer.ID
	now     time.Time
}

func newBlockFetchTest(t *testing.T, reference *ledgertest.Chain) *blockFetchTest {
	return openBlockFetchTest(t, chaintest.NewNode(t, reference, chain.Config{}))
}

func openBlockFetchTest(t *testing.T, node *chaintest.Node) *blockFetchTest {
	f, reference := &blockFetchTest{node: node, now: time.Unix(1e9, 0)}, node.Reference
	key := protocol.NewPrivateKey([32]byte{9})
	r := &Replica{chain: f.node.Chain, self: key.PublicKey()}
	r.config = Config{Random: rand.New(rand.NewPCG(1, 0)), Network: f.mailbox.NewNetwork(r.self)}
	var err error
	r.directory, err = discovery.Open(discovery.Config{
		Genesis: reference.Network.Genesis, Key: key, Address: "node.invalid:7400", FS: vfs.NewMem(), Path: "directory",
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	r.syncer = statesync.New(statesync.Config{
		Chain: r.chain, Network: r.config.Network, Executor: f.node.Executor, Random: r.config.Random, ListSources: r.listSyncSources,
	})
	f.fetcher, f.members = newFetcher(r), r.listSyncSources()
	return f
}

func newReference(t *testing.T) *ledgertest.Chain {
	return ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40}).NewChain(t, 0)
}

// requireFor requires the block with hash for duration, and returns the members that have been asked for it.
func (f *blockFetchTest) requireFor(duration time.Duration, hash protocol.Hash) (asked []peer.ID) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(time.Millisecond) {
		f.requireBlock(f.now, hash, f.members[0])
	}
	for _, request := range f.mailbox.TakeAll() {
		asked = append(asked, request.To)
	}
	return asked
}

// takeSyncRequest returns the envelope of the request for blocks that the syncer sends to members[0].
func (f *blockFetchTest) takeSyncRequest(t *testing.T) statesync.Envelope {
	f.syncer.Tick(f.now)
	for _, sent := range f.mailbox.TakeAll() {
		if header, _, _ := statesync.DecodeMessage(sent.Topic, sent.Payload); header.Kind == statesync.KindGetBlocks {
			require.Equal(t, f.members[0], sent.To)
			return header
		}
	}
	require.FailNow(t, "no request for blocks")
	return statesync.Envelope{}
}

func TestMissingBlockIsRequestedFromItsSourceAndThenFromOthers(t *testing.T) {
	f := newBlockFetchTest(t, newReference(t))
	require.Empty(t, f.requireFor(fetchDelay, protocol.Hash{1}))
	require.Equal(t, f.members[:1], f.requireFor(retry.MinTimeout, protocol.Hash{1}))
	require.ElementsMatch(t, f.members[1:], f.requireFor(retry.MinTimeout, protocol.Hash{1}))
}

func TestOnlyTheFirstMissingBlockWaits(t *testing.T) {
	f := newBlockFetchTest(t, newReference(t))
	require.Len(t, f.requireFor(2*fetchDelay, protocol.Hash{1}), 1)
	require.Len(t, f.requireFor(time.Millisecond, protocol.Hash{2}), 1)
}

func TestNoBlockIsRequestedWhileProposalsExecute(t *testing.T) {
	f := newBlockFetchTest(t, newReference(t))
	for range 10 {
		f.observeProgress(f.now, false, true)
		require.Empty(t, f.requireFor(retry.MinTimeout/2, protocol.Hash{1}))
	}
}

func TestValidatorBehindItsInputRequestsNothingUntilItHasRunWithoutProgress(t *testing.T) {
	for name, interrupt := range map[string]func(f *blockFetchTest){
		"a stored block": func(f *blockFetchTest) { f.observeProgress(f.now, true, true) },
		"a pause": func(f *blockFetchTest) {
			f.now = f.now.Add(time.Second)
			f.observeProgress(f.now, true, false)
		},
	} {
		f := newBlockFetchTest(t, newReference(t))
		f.observeProgress(f.now, true, false)
		requireAll := func(duration time.Duration) {
			for endAt := f.now.Add(duration); f.now.Before(endAt); f.now = f.now.Add(time.Millisecond) {
				f.observeProgress(f.now, true, false)
				f.requireBlock(f.now, protocol.Hash{1}, f.members[0])
				f.requireBatches(f.now, f.members[0], []protocol.Hash{{2}})
			}
		}
		for range 5 {
			requireAll(backlogFetchDelay - 2*time.Millisecond)
			interrupt(f)
		}
		require.Empty(t, f.mailbox.TakeAll(), name)
		requireAll(backlogFetchDelay + 2*time.Millisecond)
		require.Len(t, f.mailbox.TakeAll(), 2, name)
	}
}

func TestEmptyReplyStartsSyncWhichThenSuspendsRequests(t *testing.T) {
	reference := newReference(t)
	chaintest.AppendTransfers(reference, 1, 3)
	source := chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceToTip()
	f := newBlockFetchTest(t, reference)
	f.requireFor(2*fetchDelay, protocol.Hash{1})
	require.NoError(t, f.handle(f.now, f.members[0], codec.Encode(&FetchMessage{Kind: FetchBlockReply, Hash: protocol.Hash{1}})))

	run, err := source.ReadRun(1, 1)
	require.NoError(t, err)
	response := statesync.Envelope{Kind: statesync.KindData, RequestID: f.takeSyncRequest(t).RequestID, Height: 9}
	require.NoError(t, f.syncer.Handle(f.now, f.members[0], peer.TopicSync, response.EncodeMessage(&statesync.RunList{*run})))
	f.node.RunJobs()
	require.Empty(t, f.requireFor(retry.MaxTimeout/2, protocol.Hash{1}))
}

func TestFetchContinuesBelowAFullListOfOrphans(t *testing.T) {
	reference := newReference(t)
	for range 3 * maxOrphans {
		reference.AppendBlock(protocol.Body{})
	}
	f := newBlockFetchTest(t, reference)
	for height := 2 * maxOrphans; height > maxOrphans; height-- {
		f.orphans = append(f.orphans, orphan{hash: reference.Results[height].Version.Hash, block: reference.Results[height].Block})
	}
	f.requireBlock(f.now, reference.State.Head().Hash, f.members[0])
	var request FetchMessage
	require.NoError(t, codec.Decode(f.mailbox.TakeAll()[0].Payload, &request))
	require.Equal(t, reference.Results[maxOrphans].Version.Hash, request.Hash)
}

// Damage has destroyed the first of two stored unfinalized blocks, and a third has been fetched.
func TestFetchContinuesBelowAStoredBlockThatLacksItsParent(t *testing.T) {
	reference := newReference(t)
	for range 3 {
		reference.AppendBlock(protocol.Body{})
	}
	node, results := chaintest.NewNode(t, reference, chain.Config{}), reference.Results
	require.NoError(t, errors.Join(node.Import(results[1].Block), node.Sync(), node.Import(results[2].Block), node.Sync()))
	disk := node.Disk.Crash(0, 0)
	for _, path := range storetest.ListFiles(t, disk, "/") {
		if offset := bytes.Index(storetest.ReadFile(t, disk, path), codec.Encode(results[1].Block)); offset >= 0 {
			storetest.FlipBit(t, disk, path, offset)
		}
	}
	f := openBlockFetchTest(t, node.OpenDisk(disk))
	require.True(t, f.chain.HasPendingBlock(results[2].Version.Hash))
	f.orphans = []orphan{{hash: results[3].Version.Hash, block: results[3].Block}}
	f.importOrphans()
	f.requireBlock(f.now, results[3].Version.Hash, f.members[0])
	requests := f.mailbox.TakeAll()
	require.Len(t, requests, 1)
	var request FetchMessage
	require.NoError(t, codec.Decode(requests[0].Payload, &request))
	require.Equal(t, results[1].Version.Hash, request.Hash)
}

func TestDueParentIsRequestedFromAllHoldersAndServedAfterItsFinalization(t *testing.T) {
	reference := newReference(t)
	parent := reference.AppendBlock(protocol.Body{})
	requester, holder := newBlockFetchTest(t, reference), newBlockFetchTest(t, reference)
	holder.node.AdvanceToTip()
	holder.retainBlock(parent)
	for range 2 {
		requester.requestUrgently(requester.now, parent.Version.Hash, requester.members[:2])
	}
	requests := requester.mailbox.TakeAll()
	require.Len(t, requests, 2)
	require.NoError(t, holder.handle(holder.now, requests[0].From, requests[0].Payload))
	var reply FetchMessage
	require.NoError(t, codec.Decode(holder.mailbox.TakeAll()[0].Payload, &reply))
	require.Len(t, reply.Blocks, 1)
	require.Equal(t, parent.Block.Header, reply.Blocks[0].Header)
}
