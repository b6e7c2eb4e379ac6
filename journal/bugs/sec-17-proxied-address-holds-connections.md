# SEC-17: Behind a reverse proxy, one address could hold all connections

**Found by** an independent test of the gateway at 48128eb.

**Cause.** nginx opens one connection for each request, and all were charged to its own address. The pool then had one source, revoked nothing, and rejected a new connection before its
`X-Forwarded-For` was read.

**Fix.** An HTTP/1 connection of a proxy is charged to the forwarded address from its request on. The proxy's own share is then small, so its next connection revokes one of the largest client.

**Cost.** On a full gateway, a further request of the largest client replaces that client's newest connection. Without a proxy it would be rejected.

**Test.** `TestAddressesBehindAProxyShareItsConnections` replaces the expected failure.
The reproducer fails at 48128eb and passes now.
