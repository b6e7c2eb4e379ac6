package jsonview

import (
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// MaxProofBytes bounds a proof file. It holds the chain of 1,500 epochs that each replace a whole committee of 25.
const MaxProofBytes = 8 << 20

// ProvedPayment is what a proof states.
type ProvedPayment struct {
	Network   protocol.NetworkID `json:"network"`
	ID        protocol.Hash      `json:"id"`
	Sender    protocol.Address   `json:"sender"`
	Recipient protocol.Address   `json:"recipient"`
	Amount    uint64             `json:"amount,string"`
	Reference
	Time time.Time `json:"time"` // Of the credit.
}

// Proof is the file that proves a payment.
type Proof struct {
	Payment ProvedPayment `json:"payment"`
	Proof   []byte        `json:"proof"` // A protocol.PaymentProof.
}

// NewProof converts a verified proof.
func NewProof(proof *protocol.PaymentProof) Proof {
	return Proof{Payment: newProvedPayment(proof), Proof: codec.Encode(proof)}
}

func newProvedPayment(proof *protocol.PaymentProof) ProvedPayment {
	receipt := &proof.Receipt.Receipts[0]
	sender, recipient, _ := receipt.GetSettledParties()
	return ProvedPayment{
		Network: proof.Receipt.Header.Certified.Header.Network, ID: receipt.TransactionID, Sender: sender, Recipient: recipient,
		Amount: receipt.Amount, Reference: newReference(receipt.Reference), Time: receipt.Time.Time(),
	}
}

// ParseProof verifies a proof file against genesis. A person reads the file's text, so it must have no unknown or repeated name,
// and state exactly the proved payment.
func ParseProof(file []byte, genesis *protocol.Genesis) (*protocol.PaymentProof, ProvedPayment, error) {
	var stated Proof
	if err := json.Unmarshal(file, &stated, json.RejectUnknownMembers(true)); err != nil {
		return nil, ProvedPayment{}, fmt.Errorf("%w: expected the JSON of 'nalora proof export': %w", protocol.ErrInvalidProof, err)
	}
	proof := &protocol.PaymentProof{}
	err := codec.Decode(stated.Proof, proof)
	if err == nil {
		_, err = proof.Verify(genesis)
	}
	if err != nil {
		return nil, ProvedPayment{}, fmt.Errorf("the proof does not verify: %w", err)
	}
	proved := newProvedPayment(proof)
	if stated.Payment.Time.Equal(proved.Time) {
		stated.Payment.Time = proved.Time
	}
	if stated.Payment != proved {
		return nil, ProvedPayment{}, fmt.Errorf("%w: the file states another payment than it proves", protocol.ErrInvalidProof)
	}
	return proof, proved, nil
}
