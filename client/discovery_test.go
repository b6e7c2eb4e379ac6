package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (g *mockGateway) serveList(writer http.ResponseWriter, request *http.Request) {
	g.listRequestCount.Add(1)
	knownSequence, _ := strconv.ParseUint(request.URL.Query().Get("after"), 10, 64)
	if list := g.list.Load(); list.GetSequence() > knownSequence || g.getFault().replaysList {
		_, _ = writer.Write(codec.Encode(list))
	} else {
		writer.WriteHeader(http.StatusNoContent)
	}
}

func (n *mockNetwork) listMockGateways() []*mockGateway {
	return slices.Concat(n.shards[0].gateways, n.shards[1].gateways)
}

// addGateways starts gatewaysPerShard further gateways on each shard.
func (n *mockNetwork) addGateways(prefix string) (added []client.Gateway) {
	for id, shard := range n.shards {
		for index := range gatewaysPerShard {
			name := n.startGateway(shard, fmt.Sprintf("%s-%d-%d.test", prefix, id, index)).name
			added = append(added, client.Gateway{Shard: protocol.ShardID(id), URL: "http://" + name, Operator: name})
		}
	}
	return added
}

// signList returns the successor of previous with the approvals of keys, by default the genesis union's threshold.
func (n *mockNetwork) signList(
	previous *protocol.GatewayList, gateways []client.Gateway, next *protocol.Union, keys ...*protocol.PrivateKey,
) *protocol.GatewayList {
	if keys == nil {
		keys = n.UnionKeys[:2]
	}
	list := protocol.NewGatewayList(n.ID, previous, gateways, next)
	for _, key := range keys {
		list.Approve(key)
	}
	return list
}

func (n *mockNetwork) publishList(list *protocol.GatewayList) {
	for _, gateway := range n.listMockGateways() {
		gateway.list.Store(list)
	}
}

func (n *mockNetwork) countListRequests() (count int64) {
	for _, gateway := range n.listMockGateways() {
		count += gateway.listRequestCount.Load()
	}
	return count
}

// shortEpochs makes a sleep of sleepDuration cross several epochs.
var shortEpochs = ledgertest.Options{EpochDuration: time.Minute, Stakes: []uint64{1}}

const sleepDuration = 5*time.Minute + 10*time.Second

func TestWakingClientFindsTheGatewaysThroughOneShippedURL(t *testing.T) {
	operations := map[string]func(*testing.T, *mockNetwork, *client.Client){
		"balance": func(t *testing.T, n *mockNetwork, connected *client.Client) {
			balance, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 5, balance.Header.Epoch)
		},
		"single transfer": func(t *testing.T, n *mockNetwork, connected *client.Client) {
			require.Equal(t, client.StatusSettled, executeTransaction(t, connected, n.signTransfer(1, 2)).Status)
		},
		"batches": func(t *testing.T, n *mockNetwork, connected *client.Client) {
			recorder := &resultRecorder{}
			for index := range uint64(20) {
				recorder.submitTransaction(t, connected, n.signTransfer(protocol.ShardID(index%2), index+2))
			}
			require.Equal(t, map[client.Status]int{client.StatusSettled: 20}, recorder.awaitResults(t))
		},
	}
	for name, runOperation := range operations {
		for survivorShard := range 2 {
			for _, isPaused := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/survivor on shard %d/paused=%t", name, survivorShard, isPaused), func(t *testing.T) {
					runOnNetwork(t, shortEpochs, func(t *testing.T, n *mockNetwork) {
						shipped, current, key := n.listMockGateways(), n.addGateways("new"), n.DeriveKey("next union")
						change := n.signList(nil, n.config.Gateways,
							&protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{key.PublicKey()}})
						n.publishList(n.signList(change, current, nil, key))
						for _, gateway := range shipped {
							if gateway == n.shards[survivorShard].gateways[0] {
								continue
							} else if gateway.fault.Store(&gatewayFault{isPaused: true}); !isPaused {
								require.NoError(t, gateway.server.Close())
							}
						}
						time.Sleep(sleepDuration)
						connected, startedAt := n.newClient(client.Options{}), time.Now()
						runOperation(t, n, connected)
						require.Equal(t, current, connected.ListGateways())
						require.Less(t, time.Since(startedAt), 10*time.Second)
					})
				})
			}
		}
	}
}

