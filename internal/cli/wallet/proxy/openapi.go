package proxy

import (
	_ "embed" // For specification.
	"net/http"
)

//go:embed openapi.yaml
var specification []byte

func handleSpecification(writer http.ResponseWriter, _ *http.Request) error {
	writer.Header().Set("Content-Type", "application/yaml")
	_, _ = writer.Write(specification) // Fails only if the caller has disconnected.
	return nil
}
