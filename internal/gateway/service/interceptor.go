package service

import (
	"context"

	"connectrpc.com/connect"
)

// refusalInterceptor applies ConvertError to every method, and counts the requests.
type refusalInterceptor struct {
	service *Service
}

func (i refusalInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		i.service.metrics.countRequest(request.Spec().Procedure)
		response, err := next(ctx, request)
		return response, i.service.errors.ConvertError(ctx, err)
	}
}

func (i refusalInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		i.service.metrics.countRequest(stream.Spec().Procedure)
		return i.service.errors.ConvertError(ctx, next(ctx, stream))
	}
}

func (refusalInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
