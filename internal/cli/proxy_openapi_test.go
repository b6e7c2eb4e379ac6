package cli_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/proxyclient"
)

// validatingDoer checks each request and response against the OpenAPI file.
type validatingDoer struct {
	t                *testing.T
	token            string
	router           routers.Router
	unusedOperations map[string]bool
}

func newValidatingDoer(t *testing.T, token string) *validatingDoer {
	document, err := openapi3.NewLoader().LoadFromFile("wallet/proxy/openapi.yaml")
	require.NoError(t, err)
	document.Servers = nil
	openapi3filter.RegisterBodyDecoder("application/xml", openapi3filter.FileBodyDecoder)
	for _, schema := range document.Components.Schemas { // Clients must accept new fields, but the file must list all current ones.
		schema.Value.WithoutAdditionalProperties()
	}
	doer := &validatingDoer{t: t, token: token, unusedOperations: map[string]bool{}}
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			doer.unusedOperations[operation.OperationID] = true
		}
	}
	doer.router, err = legacy.NewRouter(document)
	require.NoError(t, err)
	return doer
}

func (d *validatingDoer) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+d.token)
	route, parameters, err := d.router.FindRoute(request)
	require.NoError(d.t, err)
	delete(d.unusedOperations, route.Operation.OperationID)
	options := &openapi3filter.Options{
		AuthenticationFunc:  openapi3filter.NoopAuthenticationFunc,
		ExcludeResponseBody: route.Path == "/v1/feed" || route.Path == "/v1/requests/{link}/qr", // One never ends, and one is no text.
	}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	require.NoError(d.t, openapi3filter.ValidateRequest(request.Context(), input))
	response, err := http.DefaultClient.Do(request)
	require.NoError(d.t, err)
	output := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: response.Body, Options: options,
	}
	require.NoError(d.t, openapi3filter.ValidateResponse(request.Context(), output))
	response.Body = output.Body
	return response, nil
}

