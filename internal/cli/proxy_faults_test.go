package cli_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

var (
	proxyKeyCount   = flag.Int("proxy-keys", 1500, "the number of keys of TestProxiesPayEachKeyOnce")
	proxySeed       = flag.Uint64("proxy-seed", 1, "the seed of its payments and faults")
	proxyRecentKeys = flag.Uint64("proxy-recent-keys", 256, "the keys that its shards remember, or 0 for the default")
	proxyRecordPath = flag.String("proxy-record", "", "write its requests and responses to this file as JSON")
)

const (
	faultProxyCount = 3
	faultPayeeCount = 16
	faultFee        = 3
	// faultProxyTimeout is below stallDuration, so requests time out while their payments are pending.
	faultProxyTimeout = 2 * time.Second
	stallDuration     = 3 * time.Second
	callRetryDelay    = 50 * time.Millisecond
	// keysPerCaller gives 2,000 concurrent calls at 100,000 keys.
	keysPerCaller = 50
	// overdraftAmount exceeds the balance of the devnet's wallet.
	overdraftAmount = 1 << 50
)

type callKind string

const (
	callPay    callKind = "pay"
	callCancel callKind = "cancel"
	callLookUp callKind = "look up"
)

// paymentContent is the body of a payment request.
type paymentContent struct {
	Recipient protocol.Address `json:"recipient"`
	Amount    uint64           `json:"amount"`
	Reference string           `json:"reference"`
}

// proxyResponse is the outcome of one HTTP request. StatusCode is 0 if the connection failed.
type proxyResponse struct {
	StatusCode int    `json:"http"`
	ErrorCode  string `json:"code,omitzero"`
	Error      string `json:"error,omitzero"`
	jsonview.Result
}

// proxyCall is one request to one proxy, with the response to each of its repeats.
type proxyCall struct {
	Kind       callKind        `json:"kind"`
	Key        string          `json:"key"`
	Content    paymentContent  `json:"content"`
	ProxyIndex int             `json:"proxy"`
	Responses  []proxyResponse `json:"responses"`
	position   int             // The calls start in its order.
}

// planCalls returns the calls for keyCount keys. Two proxies get each key: at once, shortly after each other, or much later.
func planCalls(random *rand.Rand, keyCount int, payees []protocol.Address) (calls []*proxyCall) {
	for index := range keyCount {
		key := fmt.Sprint("key-", index)
		first := proxyCall{Kind: callPay, Key: key, ProxyIndex: random.IntN(faultProxyCount), position: index}
		first.Content = paymentContent{payees[random.IntN(len(payees))], 1 + random.Uint64N(1000), key}
		switch percentile := random.IntN(100); {
		case percentile < 20:
			first.Content = paymentContent{payees[index%2], 7, "equal content"}
		case percentile < 25:
			first.Content.Amount = overdraftAmount
		}
		second, third := first, first
		second.ProxyIndex, third.ProxyIndex = (first.ProxyIndex+1)%faultProxyCount, (first.ProxyIndex+2)%faultProxyCount
		second.position += []int{0, 0, random.IntN(2 * keyCount / keysPerCaller), random.IntN(keyCount - index)}[random.IntN(4)]
		third.position += random.IntN(keyCount - index)
		switch percentile := random.IntN(100); {
		case percentile < 3:
			second.Content.Amount++
		case percentile < 6:
			second.Content.Reference += "!"
		case percentile < 9:
			second.Content.Recipient = payees[random.IntN(len(payees))]
		case percentile < 14:
			second.Kind = callCancel
		case percentile < 19:
			first.Kind = callCancel
		}
		calls = append(calls, &first, &second)
		if random.IntN(3) == 0 {
			third.Kind = []callKind{callPay, callPay, callLookUp, callCancel}[random.IntN(4)]
			calls = append(calls, &third)
		}
	}
	slices.SortStableFunc(calls, func(left, right *proxyCall) int { return cmp.Compare(left.position, right.position) })
	return calls
}

// proxyGroup is the proxies of one account, each with a state directory of its own.
type proxyGroup struct {
	user       *terminal
	network    *runningDevnet
	httpClient *http.Client
	proxies    [faultProxyCount]atomic.Pointer[runningProxy]
	backups    []string
}

