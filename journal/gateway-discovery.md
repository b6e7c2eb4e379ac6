# Gateway discovery from a list that the union signs

## Problem

A wallet knew only the URLs that it shipped with. After 18 months it needs a source on its own shard and two witnesses of other operators, so it failed
although some shipped gateway still responded. Whatever names new witnesses also decides whether a fork by leaked validator keys is accepted.

## Options

The rejected ones were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who names the gateways? | Any gateway: one dishonest source names its own witnesses. The ledger's state: a forged chain names its own witnesses. DNS: one registrar account replaces the union's threshold. | A list that a threshold of the union signs |
| Which union? | The one in a shard's state, which a forged chain replaces | That of the genesis, with its own chain of key changes inside the list. The cost is that the union must publish a key change twice. |
| When is the list read? | At each start: a second request for every phone payment | A response header announces the sequence number, and only a higher one causes a download. |
| Does a list expire? | Yes: a missed signing ceremony would stop every wallet | No. Dishonest gateways can hold a wallet at an old list until it reaches one honest gateway. |
| Do shipped gateways stay witnesses? | Yes: whoever acquires their expired domains becomes a witness | They are only asked for lists. |

## Results

`TestWakingClientFindsTheGatewaysThroughOneShippedURL` leaves one of six shipped URLs in service, and changes the union's keys once. These are seconds of simulated time without
network delay, until the verified result, as the range of five runs.

| The remaining URL is on | The other URLs | Balance | Signed single transfer | Batches |
| --- | --- | --- | --- | --- |
| Shard 0 | Refuse connections | 0 | 0.05 | 0.05 to 0.06 |
| Shard 0 | Never respond | 0 to 3 | 0.05 to 2.05 | 0.06 to 2.55 |
| Shard 1 | Refuse connections | 0 | 3.05 | 0.05 |
| Shard 1 | Never respond | 3 to 3.5 | 4.05 to 5.55 | 4.05 |

The wallet is on shard 0. A list of 240 gateways has 13,748 bytes, and verifies in 0.23 to 0.33 ms on a shared machine, which a client pays at each start.
The compressed browser module grew from 1,068,256 to 1,090,244 bytes. A phone with a current list still pays with one connection and one request.

## What failed

- The first version searched after 3 s of any failure. A saturated gateway closes connections, so each refused phone would have opened at least three more. We found that by reading.
  A payment that meets overload now searches after 15 s. The cost of searches in a longer overload was not measured.
- After that change, a payment behind three overloaded gateways without the list took 48 s instead of under 30 s. Their announcements were older than 10 s by then, so the search
  asked them again, and their responses ended it. A search now asks first the gateways that have not responded recently.
- A repeated publication reported success although the gateway's first write had failed. It now retries the write.
