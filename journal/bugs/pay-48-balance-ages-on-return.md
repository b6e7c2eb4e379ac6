# PAY-48: a starved client returned a balance that was just over 10 s old

**Found by** two runs of a large wake-up, which failed `LIGHT-CLIENT` at about 10.3 s.

**Cause, by reading.** The client's check is its last step, and the recorder reads the clock as its first. A process with thousands of runnable goroutines is descheduled between the two, and its slow reads end near the limit. Neither is late, but any caller would see that age.

**Fix.** `GetBalance` reserves as much of the 10 s as its read took, up to 1 s, and otherwise reads again. The check of the benchmark is unchanged. No margin covers a longer pause after the last check.

**Cost.** A read that takes over 1 s needs a header of at most 9 s.

**Test.** `TestSlowReadLeavesTimeForItsCaller` in `lightclient`.

**The case** is `scenarios/wake-crowd.toml` with `GOMAXPROCS=32` on 3 cores, which starves 2,048 wallets at a time. In one run each, 48128eb violated `LIGHT-CLIENT` 91 times, first at 13.0 s, and the fixed build held it.
Of 10,000 wallets, 6,203 and 8,312 got a balance. With `GOMAXPROCS=3` both builds hold it.
