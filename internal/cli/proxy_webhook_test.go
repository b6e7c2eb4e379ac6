package cli_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/wallet/webhook"
)

// webhookReceiver checks signatures without the sender's library, and refuses the entry failingSequence.
type webhookReceiver struct {
	t          *testing.T
	secretPath string

	mutex           sync.Mutex
	failingSequence uint64
	refusalCount    int
	accepted        []uint64
	messageIDs      map[uint64]string
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // The test has killed the proxy.
	}
	secret, _ := os.ReadFile(r.secretPath)
	key, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(string(secret), "whsec_"))
	signer, messageID := hmac.New(sha256.New, key), request.Header.Get("Webhook-Id")
	signer.Write([]byte(messageID + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
	assert.Equal(r.t, "v1,"+base64.StdEncoding.EncodeToString(signer.Sum(nil)), request.Header.Get("Webhook-Signature"))
	var event webhook.Event
	assert.NoError(r.t, json.Unmarshal(body, &event))
	assert.Equal(r.t, "entry.credit", event.Type)
	if earlierID, isRepeated := r.messageIDs[event.Data.Sequence]; isRepeated {
		assert.Equal(r.t, earlierID, messageID)
	}
	if r.messageIDs[event.Data.Sequence] = messageID; event.Data.Sequence == r.failingSequence {
		r.refusalCount++
		writer.WriteHeader(http.StatusInternalServerError)
		return
	}
	r.accepted = append(r.accepted, event.Data.Sequence)
}

// runLocked returns the result of access, which can use the receiver's fields.
func (r *webhookReceiver) runLocked(access func() bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return access()
}

func TestWebhooksArriveInOrderAcrossRestarts(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	shop := user.createWallet("shop.key", "0")
	receiver := &webhookReceiver{t: t, secretPath: user.joinPath("secret"), failingSequence: 3, messageIDs: map[uint64]string{}}
	endpoint := httptest.NewServer(receiver)
	defer endpoint.Close()
	flags := []string{"--wallet", "shop.key", "--state", "state", "--webhook-url", endpoint.URL, "--webhook-secret-file", "secret"}
	// takeDeliveries waits for the entry lastSequence, and returns all that were accepted since its previous call.
	takeDeliveries := func(lastSequence uint64) (accepted []uint64) {
		user.waitUntil("the entry has arrived", func() bool {
			return receiver.runLocked(func() bool {
				if !slices.Contains(receiver.accepted, lastSequence) {
					return false
				}
				accepted, receiver.accepted = receiver.accepted, nil
				return true
			})
		})
		return accepted
	}
	restartProxy := func(proxy *runningProxy, signal syscall.Signal, prepare func()) *runningProxy {
		require.NoError(t, proxy.command.Process.Signal(signal))
		_ = proxy.command.Wait()
		prepare()
		return user.startProxy(flags...)
	}
	sendPayment := func() { user.runCommand("wallet", "send", shop, "1") }

	sendPayment()
	proxy := user.startProxy(flags...)
	for range 3 {
		sendPayment()
	}
	user.waitUntil("the proxy has repeated the refused entry", func() bool {
		return receiver.runLocked(func() bool { return receiver.refusalCount >= 2 })
	})
	require.Equal(t, []uint64{1, 2}, takeDeliveries(2))
	proxy = restartProxy(proxy, syscall.SIGTERM, func() { receiver.runLocked(func() bool { receiver.failingSequence = 0; return true }) })
	require.Equal(t, []uint64{3, 4}, takeDeliveries(4))

	proxy = restartProxy(proxy, syscall.SIGKILL, sendPayment)
	require.Contains(t, [][]uint64{{3, 4, 5}, {4, 5}, {5}}, takeDeliveries(5))

	flags = append(flags, "--webhook-after", "1")
	restartProxy(proxy, syscall.SIGTERM, func() { require.NoError(t, os.RemoveAll(user.joinPath("state"))) })
	require.Equal(t, []uint64{2, 3, 4, 5}, takeDeliveries(5))

	start := []string{"proxy", "--listen", "127.0.0.1:0", "--webhook-url"}
	user.requireFailure("expected an https URL", append(start, "ftp://127.0.0.1/", "--webhook-secret-file", "secret")...)
	user.requireFailure("secret 1 is malformed", append(start, endpoint.URL, "--webhook-secret-file", "shop.key")...)
}
