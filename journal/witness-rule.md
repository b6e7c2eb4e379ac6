# Witnesses prove what they know

## Problem

The promise is that one honest witness protects a wallet from a retired committee's fork. A review broke it with a fork that has one
epoch more than the true chain. The honest witnesses had no closing hash for that epoch, counted as failed, and were replaced by liars.

The rule had one idea of dissent, "another hash for the same epoch". Listing every way in which an honest gateway can be heard and
then ignored gave seven more:

| The honest gateway | Why it was ignored |
| --- | --- |
| Lags behind the true chain | It has no hash either. |
| Is in the epoch that the fork closes | It held the request for 2 s, for clients that prefetch. The hedge asked a liar after 0.5 s. |
| Is merely further away | One liar fails at once, which adds a hedge, and confirms on its retry. Two confirmations then take one round trip. |
| Serves another shard | It has no chain of this shard, so its dissent was never examined. |
| Once failed to deliver a proof, or delivered one | Its later dissent was examined in the background, after the fork was accepted. |
| Was the source, and liars withheld their confirmations | Its verified chain was dropped, and the next source drew new witnesses. |
| Answered for a source that then failed, or for a true first page | The next inquiry drew new witnesses. A source could repeat that until it liked the draw. |

Also, any 404 counted as "the epoch is open", a reverse proxy's too.

## Options

| Option | Verdict |
| --- | --- |
| An honest-looking "no" vetoes | One liar blocks every wallet. |
| Find the last common epoch by bisection, then compare hashes | A hop chain has no closing header for most epochs, so the source must cooperate, and a liar need not. It also costs log *n* round trips. |
| Witnesses always send their chain | No second request to stall. But each wake-up moves three chains of 44 KB, and a large answer is easier to outrun than 32 bytes. |
| Gateways keep every shard's chain, so that all witnesses can prove alike | The cleanest rule, but new storage and a new download for every gateway. |
| **Witnesses prove their own end, and the source must link to it** | Chosen. |

The chosen rule moves the burden to the source. A witness can only add a *verified* page, which a liar without keys can only make true. An
honest source can always link two true pages. A fork cannot be linked with a true document after its start. Nothing is added to a
wake-up in which both witnesses agree: the virtual-time test still counts two round trips and one chain.

The claim about links was at first false for hops: see finding 1 of [the payment check](payment-check.md).

A gateway of another shard proves the document that its shard's state records, through its own shard's chain. That needed no new request.
The price is that leaked keys of *that* shard can make a wallet refuse this one until it restarts, if such a gateway is asked at all.

The hold moved from the closing hash to the chain request, which already had one: a client that is on time asks its witnesses for the
one-step chain and hashes its header.

## Cost

`lie-small.toml` with 100 wallets and 100 transfers/s, cleartext, one of three gateways lying in every mode by turns. The released build
and this one ran at the same time, three times, on a shared machine with a load average of 67 to 83.

| Build | Wallets' p50, ms | Wallets' p99, ms |
| --- | --- | --- |
| Before | 451, 559, 485 | 2,257, 1,969, 2,343 |
| After | 433, 548, 419 | 3,112, 3,220, 3,129 |

The p99 fits the 3 s that a witness gets for its proof, which a witness that says "open" and then stays silent now gets too. The waits were
not measured separately. With the scenario's 2,000 wallets both builds were starved of CPU on that machine (p50 of 8.9 s before and 14.8 s after,
one run), so that run says little; every wallet verified.

## What failed

- **Proofs were first awaited one after another,** as before. Four stalling liars then use up the 10 s of an inquiry. They now run concurrently.
- **The first version passed the review's test and failed ours.** The review's honest witness answered at once. Ours held the request like a
  real gateway, and lost to the hedge.
- **A link does not expose a false closing header that names the true next document.** A gateway of the shard refutes that with its chain, but
  one of another shard cannot. The client then takes the document and not the header.
- **Deleting each rule in turn** showed three without a test, and one deletion made the link loop spin: it remembered pages by address, and
  a link's own request for evidence could record the same page again. It now remembers what a page proves.
- **Evidence is not always obtainable.** If the fork is one hop past the true tip and its gateway serves nothing else, no two headers have one
  epoch or height. The wallet refuses the fork and does not halt.

A witness that has itself not seen the true end of the forked epoch cannot help, and neither can one that needs over 1.5 s to answer.
