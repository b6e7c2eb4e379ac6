// Package httplimit shares a gateway's HTTP server between its clients. It charges each source for the connections,
// bytes and requests that it has sent, serves the sources in turn while CPU time is scarce, and shares the memory of
// the requests in progress between them.
package httplimit
