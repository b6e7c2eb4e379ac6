package appwallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestEntryOfAnUnknownKindIsNoIncome(t *testing.T) {
	entry := convertEntry(&protocol.Receipt{Kind: 199, Amount: 1000})
	require.Equal(t, "unknown", entry.Kind)
	require.Zero(t, entry.BalanceChange)
}
