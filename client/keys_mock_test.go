package client_test

import (
	"context"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

type accountKey struct {
	sender protocol.Address
	key    protocol.PaymentKey
}

// findConsumer returns the receipt that used the payment key or the nonce of transaction, if there is one.
func (s *mockShard) findConsumer(transaction *protocol.Transaction) receiptLocation {
	if transaction.PaymentKey.IsZero() {
		return s.byNonce[nonceKey{transaction.Sender, transaction.Nonce}]
	}
	return s.byKey[accountKey{transaction.Sender, transaction.PaymentKey}]
}

func (g *mockGateway) GetKeyReceipt(ctx context.Context, request *api.GetKeyReceiptRequest) (*api.GetKeyReceiptResponse, error) {
	token, _, err := g.authorizeToken(ctx, request.GetToken(), protocol.ScopeHistory, 0)
	if err != nil {
		return nil, err
	}
	if err := g.refuseUntilRead(); err != nil {
		return nil, err
	}
	var key protocol.PaymentKey
	_ = key.UnmarshalText([]byte(request.GetPaymentKey()))
	proof, err := g.proveReceipt(ctx, func() receiptLocation { return g.shard.byKey[accountKey{token.Address, key}] })
	return &api.GetKeyReceiptResponse{ReceiptProof: proof}, err
}

func (g *mockGateway) ListPaymentKeys(ctx context.Context, request *api.ListPaymentKeysRequest) (*api.ListPaymentKeysResponse, error) {
	token, _, err := g.authorizeToken(ctx, request.GetToken(), protocol.ScopeHistory, 0)
	if err != nil {
		return nil, err
	}
	fault, response := g.getFault(), &api.ListPaymentKeysResponse{}
	if fault.lacksKeys {
		return nil, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE, "history is incomplete").BuildError()
	}
	if err := g.refuseUntilRead(); err != nil {
		return nil, err
	} else if fault.archiveDelay > 0 && request.GetAllowShortPage() {
		request.Count = 1
	}
	g.runLocked(ctx, func() {
		for offset := range uint64(request.GetCount()) {
			nonce := protocol.KeyedNonceBase + request.GetAfterCount() + offset + 1
			if location := g.shard.byNonce[nonceKey{token.Address, nonce}]; location.Receipt != nil {
				response.PaymentKeys = append(response.PaymentKeys, location.PaymentKey[:]...)
			}
		}
	})
	g.listedKeyCount.Add(int64(request.GetCount()))
	if fault.alterKeys != nil {
		response.PaymentKeys = fault.alterKeys(response.GetPaymentKeys())
	}
	if time.Sleep(fault.keyDelay); fault.keyLink != nil {
		return response, fault.keyLink.transmitPage(ctx, len(response.GetPaymentKeys()))
	}
	return response, nil
}

// mockLink shares a byte rate equally between the pages in transit.
type mockLink struct {
	bytesPerSecond int
	slot           chan struct{}
}

func newMockLink(bytesPerSecond int) *mockLink {
	return &mockLink{bytesPerSecond, make(chan struct{}, 1)}
}

// transmitPage fails after a gateway's write timeout of 10 s.
func (l *mockLink) transmitPage(ctx context.Context, byteCount int) error {
	const packetBytes = 1024
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for ; byteCount > 0 && ctx.Err() == nil; byteCount -= packetBytes {
		l.slot <- struct{}{}
		time.Sleep(packetBytes * time.Second / time.Duration(l.bytesPerSecond))
		<-l.slot
	}
	return ctx.Err()
}

func (g *mockGateway) GetTariff(ctx context.Context, _ *api.GetTariffRequest) (*api.GetTariffResponse, error) {
	response := &api.GetTariffResponse{}
	g.runLocked(ctx, func() {
		proof, _ := g.shard.Chain.State.Head().ProveTariff(g.shard.Chain.CertifyTip())
		response.TariffProof = codec.Encode(proof)
	})
	if fault := g.fault.Load(); fault != nil && fault.laggingTariff != nil {
		response.TariffProof = fault.laggingTariff
	}
	return response, nil
}
