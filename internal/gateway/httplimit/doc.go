// Package httplimit shares a gateway's HTTP server between its clients. It admits a handshake, a read or a request when
// the process has an idle processor, serves the waiting sources by fair queueing, and shares the memory of the requests
// in progress between them. No source has a fixed rate: an address counts as more sources while it settles transfers.
package httplimit