func TestGeneratedClientPaysAndReadsStatement(t *testing.T) {
	user, ctx := newTerminal(t), t.Context()
	user.startDevnet("--shards", "1", "--gateways", "1", "--fee", "1")
	payee, proxy := user.createWallet("payee.key", "0"), user.startProxy()
	doer := newValidatingDoer(t, proxy.token)
	generated, err := proxyclient.NewClientWithResponses(proxy.URL, proxyclient.WithHTTPClient(doer))
	require.NoError(t, err)
	requireStatus := func(expected int) func(interface{ StatusCode() int }, error) {
		return func(response interface{ StatusCode() int }, err error) {
			require.NoError(t, err)
			require.Equal(t, expected, response.StatusCode())
		}
	}

	key := &proxyclient.CreatePaymentParams{IdempotencyKey: "invoice 1"}
	payment := proxyclient.Payment{Recipient: payee, Amount: "25", Reference: new("invoice"), MaxFee: new("1")}
	paid, err := generated.CreatePaymentWithResponse(ctx, key, payment)
	requireStatus(200)(paid, err)
	require.Equal(t, proxyclient.Settled, paid.JSON200.Status)
	statement, err := generated.GetStatementWithResponse(ctx, &proxyclient.GetStatementParams{Balances: new(true)})
	requireStatus(200)(statement, err)
	require.Len(t, statement.JSON200.Entries, 1)
	require.Equal(t, paid.JSON200.Id, statement.JSON200.Entries[0].Id)
	require.Equal(t, "-26", statement.JSON200.Summary.BalanceChange)

	payment.Amount = "26"
	requireStatus(409)(generated.CreatePaymentWithResponse(ctx, key, payment))
	requireStatus(400)(generated.SubmitTransactionWithResponse(ctx, proxyclient.SignedTransaction{Transaction: []byte{1}}))
	requireStatus(404)(generated.GetPaymentByKeyWithResponse(ctx, "unused"))
	requireStatus(200)(generated.GetPaymentByKeyWithResponse(ctx, key.IdempotencyKey))
	requireStatus(200)(generated.GetPaymentByIDWithResponse(ctx, *paid.JSON200.Id))
	requireStatus(200)(generated.GetPaymentByNonceWithResponse(ctx, *paid.JSON200.Nonce))
	requireStatus(200)(generated.CancelKeyWithResponse(ctx, "unused"))
	requireStatus(200)(generated.CancelNonceWithResponse(ctx, 1))
	requireStatus(200)(generated.GetTariffWithResponse(ctx))
	requireStatus(200)(generated.GetBalanceWithResponse(ctx))
	requireStatus(200)(generated.GetHealthWithResponse(ctx))
	requireStatus(200)(generated.GetReadinessWithResponse(ctx))
	requireStatus(200)(generated.GetMetricsWithResponse(ctx))
	requireStatus(200)(generated.GetSpecificationWithResponse(ctx))
	key.IdempotencyKey, payment.MaxFee = "invoice 2", new("0")
	requireStatus(202)(generated.CreatePaymentWithResponse(ctx, key, payment))
	feed, err := generated.FollowFeed(ctx, &proxyclient.FollowFeedParams{After: new(int64(1)), Status: new(true)})
	require.NoError(t, err)
	require.NoError(t, feed.Body.Close())
	require.Equal(t, 200, feed.StatusCode)

	payeeProxy := user.startProxy("--wallet", "payee.key")
	useAccount := func(proxy *runningProxy) {
		doer.token, generated.ClientInterface.(*proxyclient.Client).Server = proxy.token, proxy.URL+"/"
	}
	useAccount(payeeProxy)
	request, err := generated.CreatePaymentRequestWithResponse(ctx, proxyclient.RequestTerms{Amount: "9", Reference: new("order")})
	requireStatus(200)(request, err)
	requireStatus(200)(generated.GetPaymentRequestImageWithResponse(ctx, request.JSON200.Link))
	useAccount(proxy)
	requireStatus(200)(generated.PayRequestWithResponse(ctx, request.JSON200.Link, proxyclient.RequestConsent{Amount: "9"}))
	proof, err := generated.ExportProofWithResponse(ctx, *paid.JSON200.Id)
	requireStatus(200)(proof, err)
	useAccount(payeeProxy)
	requireStatus(200)(generated.GetPaymentRequestWithResponse(ctx, request.JSON200.Link,
		&proxyclient.GetPaymentRequestParams{Wait: new(true)}))
	requireStatus(200)(generated.CreateRefundWithResponse(ctx, *paid.JSON200.Id, proxyclient.Refund{RefundId: "1", Amount: new("5")}))
	requireStatus(200)(generated.ListRefundsWithResponse(ctx, *paid.JSON200.Id))
	requireStatus(200)(generated.VerifyProofWithResponse(ctx, *proof.JSON200))
	proof.JSON200.Payment.Amount = "26"
	requireStatus(400)(generated.VerifyProofWithResponse(ctx, *proof.JSON200))
	useAccount(proxy)
	hold, err := generated.CreateAuthorizationWithResponse(ctx, &proxyclient.CreateAuthorizationParams{IdempotencyKey: "hold"},
		proxyclient.AuthorizationTerms{Type: proxyclient.Hold, CaptureKey: readPublicKey(user, "payee.key"), Amount: "9",
			Payees: &[]string{payee}})
	requireStatus(200)(hold, err)
	holdID := *hold.JSON200.AuthorizationId
	requireStatus(200)(generated.ListAuthorizationsWithResponse(ctx))
	requireStatus(200)(generated.GetBalanceWithResponse(ctx))
	requireStatus(409)(generated.ReleaseAuthorizationWithResponse(ctx, holdID))
	useAccount(payeeProxy)
	requireStatus(200)(generated.GetAuthorizationWithResponse(ctx, holdID))
	capture := proxyclient.Capture{Legs: []proxyclient.CaptureLeg{{Amount: "10"}}, Number: new(int64(1))}
	requireStatus(202)(generated.CreateCaptureWithResponse(ctx, holdID, capture))
	capture.Legs[0].Amount = "4"
	requireStatus(200)(generated.CreateCaptureWithResponse(ctx, holdID, capture))
	requireStatus(200)(generated.ReleaseAuthorizationWithResponse(ctx, holdID))
	useAccount(proxy)
	requireStatus(200)(generated.GetStatementWithResponse(ctx, &proxyclient.GetStatementParams{}))
	requireStatus(200)(generated.CheckRecipientWithResponse(ctx, payee))
	requireStatus(200)(generated.GetStatementWithResponse(ctx, &proxyclient.GetStatementParams{Format: new("camt.053")}))
	message := strings.ReplaceAll(readSampleMessage(t), `"EUR"`, `"XXX"`)
	message = strings.NewReplacer("1003.5", "1003", "1002.50", "1002", "12.50", "12").Replace(message)
	user.writeFile("accounts.csv", formatSampleAccounts(*paid.JSON200.Sender, payee, payee))
	useAccount(user.startProxy("--accounts=accounts.csv"))
	for _, expected := range []int{202, 200} {
		requireStatus(expected)(generated.PayMessageWithBodyWithResponse(ctx, &proxyclient.PayMessageParams{DryRun: new(expected == 202)},
			"application/xml", strings.NewReader(message)))
	}
	doer.token = "wrong"
	requireStatus(401)(generated.GetBalanceWithResponse(ctx))
	require.Empty(t, doer.unusedOperations)
}
