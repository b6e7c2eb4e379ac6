# SEC-2: an unsigned broadcast made honest relayers panic

**Found by** an independent test with faulty members at 48128eb.

**How it showed.** A slice without entries or signatures named index 2^40. At an epoch change the relayer trimmed a segment to that index, and exited.

**Cause.** A slice that adds nothing is not verified, but its end was recorded as broadcast. The only check compared epochs before indexes.

**Fix.** The position must lie in a verified segment of its own epoch. `trimSlice` also clamps its index.

**Not chosen.** Comparing the index with the buffer's end still admits an index of the next epoch under the number of the previous one. The test's index 700 is that case, and panicked too.

**Left.** A member can still send a valid broadcast to the proposer alone. The others then fetch the omitted entries, which costs a round trip.

**Cost.** None.

**Tests.** `TestBroadcastOfAnUnverifiedPositionIsIgnored`, and the behavior `false_broadcasts`. The reproducer fails at 48128eb and passes now.
