package payout

// ComputeCommitmentReference returns the reference that format version 3 wrote.
var ComputeCommitmentReference = computeCommitmentReference
