# Following the upgrade and recovery guides

The tests of upgrades and of a lost region were written together with the guides, so they share the guides' assumptions. A model that had written neither followed three guides step by step with real processes:
[Upgrading from versions 1 to 4](../docs/operate/upgrade-from-version-4.md), [A lost region](../docs/operate/recovery.md#a-lost-region) and [Upgrades](../docs/operate/upgrades.md).

## The network

One network went through all three, so each procedure started from the previous one's data. The programs were fc9d777, 14d1a8ca, and 14d1a8ca with `-tags version6`.
It had two shards, each with four validators, two gateways and an encrypted archive in two directories. Its epochs lasted 60 s. A loop sent one cross-shard payment at a time with `wallet send --key`, in alternating directions.

All nodes ran on loopback, on two cores of a busy machine, and without systemd. A site was a set of processes and directories. So this checks the steps, and measures no speed.

| Procedure | What was done | Payments | Audit |
| --- | --- | --- | --- |
| From version 4 | Restarted the 12 nodes within 9 s. Added an off-site gateway to each shard, restarted the validators in turn, and published a list. | 912 of 912 settled, all from the wallet of version 4. The slowest took 4.5 s, in the stop. | Passed |
| A lost region | Killed shard 0's validators and both local gateways, and took away their directories and one archive copy. Restored the keys under new ports, and held the ceremony. | 30 of 31 settled within the command's 30 s. One ended as `debited`, and was credited after the ceremony. | Passed |
| To version 6 | Upgraded a validator and a gateway, and rolled both back. Passed the resolutions, upgraded the validators and then the gateways, and left one gateway behind. | 80 of 80 from each of the wallets of versions 4 and 5 | Passed |

- A key and a payout of version 4, repeated with version 5, returned their results and paid nothing.
- `nalora restore` reached height 1,488 from the remaining copy, and the off-site gateway supplied the blocks up to 1,511. Every payment that the loop had seen settle was kept. The shard certified again 40 s after the loss. The empty copy was filled without a command.
- `nalora status` named `members`, `gateways` and the announcements in that order. An outdated off-site gateway alone held activation back.
- The gateway that was left behind exited with `unsupported protocol version`, and caught up under the new program. A rollback after activation was refused with the same error.
- At the end, a wallet of version 4 with an empty state directory and the old URLs read its balance.

**Payments in the last procedure took up to 8.2 s.** The machine's load average was 900 then, and a vote's fsync took 225 ms. Both shards slowed together, also while no node restarted.
That points to the machine, but this run cannot show the bound of 3 s. `make check-rolling-upgrade` checks it.

## What the guides lacked

No step failed, and no fault of the product appeared. These steps needed knowledge that the guides did not give, and now do:

| Guide | Gap |
| --- | --- |
| From version 4 | Nodes report `peer_incompatible` for 30 s after the last restart, with the advice to install a release that they already run. |
| From version 4 | The 200 MiB for `signer/` were listed as a step from version 2. Version 4 documented 150 MiB, so it is a step for everyone. Found by reading. |
| From version 4 | The off-site gateway's step omitted the gateway list, and did not lead to "Adding a gateway". |
| Adding a gateway | `gateway init --template` writes the default `admin_listen` and `api_listen`, and no `name`, `site` or `[gateway]` table. The guide named none of these edits. |
| A lost region | It asked for "the two keys", but a gateway has one. It omitted `api_listen` and the edit of `sites.toml`. |
| A lost region | `publish-gateways` prints connection errors for the lost URLs, although it has succeeded. |
| Upgrades | `--can-pause` failed once just after the previous validator was ready, so it must be repeated. |
| Upgrades | It showed only `union propose`. The gateways that `gateways_outdated` names appear in `validator status`, not in `nalora status`. The audit needs the new release. |

## A wrong guess

The loop's log showed the exit code 0 for the `debited` payment, which would have contradicted the manual. The loop had recorded the exit code of `date`. The table counts the printed results instead.

## Not followed

The steps for versions 1 to 3, S3 stores, TLS and datagrams, `--lost-node`, `--lost-archive`, `--checkpoint`, and a loss with an off-site gateway that lags.
