package cli_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// BenchmarkOpenAuthorizations measures the latency of 5,000 payments/s on a devnet, without and then with a million open holds on
// their shard. Run it with -benchtime 1x.
func BenchmarkOpenAuthorizations(b *testing.B) {
	const payerCount, holdsPerPayer, paymentCount = 1000, 1000, 50_000
	user := newTerminal(b)
	network := user.startDevnet("--shards", "2", "--gateways", "1", "--fee", "1")
	opened, funded := openDevnetAccount(b, network)
	senders := []paymentSender{newSDKSender(b, network)}
	measureLatency := func(name string) {
		for range 3 {
			b.Run(name, func(b *testing.B) {
				latencies := sendPayments(b, senders, paymentCount, time.Second/5000)
				b.ReportMetric(latencies[paymentCount/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[paymentCount*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
	measureLatency("none open")
	var payers errgroup.Group
	for range payerCount {
		key := protocol.GeneratePrivateKey()
		address := protocol.NewAddress(funded.GetAddress().Shard, key.PublicKey())
		payers.Go(func() error {
			if _, err := funded.Pay(b.Context(), client.Payment{Recipient: address, Amount: 2 * holdsPerPayer}); err != nil {
				return err
			}
			var holds errgroup.Group
			holds.SetLimit(10)
			for nonce := range uint64(holdsPerPayer) {
				holds.Go(func() error {
					now := protocol.NewTimestamp(time.Now())
					terms := &protocol.AuthorizationTerms{CaptureKey: key.PublicKey(), Amount: 1, IsReserved: true,
						ExpiresAt: now.Add(time.Hour)}
					content := protocol.NewAuthorizeOperation(terms).NewContent(opened.GetNetwork().ID, address, 1+nonce,
						now.Add(time.Hour))
					content.HasMaxFee, content.MaxFee = true, 1
					result, err := opened.Execute(b.Context(), client.Submission{Transaction: content.Sign(key)})
					if err == nil && result.Status != client.StatusSettled {
						err = fmt.Errorf("hold %d of %s is %s", nonce, address, result.Status)
					}
					return err
				})
			}
			return holds.Wait()
		})
	}
	require.NoError(b, payers.Wait())
	measureLatency("a million open")
}
