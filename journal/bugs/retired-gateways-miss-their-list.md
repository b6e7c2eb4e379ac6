# Retired gateways never got the list that retired them

**Found by** an independent test of the operator's tools at 48128eb.

**How it showed.** After a list had replaced every gateway, as documented with an edited network file, the old gateways kept the old list. Wallets that knew only them were stranded.

**Cause.** `publish-gateways` knew only the new list and the edited file, and the old gateways polled only each other.

**Fix.** `propose-gateways` writes the URLs that only `--previous` has into the file, and `publish-gateways` sends the list there too. They need no signature, since a list is public.

**Test.** `TestRetiredGatewaysGetTheListThatRetiresThem` replaces the expected failure.
