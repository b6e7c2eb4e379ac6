package proxy

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/wallet/webhook"
	"github.com/nalora/nalora/internal/sdk/jsonview"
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

// Most responses omit the optional fields, so validating them does not find one that the file lacks.
func TestSpecificationListsEveryField(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData(specification)
	require.NoError(t, err)
	for name, view := range map[string]any{
		"Result": jsonview.RefundResult{}, "Tariff": jsonview.Tariff{}, "Balance": jsonview.Balance{},
		"Entry": jsonview.Entry{}, "Summary": jsonview.Statement{}, "PaymentRequest": jsonview.PaymentRequest{},
		"RefundHistory": jsonview.RefundHistory{}, "Proof": jsonview.Proof{}, "WebhookEvent": webhook.Event{},
	} {
		requireProperties(t, document.Components.Schemas[name].Value, reflect.TypeOf(view))
	}
}

func requireProperties(t *testing.T, schema *openapi3.Schema, structType reflect.Type) {
	if structType.Kind() == reflect.Pointer {
		structType = structType.Elem()
	}
	for _, field := range reflect.VisibleFields(structType) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			require.Contains(t, schema.Properties, name, "field of %s", structType)
			if property := schema.Properties[name].Value; property.Type.Is("object") {
				requireProperties(t, property, field.Type)
			}
		}
	}
}
