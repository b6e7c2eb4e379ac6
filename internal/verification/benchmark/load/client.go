// Package load plays the clients of a run through the real SDK: firms and wallets that submit transfers
// and read balances open-loop, phones that connect for one transfer, and wallets that wake.
package load

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/authority"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

const tokenLifetime = 10 * time.Minute

// Environment is what every client of a run knows.
type Environment struct {
	Scenario *benchmark.Scenario
	Network  *client.Network

	authority    *authority.Authority
	directClient *http.Client
}

// NewEnvironment returns the environment of the clients of network, which trust the gateways' issuer.
func NewEnvironment(s *benchmark.Scenario, network *client.Network, issuer *authority.Authority) Environment {
	transport := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true, TLSClientConfig: issuer.NewClientConfig()}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return Environment{Scenario: s, Network: network, authority: issuer, directClient: &http.Client{Transport: transport}}
}

// GetDirectClient returns a client without injected delays, for the benchmark's own preparations.
func (e Environment) GetDirectClient() *http.Client { return e.directClient }

type dialFunc = func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error)

// newDialer returns the dialer of a client in the region of homeShard, whose own link adds the delay and loss of link.
func (e Environment) newDialer(homeShard int, link latency.Dialer) dialFunc {
	return func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
		return e.addRegionDelay(homeShard, gateway, link).DialContext(ctx, "tcp", address)
	}
}

func (e Environment) addRegionDelay(homeShard int, gateway client.Gateway, link latency.Dialer) latency.Dialer {
	if e.Scenario.Network.Latency == benchmark.LatencyRegions {
		link.Delay += latency.GetOneWayDelay(latency.GetShardRegion(protocol.ShardID(homeShard)), latency.GetShardRegion(gateway.Shard))
	}
	return link
}

// selectGateways returns the network with only the gateways at the indexes of each shard, or all without any.
func (e Environment) selectGateways(listIndexes func(shard int) []int) *client.Network {
	selected := *e.Network
	selected.Gateways = nil
	for position, gateway := range e.Network.Gateways {
		indexes := listIndexes(int(gateway.Shard))
		if len(indexes) == 0 || slices.Contains(indexes, position%e.Scenario.Network.GatewaysPerShard) {
			selected.Gateways = append(selected.Gateways, gateway)
		}
	}
	return &selected
}

// NewClient returns a client in the region of homeShard. It never blocks a submission.
func (e Environment) NewClient(homeShard int) (*client.Client, error) {
	return client.New(e.selectGateways(e.Scenario.ListLoadGateways), client.Options{
		DialGateway:   e.newDialer(homeShard, latency.Dialer{}),
		DialDatagrams: e.newDatagramDialer(homeShard, latency.Dialer{}), DisableDatagrams: e.hasLyingGateways(),
		MaxPending: benchmark.MaxRows,
		TLSConfig:  e.authority.NewClientConfig(),
	})
}

// readBalance completes read, whose Account and ScheduledMicros are set, unless it returns an error.
func (e Environment) readBalance(
	ctx context.Context, sdk *client.Client, key *protocol.PrivateKey, clock record.Clock, read *record.BalanceRead,
) error {
	account := uint32(read.Account)
	address := protocol.NewAddress(protocol.ShardID(e.Scenario.Network.GetShard(account)), key.PublicKey())
	balance, err := sdk.GetBalance(ctx, e.newBalanceToken(address, key))
	if err != nil {
		return err
	}
	read.VerifiedMicros = clock.Now()
	read.Height = int64(balance.Header.Height)
	read.BlockMicros = clock.Convert(balance.Header.Time)
	read.BalanceChange = int64(balance.Account.Balance - e.Scenario.Network.GetInitialBalance(account))
	return nil
}

func (e Environment) newBalanceToken(address protocol.Address, key *protocol.PrivateKey) *protocol.ReadToken {
	return protocol.NewReadToken(protocol.ReadGrant{
		Network: e.Network.ID, Address: address, Scope: protocol.ScopeBalance,
		ExpiresAt: protocol.NewTimestamp(time.Now().Add(tokenLifetime)),
	}, key)
}

// ReadCurrentBalance retries until it has verified the balance of address under a header that is newer than the call.
func (e Environment) ReadCurrentBalance(
	ctx context.Context, sdk *client.Client, address protocol.Address, key *protocol.PrivateKey,
) (amount uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, finalReadTimeout)
	defer cancel()
	start := protocol.NewTimestamp(time.Now())
	err = retryUntilDone(ctx, func() error {
		balance, err := sdk.GetBalance(ctx, e.newBalanceToken(address, key))
		if err != nil {
			return err
		}
		if amount = balance.Account.Balance; balance.Header.Time < start {
			return fmt.Errorf("the newest header predates the read of %s", address)
		}
		return nil
	})
	return amount, err
}

func newBalanceRead(account uint32, scheduledMicros int64) record.BalanceRead {
	return record.BalanceRead{Account: int64(account), ScheduledMicros: scheduledMicros, VerifiedMicros: record.Never}
}

// measureProcessCPU returns the CPU time of this process in microseconds.
func measureProcessCPU() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return (usage.Utime.Nano() + usage.Stime.Nano()) / time.Microsecond.Nanoseconds()
}
