package lightclient_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// trueEpochCount is the number of closed epochs in the true history of a forkFixture.
const trueEpochCount = 3

// forkFixture has a shard 0 whose committee changed completely in each epoch, and a shard 1 that recorded those changes.
type forkFixture struct {
	*fixture
	tips []*protocol.CertifiedHeader // One true header of shard 0 for each epoch.
}

func runWithHistory(t *testing.T, name string, test func(*testing.T, *forkFixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &forkFixture{fixture: newFixture(t, ledgertest.Options{})}
			for range trueEpochCount {
				f.tips = append(f.tips, f.shards[0].Chain.CertifyTip())
				f.shards[0].CloseEpochs(1, clienttest.Turnover{Interval: 1, MemberCount: 4})
			}
			f.shards[1].CloseEpochs(trueEpochCount, clienttest.Turnover{})
			f.shards[1].Update(func(chain *ledgertest.Chain) {
				for range trueEpochCount {
					chain.ReceiveFrom(f.shards[0].Chain)
				}
			})
			test(t, f)
			time.Sleep(time.Minute) // Requests that the test left running time out.
		})
	})
}

// newLongFork returns a fork that the leaked keys of epoch 0 have extended by epochCount epochs.
func (f *forkFixture) newLongFork(t *testing.T, epochCount int) *clienttest.Shard {
	fork := f.newFork(t)
	fork.CloseEpochs(epochCount, clienttest.Turnover{})
	return fork
}

// laggingGateway is an honest gateway that has not seen the end of the epoch of tip.
type laggingGateway struct {
	lightclient.Provider
	tip *protocol.CertifiedHeader
}

func (g laggingGateway) FetchHeader(context.Context) (*protocol.CertifiedHeader, error) {
	return g.tip, nil
}

func (g laggingGateway) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	switch {
	case epoch == g.tip.Header.Epoch:
		return protocol.Hash{}, lightclient.ErrEpochOpen
	case epoch > g.tip.Header.Epoch:
		return protocol.Hash{}, errors.New("status 404")
	}
	return g.Provider.FetchClosingHash(ctx, shard, epoch)
}

// foreignGateway serves shard 1, and knows the closing hashes that closings knows.
type foreignGateway struct {
	lightclient.Provider
	closings lightclient.Provider
}

func (g foreignGateway) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	hash, err := g.closings.FetchClosingHash(ctx, shard, epoch)
	if err != nil {
		err = errors.New("status 421")
	}
	return hash, err
}

// evasiveGateway serves only the chains that start at the genesis and end at lastEpoch, so it yields no evidence.
type evasiveGateway struct {
	lightclient.Provider
	lastEpoch uint64
}

func (g evasiveGateway) FetchChain(ctx context.Context, mode protocol.ChainMode, firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
	if firstEpoch != 0 || lastEpoch != g.lastEpoch {
		return nil, errors.New("status 500")
	}
	return g.Provider.FetchChain(ctx, mode, firstEpoch, lastEpoch)
}

// askInOrder makes the client prefer gateways in the given order, among those of one shard.
func askInOrder(gateways []*lightclient.Gateway) []*lightclient.Gateway {
	for index, gateway := range gateways {
		gateway.GetHealth().RecordFailure(time.Now().Add(time.Duration(index)*time.Hour), nil)
	}
	return gateways
}

// verifyTip has a new wallet verify the newest header of the first gateway.
func (f *forkFixture) verifyTip(t *testing.T, gateways []*lightclient.Gateway) error {
	tip, err := gateways[0].Provider.FetchHeader(t.Context())
	require.NoError(t, err)
	return f.newClient(t, askInOrder(gateways)).VerifyHeader(t.Context(), gateways[0], tip)
}

func (f *forkFixture) requireNothingTrusted(t *testing.T, err error) {
	require.Error(t, err)
	if checkpoint := f.loadCheckpoint(); checkpoint != nil {
		require.Zero(t, checkpoint.Document.Epoch)
	}
}

