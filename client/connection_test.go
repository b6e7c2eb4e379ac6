package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
)

func TestResponseOfEmptyElementsIsRefusedBeforeDecoding(t *testing.T) {
	const messageBytes = 8 << 20
	body := append(binary.BigEndian.AppendUint32([]byte{0}, messageBytes), bytes.Repeat([]byte{0x0a, 0}, messageBytes/2)...)
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		for _, gateway := range n.shards[0].gateways {
			gateway.fault.Store(&gatewayFault{submitBody: body})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		result, _ := n.newClient(client.Options{}).Execute(ctx, client.Submission{Transaction: n.signTransfer(0, 1)})
		runtime.ReadMemStats(&after)
		require.Equal(t, client.StatusUnknown, result.Status)
		streamCount, _ := n.shards[0].countRequests()
		require.Less(t, (after.TotalAlloc-before.TotalAlloc)/uint64(streamCount), uint64(16*messageBytes))
	})
}
