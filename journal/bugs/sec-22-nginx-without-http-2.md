# SEC-22, in part: The documented nginx block broke payouts

**Found by** an independent test of the gateway at 48128eb.

**How it showed.** A payout of 20 rows settled one, and no credit was relayed.

**Cause.** Batches and the relay speak only HTTP/2, which nginx does not enable by default. The guide had no `listen` line.

**Fix.** The guide's block enables HTTP/2, and says why.

**Test.** The finder's script with `listen … ssl http2`, which was its control. No test in the repository runs nginx.

**Left open.** Behind a proxy without HTTP/2, a payout's error does not name the cause.

**The payout's timeout** now lists each gateway's last error, which names a missing HTTP/2. The reproducer was adapted to take its `listen` options from the guide. Without `http2`, it requires that error.
