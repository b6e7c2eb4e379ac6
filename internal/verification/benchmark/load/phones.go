package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// maxOpenPhones bounds the memory of a process to about 3 GB, so that an overload leaves it able to write its record.
const maxOpenPhones = 10_000

const slotPollInterval = 500 * time.Millisecond

// keyName identifies the payment key of a keyed workload.Row.
type keyName struct{ sender, nonce uint32 }

// phoneGroup is the benchmark's state about the phones of one load process.
type phoneGroup struct {
	network       *client.Network
	link          latency.Dialer
	fetch         *fetchServer
	budget        *connectionBudget
	slots         *connectionBudget     // Of the open phones.
	tickets       map[int][][]byte      // The samples of each shard.
	isRepeated    map[keyName]bool      // Several rows have the key, so no phone may generate it.
	generatedKeys []protocol.PaymentKey // By row; zero until a phone has verified a receipt for a key that it generated.

	openCount, maxOpenCount atomic.Int64
}

func newPhoneGroup(environment Environment, rows []workload.Row, processIndex int) *phoneGroup {
	group := &phoneGroup{
		network:       environment.selectGateways(environment.Scenario.ListLoadGateways),
		budget:        newConnectionBudget(httpserver.ComputeConnectionLimit(math.MaxInt32)),
		slots:         newConnectionBudget(maxOpenPhones),
		tickets:       map[int][][]byte{},
		isRepeated:    map[keyName]bool{},
		generatedKeys: make([]protocol.PaymentKey, len(rows)),
	}
	group.fetch = newFetchServer(group.network, environment.Scenario.Network.ClientTLS)
	settings := &environment.Scenario.Load
	if group.link.Delay = settings.PhoneRoundTrip.Duration / 2; settings.PhoneLoss > 0 {
		group.link.IsLost = func() bool { return rand.Float64() < settings.PhoneLoss }
	}
	// An address has about 28,000 ports, so each load process of one machine takes a loopback address of its own. A UDP socket
	// without one needs a port that is free on every address, and beside 180,000 others the kernel searched 29 ms for it.
	if processIndex > 0 || runtime.GOOS == "linux" {
		group.link.LoopbackSource = net.IPv4(127, 1, byte((processIndex+1)>>8), byte(processIndex+1))
	}
	for _, row := range rows {
		if row.IsKeyed && row.IsRepeat() {
			group.isRepeated[keyName{row.Sender, row.Nonce}] = true
		}
	}
	return group
}

func (p *phoneGroup) countOpen(change int64) {
	if count := p.openCount.Add(change); count > p.maxOpenCount.Load() {
		p.maxOpenCount.Store(count) // A concurrent call can lower it by a few.
	}
}

func (g *Generator) getRoute(row *workload.Row) route {
	return route{g.Scenario.Network.GetShard(row.Sender), g.Scenario.Network.GetShard(row.Recipient)}
}

// runPhone sends the row at index through a new client, and closes that client after the last result or when ctx ends.
func (g *Generator) runPhone(ctx context.Context, index int) {
	defer g.finishRow(index)
	row, outcome := &g.share.Rows[index], &g.record.Outcomes[index]
	path := g.getRoute(row)
	for !g.phones.slots.tryAcquire(path) { // The wait counts as latency, and as a delay of this process.
		if !failover.Sleep(ctx, failover.AddJitter(slotPollInterval)) || g.isClosed.Load() {
			return
		}
	}
	defer g.phones.slots.release(path)
	g.phones.countOpen(1)
	defer g.phones.countOpen(-1)
	g.recordSendLag(index)
	finished := make(chan struct{})
	onFinished := func() { close(finished) }
	var repetition sync.WaitGroup
	defer repetition.Wait() // After closePhone, which waits for the callback that starts it.
	sdk, closePhone, err := g.openPhone(index)
	if err == nil {
		defer closePhone()
		if row.IsKeyed && row.IsWellFormed() && !g.phones.isRepeated[keyName{row.Sender, row.Nonce}] {
			err = g.payRow(ctx, sdk, index, &repetition, onFinished)
		} else {
			err = g.submitRow(ctx, sdk, index, outcome, onFinished)
		}
	}
	if err != nil {
		g.countCause(&client.Result{Status: client.StatusUnknown, Err: err})
		return
	}
	select {
	case <-finished:
	case <-ctx.Done():
	}
}

// phoneStore holds what a wallet has stored from its last payment.
type phoneStore struct {
	walletStore
	phoneTickets
	state *client.SigningState // Nil for a first contact.
}

func (s *phoneStore) LoadSigningState(protocol.NetworkID, protocol.Address) *client.SigningState {
	return s.state
}

func (*phoneStore) SaveSigningState(protocol.NetworkID, protocol.Address, client.SigningState) {}

