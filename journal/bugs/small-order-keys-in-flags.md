# The commands accepted public keys for which anyone can sign

- **Found by** reading. `union propose --union-key` refused only the key of zeros.
- **Cause:** signatures follow ZIP 215, under which a fixed signature is valid for each point of small order.
- **Fix:** every flag that installs a key, `wallet delegate` and the inventory's union keys refuse such a point. Execution is unchanged, so old blocks replay.
- **Test:** `TestFlagsRefuseKeysOfSmallOrder`.
