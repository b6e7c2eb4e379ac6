# LIV-15: a validator that certified alone reported `cut_off`, and a partitioned gateway reported a stall

**Found by** the author of the health monitor, by reading.

**The validator.** Only a committee of one needed no report from another member. Now any member that is a quorum by itself needs none. `TestValidatorThatCertifiesAloneIsNotCutOff`.

**The gateway** receives the same messages whether the silent members are down or beyond a partition, so it cannot tell. It still reports `quorum_lost`, because that may be the only alert of a real stall.
If less than a third of the stake reports, the message now names both causes.
