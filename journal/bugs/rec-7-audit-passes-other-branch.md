# REC-7: the audit passed a chain that lacked a credited debit

**Found by** two independent tests, of recovery and of the archive, at 48128eb.

**How it showed.** Both branches of a fork passed, with the surplus shown as "credited after the source's last block".

**Cause.** Only the numbers of entries were compared.

**Fix.** Each header that a block has accepted from another audited shard, for a credit or an acknowledgement, must be in that shard's chain. One above its tip must be newer than the tip.

**Left.** A branch that ends below and before the accepted header looks like a node that stopped early. Only the source's later blocks tell them apart.

**Cost.** One table read per slice in the audit.

**Tests.** `TestBranchThatLacksAHeaderWhichAnotherShardAcceptedIsRejected`. Both reproducers fail at 48128eb and pass now.
