# PAY-46: four smaller faults of the wallet page

**Found by** an independent test of the wallet page at 48128eb.

| Fault | Cause | Fix | Test in `web/test` |
| --- | --- | --- | --- |
| A clock that was 6 s off hid a stall | Any clock warning replaced the message | The header's age by the gateways' clocks decides | `delays.js` |
| An earlier payment expired without a message | Only the form's own payment had one | Each payment that fails while the tab is open is reported until the next confirmation | `intents.js` |
| After a key rotation elsewhere, the page blamed the network, and a payment stayed "Sending" | A refused token had the code `unavailable` | The code `key_refused` has its own text, and such a payment is "Unknown" | `backup.js` |
| A link without an amount erased the typed one | Every field was overwritten | An empty field erases only what another link has filled in | `delays.js` |
