//go:build external

package cli_test

import (
	"encoding/xml"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

var archiveSegmentCount = flag.Int("archive-segments", 200, "the length of the slow archive; 2000 takes ten minutes")

// serveBucket returns the URL of an S3 endpoint whose bucket "history" is directory, and whose every request takes latency.
func serveBucket(t *testing.T, directory objectstore.Directory, latency time.Duration, requestCount *atomic.Int64) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		time.Sleep(latency)
		name, query := strings.TrimPrefix(request.URL.Path, "/history/"), request.URL.Query()
		switch {
		case request.Method == http.MethodPut:
			data, err := io.ReadAll(httputil.NewChunkedReader(request.Body))
			if err != nil || directory.Put(t.Context(), name, data) != nil {
				writer.WriteHeader(http.StatusInternalServerError)
			}
		case name != "":
			http.ServeFile(writer, request, directory.String()+"/"+name)
		default:
			type object struct{ Key string }
			var listing struct {
				XMLName  xml.Name `xml:"ListBucketResult"`
				Contents []object
			}
			_ = directory.List(t.Context(), query.Get("prefix"), query.Get("start-after"), func(name string) {
				listing.Contents = append(listing.Contents, object{name})
			})
			_ = xml.NewEncoder(writer).Encode(listing)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// payInEveryBlock pays under the keys from "0" on until blockCount blocks have a payment, and there are minPaymentsPerBlock times
// as many payments. It returns the IDs, by key.
func payInEveryBlock(t *testing.T, account *client.Account, recipient protocol.Address, blockCount int) (ids []protocol.Hash) {
	// A smaller history fits the validators' window of recent blocks, from which a new gateway takes it without reading the archive.
	const minPaymentsPerBlock = 5
	var mutex sync.Mutex
	var payers sync.WaitGroup
	blockTimes := map[protocol.Timestamp]bool{}
	for index, isDone := 0, false; !isDone; index++ {
		time.Sleep(8 * time.Millisecond)
		mutex.Lock()
		ids = append(ids, protocol.Hash{})
		isDone = (len(blockTimes) >= blockCount && index >= minPaymentsPerBlock*blockCount) || t.Failed()
		mutex.Unlock()
		payers.Go(func() {
			result, err := account.Pay(t.Context(), client.Payment{Key: fmt.Sprint(index), Recipient: recipient, Amount: 1})
			mutex.Lock()
			defer mutex.Unlock()
			if assert.NoError(t, err) {
				ids[index], blockTimes[result.Receipt.Time] = result.ID, true
			}
		})
	}
	payers.Wait()
	return ids
}

func TestExternalSlowArchiveServesOldPaymentsAndDelaysNoNewOne(t *testing.T) {
	const latency = 100 * time.Millisecond
	segmentCount, repeatCount := *archiveSegmentCount, *archiveSegmentCount/2
	user := newTerminal(t)
	n, payee := user.startArchivedNetwork(6+segmentCount/80, 1), user.createWallet("payee.key", "0") // A segment has two blocks.
	n.waitForArchive()
	recipient, err := protocol.ParseAddress(payee)
	require.NoError(t, err)
	_, account := openDevnetAccount(t, n.runningDevnet)
	startedAt := time.Now()
	logStep := func(description string) {
		t.Logf("%s took %s", description, time.Since(startedAt))
		startedAt = time.Now()
	}
	ids := payInEveryBlock(t, account, recipient, 2*segmentCount)
	logStep(fmt.Sprint(len(ids), " payments"))
	user.writeFile("s3.toml", "access_key_id = 'id'\nsecret_access_key = 'secret'\n")
	var requestCount atomic.Int64
	n.emptyGatewayDisk(func(settings *config.Node) {
		for index := range settings.Archive.Copies {
			directory := objectstore.Directory(user.joinPath("net", fmt.Sprint("archive-", index+1)))
			settings.Archive.Copies[index] = config.ArchiveCopy{
				Endpoint: serveBucket(t, directory, latency, &requestCount), Bucket: "history", Credentials: user.joinPath("s3.toml"),
			}
		}
		settings.Testing.ArchiveSegmentMillis = 5000
	})
	logStep("the new gateway's start")

	var clients sync.WaitGroup
	periodEnd := time.Now().Format(time.RFC3339Nano)
	clients.Go(func() { n.requireStatement(len(ids), "--before", periodEnd) })
	proxy := user.startProxy("--wallet", n.copyWallet(), "--timeout", "5m")
	pay := func(key string) map[string]any {
		result := proxy.sendRequest(t, "/v1/payments", key, fmt.Sprintf(`{"recipient":%q,"amount":"1"}`, payee))
		assert.Equal(t, "settled", result["status"], "key %s: %v", key, result)
		return result
	}
	pay("first")
	logStep("the first payment from an empty state directory")
	clients.Wait()
	logStep("the rest of the statement")
	require.Greater(t, requestCount.Load(), int64(2*segmentCount), "the gateway must have read the archive")

	var repeatedCount atomic.Int64
	for repeat := range repeatCount {
		clients.Go(func() {
			defer repeatedCount.Add(1)
			index := repeat * len(ids) / repeatCount
			assert.Equal(t, ids[index].String(), pay(fmt.Sprint(index))["id"])
		})
	}
	newCount, longestWait := 1, time.Duration(0)
	for ; repeatedCount.Load() < int64(repeatCount); newCount++ {
		time.Sleep(time.Second)
		sentAt := time.Now()
		pay(fmt.Sprint("new ", newCount))
		longestWait = max(longestWait, time.Since(sentAt))
	}
	logStep(fmt.Sprint("the repeats, beside new payments of at most ", longestWait, ","))
	require.Less(t, longestWait, 3*time.Second)
	require.Equal(t, fmt.Sprint(len(ids)+newCount), user.readBalance("payee.key"))
}
