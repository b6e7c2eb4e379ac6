package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

// maxProofChains permits a million epochs.
const maxProofChains = 1024

var tagPaymentProof = codec.Tag{Domain: "PY", Version: 1}

// GetSettledParties returns the two accounts of the transfer that the receipt proves settled: it is the credit, or the debit
// of a transfer within one shard.
func (r *Receipt) GetSettledParties() (payer, payee Address, isSettled bool) {
	if r.Kind == ReceiptCredit {
		return r.Counterparty, r.Account, true
	}
	return r.Account, r.Counterparty, r.Kind == ReceiptDebit && r.Operation == KindTransfer && r.Counterparty.Shard == r.Account.Shard
}

// PaymentProof proves a settled transfer to anybody who has the genesis.
type PaymentProof struct {
	Chains  []Chain      // From the genesis of the payee's shard to the epoch of Receipt's certificate, in hops.
	Receipt ReceiptProof // Of exactly one receipt, which has GetSettledParties.
}

// Code implements codec.Value.
func (p *PaymentProof) Code(c *codec.Codec) {
	c.Tag(tagPaymentProof)
	codec.List(c, &p.Chains, maxProofChains, (*Chain).Code)
	p.Receipt.Code(c)
}

// FindChainEnd returns the last epoch of the element of Chains that starts at firstEpoch.
func (p *PaymentProof) FindChainEnd(firstEpoch uint64) uint64 {
	return min(firstEpoch+hopsPageEpochs, p.Receipt.Header.Certified.Header.Epoch)
}

// Verify returns the proved receipt. It assumes that no former committee signs again with a quorum of its retired keys.
func (p *PaymentProof) Verify(genesis *Genesis) (*Receipt, error) {
	certified, network := &p.Receipt.Header.Certified, genesis.ComputeNetworkID()
	if certified.Header.Network != network {
		return nil, fmt.Errorf("%w: the proof is of %s, expected %s", ErrWrongNetwork, certified.Header.Network, network)
	}
	err := certified.Header.Shard.Validate(len(genesis.Shards))
	if err != nil {
		return nil, err
	}
	document := &genesis.BuildCommittee(certified.Header.Shard).Document
	for index := range p.Chains {
		if document, _, err = p.Chains[index].Verify(network, document, p.FindChainEnd(document.Epoch), ChainHops); err != nil {
			return nil, err
		}
	}
	if err := certified.Verify(network, document); err != nil {
		return nil, err
	}
	if err := p.Receipt.VerifyInclusion(); err != nil {
		return nil, err
	}
	if len(p.Receipt.Receipts) != 1 {
		return nil, fmt.Errorf("%w: it has %d receipts, expected 1", ErrInvalidProof, len(p.Receipt.Receipts))
	}
	receipt := &p.Receipt.Receipts[0]
	if _, payee, isSettled := receipt.GetSettledParties(); !isSettled || payee.Shard != certified.Header.Shard {
		return nil, fmt.Errorf("%w: the %s receipt of %s is not that of a settled transfer", ErrInvalidProof, receipt.Kind, receipt.Account)
	}
	return receipt, nil
}
