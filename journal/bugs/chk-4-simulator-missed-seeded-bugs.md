# CHK-4: the simulator missed five seeded bugs

**Found by** a model's reviews of the simulator.

| Seeded bug | Why it was missed | Change | First seed |
| --- | --- | --- | --- |
| A finalization at the probed view lifts the fence | The leader had received the victim's last vote, and showed it in its reply to the probe, which raised the fence again. | The hidden view also loses the victim's messages. | 8 |
| An operating key replaces itself | No firm tried. | Firms try. | 5 |
| A change of keys resets the day's count | No firm changed its keys. | Officers set the quorum again. | 1 |
| The allowance ignores a new day, or spending carries into it | No run reached midnight. | Every run does after 3 s, and each node's allowance is compared with the model's. | 1, 1 |

All five are now in `make mutations`. The last two are rewritten from the review's description.

## The relaxed checks

| Check | Before | Now |
| --- | --- | --- |
| A destroyed block | It ended the run for all shards. | That shard counts as stalled. The run continues, and the others must keep every promise: `TestRunChecksTheOtherShardsAfterADestroyedBlock`. |
| A stop at an unreadable state | Any number were permitted once a disk had been damaged, and each restarted the 3 s. | One per flipped bit, and the bound continues. |
| The age of a balance | The wallet used the header's own time, and permitted an hour. | It uses a host's clock, and permits 10 s or 1 s. Its verdict is compared with real time in both directions. 150 seeds read 173 stale balances, and `make mutations` has a wallet that ignores the age. |
| A snapshot's download | The bound grows by one round trip per part that an honest source delivers. | Unchanged, because that is the promise's own exception. |

Altered proofs are still verified at the header's time, so that age cannot be the reason for their refusal.
