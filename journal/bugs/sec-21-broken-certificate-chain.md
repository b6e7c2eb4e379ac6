# SEC-21: a broken chain replaced a working certificate

**Found by** an independent test of the environment at 48128eb.

**How it showed.** Every client failed while the gateway stayed ready.

**Cause.** The standard loader skips an incomplete PEM block, and only the leaf's validity was checked.

**Fix.** Every block must be complete and parse. The leaf's issuer must be valid, counts towards `certificate_expiring`, and cannot disappear from the chain of the same issuer.

**Not chosen.** The earliest expiry of the whole chain would refuse an expired cross-signature of a root that clients trust directly.

**Cost.** Removing the issuer on purpose needs a restart.

**Tests.** `TestBrokenChainDoesNotReplaceAWorkingOne`. The reproducer fails at 48128eb and passes now.

**Again with another issuer.** An independent test at e29bc12 renewed the leaf under a new intermediate, and the chain without it was loaded. Any chain that lacks its issuer is now refused
if the previous one had its own. A leaf that a root has issued needs that root appended.
