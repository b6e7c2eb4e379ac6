package cli_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	benchmarkPayeeCount = 1000
	// benchmarkConcurrency is just below the proxy's limit.
	benchmarkConcurrency = 4000
)

// paymentSender pays a new key to recipient, and fails unless it settles.
type paymentSender func(key string, recipient protocol.Address) error

func newProxySender(proxy *runningProxy) paymentSender {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: benchmarkConcurrency}}
	return func(key string, recipient protocol.Address) error {
		body := strings.NewReader(fmt.Sprintf(`{"recipient":%q,"amount":"1","reference":%q}`, recipient, key))
		request, err := http.NewRequest(http.MethodPost, proxy.URL+"/v1/payments", body)
		if err != nil {
			return err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + proxy.token}, "Idempotency-Key": {key}}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		result, err := io.ReadAll(response.Body)
		if err == nil && !strings.Contains(string(result), `"status":"settled"`) {
			err = fmt.Errorf("key %s: %s", key, result)
		}
		return err
	}
}

func newSDKSender(b *testing.B, network *runningDevnet) paymentSender {
	_, account := openDevnetAccount(b, network)
	return func(key string, recipient protocol.Address) error {
		result, err := account.Pay(b.Context(), client.Payment{Key: key, Recipient: recipient, Amount: 1, Reference: []byte(key)})
		if err == nil && result.Status != client.StatusSettled {
			err = fmt.Errorf("key %s is %s", key, result.Status)
		}
		return err
	}
}

// sendPayments pays count new keys through senders in turn, a third of them across shards, one per interval or as
// fast as possible if that is 0. It returns the sorted latencies from the scheduled times.
func sendPayments(b *testing.B, senders []paymentSender, count int, interval time.Duration) []time.Duration {
	payees := make([]protocol.Address, benchmarkPayeeCount)
	for index := range payees {
		payees[index] = protocol.NewAddress(protocol.ShardID(index%3/2), protocol.GeneratePrivateKey().PublicKey())
	}
	var group errgroup.Group
	group.SetLimit(benchmarkConcurrency)
	latencies, startTime := make([]time.Duration, count), time.Now()
	for index := range count {
		scheduledAt := startTime.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(scheduledAt))
		group.Go(func() error {
			err := senders[index%len(senders)](rand.Text(), payees[index%len(payees)])
			latencies[index] = time.Since(scheduledAt)
			return err
		})
	}
	require.NoError(b, group.Wait())
	slices.Sort(latencies)
	return latencies
}

// BenchmarkOneAccountPayments measures each way of paying from one account on a devnet: the p99 at 5,000 payments/s,
// and the highest rate. Run it with -benchtime 1x.
func BenchmarkOneAccountPayments(b *testing.B) {
	const latencyCount, rateCount = 50_000, 200_000
	user := newTerminal(b)
	network := user.startDevnet("--shards", "2", "--fee", "1")
	first := newProxySender(user.startProxy("--state", user.joinPath("first")))
	second := newProxySender(user.startProxy("--state", user.joinPath("second")))
	sdk := newSDKSender(b, network)
	for round := range 3 {
		for _, test := range []struct {
			name    string
			senders []paymentSender
		}{{"one proxy", []paymentSender{first}}, {"two proxies", []paymentSender{first, second}}, {"SDK", []paymentSender{sdk}}} {
			b.Run(fmt.Sprint(test.name, " round ", round), func(b *testing.B) {
				startTime := time.Now()
				sendPayments(b, test.senders, rateCount, 0)
				b.ReportMetric(rateCount/time.Since(startTime).Seconds(), "payments/s")
				latencies := sendPayments(b, test.senders, latencyCount, time.Second/5000)
				b.ReportMetric(latencies[latencyCount*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}
