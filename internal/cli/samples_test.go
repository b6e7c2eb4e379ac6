package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestVersion1SamplesVerify(t *testing.T) {
	resolution, err := loadResolution("testdata/resolution-v1.json")
	require.NoError(t, err)
	require.Len(t, resolution.Approvals, 1)
	require.EqualValues(t, 5, resolution.Parameters.Fee)

	order, err := loadRestartOrder("testdata/restart-order-v1.json")
	require.NoError(t, err)
	require.Len(t, order.Approvals, 1)
	require.EqualValues(t, 1799400000000000, order.Counter)

	owner, err := protocol.ParseAddress("nal1qqqq0kwp2w2lj9njrg667r7jnran42t3ravs23wzw9")
	require.NoError(t, err)
	request := stakingRequest{proofPath: "testdata/key-proof-v1.json", owner: owner}
	require.NoError(t, request.loadFiles(resolution.Network, true))
	require.ErrorContains(t, request.loadFiles(protocol.NetworkID{}, true), "is not a key proof")
}
