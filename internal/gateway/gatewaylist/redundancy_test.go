package gatewaylist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
)

func TestGatewaysMustOutlastTheFailureOfOne(t *testing.T) {
	for _, test := range []struct {
		host, operatorsByShard string // One letter for each gateway.
		witnessCount           int
		expected               string
	}{
		{"example.org", "abc", 2, `add an operator, or a gateway of "a"`},
		{"example.org", "abc ab", 2, `a gateway of "c"`},
		{"example.org", "abcd e", 2, "shard 1 has a result while its only gateway"},
		{"example.org", "ab", 1, "1 witnesses"},
		{"example.org", "abcd", 2, ""},
		{"example.org", "abc abc", 2, ""},
		{"example.org", "aa", 0, ""},
		{"127.0.0.1", "abc", 2, ""},
	} {
		var gateways protocol.Gateways
		for shard, operators := range strings.Fields(test.operatorsByShard) {
			for _, operator := range operators {
				url := fmt.Sprintf("https://%s:%d", test.host, 7000+len(gateways))
				gateways = append(gateways, protocol.Gateway{Shard: protocol.ShardID(shard), URL: url, Operator: string(operator)})
			}
		}
		if err := gatewaylist.CheckRedundancy(gateways, test.witnessCount); test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.ErrorContains(t, err, test.expected, test)
		}
	}
}
