// Package api holds the Connect API of a gateway: code generated from nalora/v1/gateway.proto, the
// limits of a request, and the conversion between refusals and errors.
package api

//go:generate buf generate
