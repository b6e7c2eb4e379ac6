"""Checks each activation of the test version against the programs that the nodes ran, and each pledge against the activations."""

from __future__ import annotations

import itertools
from collections import defaultdict
from typing import TYPE_CHECKING

from formats import DEBIT, PLEDGE_KIND, PLEDGED, REASON_DESTINATION_VERSION, REJECTED, ZERO_HASH, Receipt, get_shard

if TYPE_CHECKING:
    from checker import Checker

RELEASED_VERSION, NEVER, GATEWAY_SILENCE_US = 5, 2**63, 10_000_000


class UpgradeChecker:
    def __init__(self, checker: Checker) -> None:
        self.checker, self.events, self.counts = checker, checker.events, checker.counts
        self.entries: dict[bytes, list[Receipt]] = defaultdict(list)
        for entry in itertools.chain.from_iterable(checker.statements.values()):
            self.entries[entry.transaction_id].append(entry)
        self.closing_times = {(h.shard, h.epoch): h.time for h in checker.headers.values() if h.next_document_hash != ZERO_HASH}
        self.activation_times = dict.fromkeys(checker.shards, NEVER)  # Of the last block under the old version.

    def expect(self, condition: object, message: str) -> None:
        self.checker.expect(condition, "UPGRADE", message)

    def was_upgraded(self, node_name: str, start: int, end: int) -> bool:
        """Return whether the newest start of the node was of the new release at any time from start to end."""
        starts = [event for event in self.events["program"] if event["node"] == node_name and event["time"] <= end]
        return any(event["is_upgraded"] and later["time"] >= start for event, later in itertools.pairwise([*starts, {"time": NEVER}]))

    def check_activation(self, shard: int, epoch: int) -> None:
        """epoch is the last one of the old version."""
        start, end = self.closing_times.get((shard, epoch - 1), 0), self.closing_times[shard, epoch]
        self.activation_times[shard], name = end, f"shard {shard} activated a version after epoch {epoch}"
        self.expect(any(entry.kind == DEBIT and entry.time <= end for event in self.events["version_resolution"]
                        if event["shard"] == shard for entry in self.entries[bytes.fromhex(event["id"])]), f"{name} without a resolution")
        for members in (self.checker.documents[shard, epoch + offset].members for offset in (0, 1)):
            stake = sum(stake for key, stake in members if self.was_upgraded(self.checker.node_names[key], start, end))
            self.expect(10 * stake >= 9 * sum(stake for _, stake in members), f"{name} with under 90% of the stake")
        gateways = {event["node"] for event in self.events["program"] if event["shard"] == shard and event["node"].startswith("gateway")}
        self.expect(3 * sum(self.was_upgraded(gateway, start - GATEWAY_SILENCE_US, end) for gateway in gateways) >= 2 * len(gateways),
                    f"{name} with under 2/3 of the gateways")
        self.counts["activations"] += 1

    def check_pledges(self) -> None:
        for transfer, event in self.checker.transfers.values():
            if event["purpose"] != "pledge":
                continue
            own, name = sorted(self.entries.pop(transfer.id, []), key=lambda entry: entry.kind), f"pledge {transfer.id.hex()}"
            source, destination = get_shard(transfer.sender), get_shard(transfer.content.recipient)
            if not own:
                self.counts["pledges without an entry"] += 1
                continue
            self.expect(own[0].time > self.activation_times[source], f"{name} has an entry before its shard's activation")
            if own[0].kind == REJECTED:
                self.expect(len(own) == 1 and own[0].reason == REASON_DESTINATION_VERSION and source != destination,
                            f"{name} was rejected without cause")
                self.counts["pledges rejected for the destination's version"] += 1
                continue
            self.expect(own[0].time > self.activation_times[destination], f"{name} was sent before its destination's activation")
            expected = [(DEBIT, transfer.sender, 0), (PLEDGED, transfer.content.recipient, int.from_bytes(transfer.content.reference))]
            self.expect([(entry.kind, entry.account, entry.amount) for entry in own] == expected[:2 - self.checker.is_in_flight(own[0])],
                        f"{name} was not delivered exactly once")
            self.counts["pledges delivered"] += 1
        self.expect(not any(entry.kind == PLEDGED or entry.operation == PLEDGE_KIND for own in self.entries.values() for entry in own),
                    "a statement has a pledge that nobody sent")

    def check_record(self) -> None:
        for (shard, epoch), document in sorted(self.checker.documents.items()):
            if following := self.checker.documents.get((shard, epoch + 1)):
                version, next_version = (max(RELEASED_VERSION, d.protocol_version) for d in (document, following))
                self.expect(next_version >= version, f"shard {shard} returned to version {next_version} after epoch {epoch}")
                if next_version > version:
                    self.check_activation(shard, epoch)
        self.check_pledges()
        for event in self.events["program_exit"]:
            self.expect(event["exit_code"] == 1 and "unsupported protocol version" in event["output"]
                        and self.activation_times[event["shard"]] < event["time"],
                        f"{event['node']} exited with {event['exit_code']}, and not for an active version: {event['output']!r}")
            self.counts["exits of the old release"] += 1
        was_upgraded: dict[str, bool] = {}
        for event in self.events["program"]:
            if was_upgraded.get(event["node"], False) != event["is_upgraded"]:
                self.counts["nodes upgraded" if event["is_upgraded"] else "nodes rolled back"] += 1
            was_upgraded[event["node"]] = event["is_upgraded"]
