# SEC-20: a node died or stopped voting with the reader of its log

**Found by** an independent test of the environment at 48128eb.

**How it showed.** A closed pipe ended the process, and a full one blocked its event loop.

**Cause.** The log was written synchronously, and Go raises SIGPIPE for standard error.

**Fix.** Every command handles SIGPIPE. A node waits at most 0.1 s for a line, then queues up to 1 MiB, and then drops and counts lines.

**Not chosen.** A queue without the wait would lose the last lines before a crash.

**Cost.** A goroutine per line. A command whose reader has gone ends with an error instead of the signal.

**Tests.** `TestBlockedLogReaderCostsOneTimeoutAndTheLinesBeyondTheQueue` covers the full pipe, and only the reproducer the closed one. The reproducer fails at 48128eb and passes now.

An independent test of the fix found the same fault in the proxy's `--request-log`, which now uses the same writer (`TestBlockedRequestLogDoesNotStopTheProxy`).