func TestOneHonestWitnessRefutesAForkOfAnyLength(t *testing.T) {
	listGateways := map[string]func(f *forkFixture, faulty lightclient.Provider) []*lightclient.Gateway{
		"current witness": func(f *forkFixture, faulty lightclient.Provider) []*lightclient.Gateway {
			return newGateways(0, faulty, f.shards[0], faulty, faulty)
		},
		"slow witness": func(f *forkFixture, faulty lightclient.Provider) []*lightclient.Gateway {
			return newGateways(0, faulty, &mockProvider{Provider: f.shards[0], roundTrip: 1400 * time.Millisecond}, faulty, faulty)
		},
		"lagging witness": func(f *forkFixture, faulty lightclient.Provider) []*lightclient.Gateway {
			return newGateways(0, faulty, laggingGateway{f.shards[0], f.tips[1]}, faulty, faulty)
		},
		"colluding gateways of another shard": func(f *forkFixture, faulty lightclient.Provider) []*lightclient.Gateway {
			return append(newGateways(0, faulty, f.shards[0], f.shards[0]), newGateways(1, faulty, faulty)...)
		},
		"witness of another shard": func(f *forkFixture, faulty lightclient.Provider) []*lightclient.Gateway {
			return append(newGateways(0, faulty, faulty), newGateways(1, foreignGateway{f.shards[1], f.shards[0]}, faulty)...)
		},
		"witness of another shard without closing hashes": func(f *forkFixture, faulty lightclient.Provider) []*lightclient.Gateway {
			return append(newGateways(0, faulty, faulty), newGateways(1, foreignGateway{f.shards[1], f.shards[1]}, faulty)...)
		},
	}
	for name, listGateways := range listGateways {
		for epochCount := range trueEpochCount + 3 {
			runWithHistory(t, fmt.Sprintf("%s/%d epochs", name, epochCount), func(t *testing.T, f *forkFixture) {
				faulty := evasiveGateway{f.newLongFork(t, epochCount), uint64(epochCount)}
				f.requireNothingTrusted(t, f.verifyTip(t, listGateways(f, faulty)))

				f.store = &memoryStore{}
				require.NoError(t, f.verifyTip(t, newGateways(0, faulty, faulty, faulty)), "the fork is valid but for the honest witness")
			})
		}
	}
}

func TestLinkToTheTrueHistoryDoesNotVouchForAFork(t *testing.T) {
	runWithHistory(t, "lagging witness", func(t *testing.T, f *forkFixture) {
		fork := f.newLongFork(t, trueEpochCount)
		source := &mockProvider{Provider: fork, fetchChain: func(firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
			if firstEpoch == 0 && lastEpoch == trueEpochCount {
				return fork.FetchChain(t.Context(), protocol.ChainHops, firstEpoch, lastEpoch)
			}
			return f.shards[0].FetchChain(t.Context(), protocol.ChainHops, firstEpoch, lastEpoch)
		}}
		err := f.verifyTip(t, newGateways(0, source, laggingGateway{f.shards[0], f.tips[1]}, fork, fork))
		require.ErrorContains(t, err, "the two histories differ")
		f.requireNothingTrusted(t, err)
	})
}

// rejoiningHistory is a true history whose closing header of epoch 2 is signed again, to list a false document of epoch 1.
type rejoiningHistory struct {
	*clienttest.Shard
	documentHashes []protocol.Hash
}

func (h rejoiningHistory) ReadEpochChange(epoch uint64) (*protocol.EpochChange, error) {
	change, err := h.Shard.ReadEpochChange(epoch)
	if epoch == 2 {
		header := change.Closing.Header
		header.Documents = protocol.NewTree(h.documentHashes)
		change = new(*change)
		change.Closing = *h.Chain.Network.CertifyHeader(&header, h.GetDocument(2), 0, 1, 2, 3)
	}
	return change, err
}

func (h rejoiningHistory) ProveDocuments(epochs []uint64, treeSize uint64) (protocol.Proof, error) {
	return protocol.ProveLeaves(treeSize, epochs, protocol.NewLeafReader(h.documentHashes)), nil
}

func TestForkThatHopsBackToTheTrueHistoryIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &forkFixture{fixture: newFixture(t, ledgertest.Options{})}
		f.shards[0].CloseEpochs(2, clienttest.Turnover{})
		f.shards[0].CloseEpochs(1, clienttest.Turnover{Interval: 1, MemberCount: 4}) // Only the keys before this change leak.
		f.shards[1].CloseEpochs(trueEpochCount, clienttest.Turnover{})
		f.shards[1].Update(func(chain *ledgertest.Chain) {
			for range trueEpochCount {
				chain.ReceiveFrom(f.shards[0].Chain)
			}
		})
		fork := f.newFork(t)
		fork.Update(func(chain *ledgertest.Chain) { // A late closing block moves the end of the false epoch 1 into the future.
			chain.AppendBlockAt(f.getTip().Time, protocol.Body{})
			chain.AppendBlock(protocol.Body{})
		})
		history := rejoiningHistory{Shard: f.shards[0]}
		for _, document := range []*protocol.StakeDocument{fork.GetDocument(0), fork.GetDocument(1), history.GetDocument(2)} {
			history.documentHashes = append(history.documentHashes, protocol.HashValue(document))
		}
		source := &mockProvider{Provider: fork, fetchChain: func(firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
			if firstEpoch == 0 {
				return fork.FetchChain(t.Context(), protocol.ChainHops, firstEpoch, lastEpoch)
			}
			return protocol.BuildChain(history, fork.GetDocument(1), lastEpoch, protocol.ChainHops)
		}}
		gateways := append(newGateways(0, source, fork), newGateways(1, foreignGateway{f.shards[1], f.shards[0]}, fork)...)
		f.requireNothingTrusted(t, f.verifyTip(t, gateways))
		time.Sleep(time.Minute)
	})
}

