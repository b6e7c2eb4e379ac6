package service

import (
	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

func summarizeHeader(header *protocol.Header) *api.HeaderSummary {
	return &api.HeaderSummary{Shard: uint32(header.Shard), Epoch: header.Epoch, Height: header.Height, TimeUs: int64(header.Time)}
}

func summarizeCurrency(currency protocol.Currency) *api.Currency {
	if currency.IsZero() {
		return nil
	}
	return &api.Currency{Code: currency.Code, Decimals: uint32(currency.Decimals)}
}

func summarizeChannels(version *ledger.Version) (summaries []*api.ChannelSummary) {
	for peerShard, channel := range version.Channels {
		if peerShard != int(version.Header.Shard) {
			summaries = append(summaries, &api.ChannelSummary{
				PeerShard: uint32(peerShard), OutboxSize: channel.Outbox.Size, Acknowledged: channel.Acknowledged,
				InboxSize: channel.Inbox.Size, PeerEpoch: channel.PeerEpoch,
				ProtocolVersion: version.GetChannelVersion(protocol.ShardID(peerShard)),
			})
		}
	}
	return summaries
}

func summarizeReceipt(receipt *protocol.Receipt) *api.ReceiptSummary {
	summary := &api.ReceiptSummary{
		Kind: receipt.Kind.String(), Account: receipt.Account.String(), Sequence: receipt.Sequence, TimeUs: int64(receipt.Time),
		Nonce: receipt.Nonce, Amount: receipt.Amount, Fee: receipt.Fee, OutboxIndex: receipt.OutboxIndex, Reference: receipt.Reference,
		ImportedNonce: receipt.ImportedNonce,
	}
	if !receipt.PaymentKey.IsZero() {
		summary.PaymentKey = receipt.PaymentKey.String()
	}
	if receipt.Reason != protocol.ReasonNone {
		summary.Reason = receipt.Reason.String()
	}
	if receipt.TransactionID != (protocol.Hash{}) {
		summary.TransactionId = receipt.TransactionID.String()
		summary.Counterparty = receipt.Counterparty.String()
	}
	return summary
}
