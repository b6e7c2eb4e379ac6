# Two upgrade checks failed by date and by chance

**Found by** continuous integration.

**How it showed.** `TestVersion1WalletWakesAndPays` failed in 25 of 25 runs, and at 48128eb too. The upgrade under load timed out in its setup in one run.

**Cause.** The sample network's first epoch of 24 h had ended. A wallet of version 1 then needs the paths that version 3 removed, for which the changelog prescribes a reverse proxy.
The other test needs a block that is notarized and not final, and got one only if a pause fell between a vote and its certificate before the payout ended.

**Fix.** The first test runs that reverse proxy, and so also covers an epoch change. The second runs each possible leader and the other validators in turns. No assertion changed.

**Failed.** Pausing the two supposed leaders first still missed in one of four runs. With turns, six of six passed.
