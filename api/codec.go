//go:build !js

package api

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// ServerStream is the response of a streaming RPC.
type ServerStream[Message any] = connect.ServerStreamForClient[Message]

// maxJSONValuesPerElement leaves room for the three fields of a CreditQuery, and for one more.
const maxJSONValuesPerElement = 4

// limitedCodec counts the fields of a message before it decodes them, because an empty list element of
// two bytes takes about a hundred in memory.
type limitedCodec struct {
	name      string
	maxFields int
}

// WithProtoFieldLimit replaces the protobuf codec with one that refuses more than maxFields top-level
// fields. Each element of a list of messages or bytes counts as one.
func WithProtoFieldLimit(maxFields int) connect.Option {
	return connect.WithCodec(limitedCodec{name: "proto", maxFields: maxFields})
}

func (c limitedCodec) Name() string { return c.name }

func (c limitedCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (c limitedCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	typed, isProto := message.(proto.Message)
	switch {
	case !isProto:
		return nil, fmt.Errorf("%T is not a protobuf message", message)
	case c.name == "proto":
		return proto.MarshalOptions{}.MarshalAppend(buffer, typed)
	}
	return protojson.MarshalOptions{}.MarshalAppend(buffer, typed)
}

func (c limitedCodec) Unmarshal(data []byte, message any) error {
	typed, isProto := message.(proto.Message)
	switch {
	case !isProto:
		return fmt.Errorf("%T is not a protobuf message", message)
	case c.countFields(data) > c.maxFields:
		return fmt.Errorf("%w: the limit is %d", ErrTooManyFields, c.maxFields)
	case c.name == "proto":
		return proto.Unmarshal(data, typed)
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, typed)
}

// countFields estimates the count of a JSON message from its commas.
func (c limitedCodec) countFields(data []byte) int {
	if c.name != "proto" {
		return bytes.Count(data, []byte{','}) / maxJSONValuesPerElement
	}
	return countProtoFields(data, c.maxFields)
}
