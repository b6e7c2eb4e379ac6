# A second process with a validator's keys

## Problem

A second process with a leader's keys noticed the first, through its address record, and voted anyway. Both proposed in one view, and the validator was ejected within seconds.

## The first rule, and why it was replaced

At faa490a a process was named by a hash of the host name, the boot, the signer directory and the address. Members followed the first one that they heard, until it had been silent for
0.5 s (a leader) or 2.25 s. A process that a third refused marked its vote log as incomplete. The hash was chosen so that a restart in place would not wait. It was the wrong guess, in both directions:

| Fault | Cause |
| --- | --- |
| A copied container voted, and its validator was ejected. | Containers of one host can share all four inputs. |
| A rolling restart under new host names ended in `vote_logs_lost`. | A refusal in favor of a dead process counted as evidence against the log. |
| A restart under a new name, a renamed directory or a symbolic link took seconds, and read as a duplicate. | The same lease. |
| Restarts of other members silenced both processes. | "First heard" differs between members, and nothing made them agree again. |

## Options

Only the last was built. The others were rejected on paper, except where a figure is given.

| Option | Verdict |
| --- | --- |
| Stop on a newer address record | Both processes see one, a second after they have begun to vote, and a cloned machine has the same address. |
| Stop on one's own signature in a certificate | Unforgeable, but the two sign the same votes until the view in which they equivocate. |
| Follow the newest process | An accidental start would displace the healthy validator. |
| Follow the oldest process | Members agree, but a paused process that has been replaced would win again, without a new fence. |
| Keep the hash and the lease, and refuse only if the old process is heard a round trip after the new one | A prototype ended the stall, but a rolling restart still took 3.1 s, and the copy and the split remained. |
| A random ID; the connected process with the newest fence wins | Chosen. |

The rule is described in [restart recovery](../docs/internals/recovery.md#two-processes-with-one-key). Three observations shaped it. The transport already knew a random ID per process and saw
its connections close, so the hash only guessed at a fact that was at hand. The fence is already a fencing token, so it orders two processes without a clock. And a challenge
instead of a heartbeat lease needs nothing from the failure detector, so the rule also covers candidates, which the first one did not.

## What each part gains

Each row removes one part from the finished code.

| Removed | Test that then fails |
| --- | --- |
| A closed connection ends the claim | `TestClosedConnectionEndsTheClaimAtOnce` |
| The priority order | `TestDuplicateStaysSilentWhileOtherMembersRestart` and `TestMembersAgreeOnOneOfTwoSimultaneousStarts` |
| The fence in that order | `TestDuplicateStaysSilentWhileOtherMembersRestart` |
| A refusal counts for 1 s after its sender accepts the process | The same test with two members of four restarting at once |
| The challenge's timeout | `TestRestartBehindStaleConnectionsIsNoDuplicate` |
| A refusal leaves the log complete | `TestOnlyAVoteOfTheOtherProcessMakesTheLogIncomplete` |

A first version also withdrew a member's probe reply when that member refused. No test needed it, because a third of refusals discards the whole probe, so it was deleted.
It also left the fence to the next ordinary message, which a candidate never sends. The candidate's test passed by the luck of its IDs, and failed once the second process was given the ID that wins a tie. The fence is now announced.

## Result

Four real validators on loopback, idle, on a shared machine. Each was restarted five times, 3 s apart, two with SIGTERM and two with SIGKILL. The figure is the time from the
start of the process to the phase `active`, as the range of 12 restarts in three runs of each build, which ran at the same time.

| Restart | faa490a | Random ID |
| --- | --- | --- |
| In place | 0.07 to 0.15 s | 0.06 to 0.09 s |
| New host name | 1.52 to 3.34 s | 0.06 to 0.11 s |
| Renamed directory | 1.53 to 4.15 s | 0.06 to 0.09 s |
| Symbolic link | 1.54 to 4.23 s | 0.06 to 0.10 s |
| New address | 1.67 to 3.83 s | 0.06 to 1.20 s |

The slow restarts under a new address first looked like a stale address cache. They were fenced within 30 ms, and then waited for an idle block. They were each validator's fifth restart in 15 s, and
members hasten blocks for a prober only at growing intervals. With the order reversed, a new address took 0.06 to 0.14 s, and the fifth restart, now in place, took up to 1.23 s.

With real processes, eight copied containers were all refused, four of them under the original's host name. One process kept voting through 30 restarts of other members, and three rolling restarts under new host names settled payments.
The simulator now gives every start a new ID, and passed seeds 5001 to 5600. Its `twin` keeps one ID for both processes on purpose, since it stands for a Byzantine validator.

## Limits

A process whose machine lost power keeps its claim until its connections fail or the challenge has waited 2 s. The simulator closes the connections of a dead process at once, so only a consensus test covers that wait.
A member that restarts does not hear an idle candidate. If most members restart, a candidate's second process can therefore take over, and the first is refused when its epoch begins.
A virtual machine that is cloned with its memory keeps its ID.
