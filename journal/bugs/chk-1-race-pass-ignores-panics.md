# CHK-1: The race pass ignored panics and its own timeout

**Found by** a model's review of the replaced tests, at 7017dbc.

**How it showed.** `scripts/check-races --only-races` exited with 0 for a package that panics, hangs or does not compile. The later tests of such a package got no race check.

**Cause.** The script dropped the exit code of `go test`, because instrumented nodes miss real-time limits.

**Fix.** `--ignore-assertions` accepts a failed package only if its binary ran all its tests. The timeout is 30 minutes instead of 15, since reaching it now fails.

**Left open.** A failed assertion, such as a violated promise, still does not fail the race pass of those three packages. `make test` enforces them without instrumentation.

**Test.** The old and the new script ran on packages that pass, fail an assertion, panic, hang and do not compile. The old one exited with 0 for all five, and the new one with 1 for the last three. That check is not in the repository.
