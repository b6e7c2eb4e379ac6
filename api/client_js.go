package api

import "context"

// GatewayServiceClient calls the RPCs that a wallet uses, in the Connect protocol.
type GatewayServiceClient struct {
	Post            PostFunc
	MaxMessageBytes int
	MaxFields       int // Of the top level of one message.
}

// Submit calls nalora.v1.GatewayService.Submit.
func (c GatewayServiceClient) Submit(ctx context.Context, request *SubmitRequest) (*ServerStream[SubmitResponse], error) {
	return openStream[SubmitResponse](ctx, c, "Submit", request)
}

// WatchCredits calls nalora.v1.GatewayService.WatchCredits.
func (c GatewayServiceClient) WatchCredits(ctx context.Context, request *WatchCreditsRequest) (*ServerStream[WatchCreditsResponse], error) {
	return openStream[WatchCreditsResponse](ctx, c, "WatchCredits", request)
}

// GetReceipt calls nalora.v1.GatewayService.GetReceipt.
func (c GatewayServiceClient) GetReceipt(ctx context.Context, request *GetReceiptRequest) (*GetReceiptResponse, error) {
	return callUnary[GetReceiptResponse](ctx, c, "GetReceipt", request)
}

// GetNonceReceipt calls nalora.v1.GatewayService.GetNonceReceipt.
func (c GatewayServiceClient) GetNonceReceipt(ctx context.Context, request *GetNonceReceiptRequest) (*GetNonceReceiptResponse, error) {
	return callUnary[GetNonceReceiptResponse](ctx, c, "GetNonceReceipt", request)
}

// GetKeyReceipt calls nalora.v1.GatewayService.GetKeyReceipt.
func (c GatewayServiceClient) GetKeyReceipt(ctx context.Context, request *GetKeyReceiptRequest) (*GetKeyReceiptResponse, error) {
	return callUnary[GetKeyReceiptResponse](ctx, c, "GetKeyReceipt", request)
}

// ListPaymentKeys calls nalora.v1.GatewayService.ListPaymentKeys.
func (c GatewayServiceClient) ListPaymentKeys(ctx context.Context, request *ListPaymentKeysRequest) (*ListPaymentKeysResponse, error) {
	return callUnary[ListPaymentKeysResponse](ctx, c, "ListPaymentKeys", request)
}

// GetAccount calls nalora.v1.GatewayService.GetAccount.
func (c GatewayServiceClient) GetAccount(ctx context.Context, request *GetAccountRequest) (*GetAccountResponse, error) {
	return callUnary[GetAccountResponse](ctx, c, "GetAccount", request)
}

// FindAccounts calls nalora.v1.GatewayService.FindAccounts.
func (c GatewayServiceClient) FindAccounts(ctx context.Context, request *FindAccountsRequest) (*FindAccountsResponse, error) {
	return callUnary[FindAccountsResponse](ctx, c, "FindAccounts", request)
}

// StreamEntries calls nalora.v1.GatewayService.StreamEntries.
func (c GatewayServiceClient) StreamEntries(
	ctx context.Context, request *StreamEntriesRequest,
) (*ServerStream[StreamEntriesResponse], error) {
	return openStream[StreamEntriesResponse](ctx, c, "StreamEntries", request)
}

// GetPeerCommittee calls nalora.v1.GatewayService.GetPeerCommittee.
func (c GatewayServiceClient) GetPeerCommittee(ctx context.Context, request *GetPeerCommitteeRequest) (*GetPeerCommitteeResponse, error) {
	return callUnary[GetPeerCommitteeResponse](ctx, c, "GetPeerCommittee", request)
}

// GetTariff calls nalora.v1.GatewayService.GetTariff.
func (c GatewayServiceClient) GetTariff(ctx context.Context, request *GetTariffRequest) (*GetTariffResponse, error) {
	return callUnary[GetTariffResponse](ctx, c, "GetTariff", request)
}

// GetStatus calls nalora.v1.GatewayService.GetStatus.
func (c GatewayServiceClient) GetStatus(ctx context.Context, request *GetStatusRequest) (*GetStatusResponse, error) {
	return callUnary[GetStatusResponse](ctx, c, "GetStatus", request)
}
