# A second process with a validator's keys

## Problem

A second process with a leader's keys noticed the first, through its address record, and voted anyway. Both proposed in one view, and the validator was ejected within seconds.

## Options

All but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| Stop on a newer address record | Both processes see one, a second after they have begun to vote, and a cloned machine has the same address. |
| Stop on one's own signature in a certificate | Unforgeable, but the two sign the same votes until the view in which they equivocate. |
| Members follow the newest process | An accidental start would displace the healthy validator. |
| Members follow the first process, by a random ID per start | Every quick restart would wait until the old process has been missed: 0.5 s for a leader and 2.25 s for the others. |
| The same, with an ID from the host, the boot, the signer directory and the address | Chosen. The lock on the directory already excludes two processes with one such ID, so a restart in place does not wait. |

The second process gets no probe reply, so it cannot reach the point of signing. If the members are split between two, one of them is refused by a third of the stake and stops. Less than a third cannot stop anybody.

## Result

With real processes, the validator was still a member after 40 s, where it used to be ejected. In the simulator the second process never signs, for a leader and for another member, and takes over when the first is killed.
The simulator's `twin` keeps one ID for both processes on purpose, since it stands for a Byzantine validator.

## Limit

Candidates send no heartbeats. Two processes of a candidate can both enter its first epoch, and are told apart only by their first messages there.