func TestFeedMovesToTheListedGateways(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		shipped, payee := n.shards[0].gateways, openAccount(n.newClient(client.Options{}), n.GetAccount(0, 2))
		current := n.addGateways("new")
		go func() {
			time.Sleep(time.Minute)
			n.publishList(n.signList(nil, current, nil))
			for _, gateway := range shipped {
				_ = gateway.server.Close()
			}
			_, _ = n.newClient(client.Options{}).Execute(t.Context(), client.Submission{Transaction: n.signTransfer(0, 1)})
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute+10*time.Second)
		defer cancel()
		require.ErrorIs(t, payee.FollowEntries(ctx, 0, func(*protocol.Receipt) error { return http.ErrAbortHandler }), http.ErrAbortHandler)
	})
}

func TestPhoneDownloadsAnAnnouncedListOnceAndThenNeedsOneRequest(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 2}, func(t *testing.T, n *mockNetwork) {
		wallet, shipped := n.newPhone(), n.listMockGateways()
		wallet.settlePayment(0)
		require.Zero(t, n.countListRequests())
		n.publishList(n.signList(nil, n.addGateways("new"), nil))
		wallet.link.Delay = 50 * time.Millisecond
		wallet.settlePayment(0)
		require.EqualValues(t, 1, wallet.store.LoadGatewayList(n.ID).GetSequence())
		for _, gateway := range shipped {
			require.NoError(t, gateway.server.Close())
		}
		for _, destination := range []protocol.ShardID{0, 1, 0} {
			_, cost := wallet.settlePayment(destination)
			require.Equal(t, []int64{1, 1}, []int64{cost.dialCount, cost.requestCount})
		}
		require.EqualValues(t, 1+lightclient.DefaultWitnesses, n.countListRequests(), "the source and its witnesses")
	})
}

func TestClientRefusesForgedReplayedAndUnderApprovedLists(t *testing.T) {
	for _, isShipped := range []bool{false, true} {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			others, key := n.addGateways("other"), n.DeriveKey("next union")
			first := n.signList(nil, others, nil)
			held := n.signList(first, n.config.Gateways,
				&protocol.Union{Threshold: 2, Keys: []protocol.PublicKey{key.PublicKey(), n.UnionKeys[2].PublicKey()}})
			altered := n.signList(held, n.config.Gateways, nil, key, n.UnionKeys[2])
			altered.Gateways = others
			store := client.NewFileStore(t.TempDir())
			if isShipped {
				n.config.GatewayList = held
			} else {
				store.SaveGatewayList(n.ID, held)
			}
			for name, list := range map[string]*protocol.GatewayList{
				"replayed":       first,
				"same sequence":  n.signList(first, others, nil),
				"altered":        altered,
				"under-approved": n.signList(held, others, nil, key),
				"validator keys": n.signList(held, others, nil, n.DeriveKey("validator 1"), n.DeriveKey("validator 2")),
				"retired union":  n.signList(n.signList(first, others, nil), others, nil),
			} {
				n.publishList(list)
				n.shards[0].setFaults(&gatewayFault{announcement: "100", replaysList: true})
				connected, requestCount := n.newClient(client.Options{Checkpoints: store}), n.countListRequests()
				for range 20 {
					_, err := connected.GetHeader(t.Context(), 0)
					require.NoError(t, err)
					time.Sleep(time.Second)
				}
				require.Equal(t, n.config.Gateways, connected.ListGateways(), name)
				require.InDelta(t, 2, n.countListRequests()-requestCount, 1, "%s: each gateway is asked at most once", name)
				require.Equal(t, n.config.Gateways, n.newClient(client.Options{Checkpoints: store}).ListGateways(), name)
			}
		})
	}
}

func TestWitnessesRefuteAListOfRetiredUnionKeys(t *testing.T) {
	for _, forgesHandover := range []bool{false, true} {
		runOnNetwork(t, shortEpochs, func(t *testing.T, n *mockNetwork) {
			newUnion := func(name string) *protocol.Union {
				return &protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{n.DeriveKey(name).PublicKey()}}
			}
			var forgedUnion *protocol.Union
			if forgesHandover {
				forgedUnion = newUnion("thief")
			}
			falseGateways := n.addGateways("false")
			forged := n.signList(n.signList(nil, falseGateways, nil), falseGateways, forgedUnion)
			n.publishList(n.signList(nil, n.config.Gateways, newUnion("next union")))
			n.shards[0].gateways[0].list.Store(forged)
			time.Sleep(sleepDuration)
			for range 30 { // Each client asks a random gateway first.
				connected := n.newClient(client.Options{})
				_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
				require.Equal(t, n.config.Gateways, connected.ListGateways())
			}
		})
	}
}

