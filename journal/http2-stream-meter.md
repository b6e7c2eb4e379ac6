# Charging HTTP/2 streams before they get a goroutine

**Problem.** One client with a stream window of 0 ran a gateway of fc9d777 out of 1 GiB in 30 to 84 s. net/http starts a goroutine for each of a connection's 4,096 streams. It responds to invalid
ones with a handler of its own, and a valid one that the limiter refused waited in its last flush. Neither was in any budget. We had concluded that net/http has no hook for that, which was wrong:
`Server.TLSNextProto` hands over the plaintext after net/http's own handshake, and x/net's `ServeConn` accepts any connection.

| Option | Result |
| --- | --- |
| 100 streams per connection | 103 goroutines for each connection, of which there are 16,384. Reverse proxies need more streams. |
| Count in `NewWriteScheduler` | It sees exactly the open streams, but can only close the connection, and sees no body bytes. |
| Count frames, and charge every open stream | The pool would have to hold all budgets, so its largest source could be an honest proxy with 12,500 feeds. |
| **Count frames, and charge the streams that no budget holds** | An honest connection's charge lasts milliseconds, so a pool of 64 MiB suffices, and the oldest charge is the flood's. |

A connection over its share is not read, instead of being closed at once, because an honest burst can arrive faster than its goroutines start. The same frames show the body bytes that no handler has read:
those received, less the connection's window updates. They had been bounded only by 4 MiB per connection.

Two connections of one honest client closed each other at first, when their bursts filled the pool for over 100 ms: `TestClaimedStreamsCanExceedThePool` failed in 9 of 480 runs on starved cores, because Go's client
sometimes opens a second connection. A connection now waits its 2 s before it revokes a lease of its own source. Restarting a lease's idle time at each claim was rejected, since a flood could do that too.

`ServeConn` is deprecated without a replacement. From Go 1.27 on x/net implements it on net/http, and `TestBlockedStreamsDoNotExhaustAServer` will show whether the hook still works.

## Slow readers

The proxy disconnected a client that read 50 or 200 entries/s. Linux wakes a blocked writer only when a third of its send buffer of up to 4 MiB is free, which took longer than the write timeout of 10 s.
`TCP_NOTSENT_LOWAT` of 32 KiB wakes it early, and the timeout now applies to each 32 KiB instead of a whole page. The reader's own kernel can still hide its progress for a sixteenth of its receive buffer,
so the proxy, whose clients are authenticated, waits 60 s.
