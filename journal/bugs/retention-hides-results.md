# A retention hid the rejection of an order, the page's history and a credit

- **Found by** independent tests of the clients at 3628e0fc.
- **An order's rejection.** `order submit` waited for its timeout, because it explained a rejection only after `NOT_FOUND`, and a gateway with a retention responds with `HISTORY_INCOMPLETE`. It now does so after
  both. The lookup of a key or nonce gives `ErrNotFound` after that refusal if the account's state proves it unused (`TestRetentionHidesNeitherAnUnusedKeyNorTheRejectionOfAnOrder`).
- **The page** showed no entry while one of the newest 20 had expired, because it read them as one range. `listEntries` has the option `skipsExpired`, and the page remembers where the stored entries
  begin (`web/test/retention.js`, with a mock wallet).
- **Open:** once the recipient's shard has deleted a credit's receipt, a host without a stored result reports the payment as `debited` (`TestKnownIssueExpiredCreditStaysDebited`). The money has arrived. `settled` needs a proof,
  and gateways have no request that proves a credit from the channel's state. That was not attempted.
