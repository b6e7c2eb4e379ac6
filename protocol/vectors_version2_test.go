package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var sampleCurrency = protocol.Currency{Code: "EUR", Decimals: 2}

// listVersion2Samples returns a value of every structure that is new or extended in protocol version 2.
func listVersion2Samples(chain *sampleChain) []sample {
	key, content := deriveSampleKey("sender"), chain.signTransfer().TransactionContent
	paymentKey, _ := protocol.HashPaymentKey(content.Sender, "invoice-1042")
	content.HasMaxFee, content.MaxFee = true, 10
	limited := content.Sign(key)
	content.PaymentKey, content.KeyPoint, content.Kind = paymentKey, 300, protocol.KindImport
	imported := content.Sign(key)
	content.Kind, content.Nonce = protocol.KindTransfer, 0
	keyed := content.Sign(key)
	content.Kind, content.Recipient, content.Amount, content.Payload = protocol.KindCancel, content.Sender, 0, nil

	receipt := &protocol.Receipt{
		Kind: protocol.ReceiptDebit, Account: keyed.Sender, Sequence: 1, Time: sampleGenesisTime.Add(time.Second), TransactionID: keyed.ID,
		Counterparty: keyed.Recipient, Nonce: protocol.KeyedNonceBase + 1, Amount: keyed.Amount, Fee: 2, PaymentKey: paymentKey,
	}
	keyChain := protocol.KeyChain{}.Extend(paymentKey)
	genesis := *chain.genesis
	genesis.Currency = sampleCurrency
	tariff := protocol.Tariff{Fee: 2, Currency: sampleCurrency}
	table := protocol.ChannelTable{Channels: chain.channels, ExtraLeaves: []protocol.Hash{protocol.HashValue(&tariff), {1}}}
	header := chain.closing
	header.Channels = table.ComputeTree()
	return []sample{
		{"limited_transaction", limited},
		{"keyed_transaction", keyed},
		{"import_transaction", imported},
		{"cancel_transaction", content.Sign(key)},
		{"payment_key", &paymentKey},
		{"key_chain", &keyChain},
		{"keyed_receipt", receipt},
		{"keyed_account", &protocol.Account{
			Address: keyed.Sender, Balance: 900, EntryCount: 1, EntryHash: protocol.HashValue(receipt), PaymentKeys: keyChain,
		}},
		{"body_version_2", &protocol.Body{Transactions: []*protocol.Transaction{keyed}, Version: protocol.Version2}},
		{"body_version_4", &protocol.Body{Transactions: []*protocol.Transaction{keyed}, Version: protocol.Version4}},
		{"body_version_5", &protocol.Body{Transactions: []*protocol.Transaction{keyed}}},
		{"tariff_proof", &protocol.TariffProof{Header: *chain.certifyHeader(header), Tariff: tariff, Proof: table.ProveTariff()}},
		{"currency_genesis", &genesis},
		{"currency_resolution", &protocol.ResolutionContent{Network: chain.network, Nonce: 2, Currency: sampleCurrency}},
		{"currency_registry", &protocol.Registry{Parameters: genesis.Parameters, PendingCurrency: sampleCurrency}},
	}
}

// A second encoding of a value would have another hash or signature than the one that a client computes.
func TestVersion2EncodingOfAVersion1ValueIsRefused(t *testing.T) {
	emptyFields := map[string][]byte{
		"genesis": make([]byte, 3), "registry": make([]byte, 4), "account": make([]byte, 33), "receipt": make([]byte, 17),
	}
	for _, sample := range listSamples() {
		if suffix, isExtensible := emptyFields[sample.name]; isExtensible {
			encoded := append(codec.Encode(sample.value), suffix...)
			encoded[3] = 2
			require.ErrorIs(t, codec.Decode(encoded, sample.newZeroValue()), codec.ErrMalformed, sample.name)
		}
	}
}
