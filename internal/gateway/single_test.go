package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// postSingle sends body without a Content-Type, and returns all messages of the response.
func (c *cluster) postSingle(node *devnet.Node, path string, body []byte) (messages []*single.Message) {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, node.APIURL()+path, bytes.NewReader(body))
	require.NoError(c.t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.t, err)
	defer func() { _ = response.Body.Close() }()
	require.Equal(c.t, "*", response.Header.Get("Access-Control-Allow-Origin"))
	for {
		message, err := single.ReadMessage(response.Body)
		if errors.Is(err, io.EOF) {
			return messages
		}
		require.NoError(c.t, err)
		messages = append(messages, message)
	}
}

func TestPhonesGetTheirCreditsFromTheirOwnShardsGateway(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	source, destination := c.gateways[0], c.ListNodes(devnet.RoleGateway)[3] // The destination's other gateways stay down.
	c.startNodes(append(c.ListNodes(devnet.RoleValidator)[4:], source, destination)...)
	c.waitForAllVotes(source)
	c.waitForAllVotes(destination)
	network, err := client.NewNetwork(c.Genesis, []client.Gateway{
		{URL: source.APIURL(), Operator: "a"}, {Shard: 1, URL: destination.APIURL(), Operator: "b"},
	})
	require.NoError(t, err)
	key, address := c.Spec.DeriveAccount(0)
	_, recipient := c.Spec.DeriveAccount(1)
	results := make([]client.Result, 8)
	var phones sync.WaitGroup
	for index := range results {
		phones.Go(func() {
			phone, err := client.New(network, client.Options{
				DialGateway: func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
					if gateway.Shard != 0 { // Only a relayed credit can settle the payment.
						<-ctx.Done()
					}
					return new(net.Dialer).DialContext(ctx, "tcp", address)
				},
			})
			if assert.NoError(t, err) {
				defer phone.Close()
				account := phone.OpenAccount(client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)})
				results[index], err = account.Pay(c.ctx, client.Payment{Recipient: recipient, Amount: 5})
				assert.NoError(t, err)
			}
		})
	}
	phones.Wait()

	var request single.CreditsRequest
	for _, result := range results {
		require.Equal(t, client.StatusSettled, result.Status)
		request.Queries = append(request.Queries, single.NewCreditQuery(result.Receipt))
	}
	messages := c.postSingle(destination, single.CreditsPath, codec.Encode(&request))
	require.Len(t, messages, len(results))
	for _, message := range messages {
		proof, err := message.DecodeReceipt()
		require.NoError(t, err, "a proof holds only its own receipt")
		require.Equal(t, *results[message.Index].Credit, proof.Receipts[0])
	}
}

func TestSingleRequestsAreRefusedInTheirOwnFormat(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	gateway := c.gateways[0]
	c.startNodes(gateway)
	_, recipient := c.Spec.DeriveAccount(2)
	expired, err := c.openAccount(gateway, client.Options{}).SignPayment(c.ctx,
		client.Payment{Recipient: recipient, Amount: 5, Nonce: 1, ValidUntil: time.Unix(1, 0)})
	require.NoError(t, err)
	expiredBody := codec.Encode(&single.TransferRequest{Transaction: expired.Bytes()})
	ownShardBody := codec.Encode(&single.CreditsRequest{Queries: []single.CreditQuery{{Source: 0}}})
	for expected, request := range map[api.RefusalCode]struct {
		path string
		body []byte
	}{
		api.RefusalCode_REFUSAL_CODE_MALFORMED:   {single.TransferPath, []byte("no request")},
		api.RefusalCode_REFUSAL_CODE_EXPIRED:     {single.TransferPath, expiredBody},
		api.RefusalCode_REFUSAL_CODE_WRONG_SHARD: {single.CreditsPath, ownShardBody},
	} {
		messages := c.postSingle(gateway, request.path, request.body)
		require.Len(t, messages, 1)
		require.EqualValues(t, expected, messages[0].Refusal.CodeNumber, messages[0].Refusal.Text)
		if expected == api.RefusalCode_REFUSAL_CODE_EXPIRED {
			require.NoError(t, messages[0].Tariff.VerifyInclusion(len(c.Genesis.Shards)))
			require.Greater(t, messages[0].Tariff.Header.Header.Time, protocol.NewTimestamp(time.Unix(1, 0)))
		}
	}
}
