//go:build !js

package client

import (
	"cmp"
	"context"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// queryTimeout is the time beyond two round trips after which a query is repeated over HTTPS. confirmedQueryTimeout replaces it at a
// gateway that has just replied, which is then more probably busy than unreachable.
const queryTimeout, confirmedQueryTimeout = 500 * time.Millisecond, 4 * time.Second

// withDatagramTimeout postpones timeout while the run queue of this process explains the wait, to which a handshake would add.
func withDatagramTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, func() { failover.AwaitLocalDelay(ctx); cancel() })
	return ctx, func() { timer.Stop(); cancel() }
}

// sendQuery returns the last reply to request, and its messages. It returns none without a ticket or a timely reply, and the caller
// then uses HTTPS. The only error is the gateway's refusal.
func (n *connection) sendQuery(ctx context.Context, request datagram.Request) (*datagram.Reply, []single.Message, error) {
	now, timeout := time.Now(), queryTimeout
	if !n.HasTicket(now) || now.Sub(time.Unix(0, n.queryFailedAt.Load())) < datagramBackoffs[0] && !n.GetHistory(now).HasReplied {
		return nil, nil, nil
	} else if n.GetHistory(now).HasReplied {
		timeout = confirmedQueryTimeout
	}
	queryCtx, cancel := withDatagramTimeout(ctx, timeout+2*n.GetRoundTripTime())
	defer cancel()
	source, reply, err := n.openExchange(queryCtx, request, 0)
	if err == nil {
		defer source.Close()
		reply, err = source.readFinalReply(reply)
	}
	if err != nil {
		if queryCtx.Err() != nil && ctx.Err() == nil { // The next queries do not wait for the same timeout.
			n.queryFailedAt.Store(time.Now().UnixNano())
			n.repliedAt.CompareAndSwap(min(n.repliedAt.Load(), now.UnixNano()), 0)
		}
		return nil, nil, nil
	}
	messages := make([]single.Message, len(reply.Messages))
	for index, encoded := range reply.Messages {
		if codec.Decode(encoded, &messages[index]) != nil {
			return nil, nil, nil
		} else if refusal := messages[index].Refusal; refusal != nil {
			return nil, nil, convertRefusal(refusal)
		}
	}
	return reply, messages, nil
}

// queryEpoch returns no state if the caller must use HTTPS.
func (n *connection) queryEpoch(ctx context.Context, epoch uint64, content epochContent) (state epochState, _ error) {
	watch := &datagram.Watch{Epoch: epoch, WithChain: content >= withChain, WithTariff: content >= withTariff}
	reply, messages, err := n.sendQuery(ctx, datagram.Request{Watch: watch})
	for _, message := range messages {
		state.tariff, state.resumption = message.Tariff, cmp.Or(state.resumption, message.Resumption)
	}
	if reply != nil && reply.Notice != nil {
		state.closingHash = reply.Notice.ClosingHash
		state.isOpen = reply.OpenEpoch == protocol.FormatOpenEpoch(n.network, n.gateway.Shard, epoch)
	}
	return state, err
}

// queryAccount returns the encoding of an unverified protocol.AccountView, or nil if the caller must use HTTPS.
func (n *connection) queryAccount(ctx context.Context, token *protocol.ReadToken, checkpointHeight, minHeight uint64) ([]byte, error) {
	query := &datagram.AccountQuery{Token: *token, CheckpointHeight: checkpointHeight, MinHeight: minHeight}
	reply, _, err := n.sendQuery(ctx, datagram.Request{Account: query})
	if reply == nil {
		return nil, err
	}
	return reply.AccountView, nil
}
