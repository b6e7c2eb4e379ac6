package appwallet

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// ProvedPayment is that of web/src/types.ts.
type ProvedPayment struct {
	ID        string `json:"id"`
	Sender    string `json:"sender"`
	Recipient string `json:"recipient"`
	Amount    int64  `json:"amount,string"`
	Reference string `json:"reference"`
	TimeMs    int64  `json:"time"`
}

// ExportProof returns client.Account.ExportProof in base64, as the field "proof" of a proof's file has it.
func (w *Wallet) ExportProof(ctx context.Context, id protocol.Hash) (string, error) {
	proof, err := w.account.ExportProof(ctx, id)
	if errors.Is(err, client.ErrNotSettled) {
		return "", WrapInvalidInput(err)
	} else if err != nil {
		return "", wrapUnknownID(err)
	}
	return base64.StdEncoding.EncodeToString(codec.Encode(proof)), nil
}

// VerifyProof is client.Client.VerifyProof for a result of ExportProof.
func (w *Wallet) VerifyProof(ctx context.Context, text string) (*ProvedPayment, error) {
	proof := new(protocol.PaymentProof)
	err := DecodeBase64(text, proof)
	if err == nil {
		_, err = proof.Verify(w.client.GetNetwork().Genesis)
	}
	if err != nil {
		return nil, WrapInvalidInput(err)
	}
	receipt, err := w.client.VerifyProof(ctx, proof)
	if err != nil {
		return nil, err
	}
	sender, recipient, _ := receipt.GetSettledParties()
	return &ProvedPayment{
		ID: receipt.TransactionID.String(), Sender: sender.String(), Recipient: recipient.String(), Amount: int64(receipt.Amount),
		Reference: string(bytes.Runes(receipt.Reference)), TimeMs: receipt.Time.Time().UnixMilli(),
	}, nil
}
