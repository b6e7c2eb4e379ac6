package devnet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/devnet"
)

// A devnet's directory can be reopened only if its spec still derives the same genesis.
func TestVersion1SpecDerivesItsNetwork(t *testing.T) {
	spec, err := devnet.LoadLocalSpec("testdata")
	require.NoError(t, err)
	genesis, _, err := spec.BuildGenesis()
	require.NoError(t, err)
	require.Equal(t, "03d966a2d90a34acb4b7a5771217a7c2", genesis.ComputeNetworkID().String())
}
