# SEC-9: gateway memory that no budget counted

**Found by** an independent test of the gateway at 48128eb.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In a stall, 600 closed requests kept 1 GiB. | A pool entry pointed into the array of its whole request, or into a forwarded batch. | The pool copies what it admits. | `TestPoolKeepsNoReferenceToItsRequest` |
| 100 unread requests for one credit took 2 GiB. | All 4,096 proofs of a request were built before the first was sent, and none was charged. | Each proof is charged until it is sent, and a message leaves at 1 MiB. Without room the element gets `PENDING`. | `TestSeparateProofsAreSentBeforeAllAreBuilt` |
| A request of 8 KiB took over 1 MiB. | Each empty element got a decoded transaction and its own refusal, but only its bytes were charged. | Short elements are charged before decoding. Malformed ones after the 16th share a refusal. | `TestMalformedElementsShareTheirRefusal` |

**Cost.** Two or three allocations on the event loop for each admitted transaction. The effect on throughput was not measured.
