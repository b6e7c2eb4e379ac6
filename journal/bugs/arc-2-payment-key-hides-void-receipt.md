# ARC-2: a stranger's payment key hid a void receipt

**Found by** an independent test of the gateway at 48128eb.

**How it showed.** After another account's transfer with a crafted key, `GetNonceReceipt` of a voided nonce gave `NOT_FOUND` on every gateway, for good.

**Cause and fix.** Those of [ARC-1](arc-1-payment-key-deletes-receipts.md). The lookup takes the lowest ordinal in the account's list of voids, where the payer had put an entry. Only void receipts can now enter such a list.

**Tests.** `TestPaymentKeyCannotHideAVoidReceipt`, and `TestIndexOfFormatVersion3IsRebuilt` for an index that already has such an entry.
