package api

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/nalora/nalora/internal/sdk/jsbridge"
)

const (
	servicePath = "/nalora.v1.GatewayService/"
	statusOK    = 200
	// envelopeHeaderBytes precede each message of a stream: one byte of flags, and the length.
	envelopeHeaderBytes = 5
	endStreamFlag       = 2
)

// PostFunc sends one POST request to a gateway. Unless it fails, the caller closes responseBody.
type PostFunc = func(ctx context.Context, path, contentType string, body []byte) (statusCode int, responseBody io.ReadCloser, err error)

type (
	marshaler   interface{ MarshalVT() ([]byte, error) }
	unmarshaler interface{ UnmarshalVT([]byte) error }
)

// wireError is the JSON error of a Connect response.
type wireError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Details []struct {
		Type  string `json:"type"`
		Value string `json:"value"`
	} `json:"details"`
}

func (e *wireError) Error() string { return e.Code + ": " + e.Message }

// IsWireError reports whether err is the error response of a server.
func IsWireError(err error) bool {
	_, isWireError := errors.AsType[*wireError](err)
	return isWireError
}

// FindRefusal returns the refusal that err carries, or nil.
func FindRefusal(err error) *Refusal {
	if failure, isWireError := errors.AsType[*wireError](err); isWireError {
		for _, detail := range failure.Details {
			data, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(detail.Value, "="))
			if refusal := new(Refusal); detail.Type == "nalora.v1.Refusal" && err == nil && refusal.UnmarshalVT(data) == nil {
				return refusal
			}
		}
	}
	return nil
}

// postRequest returns the body of a response with status 200, or else the response's error.
func (c GatewayServiceClient) postRequest(ctx context.Context, method, contentType string, body []byte) (io.ReadCloser, error) {
	statusCode, responseBody, err := c.Post(ctx, servicePath+method, contentType, body)
	if err != nil || statusCode == statusOK {
		return responseBody, err
	}
	defer responseBody.Close()
	failure := &wireError{}
	if data, err := c.readMessage(responseBody); err != nil || jsbridge.DecodeJSON(string(data), failure) != nil || failure.Code == "" {
		return nil, fmt.Errorf("%s: HTTP status %d", method, statusCode)
	}
	return nil, failure
}

// readMessage reads source to its end.
func (c GatewayServiceClient) readMessage(source io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(source, int64(c.MaxMessageBytes)+1))
	if len(data) > c.MaxMessageBytes {
		return nil, fmt.Errorf("a message exceeds the limit of %d bytes", c.MaxMessageBytes)
	}
	return data, err
}

// decodeMessage requires that *Message is a generated message.
func decodeMessage[Message any](data []byte, maxFields int) (*Message, error) {
	if countProtoFields(data, maxFields) > maxFields {
		return nil, fmt.Errorf("%w: the limit is %d", ErrTooManyFields, maxFields)
	}
	message := new(Message)
	return message, any(message).(unmarshaler).UnmarshalVT(data)
}

func callUnary[Response any](ctx context.Context, c GatewayServiceClient, method string, request marshaler) (*Response, error) {
	data, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	body, err := c.postRequest(ctx, method, "application/proto", data)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if data, err = c.readMessage(body); err != nil {
		return nil, err
	}
	return decodeMessage[Response](data, c.MaxFields)
}

// ServerStream is the response of a streaming RPC. It has the methods of Connect's ServerStreamForClient.
type ServerStream[Message any] struct {
	envelopeReader
	message *Message
}

func openStream[Message any](
	ctx context.Context, c GatewayServiceClient, method string, request marshaler,
) (*ServerStream[Message], error) {
	data, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...)
	body, err := c.postRequest(ctx, method, "application/connect+proto", envelope)
	if err != nil {
		return nil, err
	}
	return &ServerStream[Message]{envelopeReader: envelopeReader{client: c, body: body}}, nil
}

// Receive reads the next message. After it returns false, Err tells whether the stream failed.
func (s *ServerStream[Message]) Receive() bool {
	var data []byte
	if s.err == nil {
		data, s.err = s.readEnvelope()
	}
	if s.err == nil {
		s.message, s.err = decodeMessage[Message](data, s.client.MaxFields)
	}
	return s.err == nil
}

// Msg returns the message that Receive read.
func (s *ServerStream[Message]) Msg() *Message { return s.message }

var errEndOfStream = errors.New("end of stream")

type envelopeReader struct {
	client GatewayServiceClient
	body   io.ReadCloser
	err    error
}

// readEnvelope returns the next message, or the error of the stream's last envelope, which is errEndOfStream after a success.
func (r *envelopeReader) readEnvelope() ([]byte, error) {
	var header [envelopeHeaderBytes]byte
	if _, err := io.ReadFull(r.body, header[:]); err != nil {
		return nil, fmt.Errorf("the stream broke off: %w", err)
	}
	length := int64(binary.BigEndian.Uint32(header[1:]))
	data, err := r.client.readMessage(io.LimitReader(r.body, length))
	switch {
	case err != nil:
		return nil, err
	case int64(len(data)) < length:
		return nil, fmt.Errorf("the stream broke off: %w", io.ErrUnexpectedEOF)
	case header[0] == 0:
		return data, nil
	}
	var end struct {
		Error *wireError `json:"error"`
	}
	if header[0] != endStreamFlag || jsbridge.DecodeJSON(string(data), &end) != nil {
		return nil, fmt.Errorf("the stream has an invalid envelope with flags %#x", header[0])
	} else if end.Error != nil {
		return nil, end.Error
	}
	return nil, errEndOfStream
}

// Err returns the error that ended the stream, or nil.
func (r *envelopeReader) Err() error {
	if errors.Is(r.err, errEndOfStream) {
		return nil
	}
	return r.err
}

// Close releases the connection.
func (r *envelopeReader) Close() error { return r.body.Close() }