func (g *proxyGroup) getStatePath(index int) string {
	return g.user.joinPath(fmt.Sprint("state-", index))
}

func (g *proxyGroup) startProxy(index int) {
	g.proxies[index].Store(g.user.startProxy(
		"--state", g.getStatePath(index), "--token-file", g.user.joinPath("proxy.token"), "--timeout", faultProxyTimeout.String()))
}

// restartProxy kills a proxy, and starts it again after changeState.
func (g *proxyGroup) restartProxy(index int, changeState func(statePath string)) {
	command := g.proxies[index].Load().command
	require.NoError(g.user.t, command.Process.Kill())
	require.EqualError(g.user.t, command.Wait(), "signal: killed")
	changeState(g.getStatePath(index))
	g.startProxy(index)
}

// backUpState copies the state directory of a running proxy. Like a backup program, it omits files that vanish meanwhile.
func (g *proxyGroup) backUpState(index int) {
	backupPath := g.user.joinPath(fmt.Sprint("backup-", len(g.backups)))
	source := os.DirFS(g.getStatePath(index))
	require.NoError(g.user.t, fs.WalkDir(source, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			return os.MkdirAll(filepath.Join(backupPath, path), 0o700)
		}
		if content, err := fs.ReadFile(source, path); err == nil {
			return os.WriteFile(filepath.Join(backupPath, path), content, 0o600)
		}
		return err
	}))
	g.backups = append(g.backups, backupPath)
}

// stallShard pauses half of the stake of shard. injectFault runs during the stall.
func (g *proxyGroup) stallShard(shard int, injectFault func()) {
	names := []string{fmt.Sprintf("validator-%d-0", shard), fmt.Sprintf("validator-%d-1", shard)}
	g.user.signalNodes(g.network, syscall.SIGSTOP, names...)
	defer g.user.signalNodes(g.network, syscall.SIGCONT, names...)
	time.Sleep(stallDuration / 4)
	injectFault()
	time.Sleep(stallDuration * 3 / 4)
}

// planFaults returns faultCount faults. They kill, wipe and restore the proxies in turn, and stall each shard once.
func (g *proxyGroup) planFaults(random *rand.Rand, faultCount int) (faults []func()) {
	t := g.user.t
	for faultIndex := range faultCount {
		proxyIndex, backupSelector := random.IntN(faultProxyCount), random.Int()
		injectFault := func() {
			g.backUpState((proxyIndex + 1) % faultProxyCount)
			g.restartProxy(proxyIndex, func(statePath string) {
				if faultIndex%3 > 0 {
					require.NoError(t, os.RemoveAll(statePath))
				}
				if faultIndex%3 > 1 { // The backup is of any age and of any proxy.
					require.NoError(t, os.CopyFS(statePath, os.DirFS(g.backups[backupSelector%len(g.backups)])))
				}
			})
		}
		if shard := slices.Index([]int{faultCount / 3, faultCount*2/3 + 1}, faultIndex); shard >= 0 {
			faults = append(faults, func() { g.stallShard(shard, injectFault) })
		} else {
			faults = append(faults, injectFault)
		}
	}
	return faults
}

func (g *proxyGroup) sendCall(call *proxyCall) (response proxyResponse, err error) {
	proxy := g.proxies[call.ProxyIndex].Load()
	method, path, body := http.MethodPost, "/v1/payments", []byte{}
	switch call.Kind {
	case callPay:
		body, _ = json.Marshal(call.Content) // Its fields always encode.
	case callCancel:
		path = "/v1/keys/" + call.Key + "/cancel"
	case callLookUp:
		method, path = http.MethodGet, "/v1/keys/"+call.Key
	}
	request, err := http.NewRequestWithContext(g.user.t.Context(), method, proxy.URL+path, strings.NewReader(string(body)))
	if err != nil {
		return response, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + proxy.token}, "Idempotency-Key": {call.Key}}
	received, err := g.httpClient.Do(request)
	if err == nil {
		defer received.Body.Close()
		body, err = io.ReadAll(received.Body)
	}
	if err != nil {
		return proxyResponse{Error: err.Error()}, g.user.t.Context().Err()
	}
	response.StatusCode = received.StatusCode
	return response, json.Unmarshal(body, &response)
}

