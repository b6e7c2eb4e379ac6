package client

import (
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/protocol"
)

// A browser sends no datagrams.
type (
	dialDatagramFunc = func()
	ticketBook       struct{}
)

func newTicketBook(protocol.NetworkID, *Options) *ticketBook { return nil }

func (*ticketBook) saveChanges() {}

// HasTicket implements dispatch.Gateway.
func (*connection) HasTicket(time.Time) bool { return false }

func (*connection) needsGrant(time.Time) bool { return false }

func (*connection) queryEpoch(context.Context, uint64, epochContent) (epochState, error) {
	return epochState{}, nil
}

func (*connection) attestEpoch(context.Context, protocol.ShardID, uint64) (epochState, error) {
	return epochState{}, nil
}

func (*connection) queryAccount(context.Context, *protocol.ReadToken, uint64, uint64) ([]byte, error) {
	return nil, nil
}

func (*connection) attestsNoNewerList(context.Context, *protocol.GatewayList) bool { return false }

func (*connection) recordDatagramFailure(time.Time) {}

func (*connection) watchByDatagrams(context.Context, *stallWatch) *single.Notice { return nil }

func (*singleAttempt) openDatagrams(context.Context) (messageSource, error) {
	return nil, errors.ErrUnsupported
}

func (*singleAttempt) holdByDatagrams(context.Context, *protocol.StallProof, time.Time) bool {
	return false
}
