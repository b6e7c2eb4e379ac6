// Package httplimit shares a gateway's HTTP server between its clients. It admits a handshake, a read or a request when
// the process has an idle processor, serves the waiting sources by fair queueing, and shares the memory of the requests
// in progress between them. No source has a fixed rate: an address counts as more sources while it settles transfers.
//
// Two more things are not shared by source. The kernel's accept queue is first in, first out. And every client that waits for the same
// new receipt is credited for it.
package httplimit
