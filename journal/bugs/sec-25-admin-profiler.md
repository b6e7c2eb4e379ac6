# SEC-25, in part: The admin port served profiles to anyone

**Found by** the list of the promises and limits of 48128eb.

**Cause.** An operator who opens `admin_listen` for a monitoring host also opened the profiler, which discloses stack traces and costs CPU time.

**Fix.** Profiles are served only to a loopback address. Metrics, health and status stay open, since monitoring needs them, and they change nothing.

**Cost.** A remote profile needs a tunnel. Other users of the node's host can still take one.

**Test.** `TestProfilesAreServedOnlyToLoopback` replaces the expected failure, which asked from the same host.
