# A key has one spelling on every route

## Problem

The proxy took the bytes of `Idempotency-Key` as the key, and the percent-decoded path on the cancel route. In four of four spellings tried (ISO 8859-1, a trailing
space, quotes, a repeated header) the two differed, so the cancellation of a settled payment returned a final `not_executed`. The manual then advises a new key,
which pays twice. `encoding/json` also matched names in any case and took the last, so `{"amount":"100","Amount":"90000"}` paid 90000.

## Options

| Option | Result |
| --- | --- |
| Normalize: decode ISO 8859-1, strip quotes and spaces | Rejected. Earlier releases hashed the raw bytes, so a repeat of an old payment would get a new hash and pay again. |
| Allow only a small ASCII alphabet | Rejected. It breaks callers with UTF-8 or spaces in their keys, which every route reads alike. |
| Refuse each ambiguous key | Not enough. The repeat of a payment that an earlier release made under `"invoice-4"` would get 400, and the caller would remove the quotes and pay again. |
| Refuse an ambiguous key unless the account has used it, and refuse a plain key if the account has used one of its encodings | Chosen. It changes no key, so it merges no payments. |

The second check costs at most 9 lookups in the local key index per payment, and no request. `ListUsedKeys` would have waited for a refresh, of which there are four a
second, so the check uses `ListIndexedKeys`. Keys of earlier releases are in any index. A cancellation refreshes first, because its answer is final.

A comma is refused only in a header, and `+` only in a path, because only there do they have a second meaning. Refusing only `a, a` was considered, but a
middleware that adds its own header produces `a, b`. `ServeMux` redirected `/v1/keys/a/../b/cancel` to the key `b`, so a path that is not clean is now unknown.

Bodies are decoded by the second version of Go's JSON package, from its module, since the standard library of Go 1.26 has it only as an experiment. It has all the
required refusals built in. The old check for trailing data, `Decoder.More`, had also passed a stray `}`.

## What remains

- HTTP removes a header's padding before any program sees it, so `a ` in a header is the key `a`. The padded path is refused.
- A payment with an ambiguous key that is still pending during the upgrade is refused as unused, although it can execute for 10 minutes. [The upgrade guide](../docs/operate/upgrade-from-version-4.md) has the step.
- If an earlier release has already cancelled the plain form of a key that it paid in another encoding, the plain key keeps that result.

## The workbook's escapes

excelize escapes only the first of two overlapping `_xHHHH_` sequences, and escapes an escape in its input again, so no input gives the right XML. Rich text runs would split
the sequence, but a reader that joins runs before decoding would see it again. A one-byte marker is now replaced while the archive is written.
