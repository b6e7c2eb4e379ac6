package gateway

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/gateway/creditrelay"
	"github.com/nalora/nalora/protocol"
)

// currentRelay is the credit relay for the newest gateway list.
type currentRelay struct {
	ctx    context.Context
	config creditrelay.Config
	relay  atomic.Pointer[creditrelay.Relay]
	cancel context.CancelFunc // Of relay.
}

// setGateways must not be called concurrently. Phones whose credits it interrupts ask the destination themselves.
func (r *currentRelay) setGateways(gateways []client.Gateway) {
	if r.cancel != nil {
		if slices.Equal(gateways, r.config.Gateways) {
			return
		}
		defer r.cancel()
	}
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(r.ctx)
	r.config.Gateways = gateways
	r.relay.Store(creditrelay.New(ctx, r.config))
}

func (r *currentRelay) fetchCredit(ctx context.Context, debit *protocol.Receipt) ([]byte, error) {
	return r.relay.Load().FetchCredit(ctx, debit)
}
