package api

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrTooManyFields means that a message was refused before it was decoded.
var ErrTooManyFields = errors.New("message has too many fields")

// countProtoFields counts top-level fields up to maxFields+1. It stops at a malformed field, as decoding does.
func countProtoFields(data []byte, maxFields int) (fieldCount int) {
	for ; len(data) > 0 && fieldCount <= maxFields; fieldCount++ {
		_, _, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		data = data[length:]
	}
	return fieldCount
}