func TestLongerForkLeavesEvidenceIfItsGatewayServesIt(t *testing.T) {
	runWithHistory(t, "one more epoch", func(t *testing.T, f *forkFixture) {
		fork := f.newLongFork(t, trueEpochCount+1)
		requireEvidence(t, f.fixture, f.verifyTip(t, newGateways(0, fork, f.shards[0], fork, fork)))
	})
}

// flakyWitness fails its first request for a closing hash.
type flakyWitness struct {
	lightclient.Provider
	hasFailed atomic.Bool
}

func (w *flakyWitness) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if !w.hasFailed.Swap(true) {
		return protocol.Hash{}, errors.New("status 500")
	}
	return w.Provider.FetchClosingHash(ctx, shard, epoch)
}

func TestHonestGatewayIsNotForgottenWhenAnotherSourceIsTried(t *testing.T) {
	runWithHistory(t, "as a source that no witness confirmed", func(t *testing.T, f *forkFixture) {
		fork := evasiveGateway{f.newLongFork(t, trueEpochCount+1), trueEpochCount + 1}
		gateways := askInOrder(newGateways(0, fork, fork, fork, f.shards[0]))
		client := f.newClient(t, gateways)
		require.Error(t, client.VerifyHeader(t.Context(), gateways[3], f.shards[0].Chain.CertifyTip()))
		tip, _ := fork.FetchHeader(t.Context())
		f.requireNothingTrusted(t, client.VerifyHeader(t.Context(), gateways[0], tip))
	})
	runWithHistory(t, "as a witness for a source that then failed", func(t *testing.T, f *forkFixture) {
		fork := f.newLongFork(t, trueEpochCount)
		var hasFailed atomic.Bool
		source := &mockProvider{Provider: fork, roundTrip: time.Millisecond}
		source.fetchChain = func(firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
			if !hasFailed.Swap(true) {
				return nil, errors.New("status 500")
			}
			return fork.FetchChain(t.Context(), protocol.ChainHops, firstEpoch, lastEpoch)
		}
		// One Byzantine gateway fails at first, so that three witnesses are reached, and the honest one is the last of them.
		flaky := &flakyWitness{Provider: fork}
		gateways := askInOrder(newGateways(0, source, flaky, fork, f.shards[0], fork))
		client := f.newClient(t, gateways)
		require.ErrorContains(t, client.VerifyHeader(t.Context(), gateways[0], fork.Chain.CertifyTip()), "status 500")
		time.Sleep(time.Second)
		gateways[3].GetHealth().RecordFailure(time.Now().Add(100*time.Hour), nil) // A new draw would ask it last.
		f.requireNothingTrusted(t, client.VerifyHeader(t.Context(), gateways[0], fork.Chain.CertifyTip()))
	})
}

// forgeClosing returns a gateway whose chain to lastEpoch ends in a false closing header that names the true document.
func (f *forkFixture) forgeClosing(t *testing.T, lastEpoch uint64) (*mockProvider, *protocol.CertifiedHeader) {
	chain, err := f.shards[0].FetchChain(t.Context(), protocol.ChainStrict, 0, lastEpoch)
	require.NoError(t, err)
	closing := &chain.Steps[lastEpoch-1].Closing
	header := closing.Header
	header.Accounts.Root[0]++
	*closing = *f.network.CertifyHeader(&header, f.shards[0].GetDocument(lastEpoch-1))
	return &mockProvider{
		Provider: f.shards[0], closingHash: new(protocol.HashValue(&header)),
		fetchChain: func(firstEpoch, requestedEpoch uint64) (*protocol.Chain, error) {
			if firstEpoch == 0 && requestedEpoch == lastEpoch {
				return chain, nil
			}
			return f.shards[0].FetchChain(t.Context(), protocol.ChainHops, firstEpoch, requestedEpoch)
		},
	}, closing
}