// newPhoneStore returns what the phone that sends row has stored: its shard's current stake document, and unless it is a first
// contact the fee, the key count of the sender's earlier results, and tickets. It knows other shards only from the genesis.
func (g *Generator) newPhoneStore(row *workload.Row) (*phoneStore, error) {
	homeShard := g.Scenario.Network.GetShard(row.Sender)
	current, err := g.clients.getCheckpoint(homeShard)
	if err != nil {
		return nil, err
	}
	store := &phoneStore{
		walletStore:  walletStore{&lightclient.Checkpoint{Network: g.Network.ID, Document: current.Document}},
		phoneTickets: phoneTickets{homeShard: protocol.ShardID(homeShard)},
	}
	if row.PhoneKind != benchmark.PhoneFirstContact {
		if samples := g.phones.tickets[homeShard]; len(samples) > 0 {
			store.data = samples[rand.N(len(samples))]
		}
		store.state = &client.SigningState{Fee: g.Scenario.Network.Fee, FeeEndsAt: current.Document.EndsAt}
		store.state.KeyCount, _ = g.keyHistories[row.Sender].findPoint(row)
	}
	return store, nil
}

// openPhone returns a client in the region of the sender of the row at index, and the function that closes it.
func (g *Generator) openPhone(index int) (sdk *client.Client, closePhone func(), err error) {
	row, network := &g.share.Rows[index], g.phones.network
	store, err := g.newPhoneStore(row)
	if err != nil {
		return nil, nil, err
	}
	path := g.getRoute(row)
	recordLimit := sync.OnceFunc(func() {
		g.mapsMutex.Lock()
		defer g.mapsMutex.Unlock()
		g.record.LimitedRows = append(g.record.LimitedRows, index)
	})
	options := client.Options{
		Checkpoints: store,
		DialGateway: g.phones.budget.wrapDialer(g.newDialer(path.source, g.phones.link), path, recordLimit),
		TLSConfig:   g.authority.NewClientConfig(),
	}
	closeBrowser := func() {}
	if row.PhoneKind == benchmark.PhoneBrowser {
		network, options.DisableDatagrams = g.phones.fetch.network, true
		options.DialGateway, closeBrowser = g.phones.fetch.openBrowser(g.Environment, options.DialGateway)
	} else {
		g.configureDatagrams(row, &options)
		options.DialDatagrams = g.phones.budget.wrapDialer(options.DialDatagrams, path, recordLimit)
	}
	if sdk, err = client.New(network, options); err != nil {
		closeBrowser()
		return nil, nil, err
	}
	return sdk, func() { sdk.Close(); closeBrowser() }, nil
}

// payRow pays the content of the row at index under a generated key. It uses SubmitPayment, which is Account.Pay with
// a callback for the debit. That call has sent nothing if it fails, so it is repeated. So is, once, a payment for which
// isRefusedAfterOutage holds. The record counts that refusal, and the row's latency includes both payments.
func (g *Generator) payRow(ctx context.Context, sdk *client.Client, index int, tasks *sync.WaitGroup, onFinished func()) error {
	prepared := g.signed.BuildTransaction(index)
	key := g.accounts.GetKey(g.share.Rows[index].Sender)
	account := sdk.OpenAccount(client.AccountConfig{Address: prepared.Sender, Signer: client.NewKeySigner(key)})
	payment := client.Payment{Recipient: prepared.Recipient, Amount: prepared.Amount, Reference: prepared.Payload}
	submit := func(onResult func(client.Result)) error {
		return retryUntilDone(ctx, func() error {
			return account.SubmitPayment(ctx, payment, client.Callbacks{OnResult: onResult, OnDebited: onResult})
		})
	}
	onResult := func(result client.Result) {
		g.signed.IDs[index] = result.ID
		if result.Receipt != nil {
			g.phones.generatedKeys[index] = result.Receipt.PaymentKey
		}
		g.handleResult(index, &g.record.Outcomes[index], &result, onFinished)
	}
	startTime := time.Now()
	return submit(func(result client.Result) {
		if !isRefusedAfterOutage(&g.share.Rows[index], &result, time.Since(startTime)) {
			onResult(result)
			return
		}
		g.countCause(&result)
		tasks.Go(func() {
			if submit(onResult) != nil {
				g.recordResult(&g.record.Outcomes[index], &result)
				onFinished()
			}
		})
	})
}

// isRefusedAfterOutage reports whether result is the refusal that the SDK documents for a client that knew no fee, and could read
// none before an epoch ended. Its payer must repeat the payment. elapsed is the time since the payment's call.
func isRefusedAfterOutage(row *workload.Row, result *client.Result, elapsed time.Duration) bool {
	refusal, isRefusal := errors.AsType[*client.RefusalError](result.Err)
	return isRefusal && refusal.Code == api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT && result.Status == client.StatusRefused &&
		row.PhoneKind == benchmark.PhoneFirstContact && elapsed > lightclient.DefaultMaxHeaderAge
}