func TestOneWitnessRevealsTheListThatItsSourceWithholds(t *testing.T) {
	runOnNetwork(t, shortEpochs, func(t *testing.T, n *mockNetwork) {
		// The only shipped gateway of shard 0 is the source. Its two witnesses are on shard 1, and one of them has the list.
		honest, current := n.shards[1].gateways[0], n.addGateways("new")
		n.config.Gateways = []client.Gateway{n.config.Gateways[0], n.config.Gateways[3], n.config.Gateways[4]}
		honest.list.Store(n.signList(nil, current, nil))
		time.Sleep(sleepDuration)
		connected := n.newClient(client.Options{})
		_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
		require.NoError(t, err)
		require.Equal(t, current, connected.ListGateways())
		for _, witness := range n.shards[0].gateways[gatewaysPerShard:] {
			require.NotZero(t, witness.requestCount.Load(), "the listed gateways confirm the epoch")
		}
	})
}

func TestUnlistedGatewaysCannotConfirmAnEpoch(t *testing.T) {
	runOnNetwork(t, shortEpochs, func(t *testing.T, n *mockNetwork) {
		// All shipped gateways would confirm the chain. One announces the list, whose own gateways are unreachable.
		shipped, current := n.listMockGateways(), n.addGateways("new")
		n.shards[0].gateways[0].list.Store(n.signList(nil, current, nil))
		for _, gateway := range n.listMockGateways() {
			if !slices.Contains(shipped, gateway) {
				require.NoError(t, gateway.server.Close())
			}
		}
		time.Sleep(sleepDuration)
		connected := n.newClient(client.Options{})
		_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
		require.Error(t, err)
		checkpoint, err := connected.GetCheckpoint(0)
		require.NoError(t, err)
		require.Zero(t, checkpoint.Document.Epoch)
	})
}

func TestSearchPassesGatewaysThatWithholdTheList(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].setFaults(&gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")})
		n.shards[1].gateways[2].list.Store(n.signList(nil, n.addGateways("new"), nil))
		startedAt := time.Now()
		require.Equal(t, client.StatusSettled, executeTransaction(t, n.newClient(client.Options{}), n.signTransfer(0, 1)).Status)
		require.Less(t, time.Since(startedAt), 30*time.Second)
	})
}

func TestPinnedGatewaysIgnoreTheList(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.publishList(n.signList(nil, n.addGateways("new"), nil))
		n.config.PinGateways = true
		connected := n.newClient(client.Options{})
		require.Equal(t, client.StatusSettled, executeTransaction(t, connected, n.signTransfer(1, 1)).Status)
		require.Equal(t, n.config.Gateways, connected.ListGateways())
		require.Zero(t, n.countListRequests())
	})
}

func TestShortOverloadCausesNoSearch(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].setFaults(&gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")})
		time.AfterFunc(4*time.Second, func() { n.shards[0].setFaults(&gatewayFault{}) })
		require.Equal(t, client.StatusSettled, executeTransaction(t, n.newClient(client.Options{}), n.signTransfer(0, 1)).Status)
		require.Zero(t, n.countListRequests())
	})
}

func TestPhoneThatWaitsBesideADeadGatewayAsksFewGatewaysForTheList(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const stall = 5 * time.Minute
		wallet := n.newPhone()
		wallet.settlePayment(0)
		n.shards[0].isStalled.Store(true)
		require.NoError(t, n.shards[0].gateways[0].server.Close())
		time.AfterFunc(stall, func() { n.shards[0].isStalled.Store(false) })
		wallet.settlePayment(0)
		require.LessOrEqual(t, n.countListRequests(), int64(stall/(40*time.Second)))
	})
}

func TestSampleGatewayListsOpen(t *testing.T) {
	ledger := ledgertest.NewNetwork(ledgertest.Options{})
	list, err := genesis.LoadGatewayList("testdata/gateways.json")
	require.NoError(t, err)
	require.NoError(t, list.Verify(ledger.Genesis, sampleNetwork))
	require.Len(t, list.UnionChanges, 1)
	require.Equal(t, list, client.NewFileStore("testdata").LoadGatewayList(sampleNetwork))
}
