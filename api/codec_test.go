package api

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nalora/nalora/lightclient"
)

func buildFullSubmitRequest() *SubmitRequest {
	return &SubmitRequest{Transactions: slices.Repeat([][]byte{make([]byte, 200)}, MaxRequestElements)}
}

func TestLargestMessagesAreWithinTheFieldLimits(t *testing.T) {
	credit := &CreditQuery{SourceShard: math.MaxUint16, OutboxIndex: math.MaxUint64, TransactionId: make([]byte, 32)}
	refusal := &Refusal{Code: RefusalCode_REFUSAL_CODE_EXPIRED, Message: "a, b, c", RetryAfterMs: 1, Indexes: []uint32{1}}
	for name, test := range map[string]struct {
		message   proto.Message
		maxFields int
	}{
		"transactions": {buildFullSubmitRequest(), MaxRequestElements},
		"credits":      {&WatchCreditsRequest{Credits: slices.Repeat([]*CreditQuery{credit}, MaxRequestElements)}, MaxRequestElements},
		"commas":       {&GetReceiptRequest{TransactionId: strings.Repeat(",", MaxRequestElements)}, MaxRequestElements},
		"refusals":     {&SubmitResponse{Refusals: slices.Repeat([]*Refusal{refusal}, MaxRequestElements)}, lightclient.MaxPageEntries},
		"page": {
			&StreamEntriesResponse{Receipts: slices.Repeat([][]byte{{1}}, lightclient.MaxPageEntries-1), ReceiptProof: []byte{1}},
			lightclient.MaxPageEntries,
		},
	} {
		for _, codecName := range []string{"proto", "json"} {
			codec, decoded := limitedCodec{name: codecName, maxFields: test.maxFields}, test.message.ProtoReflect().New().Interface()
			data, err := codec.Marshal(test.message)
			require.NoError(t, err)
			require.NoError(t, codec.Unmarshal(data, decoded), "%s as %s", name, codecName)
			require.True(t, proto.Equal(test.message, decoded), "%s as %s", name, codecName)
		}
	}
}

func BenchmarkUnmarshalFullSubmitRequest(b *testing.B) {
	codec := limitedCodec{name: "proto", maxFields: MaxRequestElements}
	data, err := codec.Marshal(buildFullSubmitRequest())
	require.NoError(b, err)
	for _, isLimited := range []bool{false, true} {
		b.Run(fmt.Sprintf("isLimited=%t", isLimited), func(b *testing.B) {
			for b.Loop() {
				if isLimited {
					err = codec.Unmarshal(data, &SubmitRequest{})
				} else {
					err = proto.Unmarshal(data, &SubmitRequest{})
				}
			}
			require.NoError(b, err)
		})
	}
}
