# REC-4: After the loss of every data directory, an epoch boundary stalled the shard

**Found by** an independent test of recovery at 48128eb.

**How it showed.** The gateways were behind two epoch boundaries, or behind one that a restart had followed. All validators stayed `probing` at the gateway's height, with no condition that names a step.

**Cause.** A closing block is committed only with its own finalization. The mirror's were [discarded](rec-3-ceremony-ignores-mirrored-certificates.md). The vote log held one, and lost it at the first rewrite after a restart.

**Fix.** The mirror's finalizations are applied epoch by epoch. A rewrite of the vote log keeps the closing certificate that it loaded. A validator whose vote log or mirror is ahead of a chain that has not advanced for 10 s
reports `blocks_missing`.

**Failed attempt.** The first version of the test passed without the fix, because the other shard showed the validators the closing certificates. It now isolates the shard.

**Cost.** None beyond that of REC-3.

**Tests.** `TestShardResumesFromMirrorsAcrossEpochs` and `TestValidatorsReportTheBlocksBetweenAGatewayAndTheirMirrors` in the simulator.