func TestFalseClosingHeaderThatNamesTheTrueDocumentIsRefused(t *testing.T) {
	runWithHistory(t, "a witness of another shard names another header", func(t *testing.T, f *forkFixture) {
		faulty, closing := f.forgeClosing(t, trueEpochCount)
		f.clockOffset = 5 * time.Second
		gateways := askInOrder(append(newGateways(0, faulty, faulty), newGateways(1, foreignGateway{f.shards[1], f.shards[0]}, faulty)...))
		client := f.newClient(t, gateways)
		require.NoError(t, client.VerifyHeader(t.Context(), gateways[0], f.shards[0].Chain.CertifyTip()))
		require.ErrorIs(t, client.VerifyHeader(t.Context(), gateways[0], closing), lightclient.ErrRetired)
	})
	runWithHistory(t, "a witness of another shard proves a later epoch", func(t *testing.T, f *forkFixture) {
		faulty, closing := f.forgeClosing(t, 1)
		gateways := askInOrder(append(newGateways(0, faulty, faulty), newGateways(1, foreignGateway{f.shards[1], f.shards[1]}, faulty)...))
		require.ErrorIs(t, f.newClient(t, gateways).VerifyHeader(t.Context(), gateways[0], closing), lightclient.ErrRetired)
	})
}

func TestProofOfAClosingEndsAConfirmationThatTheEpochIsOpen(t *testing.T) {
	runWithHistory(t, "from a source that no witness confirms", func(t *testing.T, f *forkFixture) {
		fork := f.newLongFork(t, 0)
		gateways := askInOrder(newGateways(0, fork, fork, fork, f.shards[0]))
		client := f.newClient(t, gateways)
		require.NoError(t, client.VerifyHeader(t.Context(), gateways[0], fork.Chain.CertifyTip()))
		require.ErrorIs(t, client.VerifyHeader(t.Context(), gateways[3], f.shards[0].Chain.CertifyTip()), lightclient.ErrUnconfirmed)
		fork.Update(func(chain *ledgertest.Chain) { chain.AppendTransactions() })
		require.ErrorIs(t, client.VerifyHeader(t.Context(), gateways[0], fork.Chain.CertifyTip()), lightclient.ErrRetired)
	})
}

func TestFalseWitnessDelaysAClientThatIsOnTimeOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{EpochDuration: 10 * time.Second})
		var chainCount atomic.Int64
		faulty := &mockProvider{fetchChain: func(uint64, uint64) (*protocol.Chain, error) {
			if chainCount.Add(1)%2 == 0 { // The request for its proof.
				time.Sleep(2 * time.Second)
			}
			return &protocol.Chain{Steps: make([]protocol.ChainStep, 1)}, nil
		}}
		gateways := append(newGateways(0, f.shards[0], f.shards[0], faulty), newGateways(1, f.shards[0])...)
		client, err := lightclient.New(lightclient.Config{Genesis: f.network.Genesis, Gateways: gateways})
		require.NoError(t, err)
		for _, expectedDelay := range []time.Duration{2 * time.Second, 0} {
			time.Sleep(time.Until(f.shards[0].GetDocument(f.getTip().Epoch).EndsAt.Time()))
			f.shards[0].CloseEpochs(1, clienttest.Turnover{})
			startedAt := time.Now()
			require.NoError(t, client.VerifyHeader(t.Context(), gateways[0], f.shards[0].Chain.CertifyTip()))
			require.Equal(t, expectedDelay, time.Since(startedAt))
		}
		time.Sleep(time.Minute)
	})
}

func TestForkOfTheOwnShardVouchesForNoPeerCommittee(t *testing.T) {
	runWithHistory(t, "one more epoch", func(t *testing.T, f *forkFixture) {
		peerFork := clienttest.NewShards(t, f.network)[1]
		peerFork.CloseEpochs(1, clienttest.Turnover{Interval: 1, MemberCount: 4})
		fork := f.newLongFork(t, trueEpochCount+1)
		fork.Update(func(chain *ledgertest.Chain) { chain.ReceiveFrom(peerFork.Chain) })
		faulty := evasiveGateway{fork, trueEpochCount + 1}
		client := f.newClient(t, askInOrder(append(newGateways(0, faulty, f.shards[0], faulty, faulty), newGateways(1, peerFork)...)))
		_ = client.AdoptPeerCommittee(t.Context(), 0, 1) // It fails, or adopts what the honest gateway proves.
		checkpoint, err := client.GetCheckpoint(1)
		require.NoError(t, err)
		require.Equal(t, *f.shards[1].GetDocument(checkpoint.Document.Epoch), checkpoint.Document)
	})
}

