//go:build external

package crosscheck

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol/ceremony"
)

// A faulty member of the source sends a forged slice before and after each honest one.
func TestKnownIssueForgedSliceDisplacesABranchRequest(t *testing.T) {
	f := newFixture(t, 2)
	record := f.checker.recordOrder(f.Now, f.buildOtherOrder(ceremony.MinCounter))
	source := f.Reference.Network.NewChain(t, 1)
	chaintest.AppendTransfers(source, 0, 2)
	honest := source.BuildSlice(0, 0, 0, 1)
	honest.Source.Certificate.Vote.View = record.view
	forged := honest
	forged.Source.Header.RegistryHash[0]++

	member, isRequested := f.GetCommittee(1).Directory.NodeKeys[1], false
	for range 30 {
		require.True(t, f.checker.IsSliceAbandoned(&forged))
		require.True(t, f.checker.IsSliceAbandoned(&honest))
		require.True(t, f.checker.IsSliceAbandoned(&forged))
		f.Now = f.Now.Add(retry.MinTimeout)
		f.checker.Tick(f.Now)
		require.NotNil(t, f.sentMessages[member].branchOrders)
		isRequested = isRequested || f.sentMessages[member].header.Header == honest.Source.Header
	}
	assert.True(knownissue.ExpectFailure(t), isRequested, "no request names the honest header")
}
