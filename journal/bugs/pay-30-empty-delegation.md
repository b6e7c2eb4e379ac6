# An empty `--delegation` gave an empty statement

- **Found by:** an independent test of statements at 48128eb.
- **Symptom:** with an unset variable, the reader's own empty statement was "proved complete" and replaced the firm's.
- **Cause:** commands compared a flag's value with `""` to find out whether it was passed.
- **Fix:** `Execute` makes every flag of every command refuse an empty value, except `--reference`. The summary of a statement names its account.
- **Cost:** a script that passes an empty value to get the default must omit the flag.
- **Test:** `TestEveryFlagRefusesEmptyValue`.

**In the proxy.** An independent test at 3628e0fc found that `/v1/feed?after=` and `/v1/statement?from=` read an empty value as absent. `parseQuery` now refuses every empty parameter, and the proxy's test of invalid requests has both.
