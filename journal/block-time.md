# Block time that has run ahead

## Problem

Three of four validators ran a day ahead for 5 s and certified a block with that time. Afterwards every proposal was more than 1 s ahead of every clock, so nobody voted for a day.

## Options

| Option | Verdict |
| --- | --- |
| Let block time go back | Rejected. An expiry is final only while it does not. |
| Limit the advance per block, or per elapsed monotonic time | Rejected on paper. After a restart, a wrong clock and a real outage of a day look the same. A limit low enough to help would leave block time behind for many minutes after a real outage, while expired transactions execute and wallets refuse stale balances. |
| Judge validity by a second, non-monotonic time in the header | Rejected. It changes the header, which old wallets verify, and an expiry would no longer be final. |
| Always accept the parent's time plus 1 µs | Chosen. One condition, and a faulty leader gains 1 µs per block. |

Certifying is not settling: a transfer that is valid for 10 minutes from the payer's clock is expired at once. The SDK now takes its default expiry from the later of its clock and a verified block time. That
comes from the tariff proof, which it reads anyway, and it reads it again after an expiry that its own clock does not explain. This also serves a payer whose clock is slow.

## Result

With real processes and a day's offset, the shard certified 12 blocks in 12 s, against none before, and `wallet send` settled.

## What remains

While block time waits, it measures nothing. Signings do not expire, the epoch does not end, and a wallet cannot tell the age of a balance. We considered marking every future header as stale, but a payer needs a current account in order to
look up its keys, so nothing would settle. Wallets of version 1 cannot pay during that time. The condition `block_time_ahead` marks that time.
