package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestResolutionWithSurplusApprovalsFitsATransaction(t *testing.T) {
	for admissionCount, expectedCount := range map[int]int{1: 12, 60: 8} {
		resolution := &protocol.Resolution{Approvals: make([]protocol.Approval, 12)}
		resolution.Admissions = make([]protocol.Admission, admissionCount)
		dropSurplusApprovals(resolution)
		require.Len(t, resolution.Approvals, expectedCount)
		require.LessOrEqual(t, len(codec.Encode(resolution)), protocol.MaxPayloadBytes)
	}
}
