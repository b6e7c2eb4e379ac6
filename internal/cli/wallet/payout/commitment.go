package payout

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const commitmentPrefix = "payout batch "

// commitmentDigestBytes is what fits a reference in hexadecimal, after its prefix.
const commitmentDigestBytes = 24

// ErrBatchConflict means that the batch's name belongs to other rows than those of the file.
var ErrBatchConflict = errors.New("the batch has other rows")

// commitment is the ledger's record of which rows a batch has: a transfer of one minor unit from the payer to itself.
type commitment struct {
	reference string // It has the digest of the rows.
	fee       uint64 // The fee in force when the batch started, which is the default limit for its rows.
	// sequence and time are those of its receipt. The catalog stores neither, so there they are 0 and the time of the record.
	sequence uint64
	time     protocol.Timestamp
}

func newCommitment(receipt *protocol.Receipt) *commitment {
	return &commitment{reference: string(receipt.Reference), fee: receipt.Fee, sequence: receipt.Sequence, time: receipt.Time}
}

// deriveCommitmentKey returns the payment key of a batch's commitment. Changing this function would let old batches change.
func deriveCommitmentKey(batchName string) string {
	digest := sha256.Sum256([]byte(batchName))
	return "payout-batch-" + hex.EncodeToString(digest[:16])
}

// computeCommitmentReference returns a text that depends on the content and the number of rows, but not on their order.
func computeCommitmentReference(rows []Row) string {
	rowDigests := make([][sha256.Size]byte, len(rows))
	var encoder codec.Codec
	for index := range rows {
		encoder.Reset(encoder.Buffer()[:0])
		rows[index].codePayment(&encoder)
		rowDigests[index] = sha256.Sum256(encoder.Buffer())
	}
	slices.SortFunc(rowDigests, func(left, right [sha256.Size]byte) int { return bytes.Compare(left[:], right[:]) })
	hash := sha256.New()
	for index := range rowDigests {
		hash.Write(rowDigests[index][:])
	}
	return commitmentPrefix + hex.EncodeToString(hash.Sum(nil)[:commitmentDigestBytes])
}

// readCommitment loads the batch's commitment if the ledger has one, and fails unless it is to the rows of the file.
func (r *runner) readCommitment(ctx context.Context) error {
	journal := r.journal
	if journal.commitment != nil {
		return r.checkCommitment()
	}
	key := deriveCommitmentKey(journal.batchName)
	isUsed, err := r.listUsedKeys(ctx, []string{key})
	if err != nil || !isUsed[0] {
		return err
	}
	result, err := r.payer.LookUpKey(ctx, key)
	if result.Receipt == nil {
		return fmt.Errorf("batch %q exists, but no gateway returned the receipt that records its rows, and this run paid nothing.\n"+
			"If this is a new payout, pass a new --batch name. "+
			"Otherwise use a host that has run the batch, or a gateway that keeps its receipts: %w", journal.batchName, err)
	}
	return r.acceptCommitment(result)
}

// writeCommitment commits the batch to the rows of the file. It fails if another host has just committed it to others.
func (r *runner) writeCommitment(ctx context.Context) error {
	r.watchdog.reset()
	result, err := r.payer.Pay(ctx, client.Payment{
		Key: deriveCommitmentKey(r.journal.batchName), Recipient: r.payer.GetAddress(), Amount: 1,
		Reference: []byte(r.fileReference), MaxFee: &r.feeLimit,
	})
	if result.Receipt == nil {
		return fmt.Errorf("record the rows of batch %q on the ledger: %w", r.journal.batchName, err)
	}
	if err := r.acceptCommitment(result); err != nil {
		return err
	}
	r.areKeysSynced = false
	return errors.Join(r.checkNameVariants(ctx), r.checkFee()) // The commitment can be another host's, at a lower fee.
}

// acceptCommitment takes the commitment from the receipt of its key. A rejected transfer records its reference too.
func (r *runner) acceptCommitment(result client.Result) error {
	r.journal.commitment = newCommitment(result.Receipt)
	return r.checkCommitment()
}

func (r *runner) checkCommitment() error {
	if r.journal.commitment.reference == r.fileReference {
		return nil
	}
	return fmt.Errorf("%w: the ledger records %q with rows that differ from those of %s, and this run paid nothing.\n"+
		"If this is a new payout, pass a new --batch name. To add rows, pay a file with only those rows under a new name.\n"+
		"To correct or remove unpaid rows, run the original file with --withdraw, and edit the follow-up file that it writes",
		ErrBatchConflict, r.journal.batchName, r.journal.File.Path)
}