// stallingWitness serves a request for a closing hash at once, and no other request.
type stallingWitness struct {
	hash *protocol.Hash // Nil claims that the epoch is open.
}

func awaitCancellation(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (w stallingWitness) FetchClosingHash(context.Context, protocol.ShardID, uint64) (protocol.Hash, error) {
	if w.hash == nil {
		return protocol.Hash{}, lightclient.ErrEpochOpen
	}
	return *w.hash, nil
}

func (stallingWitness) FetchHeader(ctx context.Context) (*protocol.CertifiedHeader, error) {
	return nil, awaitCancellation(ctx)
}

func (stallingWitness) FetchChain(ctx context.Context, _ protocol.ChainMode, _, _ uint64) (*protocol.Chain, error) {
	return nil, awaitCancellation(ctx)
}

func (stallingWitness) FetchAccount(ctx context.Context, _ *protocol.ReadToken, _, _ uint64) (*protocol.AccountView, error) {
	return nil, awaitCancellation(ctx)
}

func (stallingWitness) FetchPeerCommittee(ctx context.Context, _ protocol.ShardID) (*protocol.PeerCommitteeProof, error) {
	return nil, awaitCancellation(ctx)
}

// forgingGateway serves shard 1, and alters the document that it records for shard 0.
type forgingGateway struct {
	*clienttest.Shard
	alterProof func(*protocol.PeerCommitteeProof)
}

func (g forgingGateway) FetchPeerCommittee(ctx context.Context, peer protocol.ShardID) (*protocol.PeerCommitteeProof, error) {
	proof, err := g.Shard.FetchPeerCommittee(ctx, peer)
	g.alterProof(proof)
	return proof, err
}

func TestWitnessesWithoutKeysNeitherBlockNorHaltAWallet(t *testing.T) {
	for name, listByzantine := range map[string]func(*forkFixture) (local, foreign []lightclient.Provider){
		"many that conflict and prove nothing": func(*forkFixture) (local, foreign []lightclient.Provider) {
			open, closed := stallingWitness{}, stallingWitness{&protocol.Hash{1}}
			return []lightclient.Provider{open, closed, open, closed, closed}, []lightclient.Provider{open, closed}
		},
		"true but old histories": func(f *forkFixture) (local, foreign []lightclient.Provider) {
			return []lightclient.Provider{laggingGateway{f.shards[0], f.tips[1]}, laggingGateway{f.shards[0], f.tips[2]}}, nil
		},
		"a true record without a closing hash": func(f *forkFixture) (local, foreign []lightclient.Provider) {
			return nil, []lightclient.Provider{f.shards[1]}
		},
		"a record that is not in the header": func(f *forkFixture) (local, foreign []lightclient.Provider) {
			return nil, []lightclient.Provider{forgingGateway{f.shards[1], func(proof *protocol.PeerCommitteeProof) {
				proof.Document.Epoch++
			}}}
		},
		"a false record without a valid certificate": func(f *forkFixture) (local, foreign []lightclient.Provider) {
			fork, recorder := f.newLongFork(t, 1), clienttest.NewShards(t, f.network)[1]
			recorder.Update(func(chain *ledgertest.Chain) { chain.ReceiveFrom(fork.Chain) })
			return nil, []lightclient.Provider{forgingGateway{recorder, func(proof *protocol.PeerCommitteeProof) {
				proof.Header.Certificate.Signatures[0][0]++
			}}}
		},
	} {
		runWithHistory(t, name, func(t *testing.T, f *forkFixture) {
			local, foreign := listByzantine(f)
			startedAt := time.Now()
			require.NoError(t, f.verifyTip(t, append(
				newGateways(0, append([]lightclient.Provider{f.shards[0]}, local...)...),
				newGateways(1, append(foreign, f.shards[0], f.shards[0])...)...)))
			require.LessOrEqual(t, time.Since(startedAt), 3*time.Second, "simulated time: the Byzantine gateways' proofs time out together")
			require.Equal(t, *f.shards[0].GetDocument(trueEpochCount), f.loadCheckpoint().Document)
		})
	}
}

func TestSecondHeaderAtTheCheckpointLeavesEvidenceAfterARestart(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	f.appendBlockAfter(time.Second)
	f.readHonestBalance(t)
	fork := f.newFork(t)
	require.Equal(t, f.loadCheckpoint().Height, fork.Chain.CertifyTip().Header.Height)
	_, err := f.readBalance(t, fork, f.shards[0], f.shards[0])
	require.Equal(t, requireEvidence(t, f, err).First.Header.Header, *f.getTip())
	require.NoError(t, f.loadCheckpoint().Evidence.Verify(f.network.ID))
}
