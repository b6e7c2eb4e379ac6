# Over HTTP/1.0, an aborted statement ended like a complete response

**Found by** an independent test of the proxy.

**Cause.** HTTP/1.0, which nginx uses by default, ends a body without a length by closing the connection. That is also how the proxy aborts one.

**Fix.** For such a request the proxy writes the statement to a temporary file, and sends it with its length, or else an error. A TCP reset would keep the streaming, but not pass every intermediary.

**Cost.** Over HTTP/1.0 the response starts only when the statement is complete.

**Test.** `TestStatementOverHTTP10IsCompleteOrAnError` in `client`.
