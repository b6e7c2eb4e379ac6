# PAY-39: a feed ended while its signer restarted, or in an outage behind a reverse proxy

**Found by** independent tests of the clients at 48128eb and e29bc12.

**Cause.** Any failure to issue a new read token ended the feed. A token needs the signer, and under a wrong clock a gateway's header. Separately, a reverse proxy's 502 did not count as an outage, so it also ended payments before their first signing.

**Fix.** A feed that has had a token reports such a failure as `ErrFeedUnavailable`, and tries again. Status 502 and 504, and 503 with HTML, mean that the gateway is unreachable.

**Cost.** A signer that has lost the key for good no longer ends a running feed. The feed's status names it.

**Test.** `TestFeedOutlastsARestartOfItsSigner` and `TestErrorPageOfAReverseProxyIsAnOutage` in `client`.
