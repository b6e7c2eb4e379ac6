// Package client is the SDK for firms and wallets. It sends transactions through untrusted gateways and
// returns only results that it has verified with package lightclient.
//
// Account is the convenient interface: it signs, pays under payment keys, and reads. Client.Submit is the
// path for volume: it takes signed transactions, batches them, and retries the same bytes across
// gateways, which can never pay twice. docs/integrate/sdk.md is the guide.
package client
