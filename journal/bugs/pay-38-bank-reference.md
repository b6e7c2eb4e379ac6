# PAY-38, in part: Two resolutions with one bank reference both issued

**Found by** an independent test of the union's commands at 48128eb.

**How it showed.** Two resolutions with different nonces and one reference both issued. The same held for redemptions.

**Cause.** Only the nonce identified a resolution, and whoever proposes one again after a timeout may take a new nonce.

**Fix.** A block of version 4 records each reference, and rejects a second use with `reference_used`. The record is an account whose address is the hash of kind and reference.
Its order count marks it, because a transfer can create any account, but only a key can raise that count.

A list in the registry was rejected: the registry is copied and hashed whole at each change, so the list would need a bound, and would forget. A check in `union propose` was
rejected because it cannot see a resolution that is signed but not yet submitted.

**Cost.** One account for each issue and redemption. A bank transfer that the union splits between accounts needs a reference for each part. Anyone can test whether a guessed reference
was booked. References of earlier blocks and of other shards are not in the state, so they are not compared.

**Tests.** `TestBankReferenceIsBookedOnce`, whose last step shows the double issue under the old rules, and the naive model in `TestControlsMatchTheNaiveModel`.
