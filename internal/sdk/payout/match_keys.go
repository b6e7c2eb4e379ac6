package payout

import (
	"errors"
	"fmt"
	"hash/fnv"
	"maps"

	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const maxRecordFingerprints = 1 << 16

var tagFingerprints = codec.Tag{Domain: "PF", Version: 1}

// listMatchKeys returns partial copies of payment. Two payments resemble each other if they share one: they
// have the same recipient and reference, or the same recipient and amount, with references that are empty or
// that a spreadsheet may have rewritten, such as 00123 as 123, or that have the same end-to-end ID.
func listMatchKeys(payment Payment) (keys []Payment) {
	if payment.Reference != "" {
		keys = append(keys, Payment{Recipient: payment.Recipient, Reference: payment.Reference})
	}
	if payment.Reference == "" || spreadsheet.IsConvertible(payment.Reference) {
		keys = append(keys, Payment{Recipient: payment.Recipient, Amount: payment.Amount})
	}
	if idReference := iso20022.RemoveRemittance(payment.Reference); idReference != "" {
		keys = append(keys, Payment{payment.Recipient, payment.Amount, idReference})
	}
	return keys
}

func (p *Payment) codePayment(c *codec.Codec) {
	p.Recipient.Code(c)
	c.Varint(&p.Amount)
	c.String(&p.Reference, protocol.MaxReferenceBytes)
}

// computeFingerprint hashes a match key. A collision only costs reading a journal.
func computeFingerprint(matchKey Payment) uint64 {
	var encoder codec.Codec
	matchKey.codePayment(&encoder)
	hash := fnv.New64a()
	hash.Write(encoder.Buffer())
	return hash.Sum64()
}

// fingerprintRecord is one record of a batch's index. The index has a fingerprint of every match key of the
// batch's rows, so that a search for duplicates reads only the journals that can hold one.
type fingerprintRecord []uint64

func (r *fingerprintRecord) Code(c *codec.Codec) {
	c.Tag(tagFingerprints)
	codec.List(c, (*[]uint64)(r), maxRecordFingerprints, func(fingerprint *uint64, c *codec.Codec) { c.Uint64(fingerprint) })
}

func (c *catalog) openIndex(journalName string, visitRecord func(fingerprintRecord)) (journalstore.Log, error) {
	index, err := c.store.OpenLog(buildLogName("index", journalName), func(record []byte) error {
		var fingerprints fingerprintRecord
		err := codec.Decode(record, &fingerprints)
		visitRecord(fingerprints)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the index of batch %q: %w", getBatchName(journalName), err)
	}
	return index, nil
}

// appendFingerprints is durable when it returns.
func (c *catalog) appendFingerprints(journalName string, fingerprints fingerprintRecord) error {
	index, err := c.openIndex(journalName, func(fingerprintRecord) {})
	if err != nil {
		return err
	}
	// The last record is never full, so that a copy which lacks it is known to be incomplete.
	for start := 0; start <= len(fingerprints); start += maxRecordFingerprints {
		record := fingerprints[start:min(len(fingerprints), start+maxRecordFingerprints)]
		if err := index.Append(&record); err != nil {
			return errors.Join(err, index.Close())
		}
	}
	return errors.Join(index.Sync(), index.Close())
}

// selectFingerprints returns those of fingerprints that the index of journalName has, or all of them if it is missing or incomplete,
// as in a backup that ran while the batch started.
func (c *catalog) selectFingerprints(journalName string, fingerprints map[uint64]bool) (map[uint64]bool, error) {
	selected, isComplete := map[uint64]bool{}, false
	index, err := c.openIndex(journalName, func(record fingerprintRecord) {
		isComplete = len(record) < maxRecordFingerprints
		for _, fingerprint := range record {
			if fingerprints[fingerprint] {
				selected[fingerprint] = true
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if !isComplete {
		selected = maps.Clone(fingerprints)
	}
	return selected, index.Close()
}
