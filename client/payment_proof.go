package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// ErrNotSettled means that a transaction has a receipt, but is no settled transfer.
var ErrNotSettled = errors.New("the transaction is not a settled transfer")

// ExportProof returns the verified proof of the settled transfer id from or to the account. It discloses no balance.
func (a *Account) ExportProof(ctx context.Context, id protocol.Hash) (*protocol.PaymentProof, error) {
	result, err := a.LookUpID(ctx, id)
	if err != nil {
		return nil, err
	}
	receipt := result.Credit
	if receipt == nil {
		receipt = result.Receipt
	}
	if _, _, isSettled := receipt.GetSettledParties(); !isSettled {
		return nil, fmt.Errorf("%w: it is a %s with the status %s", ErrNotSettled, receipt.Operation, result.Status)
	}
	c := a.client
	return repeatWhilePending(ctx, func(recordError func(error) error) (*protocol.PaymentProof, error) {
		return lightclient.Query(ctx, c.verifier, receipt.Account.Shard,
			func(ctx context.Context, source *lightclient.Gateway) (*protocol.PaymentProof, error) {
				proof, err := c.fetchProof(ctx, source, receipt)
				return proof, recordError(err)
			})
	})
}

func (c *Client) fetchProof(ctx context.Context, source *lightclient.Gateway, expected *protocol.Receipt) (*protocol.PaymentProof, error) {
	response, err := getService(source).GetReceipt(ctx, &api.GetReceiptRequest{TransactionId: expected.TransactionID.String()})
	if err != nil {
		return nil, convertError(err)
	}
	receipts, err := c.verifyReceipts(ctx, source, response.GetReceiptProof())
	if err != nil {
		return nil, err
	}
	proof := &protocol.PaymentProof{Receipt: *receipts}
	for epoch := uint64(0); epoch < proof.FindChainEnd(epoch); epoch = proof.FindChainEnd(epoch) {
		chain, err := source.Provider.FetchChain(ctx, protocol.ChainHops, epoch, proof.FindChainEnd(epoch))
		if err != nil {
			return nil, err
		}
		proof.Chains = append(proof.Chains, *chain)
	}
	proved, err := proof.Verify(c.network.Genesis)
	if err == nil && protocol.HashValue(proved) != protocol.HashValue(expected) {
		err = fmt.Errorf("%w: the receipt matches another request", protocol.ErrInvalidProof)
	}
	return proof, err
}

// VerifyProof returns the receipt that proof proves. Beyond protocol.PaymentProof.Verify, which needs no network, it verifies that
// the proof's block is part of the shard's present history, so retired keys cannot forge one. Gateways need not have the receipt.
func (c *Client) VerifyProof(ctx context.Context, proof *protocol.PaymentProof) (*protocol.Receipt, error) {
	receipt, err := proof.Verify(c.network.Genesis)
	if err != nil {
		return nil, err
	}
	header, _ := proof.Receipt.Header.VerifyInclusion() // Verify has checked it.
	// Gateways prove a header's ancestry with each read of an account, also of one that does not exist.
	reader := c.openAnonymousAccount(header.Shard)
	err = reader.readWithToken(func() error {
		token, err := reader.IssueToken(ctx, protocol.ScopeBalance)
		if err != nil {
			return err
		}
		_, err = lightclient.Query(ctx, c.verifier, header.Shard, func(ctx context.Context, source *lightclient.Gateway) (bool, error) {
			return true, c.verifyAncestry(ctx, source, token, header)
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("confirm that block %d of shard %d is part of the present history: %w", header.Height, header.Shard, err)
	}
	return receipt, nil
}

func (c *Client) verifyAncestry(
	ctx context.Context, source *lightclient.Gateway, token *protocol.ReadToken, header *protocol.Header,
) error {
	view, err := source.Provider.FetchAccount(ctx, token, header.Height, header.Height)
	if err != nil {
		return err
	}
	if err := c.verifier.VerifyHeader(ctx, source, &view.Header); err != nil || view.Header.Header == *header {
		return err
	}
	return view.Header.Header.History.VerifyLeaf(header.Height, protocol.HashValue(header), view.History)
}
