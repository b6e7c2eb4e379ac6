package protocol

import (
	"cmp"
	"fmt"
	"slices"
)

// ChainSource reads the history of one shard.
type ChainSource interface {
	// ReadEpochChange returns the record that closes epoch.
	ReadEpochChange(epoch uint64) (*EpochChange, error)
	// ProveDocuments proves the documents of the ascending epochs in the Documents tree of treeSize leaves.
	ProveDocuments(epochs []uint64, treeSize uint64) (Proof, error)
}

// BuildChain returns the chain from first to the document of lastEpoch. In ChainHops mode every step
// is as long as its two quorums allow. Certificates keep only the signatures that the quorums need.
func BuildChain(source ChainSource, first *StakeDocument, lastEpoch uint64, mode ChainMode) (*Chain, error) {
	return AssembleChain(first, lastEpoch, mode, func(trusted *StakeDocument, maxEpoch uint64) (*BuiltStep, error) {
		return BuildStep(source, trusted, maxEpoch)
	})
}

// AssembleChain is BuildChain with the steps that getStep returns, so that the caller can cache them.
func AssembleChain(
	first *StakeDocument, lastEpoch uint64, mode ChainMode, getStep func(trusted *StakeDocument, maxEpoch uint64) (*BuiltStep, error),
) (*Chain, error) {
	if lastEpoch <= first.Epoch || lastEpoch-first.Epoch > mode.PageEpochs() {
		return nil, fmt.Errorf("chain from epoch %d to %d in mode %q: expected a span of 1 to %d epochs",
			first.Epoch, lastEpoch, mode, mode.PageEpochs())
	}
	chain := &Chain{}
	for trusted := first; trusted.Epoch < lastEpoch; {
		maxEpoch := lastEpoch
		if mode == ChainStrict {
			maxEpoch = trusted.Epoch + 1
		}
		built, err := getStep(trusted, maxEpoch)
		if err != nil {
			return nil, err
		}
		chain.Steps = append(chain.Steps, built.Step)
		trusted = built.Next
	}
	return chain, nil
}

// BuiltStep is a step with the document to which it leads.
type BuiltStep struct {
	Step ChainStep
	Next *StakeDocument
}

// BuildStep returns the longest step from trusted to a document of at most maxEpoch, which must be a later epoch.
func BuildStep(source ChainSource, trusted *StakeDocument, maxEpoch uint64) (*BuiltStep, error) {
	signing, change, err := findLongestStep(source, trusted, maxEpoch)
	if err != nil {
		return nil, err
	}
	step := ChainStep{
		Closing: CertifiedHeader{
			Header:      change.Closing.Header,
			Certificate: trimCertificate(&change.Closing.Certificate, trusted, signing),
		},
		Next: newDocumentDelta(signing, &change.Next.Document),
	}
	if signing != trusted {
		step.Hop = &ChainHop{
			SkippedEpochs: signing.Epoch - trusted.Epoch,
			PreviousHash:  signing.PreviousHash,
			Document:      newDocumentDelta(trusted, signing),
		}
		step.Hop.Proof, err = source.ProveDocuments([]uint64{trusted.Epoch, signing.Epoch}, change.Closing.Header.Documents.Size)
		if err != nil {
			return nil, err
		}
	}
	return &BuiltStep{step, &change.Next.Document}, nil
}

// findLongestStep returns the latest change up to lastEpoch whose signers are a quorum of trusted, and
// the document of the epoch that it closes.
func findLongestStep(source ChainSource, trusted *StakeDocument, lastEpoch uint64) (*StakeDocument, *EpochChange, error) {
	changes, err := listReachableChanges(source, trusted, lastEpoch)
	if err != nil {
		return nil, nil, err
	}
	for index := len(changes) - 1; index > 0; index-- {
		signing, change := &changes[index-1].Next.Document, changes[index]
		if IsQuorum(sumTrustedStake(trusted, signing, change.Closing.Certificate.HasSigner), trusted.SumStake()) {
			return signing, change, nil
		}
	}
	return trusted, changes[0], nil
}

// listReachableChanges returns the changes from trusted up to lastEpoch, for as long as the committee that
// signs them contains a quorum of trusted. There is at least one.
func listReachableChanges(source ChainSource, trusted *StakeDocument, lastEpoch uint64) (changes []*EpochChange, err error) {
	isMember := func(int) bool { return true }
	for signing := trusted; signing.Epoch < lastEpoch; {
		change, err := source.ReadEpochChange(signing.Epoch)
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
		next := &change.Next.Document
		if !slices.Equal(next.Members, signing.Members) && !IsQuorum(sumTrustedStake(trusted, next, isMember), trusted.SumStake()) {
			break
		}
		signing = next
	}
	return changes, nil
}

// Trim returns a copy of t without the signatures that a quorum of document does not need. t must be valid under document.
func (t *Certificate) Trim(document *StakeDocument) Certificate {
	return trimCertificate(t, document, document)
}

// trimCertificate drops signatures, lightest member first, while the rest is a quorum of both documents.
func trimCertificate(certificate *Certificate, trusted, signing *StakeDocument) Certificate {
	type signer struct {
		memberIndex                int
		signature                  *Signature
		signingStake, trustedStake uint64
	}
	var signers []signer
	var signingStake, trustedStake uint64
	for memberIndex, signed := range certificate.ListSignatures() {
		entry := signer{memberIndex: memberIndex, signature: signed, signingStake: signing.Members[memberIndex].Stake}
		if trustedIndex := trusted.FindMember(signing.Members[memberIndex].ConsensusKey); trustedIndex >= 0 {
			entry.trustedStake = trusted.Members[trustedIndex].Stake
		}
		signers = append(signers, entry)
		signingStake, trustedStake = signingStake+entry.signingStake, trustedStake+entry.trustedStake
	}
	slices.SortStableFunc(signers, func(left, right signer) int {
		return cmp.Compare(left.signingStake+left.trustedStake, right.signingStake+right.trustedStake)
	})
	trimmed := Certificate{Vote: certificate.Vote}
	for _, entry := range signers {
		if IsQuorum(signingStake-entry.signingStake, signing.SumStake()) && IsQuorum(trustedStake-entry.trustedStake, trusted.SumStake()) {
			signingStake, trustedStake = signingStake-entry.signingStake, trustedStake-entry.trustedStake
		} else {
			trimmed.AddSignature(entry.memberIndex, *entry.signature)
		}
	}
	return trimmed
}
