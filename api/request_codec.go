//go:build !js

package api

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// EnvelopeBytes is the size of the prefix of a message in a streaming or gRPC request.
const EnvelopeBytes = 5

// Errors of a handler with WithRequestLimits.
var (
	ErrRequestTooLarge  = errors.New("request message is too large")
	ErrRequestMalformed = errors.New("request message is malformed")
)

// Connect responds to a codec's error in a unary call without running any interceptor, so that response could get no refusal.
// requestCodec therefore succeeds, and leaves the error's text in one of these unknown fields of the empty message.
const (
	tooLargeField  = protowire.MaxValidNumber
	malformedField = protowire.MaxValidNumber - 1
)

// WithRequestLimits makes a handler refuse a message of more than MaxRequestBytes or maxFields top-level fields. Interceptors of
// earlier options see ErrRequestTooLarge for it, and ErrRequestMalformed for a message that does not decode.
func WithRequestLimits(maxFields int) connect.HandlerOption {
	options := []connect.HandlerOption{
		connect.WithReadMaxBytes(MaxRequestBytes + EnvelopeBytes), connect.WithInterceptors(decodeErrorInterceptor{}),
	}
	for _, name := range []string{"proto", "json", "json; charset=utf-8"} {
		options = append(options, connect.WithCodec(requestCodec{limitedCodec{name: name, maxFields: maxFields}}))
	}
	return connect.WithHandlerOptions(options...)
}

type requestCodec struct{ limitedCodec }

func (c requestCodec) Unmarshal(data []byte, message any) error {
	var err error
	field := tooLargeField
	if len(data) > MaxRequestBytes {
		err = fmt.Errorf("it has %d bytes, the limit is %d", len(data), MaxRequestBytes)
	} else if err = c.limitedCodec.Unmarshal(data, message); !errors.Is(err, ErrTooManyFields) {
		field = malformedField
	}
	typed, isProto := message.(proto.Message)
	if err == nil || !isProto {
		return err
	}
	proto.Reset(typed)
	typed.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, field, protowire.BytesType), err.Error()))
	return nil
}

// findDecodeError returns the error that requestCodec has left in message.
func findDecodeError(message any) error {
	unknown := message.(proto.Message).ProtoReflect().GetUnknown()
	field, _, tagBytes := protowire.ConsumeTag(unknown)
	if field != tooLargeField && field != malformedField {
		return nil
	}
	cause, _ := protowire.ConsumeString(unknown[tagBytes:])
	kind := ErrRequestMalformed
	if field == tooLargeField {
		kind = ErrRequestTooLarge
	}
	return fmt.Errorf("%w: %.256q", kind, cause) // A client controls the text and its length.
}

type decodeErrorInterceptor struct{}

func (decodeErrorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := findDecodeError(request.Any()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (decodeErrorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, checkedStream{stream})
	}
}

func (decodeErrorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type checkedStream struct{ connect.StreamingHandlerConn }

func (s checkedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return findDecodeError(message)
}
