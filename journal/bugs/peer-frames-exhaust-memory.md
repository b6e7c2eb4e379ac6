# Under a third of the members killed a validator with frames of 32 MiB

**Found by** an independent test of the limits on real processes. 48128eb has it too.

**How it showed.** Two of seven members each opened their eight permitted connections, and sent frames of 32 MiB, or only their headers. A validator with a limit of 1 GiB exited within a second.

**Cause.** Each connection allocated the declared length, and nothing bounded the sum. A batch's buffer was also rounded up, to 64 MiB.

**Fix.** Payloads above 2 MiB share 192 MiB from their header until they are queued. Beyond that, the peer that holds the most loses a connection. Large buffers are not rounded up.

| Rejected | Why |
| --- | --- |
| Wait for room | A faulty peer that never finishes its frames would stop all large ones. A read timeout would have to outlast the slowest honest link. |
| One large frame per peer and class | Eight faulty members would still hold 512 MiB. |
| Allocate as the bytes arrive | A peer can send all but the last byte. |

| The finder's script, one run of 12 s each | Peak of the target | Longest honest payment |
| --- | --- | --- |
| 2 of 7 send whole frames to a validator | 482 MiB; without the fix it exited | 0.28 s |
| The same, to a gateway | 644 MiB | 0.55 s |
| 8 of 25 send whole frames | 483 MiB | 0.65 s |
| Only headers: 2 of 7 and 8 of 25 on new connections, and 4 of 13 once | At most 196 MiB | At most 0.47 s |

**Cost.** Honest peers that send over 192 MiB in large frames at one moment lose a connection and its queued messages. Beside eight faulty peers that can happen to a peer that sends over 21 MiB at once.

**Left.** Read, and not run: the event loop's queues still take one message of any size per peer and topic, which adds up while the loop is blocked. The budget does not follow a memory limit below 1 GiB.

**Test.** `TestUnfinishedLargeFramesAreBoundedAndDelayNoSmallerOne`.
