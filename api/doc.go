// Package api holds the Connect API of a gateway: code generated from nalora/v1/gateway.proto, the
// limits of a request, and the conversion between refusals and errors.
//
// For GOOS=js it holds only the messages and a client, because the protobuf runtime, Connect and net/http
// would more than double the download of a wallet.
package api

//go:generate ./generate.sh
