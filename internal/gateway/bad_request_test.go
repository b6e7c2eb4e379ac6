package gateway_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol/codec"
)

// startGatewayWithPayer starts the first gateway of a new cluster.
func startGatewayWithPayer(t *testing.T, configure func(*cluster)) (*cluster, *client.Account) {
	c := newCluster(t, configure)
	c.startNodes(c.gateways[0])
	return c, c.openAccount(c.gateways[0], client.Options{})
}

// postAndCloseWrite writes the whole request and closes its direction before it reads. It returns the response's body.
func postAndCloseWrite(t *testing.T, url, contentType string, body []byte) []byte {
	request, err := http.NewRequest(http.MethodPost, url, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, errors.Join(request.Write(connection), connection.(*net.TCPConn).CloseWrite()))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	responseBody, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	return responseBody
}

func TestHalfClosedRequestGetsItsReceipt(t *testing.T) {
	c, payer := startGatewayWithPayer(t, func(*cluster) {})
	transfer, err := payer.SignPayment(c.ctx, client.Payment{Recipient: c.settlePayment(payer).Receipt.Counterparty, Amount: 1})
	require.NoError(t, err)
	body := codec.Encode(&single.TransferRequest{Transaction: transfer.Bytes()})
	for { // A busy machine can exceed the timeout.
		require.NoError(t, c.ctx.Err())
		message, err := single.ReadMessage(bytes.NewReader(postAndCloseWrite(t, c.gateways[0].APIURL()+single.TransferPath, "", body)))
		require.NoError(t, err)
		if message.Refusal == nil {
			proof, err := message.DecodeReceipt()
			require.NoError(t, err)
			require.Equal(t, transfer.ID, proof.Receipts[0].TransactionID)
			return
		}
		require.Contains(t, []api.RefusalCode{api.RefusalCode_REFUSAL_CODE_PENDING, api.RefusalCode_REFUSAL_CODE_OVERLOADED},
			api.RefusalCode(message.Refusal.CodeNumber))
	}
}

func TestBadRequestsGetTheirRefusals(t *testing.T) {
	c, payer := startGatewayWithPayer(t, func(*cluster) {})
	c.settlePayment(payer)
	post := func(path, contentType, body string) []byte {
		response, err := http.Post(c.gateways[0].APIURL()+path, contentType, strings.NewReader(body))
		require.NoError(t, err)
		responseBody, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return responseBody
	}
	const submitOne = api.GatewayServiceSubmitOneProcedure
	for _, test := range []struct{ path, contentType, body, expectedCode string }{
		{submitOne, "application/proto", strings.Repeat("\x00", api.MaxRequestBytes+1), "TOO_LARGE"},
		{submitOne, "application/proto", strings.Repeat("\x0a\x00", 1<<16), "TOO_LARGE"},
		{submitOne, "application/proto", "\xff", "MALFORMED"},
		{submitOne, "application/json", `{"transaction": "%"}`, "MALFORMED"},
		{api.GatewayServiceGetAccountProcedure, "application/json", `{"token": "%"}`, "MALFORMED"},
		{api.GatewayServiceSubmitProcedure, "application/connect+proto", "\x00\x00\x00\x00\x01\xff", "MALFORMED"},
	} {
		require.Contains(t, string(post(test.path, test.contentType, test.body)), "REFUSAL_CODE_"+test.expectedCode, "%.20q", test.body)
	}
	empty := codec.Encode(&single.CreditsRequest{})
	tooManyQueries := binary.AppendUvarint(empty[:len(empty)-1], single.MaxQueries+1)
	message, err := single.ReadMessage(bytes.NewReader(post(single.CreditsPath, "", string(tooManyQueries))))
	require.NoError(t, err)
	require.EqualValues(t, api.RefusalCode_REFUSAL_CODE_TOO_LARGE, message.Refusal.CodeNumber)
}
