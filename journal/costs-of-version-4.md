# What the fixes of version 4 cost

These are the costs at fc9d777 against 48128eb. [bugs](bugs) describes each fix.

- Each block is written twice, and votes wait for both copies, which lowers a shard's saturated rate by about a tenth.
- A payout waits for two new blocks, and a resumed batch for 4 s more. The proxy makes up to two more reads per payment, and a client's first payment of an epoch reads the fee.
- Resuming a payout after 12 hours, or with a new `--ignore-batch`, costs one more fee. After an archive has replaced a retention, a duplicate search can need two copies.
- A new gateway list costs each client two more downloads, and up to 1.5 s.
- A gateway withholds balances for up to 1 s after its start. At most every 5 s, a balance read also asks a second operator, who thus learns the account, and waits up to 1.5 s for it.
- A waking read that makes progress can last four times `QueryTimeout`, and silent gateways start the search for a list after 9 s instead of 3 s. A waking wallet waits up to 1.5 s for an overloaded witness, or 5 s after 64 epochs.
- A node whose clock is slow applies its retention that much later. A read error while a validator opens its vote log counts as the loss of that log.
- While all gateways are overloaded, a phone's retry delay grows to 5 s instead of 16 s, so it makes up to three times as many attempts.
- Inbound frames above 2 MiB share 192 MiB. When that is used up, the peer that holds most loses a connection.
- A phone in a stall holds a second connection, which raised the gateways' CPU time by 43% against df4fcc2 in `stall-phones.toml`, and their memory by half at worst. In a stall with under a third of the stake online, a restarted gateway responds 2 s later.
- After an idle period or a stall, a gateway needs about five blocks to reach its full rate.
- An audit and the recomputation of receipts are slower where the memory limit makes them page.
- A committee with unequal stakes has fewer leaders. One of 16 to 25 similar stakes has up to two more, which send heartbeats.
- Gateways write the archive's summaries again after the upgrade, and old lookups are slower until then. A node with a large checkpoint refuses transfers earlier, to keep room for it.
  At its reserve, a node writes more checkpoints and keeps no previous one.
- A node that serves a snapshot can keep up to four copies of its state on the disk, within its budget.
- A gateway keeps 1.9 KiB for each archived segment, and the newest payment keys in up to 1/32 of its budget. A gateway can exceed its disk budget while it frees space.
- With a frozen gateway among its witnesses, a new wallet or one that slept for 64 epochs waits 5 s, and 3 s more if it crosses a page of the chain.
- A shard that reports `blocks_missing` stops other shards' ceremonies.
