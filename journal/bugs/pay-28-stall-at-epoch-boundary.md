# PAY-28: a stall at an epoch boundary turned settled payments back into `debited`

**Found by** an independent test of the clients at 48128eb.

**How it showed.** While the recipient's shard stood at its closing block, a settled payment read `debited`, and the payee's balance failed with "certified by a retired committee".

**Cause.** The client adopted the next stake document from the payer's shard, without a closing header, and then refused that header.

**Fix.** If that header is over 3 s old, the client verifies the chain from the genesis to it, and has witnesses confirm it. Witnesses alone would let gateways without any validator key forge a state.
The first version only counted agreeing witnesses, and `TestFalseClosingHeaderThatNamesTheTrueDocumentIsRefused` failed. As in a wake-up, one witness that names another header or proves a later epoch now refuses it.

**Cost.** One download of the shard's chain in such a stall. A dishonest witness can still keep the result at `debited` until the shard resumes.

**Test.** `TestStallAtAnEpochBoundaryKeepsResultsAndShowsTheStaleBalance` in `client`.
