// Package httplimit protects a gateway's HTTP server from its clients. It limits each client's request
// rate, bounds the memory of all requests in progress and shares it between clients, and ends
// responses that a client does not read.
package httplimit
