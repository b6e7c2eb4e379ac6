# An absent copy caused full listings, and requests used `HTTP_PROXY`

**Found by** an independent test of the operator's tools at 48128eb.

**How it showed.** With one of three copies absent, a node listed the others from the genesis 22 times in 40 s. All signed requests went to the proxy in its environment, although the manual says that it contacts only the endpoint.

**Cause.** One flag recorded the first listing of all copies. The S3 client had its default transport.

**Fix.** Each copy is listed until its own listing succeeds. The transport has no proxy.

**Cost.** A node that reached its store only through such a proxy needs a direct route.

**Test.** `TestAbsentCopyDoesNotRepeatTheListingOfTheOthers`. The proxy was checked only with real processes.
