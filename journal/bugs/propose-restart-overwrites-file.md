# `propose-restart --output` replaced any file

**Found by** an independent test of recovery at 48128eb.

**How it showed.** With `--output signer/consensus.key`, the order replaced the key.

**Cause.** The command did not use the check that guards the output of `pay` and `statement`.

**Fix.** It replaces only an empty file or an earlier order, since the guide repeats the command with the same name. There is no cost.

**Test.** `TestRestartCeremonyEndsTheStallOfAMistakenRestoredFlag`.
