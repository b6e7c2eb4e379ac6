// Package iso20022 reads and writes the files that accounting programs exchange with banks: pain.001 credit transfers, pain.002
// status reports and camt.053 statements.
package iso20022

import (
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"github.com/nalora/nalora/protocol"
)

const (
	// notProvided is the standard's value for an identifier that is mandatory and unknown.
	notProvided = "NOTPROVIDED"
	// maxIDCharacters and maxTextCharacters are the lengths of the types Max35Text and Max140Text.
	maxIDCharacters, maxTextCharacters = 35, 140

	// A reference has the form EREF+ID|TEXT. Changing that would change the rows of a message, so that its batch could not resume.
	referencePrefix, referenceSeparator = "EREF+", "|"
)

// FormatReference returns the payment reference that carries endToEndID and remittance. It can exceed protocol.MaxReferenceBytes.
func FormatReference(endToEndID, remittance string) string {
	switch {
	case endToEndID == notProvided:
		return remittance
	case remittance == "":
		return referencePrefix + endToEndID
	}
	return referencePrefix + endToEndID + referenceSeparator + remittance
}

// RemoveRemittance returns the reference that has only the end-to-end ID of reference, or "" if it has none.
func RemoveRemittance(reference string) string {
	if !strings.HasPrefix(reference, referencePrefix) {
		return ""
	}
	endToEndID, _ := parseReference(reference)
	return FormatReference(endToEndID, "")
}

// parseReference reverses FormatReference. Any other reference is all remittance.
func parseReference(reference string) (endToEndID, remittance string) {
	content, hasPrefix := strings.CutPrefix(reference, referencePrefix)
	endToEndID, remittance, _ = strings.Cut(content, referenceSeparator)
	if !hasPrefix || !isValidID(endToEndID) || FormatReference(endToEndID, remittance) != reference {
		return notProvided, reference
	}
	return endToEndID, remittance
}

func isValidID(id string) bool { return id != "" && utf8.RuneCountInString(id) <= maxIDCharacters }

// formatServicerReference returns the first half of a transaction's ID, because AcctSvcrRef has at most 35 characters.
func formatServicerReference(id protocol.Hash) string { return hex.EncodeToString(id[:len(id)/2]) }
