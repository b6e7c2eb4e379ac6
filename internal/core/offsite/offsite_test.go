package offsite

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol/codec"
)

var validatorID, gatewayID = peer.ID{1}, peer.ID{2}

type fixture struct {
	t                  *testing.T
	validator, gateway *chaintest.Node
	tracker            *Tracker
	reporter           *Reporter
	mailbox            peertest.Mailbox
}

func newFixture(t *testing.T) *fixture {
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	for range 4 {
		reference.AppendTransactions()
	}
	f := &fixture{t: t, validator: chaintest.NewNode(t, reference, chain.Config{})}
	f.gateway = chaintest.NewNode(t, reference, chain.Config{})
	f.tracker = NewTracker(f.validator.Now, TrackerConfig{
		Chain: f.validator.Chain, Network: f.mailbox.NewNetwork(validatorID), Gateways: []peer.ID{gatewayID}, MaxWait: DefaultMaxWait,
	})
	f.reporter = NewReporter(ReporterConfig{
		Chain: f.gateway.Chain, Network: f.mailbox.NewNetwork(gatewayID), Executor: f.gateway.Executor,
		IsValidator: func(id peer.ID) bool { return id == validatorID },
	})
	return f
}

// runFor exchanges all messages every 10 ms, and returns the exportable height.
func (f *fixture) runFor(duration time.Duration) uint64 {
	for end := f.validator.Now.Add(duration); f.validator.Now.Before(end); f.validator.Now = f.validator.Now.Add(minSyncInterval) {
		now := f.validator.Now
		f.tracker.GetExportableView(now, true)
		f.tracker.Tick(now)
		f.reporter.Tick(now)
		f.gateway.Executor.RunAll(f.gateway.Now) // The chain's own flush is not due at that time.
		for _, sent := range f.mailbox.TakeAll() {
			handle := f.tracker.Handle
			if sent.To == gatewayID {
				handle = f.reporter.Handle
			}
			require.True(f.t, IsMessage(sent.Payload))
			require.NoError(f.t, handle(now, sent.From, sent.Payload))
		}
	}
	return f.tracker.GetExportableView(f.validator.Now, true).Version.Header.Height
}

func TestExportedBlocksSurviveAPowerLossOfTheGateway(t *testing.T) {
	f := newFixture(t)
	f.validator.AdvanceTo(3)
	require.Zero(t, f.runFor(100*time.Millisecond))
	f.gateway.AdvanceTo(2)
	require.Less(t, f.gateway.LosePower().GetHeight(), uint64(2))
	require.EqualValues(t, 2, f.runFor(20*time.Millisecond))
	require.EqualValues(t, 2, f.gateway.LosePower().GetHeight())

	require.NoError(t, f.tracker.Handle(f.validator.Now, peer.ID{3}, codec.Encode(&message{durableHeight: 3})))
	require.EqualValues(t, 2, f.runFor(20*time.Millisecond), "another node's report counts for nothing")
}

func TestSlicesStopWaitingForALateGateway(t *testing.T) {
	f := newFixture(t)
	f.validator.AdvanceTo(1)
	require.Zero(t, f.runFor(DefaultMaxWait-minSyncInterval))
	require.EqualValues(t, 1, f.runFor(minSyncInterval))
	f.validator.AdvanceTo(2)
	require.EqualValues(t, 2, f.runFor(minSyncInterval))
	require.Empty(t, f.tracker.ListConditions(f.validator.Now))
	f.runFor(maxLag + queryInterval)
	require.Len(t, f.tracker.ListConditions(f.validator.Now), 1)

	f.gateway.AdvanceTo(2)
	f.runFor(20 * time.Millisecond)
	require.Zero(t, f.tracker.GetLag(f.validator.Now))
	f.validator.AdvanceTo(3)
	require.EqualValues(t, 2, f.runFor(20*time.Millisecond))
}
