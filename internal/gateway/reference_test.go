package gateway_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

func readReference(t *testing.T) string {
	content, err := os.ReadFile("../../docs/reference/api.md")
	require.NoError(t, err)
	return string(content)
}

func TestReferenceListsEveryMethodRefusalAndRejection(t *testing.T) {
	reference := readReference(t)
	methods := api.File_nalora_v1_gateway_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		require.Contains(t, reference, fmt.Sprintf("\n### %s\n", methods.Get(index).Name()))
	}
	for code := api.RefusalCode(1); int(code) < len(api.RefusalCode_name); code++ {
		refusal, delay := api.NewRefusal(code, "message"), ""
		if refusal.GetRetryAfter() > 0 {
			delay = regexp.MustCompile("m?s").ReplaceAllString(refusal.GetRetryAfter().String(), " $0 ")
		}
		require.Contains(t, reference,
			fmt.Sprintf("| `%s` | `%s` | %s|", strings.TrimPrefix(code.String(), "REFUSAL_CODE_"), refusal.BuildError().Code(), delay))
	}
	ledger, err := os.ReadFile("../../docs/internals/ledger.md")
	require.NoError(t, err)
	staking, err := os.ReadFile("../../docs/internals/staking.md")
	require.NoError(t, err)
	for reason := protocol.ReasonNone + 1; !regexp.MustCompile(`\d`).MatchString(reason.String()); reason++ {
		require.Contains(t, reference+string(ledger)+string(staking), "| `"+reason.String()+"` |")
	}
}
