# SEC-3: two members of seven froze every gateway

**Found by** an independent test with faulty members at 48128eb.

**How it showed.** A feed source sent each block with a history proof instead of its certificate. The gateways committed nothing while the shard ran.

**Cause.** Imported blocks counted as progress, so the honest members' claims were dropped before they were due.

**Fix.** A claim stays open until its height is committed. A claimant is asked from its claimed height at the latest, where it has a certificate, and a run that only adds such a certificate is applied.

**Not chosen.** Refusing such runs in the feed leaves the same attack through pulled runs, which need history proofs. The test's source does both.

**Cost.** None with honest sources.

**Tests.** `TestSourceThatWithholdsCertificatesDoesNotKeepAFollowerFromCommitting`, and the behavior `uncertified_runs`. The reproducer fails at 48128eb and passes now.
