# The wallet page stores an intent, not a signed payment

## Problem

The page's tests ran on loopback, where signing takes a few milliseconds. With 400 ms of latency and a fee, an independent check found these faults.

| Fault | Cause |
| --- | --- |
| The previous "Payment settled" stayed under a new payment, and closing the tab just after Send left no trace | The page read the balance and the fee before it signed, and stored and showed nothing until then. |
| An open tab did not show a closed tab's payment, so the user paid again | A payment belonged to the tab that held its Web Lock, and only a loading page adopted free locks. |
| Results of resumed payments overwrote each other | There was one line for results, and a finished payment was deleted. |
| An expired or rejected payment took the fee without saying so | Results had no fee, and an expired payment was cancelled automatically. |
| A long reference was cut and paid | The input's `maxlength` truncates a paste. |
| A wrong clock locked the wallet | Read tokens, the payment's expiry and the decision to cancel all used the local clock. The form was disabled while a payment was pending. |

## Decision

Send stores an immutable intent: key, recipient, amount, reference, fee limit and deadline. It decides from the balance and the fee that are already on the
screen, so it makes no request. Every tab then calls `pay` with every pending intent, and renders the store. The ledger executes a key once, so the locks,
the adoption and the "signed" state are deleted. The options below were compared on paper, not built.

| Option | Why not |
| --- | --- |
| Keep one owner per payment, and poll for free locks | A frozen background tab keeps its lock and makes no progress. |
| Store the intent, and later replace it with the signed payment | A tab that reads the unsigned state after another tab has paid would report "not sent". |
| Only `localStorage` | Browsers write it to disk later, so a crash after sending could lose the intent of a payment that executed. |
| Only IndexedDB | Its write is asynchronous, so a tab that closes at once can abort it. |
| Cancel an expired payment, and name the fee | A payment often expires because the fee rose. The cancellation would then cost a fee that the payer never saw. |
| Refuse a payment that equals a pending one | Two equal payments are legitimate. The form names the pending ones above Send instead. |

So an intent is queued in `localStorage` and committed to IndexedDB before it is paid. Payments that earlier pages stored enter through the same queue.

An expiry is free. All signings of an intent share one deadline. Once a verified block is later than that and the verified key history lacks the key, none
can execute, and nobody signs that random key again. Only a signed payment from an earlier page is still cancelled, and its row names the fee.

The cost of having no owner is that each open tab submits the payment, and a tab that did not generate the key downloads the account's key history first.

## The clock

`CheckClock` needs all gateways to agree, and kept an idle gateway's sample for ever. A sample from before the clock was changed therefore hid the warning.
A test had shown this, and was changed to use a fresh wallet instead; it is restored. A sample is now dropped when the wall clock and the monotonic clock
have moved apart by 3 s since it was taken, or when it is over 8 hours older than the newest, in which a drift of 100 ppm reaches 3 s. Correcting
old samples by the step would be wrong: the monotonic clock also stops while a phone is suspended.

A warning alone leaves the wallet unusable, because gateways refuse a token from a clock that is 20 minutes slow or a day fast. The gateways' time is
untrusted: a future date would obtain tokens for the future. The first version therefore believed any earlier date, which seemed harmless, but its test showed that false
dates then invalidate the tokens of a correct clock. A token now counts from the median of the local time, the gateways' time and a verified block time. The page's deadline uses no wall clock: it is the newest block time plus monotonic time.

A fast clock still marks each balance as stale. Trusting the gateways' date there would let them pass off an old balance.

A fast clock also makes every epoch look overdue, so witnesses must confirm that it is open. The clock tests first ran with epochs of 2 s. With 400 ms of latency on two
overloaded cores, 3 of 7 runs got no balance within 30 s, because each epoch ended before its confirmation. Accepting such a header would drop the defence against retired
committees, so the rule stays, and those tests use epochs of 20 s. The other cases keep 2 s.
