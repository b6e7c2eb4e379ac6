# LIV-14: with epochs of seconds, a committee stayed in recovery, and a wallet with a fast clock got no balance

**Found by** the simulator, and the page's clock tests.

**The recovery** no longer reproduces. A later rule ends it when the epoch closes with another block than the one that the probed view extended. With epochs of 1 s and one-way delays of 100, 200 and 300 ms, a restarted committee
recovered within 1.0, 1.9 and 2.8 s in six seeds each. Without that rule it took 3.1 to 4.2 s at 100 ms, and had not recovered after 20 s at the others. `TestRestartedCommitteeRecoversWithEpochsOfOneSecond` is new.

**The wallet's** clock makes every epoch look overdue, so witnesses must confirm that it is open, and an epoch of 2 s can end first. Accepting the header anyway would drop the defense against retired committees.
A read that fails for that reason now starts again, up to four rounds, if its catch-up has advanced. `TestFastClockGetsABalanceWithEpochsOfSeconds` starts at each phase of an epoch of 2 s, with round trips of 400 and 700 ms,
and fails without the fix. An epoch that is shorter than two round trips can never be confirmed.
