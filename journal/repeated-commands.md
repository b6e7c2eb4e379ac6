# A repeated command must not pay twice

**Problem.** `wallet send` without `--key` timed out in a stall. The same command, run again, generated another key, and both payments executed. `validator bond` did the same.
The page was not affected: it stores each intent before it signs.

| Option | Why not |
| --- | --- |
| Derive the key from the content | Two deliberate equal payments merge, silently and for good. |
| Require `--key` | Breaks every script, and people invent keys such as `1` that later merge. |
| Refuse while an equal payment is pending | A retry loop never ends. |
| **Store the random key under a hash of the content, until a final result has been printed** | Chosen |

The rule is that each reported success is one payment, and at most one more is pending per content. Three cases follow from it.

- Equal concurrent commands hold a lock and run in turn. Sharing the key would report two successes for one payment. At a terminal the second is refused instead:
  in a stall it waited without output, and paid again once the first had settled.
- `wallet status` does not delete the record, since a user may check and then still repeat the command. `send --key` and `cancel --key` do.
- A record that is a day old may belong to a payment whose result its user has seen in a statement, and resuming it would report an old payment as the new one. After an hour, an
  executed payment therefore makes the command refuse. One that has not executed is resumed, which pays once under either reading.

A resumed key goes through the key index. Storing its point would spare that download, but the point would be false after a ceremony that reverts blocks.
