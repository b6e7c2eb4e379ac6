// Package proxyclient is generated from the proxy's OpenAPI file, to test that file.
package proxyclient

//go:generate go run github.com/oapi-codegen/oapi-codegen/v2/cmd/oapi-codegen@v2.9.0 -generate types,client -package proxyclient -o client.gen.go ../../cli/wallet/proxy/openapi.yaml