// repeatCall repeats a payment or a cancellation until it is final or a conflict. It sends a lookup once.
func (g *proxyGroup) repeatCall(call *proxyCall) error {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(callRetryDelay) {
		response, err := g.sendCall(call)
		call.Responses = append(call.Responses, response)
		if err != nil || call.Kind == callLookUp || response.StatusCode == http.StatusOK || response.StatusCode == http.StatusConflict {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s %s has no final result after %s: %+v", call.Kind, call.Key, waitTimeout, response)
		}
	}
}

// runCalls injects each of faults at the start of an equal share of calls, while the earlier ones are in progress.
func (g *proxyGroup) runCalls(calls []*proxyCall, concurrency int, faults []func()) error {
	callers, ctx := errgroup.WithContext(g.user.t.Context())
	callers.SetLimit(concurrency)
	dueFaults, interval := make(chan func()), len(calls)/(len(faults)+1)
	go func() {
		defer close(dueFaults)
		for index := 0; index < len(calls) && ctx.Err() == nil; index++ {
			callers.Go(func() error { return g.repeatCall(calls[index]) })
			if number := index / interval; index%interval == 0 && number >= 1 && number <= len(faults) {
				select {
				case dueFaults <- faults[number-1]:
				case <-ctx.Done():
				}
			}
		}
	}()
	for injectFault := range dueFaults {
		injectFault()
	}
	return callers.Wait()
}

// TestProxiesPayEachKeyOnce pays each key through at least two of three proxies while they are killed, wiped and restored, and while
// the shards stall and change epochs. It checks every response against the verified statements of the payer and the payees.
func TestProxiesPayEachKeyOnce(t *testing.T) {
	user, random, keyCount := newTerminal(t), rand.New(rand.NewPCG(*proxySeed, 0)), *proxyKeyCount
	network := user.startDevnet("--shards", "2", "--fee", strconv.Itoa(faultFee), "--epoch-duration", "3s",
		"--recent-keys", strconv.FormatUint(*proxyRecentKeys, 10))
	connection, payer := openDevnetAccount(t, network)
	payees, payeeAddresses := make([]*client.Account, faultPayeeCount), make([]protocol.Address, faultPayeeCount)
	for index := range payees {
		key := protocol.GeneratePrivateKey()
		payeeAddresses[index] = protocol.NewAddress(protocol.ShardID(index%2), key.PublicKey())
		payees[index] = connection.OpenAccount(client.AccountConfig{Address: payeeAddresses[index], Signer: client.NewKeySigner(key)})
	}
	opening, err := payer.GetBalance(t.Context())
	require.NoError(t, err)

	concurrency := max(100, keyCount/keysPerCaller)
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: concurrency}}
	group := &proxyGroup{user: user, network: network, httpClient: httpClient}
	for index := range faultProxyCount {
		group.startProxy(index)
	}
	calls, faults, startTime := planCalls(random, keyCount, payeeAddresses), group.planFaults(random, 9+keyCount/2000), time.Now()
	err = group.runCalls(calls, concurrency, faults)
	duration := time.Since(startTime)
	if *proxyRecordPath != "" {
		record, err := json.Marshal(calls)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*proxyRecordPath, record, 0o600))
	}
	require.NoError(t, err)

	history := readLedgerHistory(t, payer, payees)
	history.checkBalances(t, opening.Account.Balance)
	require.Len(t, history.entries, keyCount, "violation: the payer's entries are not one per key")
	responseCounts := history.checkCalls(t, calls)
	epochCount := history.closing.Header.Epoch - opening.Header.Epoch
	t.Logf("%d keys, %d calls, %d faults and %d epoch changes in %s: %v",
		keyCount, len(calls), len(faults), epochCount, duration, responseCounts)
	require.Positive(t, epochCount)
	for _, outcome := range []string{
		"pay: settled", "pay: rejected", "pay: not_executed", "pay: idempotency_conflict", "pay: unknown", "pay: debited",
		"pay: no response", "cancel: settled", "cancel: not_executed", "look up: settled",
	} {
		require.Positive(t, responseCounts[outcome], "responses of the kind %q", outcome)
	}
}
