package payout

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const commitmentPrefix = "payout batch "

const (
	// commitmentDigestBytes is what fits a reference in hexadecimal, after its prefix.
	commitmentDigestBytes = 24
	// rowsTextBytes is the length of the part of a reference that identifies the rows: the prefix and 16 bytes of the digest.
	rowsTextBytes = len(commitmentPrefix) + 32
	// batchIDBytes is the length of a batch's ID, which is a prefix of the hexadecimal hash of its closing key.
	batchIDBytes = 16
	// overtakingSuffix ends the reference of a batch that may run before an earlier one has finished.
	overtakingSuffix = " +"
	// temporarySuffix replaces it in a record that no closing key ends, and that lasts for temporaryRecordLifetime instead.
	temporarySuffix = " *"
	// repetitionSuffix replaces it in the record of a resumed run that ignores no batch, and so waits for all that precede the record.
	repetitionSuffix = " ="
	// followUpSeparator replaces the space before the ID of a follow-up, whose references an earlier version may have misread.
	followUpSeparator = "/"
)

// ErrBatchConflict means that the batch's name belongs to other rows than those of the file.
var ErrBatchConflict = errors.New("the batch has other rows")

// commitment is the ledger's record of which rows a batch has: a transfer of one minor unit from the payer to itself.
type commitment struct {
	// reference has the digest of the rows. If format version 4 has started the batch, it also has the batch's ID.
	reference string
	fee       uint64 // The fee in force when the batch started, which is the default limit for its rows.
	// sequence and time are those of its receipt. The catalog does not store sequence, so there it is 0.
	sequence uint64
	time     protocol.Timestamp
}

func newCommitment(receipt *protocol.Receipt) *commitment {
	return &commitment{reference: string(receipt.Reference), fee: receipt.Fee, sequence: receipt.Sequence, time: receipt.Time}
}

// getRowsText returns the part of the reference that is equal for batches with equal rows.
func (c *commitment) getRowsText() string { return c.reference[:min(len(c.reference), rowsTextBytes)] }

// getID returns "" for a batch that an earlier version has started.
func (c *commitment) getID() string {
	_, id, _ := strings.Cut(strings.Replace(c.reference[len(c.getRowsText()):], followUpSeparator, " ", 1), " ")
	id, _, _ = strings.Cut(id, " ") // Each suffix starts with a space.
	return id
}

func (c *commitment) isFollowUp() bool { return strings.Contains(c.reference, followUpSeparator) }

// getDisplayedID returns the value for Options.IgnoredBatchIDs. A batch without an ID has a prefix of its digest.
func (c *commitment) getDisplayedID() string {
	if id := c.getID(); id != "" || len(c.reference) != len(commitmentPrefix)+2*commitmentDigestBytes {
		return id
	}
	return c.reference[len(commitmentPrefix):][:batchIDBytes]
}

func formatBatchID(closingKey protocol.PaymentKey) string {
	return hex.EncodeToString(closingKey[:batchIDBytes/2])
}

// findClosingRow returns the index of the row that a run sends only after every other row has a receipt. The first key of that row
// is the batch's closing key: its receipt proves to any host that no first attempt of the batch can execute later.
// The choice does not depend on the order of the rows.
func (j *Journal) findClosingRow() (closingIndex int) {
	for index := range j.states {
		row, closing := &j.states[index], &j.states[closingIndex]
		if cmp.Or(cmp.Compare(row.Amount, closing.Amount), strings.Compare(row.Reference, closing.Reference),
			bytes.Compare(row.Recipient.KeyHash[:], closing.Recipient.KeyHash[:]),
			cmp.Compare(row.Recipient.Shard, closing.Recipient.Shard), cmp.Compare(row.occurrence, closing.occurrence)) > 0 {
			closingIndex = index
		}
	}
	return closingIndex
}

// buildCommitmentReference omits the ID if an earlier version has sent rows, because the closing key may then be used already.
func (r *runner) buildCommitmentReference() (string, error) {
	if r.journal.hasSentRows() {
		return computeCommitmentReference(r.journal.File.Rows), nil
	}
	closingKey, err := protocol.HashPaymentKey(r.payer.GetAddress(), r.journal.deriveOpenKey(r.closingIndex))
	reference := r.formatReference(formatBatchID(closingKey))
	if len(r.IgnoredBatchIDs) > 0 {
		reference += overtakingSuffix
	}
	return reference, err
}

func (r *runner) formatReference(batchID string) string {
	if r.journal.isFollowUp() {
		return r.rowsText + followUpSeparator + batchID
	}
	return r.rowsText + " " + batchID
}

// deriveCommitmentKey returns the payment key of a batch's commitment. Changing this function would let old batches change.
func deriveCommitmentKey(batchName string) string {
	digest := sha256.Sum256([]byte(batchName))
	return "payout-batch-" + hex.EncodeToString(digest[:16])
}

// computeCommitmentReference returns a text that depends on the content and the number of rows, but not on their order.
func computeCommitmentReference(rows []Row) string {
	rowDigests := make([]rowDigest, len(rows))
	for index := range rows {
		rowDigests[index] = computeRowDigest(rows[index].Payment)
	}
	return hashRowDigests(rowDigests)
}

type rowDigest = [sha256.Size]byte

func computeRowDigest(payment Payment) rowDigest {
	var encoder codec.Codec
	payment.codePayment(&encoder)
	return sha256.Sum256(encoder.Buffer())
}

// hashRowDigests sorts rowDigests, and returns the reference of a commitment without an ID.
func hashRowDigests(rowDigests []rowDigest) string {
	slices.SortFunc(rowDigests, func(left, right rowDigest) int { return bytes.Compare(left[:], right[:]) })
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
	reference, err := r.buildCommitmentReference()
	if err != nil {
		return err
	}
	r.watchdog.reset()
	result, err := r.payer.Pay(ctx, client.Payment{
		Key: deriveCommitmentKey(r.journal.batchName), Recipient: r.payer.GetAddress(), Amount: 1,
		Reference: []byte(reference), MaxFee: &r.feeLimit,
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
	if r.journal.commitment.getRowsText() == r.rowsText {
		return nil
	}
	return fmt.Errorf("%w: the ledger records %q with rows that differ from those of %s, and this run paid nothing.\n"+
		"If this is a new payout, pass a new --batch name. To add rows, pay a file with only those rows under a new name.\n"+
		"To correct or remove unpaid rows, run the original file with --withdraw, and edit the follow-up file that it writes",
		ErrBatchConflict, r.journal.batchName, r.journal.File.Path)
}
