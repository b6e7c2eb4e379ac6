# PAY-14: the npm package changed a key in its result

**Found by** an independent test of the clients at 48128eb.

**How it showed.** A key that began with U+FEFF came back without it, so the documented repeat with `result.key` paid twice.

**Cause.** Go's `wasm_exec.js` decodes strings with a `TextDecoder` that removes a leading byte order mark. In the other direction, a lone surrogate became U+FFFD, and JSON turned `null` and `NaN` into no key.

**Fix.** The build sets `ignoreBOM`, which covers every string of the module. The wrapper refuses a key or reference that is not a well-formed string.

**Cost.** `key: null` is now `invalid_input`.

**Test.** "a key or reference is returned unchanged, or is refused" in `web/test/package.js`.
