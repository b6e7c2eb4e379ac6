# REC-3: The ceremony reverted final blocks that every mirror held

**Found by** an independent test of recovery at 48128eb.

**How it showed.** All validators lost `data/` and `votes.log`, and the remaining gateway was four blocks behind. The ceremony continued at the gateway's height, and a settled payment was reverted.

**Cause.** `Chain.OpenMirror` returned only blocks, and dropped the finalizations and notarizations beside them. It also dropped all but the highest 256 heights. Reading the code showed a third cause: on a
separate file system the mirror was written only for notarize votes, so it could lack the notarization of the newest final block.

**Fix.** `OpenMirror` returns every record above the tip. The replica verifies certificates when the chain reaches their epoch, commits up to 64 heights per tick, gives the engine the epoch's highest finalization
even if blocks below it are missing, and stores the highest notarization. While a mirrored certificate is above the tip, the validator reports `blocks_missing` instead of `vote_logs_lost`, and signs no restart order.
Finalize votes wait for the mirror too, from the first notarize vote of a process on. An earlier update could delete a generation whose blocks the chain still lacks, and the signers of both votes hold over a third of the stake.

**Cost.** One more fsync for a finalize vote that shares no write with a notarize vote. Not measured.

**Tests.** `TestCeremonyKeepsFinalBlocksThatOnlyMirrorsHold`, `TestMirroredCertificatesOfALaterEpochPreventACeremony` and `TestValidatorsReportTheBlocksBetweenAGatewayAndTheirMirrors` in the simulator. Without the fix each finalizes a conflicting block.
