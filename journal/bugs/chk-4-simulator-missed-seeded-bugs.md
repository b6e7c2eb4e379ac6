# CHK-4: the simulator missed five seeded bugs

**Found by** a model's reviews of the simulator.

| Seeded bug | Why it was missed | Change | First seed |
| --- | --- | --- | --- |
| A finalization at the probed view lifts the fence | The leader had received the victim's last vote, and showed it in its reply to the probe, which raised the fence again. | The hidden view also loses the victim's messages. | 8 |
| An operating key replaces itself | No firm tried. | Firms try. | 5 |
| A change of keys resets the day's count | No firm changed its keys. | Officers set the quorum again. | 1 |
| The allowance ignores a new day, or spending carries into it | No run reached midnight. | Every run does after 3 s, and each node's allowance is compared with the model's. | 1, 1 |

All five are now in `make mutations`. The last two are rewritten from the review's description.

**The relaxed checks** were read again, and are unchanged. A download's round trips are the promise's own exception, and count only for honest sources. A node may exit only on a damaged disk.
After a block has lost every copy no protocol may continue, so such a run ends there, and is no evidence for `LIVENESS` or `EXACTLY-ONCE` from then on.
