//go:build external

package gateway_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol/codec"
)

// startGatewayWithPayer starts the first gateway of a new cluster.
func startGatewayWithPayer(t *testing.T, configure func(*cluster)) (*cluster, *client.Account) {
	c := newCluster(t, configure)
	c.startNodes(c.gateways[0])
	return c, c.openAccount(c.gateways[0], client.Options{})
}

func TestKnownIssueAbsentArchiveCopyStopsPayments(t *testing.T) {
	copies := []config.ArchiveCopy{{Directory: t.TempDir()}, {Directory: t.TempDir()}}
	c, payer := startGatewayWithPayer(t, func(c *cluster) {
		for _, member := range c.Nodes {
			member.Config.Archive.Copies, member.Config.DiskBudgetMiB, member.Config.Testing.ArchiveSegmentMillis = copies, 8, 200
		}
	})
	require.NoError(t, os.Rename(copies[1].Directory, copies[1].Directory+".unmounted"))
	c.payUntilStopped(payer)
	assert.Never(knownissue.ExpectFailure(t), func() bool {
		status, err := connectAPI(c.gateways[0]).GetStatus(c.ctx, &api.GetStatusRequest{})
		return err == nil && hasConditions(health.CodeDiskBudgetReached)(status)
	}, 50*time.Second, 100*time.Millisecond, "a gateway with this condition refuses transfers")
}

func TestKnownIssueHalfClosedRequestGetsNoResult(t *testing.T) {
	c, payer := startGatewayWithPayer(t, func(*cluster) {})
	transfer, err := payer.SignPayment(c.ctx, client.Payment{Recipient: c.settlePayment(payer).Receipt.Counterparty, Amount: 1})
	require.NoError(t, err)
	body := codec.Encode(&single.TransferRequest{Transaction: transfer.Bytes()})
	request, err := http.NewRequest(http.MethodPost, c.gateways[0].APIURL()+single.TransferPath, bytes.NewReader(body))
	require.NoError(t, err)
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, errors.Join(request.Write(connection), connection.(*net.TCPConn).CloseWrite()))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = single.ReadMessage(response.Body)
	assert.NoError(knownissue.ExpectFailure(t), err, "status %d", response.StatusCode)
}

func TestKnownIssueBadRequestsLackRefusals(t *testing.T) {
	c, _ := startGatewayWithPayer(t, func(*cluster) {})
	for _, test := range []struct{ contentType, body, expectedCode string }{
		{"application/proto", strings.Repeat("\x00", api.MaxRequestBytes+1), "TOO_LARGE"},
		{"application/json", `{"transaction": "%"}`, "MALFORMED"},
	} {
		url := c.gateways[0].APIURL() + api.GatewayServiceSubmitOneProcedure
		response, err := http.Post(url, test.contentType, strings.NewReader(test.body))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		assert.Contains(knownissue.ExpectFailure(t), string(body), "REFUSAL_CODE_"+test.expectedCode)
	}
}
