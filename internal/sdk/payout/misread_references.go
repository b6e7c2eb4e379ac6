package payout

import (
	"slices"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
)

// referenceVariants matches a debit with a row of the same recipient and amount whose reference is another form of the debit's.
type referenceVariants struct {
	// references has those of the unpaid rows that contain a digit, by their recipient and amount.
	references map[Payment][]string
	debits     []sequencedPayment // Those with a key of references that matchVariants has not compared yet.
	// dates and misreadings map each form to the reference of its row. They are filled for a key of references on first use.
	dates, misreadings map[Payment]map[string]string
	detector           spreadsheet.MisreadingDetector
}

type sequencedPayment struct {
	earlierPayment
	sequence uint64
}

// indexForms returns the references under key by the forms that listForms gives them, and caches the result in indexes.
func (v *referenceVariants) indexForms(
	indexes map[Payment]map[string]string, key Payment, listForms func(string) []string,
) map[string]string {
	if indexes[key] == nil {
		indexes[key] = map[string]string{}
		for _, reference := range v.references[key] {
			for _, form := range listForms(reference) {
				indexes[key][form] = reference
			}
		}
	}
	return indexes[key]
}

// listBatchRanges returns the sequence numbers of the commitment and the closing of each batch with an ID, except follow-ups.
func (h *batchHistory) listBatchRanges() (ranges [][2]uint64) {
	for _, batch := range h.commitments {
		if ValidateBatchID(batch.getID()) == nil && !batch.isFollowUp() {
			ranges = append(ranges, [2]uint64{batch.sequence, h.findClosing(&batch).sequence})
		}
	}
	return ranges
}

func (j *Journal) isFollowUp() bool { return len(listParentBatchNames(j.batchName)) > 0 }

// matchVariants compares the debits that addEntry has deferred. It can take a minute for a large file.
func (f *duplicateFinder) matchVariants() {
	variants, batchRanges := &f.variants, f.batches.listBatchRanges()
	// Only earlier versions misread references, and their follow-up files keep that text.
	canRowsBeMisread := f.journal.File.Refusal != nil || f.journal.isFollowUp()
	for _, debit := range variants.debits {
		key := Payment{Recipient: debit.Recipient, Amount: debit.Amount}
		var references []string
		if date := spreadsheet.NormalizeDate(debit.Reference); date != "" {
			listDates := func(reference string) []string { return []string{spreadsheet.NormalizeDate(reference)} }
			references = append(references, variants.indexForms(variants.dates, key, listDates)[date])
		}
		canBeMisread := !slices.ContainsFunc(batchRanges, func(bounds [2]uint64) bool {
			return bounds[0] < debit.sequence && debit.sequence <= bounds[1]
		})
		if canBeMisread {
			displayed := variants.indexForms(variants.misreadings, key, variants.detector.ListMisreadings)
			references = append(references, displayed[debit.Reference])
		}
		if canRowsBeMisread {
			references = append(references, variants.detector.ListMisreadings(debit.Reference)...)
		}
		for _, reference := range slices.DeleteFunc(references, func(reference string) bool { return reference == "" }) {
			f.addEarlierPayment(Payment{key.Recipient, key.Amount, reference}, debit.earlierPayment)
		}
	}
	variants.debits = nil
}
