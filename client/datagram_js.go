package client

import (
	"context"
	"time"

	"github.com/nalora/nalora/protocol"
)

// A browser sends no datagrams.
type (
	dialDatagramFunc = func()
	ticketBook       struct{}
	datagramState    struct{ tickets *ticketBook }
)

func newTicketBook(protocol.NetworkID, *Options) *ticketBook { return nil }

func (*ticketBook) saveChanges() {}

func (*connection) canUseDatagrams(time.Time) bool { return false }

func (*connection) recordDatagramFailure(time.Time) {}

func (*connection) awaitNotice(context.Context, *Client, *protocol.StallProof) (hasResumed, isAnswered bool) {
	return false, false
}

func (*connection) awaitClosingHash(context.Context, protocol.ShardID, uint64) *protocol.Hash {
	return nil
}

func (*singleAttempt) openDatagrams(context.Context) messageSource { return nil }

func (*singleAttempt) holdByDatagrams(context.Context, *protocol.StallProof, time.Time) bool {
	return false
}

func (*singleTransfer) askWitnesses(time.Time, *connection, *protocol.StallProof) {}
