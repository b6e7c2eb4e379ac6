package proxy

import (
	"maps"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"
)

func TestSpecificationListsEveryRoute(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData(specification)
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	patterns := []string{"/"}
	for path, item := range document.Paths.Map() {
		for method := range item.Operations() {
			patterns = append(patterns, method+" "+path)
		}
	}
	require.ElementsMatch(t, slices.AppendSeq([]string{"GET /healthz"}, maps.Keys(new(server).buildEndpoints())), patterns)
}
