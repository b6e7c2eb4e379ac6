"""Fault scenarios. Each shard runs its own list in a seeded order, concurrently with the other shards."""

from __future__ import annotations

import asyncio
import json
import random
import shutil
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from deployment import Deployment
from formats import format_address
from gateway import Json
from network import RUN_ERRORS, SHARDS, STAKES, Network, Node, get_time_us
from sdk_workload import SdkWorkload
from workload import Workload, get_api, retry_until_success

HOLD_S = 4  # Above the 3 s bound, so that a fault that stops certification is a violation.
LEADER_COUNT = 9
ALL_PATHS, STATE_PATHS = ["data", "signer"], ["data", "signer/votes.log"]
ALL_OF_SHARD_1 = list(range(len(STAKES[1])))
BLOCK_FILES, CHECKPOINT_FILES = "data/current/blocks/*", "data/current/checkpoints/*/*"
DATA_FILES, RECEIPT_FILES, VOTE_FILES = "data/**/*", "data/archive/receipts/*", "signer*/votes.log/*"
MAX_RESTART_ORDERS, CEREMONY_TIMEOUT_S = 5, 6


def get_conditions(status: Json) -> dict[str, str]:
    """Return the messages of a status's conditions, by code."""
    return {condition["code"]: condition["message"] for condition in status.get("conditions") or []}


class Injector:
    """Injects the faults of one shard."""

    def __init__(self, network: Deployment, workload: Workload, shard: int, seed: int, boundary_share: float,
                 sdk: SdkWorkload | None = None) -> None:
        self.network, self.workload, self.shard, self.sdk = network, workload, shard, sdk
        self.validators, self.gateways = network.validators[shard], network.gateways[shard]
        self.random, self.boundary_share = random.Random(f"{seed}/{shard}"), boundary_share
        self.is_ceremony_interrupted = False
        self.on_candidates_joined: Callable[[list[Node]], Awaitable[None]] | None = None

    def record_expectation(self, promise: str, name: str, is_expected: bool, detail: object) -> None:
        self.network.recorder.add_event("expectation", promise=promise, name=name, is_expected=is_expected,
                                        detail=str(detail), shard=self.shard)

    async def get_statuses(self, nodes: list[Node]) -> list[Json]:
        return await asyncio.gather(*map(self.network.get_status, nodes))

    async def wait_for_condition(self, nodes: list[Node], code: str, timeout: float) -> bool:
        """Record whether one of the nodes reports the condition within timeout seconds."""
        deadline = time.monotonic() + timeout
        while True:
            codes = {code for status in await self.get_statuses(nodes) for code in get_conditions(status)}
            if code in codes or time.monotonic() > deadline:
                self.record_expectation("HEALTH", code, code in codes, f"after {timeout} s there are only {codes}")
                return code in codes
            await asyncio.sleep(0.2)

    async def sleep_until_boundary(self, offset: float, timeout: float = 2) -> None:
        """Sleep until offset seconds after the next epoch boundary, but at most for timeout seconds."""
        elapsed = (get_time_us() - self.network.genesis_time) / 1e6
        await asyncio.sleep(min((offset - elapsed) % self.network.epoch_duration, timeout))

    def select_validators(self, indexes: list[int]) -> list[Node]:
        return [self.validators[index] for index in indexes]

    async def interrupt_nodes(self, nodes: list[Node], stop_signal: Signals, seconds: float = HOLD_S) -> None:
        await self.network.stop_nodes(nodes, stop_signal)
        await asyncio.sleep(seconds)
        await self.network.restore_nodes(nodes)

    async def interrupt_validators(self, indexes: list[int], stop_signal: Signals) -> None:
        await self.interrupt_nodes(self.select_validators(indexes), stop_signal)

    async def interrupt_shard(self, stop_signal: Signals) -> None:
        await self.interrupt_nodes(self.validators + self.gateways, stop_signal, 2)

    async def stop_leaders_in_sequence(self, stop_signal: Signals) -> None:
        """Stop 8 of the 9 leaders in rotation order, each shortly before the previous one is detected."""
        first, interval = self.random.randrange(LEADER_COUNT), self.random.uniform(0.3, 0.5)
        leaders = self.select_validators([(first + index) % LEADER_COUNT for index in range(LEADER_COUNT - 1)])
        self.network.recorder.add_event("parameters", first=first, interval=interval)
        for leader in leaders:
            await asyncio.gather(self.network.stop_nodes([leader], stop_signal), asyncio.sleep(interval))
        await asyncio.sleep(2)
        await self.network.restore_nodes(leaders)

    async def stall_destination(self) -> None:
        nodes = self.select_validators([0, 1])
        await self.network.stop_nodes(nodes)
        self.workload.stalled_shard = self.shard
        await asyncio.sleep(6)
        self.workload.stalled_shard = None
        status = await get_api(self.gateways[0]).call_unary("GetStatus", {})
        message = get_conditions(status).get("quorum_lost", "")
        self.record_expectation("HEALTH", "quorum_lost", all(node.name in message for node in nodes), status)
        for node in self.validators[2:] + self.gateways:
            self.record_expectation("HEALTH", "ready_during_stall", await node.admin.get_body("/readyz") is not None,
                                    f"{node.name} has {get_conditions(await self.network.get_status(node))}")
        await self.network.restore_nodes(nodes)

    async def cross_threshold(self) -> None:
        """Hold the online stake at exactly 2/3, and then at one unit more."""
        await self.network.stop_nodes(self.select_validators([2, 4, 6]))
        await asyncio.sleep(HOLD_S)
        await self.network.restore_nodes(self.select_validators([6]))
        await asyncio.sleep(HOLD_S)
        await self.network.restore_nodes(self.validators)

    async def replace_disks(self, indexes: list[int], paths: list[str], backup_name: str | None = None,
                            *flags: str, state: str = "online") -> None:
        nodes = self.select_validators(indexes)
        if backup_name == "recent":
            for node in nodes:
                await self.network.create_backup(node, backup_name)
            await asyncio.sleep(0.7)
        await self.network.stop_nodes(nodes)
        await self.network.replace_files(nodes, paths, backup_name)
        await asyncio.sleep(1)
        await self.network.start_nodes(nodes, *flags, state=state)

    async def lose_vote_logs(self, offline: list[int], emptied: list[int]) -> None:
        """Hold a quorum online for 6 s while complete vote logs hold under 1/3, then start the offline members."""
        await self.network.stop_nodes(self.select_validators(offline))
        await self.replace_disks(emptied, STATE_PATHS, state="exempt")
        await asyncio.sleep(6)
        await self.wait_for_condition(self.validators, "vote_logs_lost", 1)
        await self.network.restore_nodes(self.validators)

    async def restart_nodes(self, nodes: list[Node], *flags: str, state: str = "online") -> None:
        """Restart the nodes one after the other, as `systemctl restart` does."""
        for node in nodes:
            await self.network.stop_nodes([node], SIGTERM)
            await self.network.start_nodes([node], *flags, state=state)

    async def wait_until_heights_are_stable(self) -> None:
        heights: list[int] = []
        while heights != (heights := [status.get("height", 0) for status in await self.get_statuses(self.validators)]):
            await asyncio.sleep(1)

    async def roll_back_shard(self, are_gateways_emptied: bool, returning_disks: str = "", backup_name: str = "shard",
                              are_other_shards_restarted: bool = False, is_ceremony_tried: bool = False) -> None:
        """Restart all validators from undeclared snapshots, then follow "A whole shard was rolled back".

        With are_gateways_emptied, the final blocks exist only on the disks that returning_disks names:
        "validators" or "gateway". They return once the shard has reported blocks_missing.
        """
        network, nodes = self.network, self.validators + self.gateways * are_gateways_emptied
        for node in self.validators if backup_name == "shard" else []:
            await network.create_backup(node, "shard")
        await asyncio.sleep(self.random.uniform(0.7, 1.5))
        await network.stop_nodes(self.validators)
        await asyncio.sleep(0.3)  # The gateways write the blocks that they have received.
        await network.stop_nodes(self.gateways * are_gateways_emptied, SIGTERM)
        for node in nodes:
            await network.create_backup(node, "newest")
        await network.replace_files(self.gateways * are_gateways_emptied, ["data"])
        await network.replace_files(self.validators, ALL_PATHS, backup_name)
        others = [node for shard in SHARDS if shard != self.shard and are_other_shards_restarted
                  for node in network.validators[shard]]
        await self.interrupt_nodes(others, SIGKILL, 0)
        await asyncio.sleep(0.7)
        await network.start_nodes(self.validators, state="exempt")
        await network.start_nodes(self.gateways * are_gateways_emptied)
        await asyncio.sleep(HOLD_S)
        expected_code = "blocks_missing" if are_gateways_emptied else "vote_logs_lost"
        await self.wait_for_condition(self.validators, expected_code, 8)
        if is_ceremony_tried:
            await self.try_ceremony_without_blocks()
        if returning_disks == "validators":
            await network.stop_nodes(self.validators)
            await network.replace_files(self.validators, ALL_PATHS, "newest")
            await network.start_nodes(self.validators)
            return
        await self.restart_nodes(self.validators, "--restored", state="exempt")
        if returning_disks == "gateway":
            await network.stop_nodes(self.gateways)
            await network.replace_files(self.gateways, ["data"], "newest")
            await network.start_nodes(self.gateways)

        async def has_all_blocks() -> bool:
            return not any("blocks_missing" in get_conditions(s) for s in await self.get_statuses(self.validators))

        await asyncio.sleep(2)
        await retry_until_success(has_all_blocks)
        await self.wait_until_heights_are_stable()
        await self.hold_ceremony(self.validators)

    async def write_restart_order(self, proposer: Node, *flags: str) -> Path:
        path = self.network.directory / f"restart-{get_time_us()}.json"
        await self.network.run_command("validator", "propose-restart", "--config", proposer.directory / "config.toml",
                                       "--output", path, *flags)
        await self.network.run_command("union", "approve-restart", path, "--key", "union.key")
        return path

    async def try_ceremony_without_blocks(self) -> None:
        """Write an order while the other shards are down, so that no validator knows of the missing final blocks.

        The shard must not continue, neither before nor after the other shards have returned.
        """
        network = self.network
        others = [node for shard in SHARDS if shard != self.shard for node in network.validators[shard]]
        await network.stop_nodes(self.validators + others)
        await network.replace_files(self.validators, ["signer/votes.log"])
        await network.start_nodes(self.validators, state="exempt")
        await self.wait_for_condition(self.validators, "vote_logs_lost", 15)
        await self.wait_until_heights_are_stable()
        flags = self.random.choice([[], ["--stalled-shard", "0", "--stalled-shard", "2"]])
        path = await self.write_restart_order(self.random.choice(self.validators), *flags)
        await self.restart_nodes(self.validators, "--restart-order", str(path), state="exempt")
        await asyncio.sleep(2)
        await network.restore_nodes(others)
        await asyncio.sleep(CEREMONY_TIMEOUT_S)
        statuses = await self.get_statuses(self.validators)
        messages = {get_conditions(status).get("restart_pending", "") for status in statuses}
        self.record_expectation("CEREMONY", "ceremony_refuses_missing_blocks",
                                all(message and "has signed" not in message for message in messages), messages)

    async def require_ceremony(self, indexes: list[int], paths: list[str], *flags: str,
                               absent: Sequence[Node] = (), max_interval_s: float = 0) -> None:
        """Kill all validators, start those at indexes without paths and with flags, and hold the ceremony.

        Up to max_interval_s seconds pass between two kills. The absent nodes stay down until the shard has resumed.
        """
        nodes, absent_nodes = self.select_validators(indexes), list(absent)
        running = [node for node in self.validators if node not in absent_nodes]
        for node in self.random.sample(self.validators, len(self.validators)) if max_interval_s else []:
            await self.network.stop_nodes([node])
            await asyncio.sleep(self.random.uniform(0, max_interval_s))
        await self.network.stop_nodes([node for node in running + absent_nodes if node.state != "killed"])
        await self.network.replace_files(nodes, paths)
        await asyncio.gather(self.network.start_nodes([n for n in running if n in nodes], *flags, state="exempt"),
                             self.network.start_nodes([n for n in running if n not in nodes]))
        await self.hold_ceremony(running)
        await self.network.restore_nodes(absent_nodes)

    async def require_ceremony_after_pauses(self) -> None:
        """Pause members briefly, so that views are nullified just before the vote logs are lost."""
        for _ in range(self.random.randint(1, 3)):
            paused = self.select_validators(self.random.sample(range(3), 1) + self.random.sample(range(3, 6), 1))
            await self.interrupt_nodes(paused, SIGSTOP, self.random.uniform(0.3, 0.8))
            await asyncio.sleep(self.random.uniform(0, 0.08))
        await self.require_ceremony(ALL_OF_SHARD_1, ["signer/votes.log"])

    async def interrupt_ceremony(self) -> None:
        """Kill validators shortly after they have started with the first order, and start them with it again."""
        self.is_ceremony_interrupted = True
        await self.require_ceremony(ALL_OF_SHARD_1, ["signer/votes.log"])
        self.is_ceremony_interrupted = False

    async def require_two_ceremonies(self) -> None:
        """Shards 1 and 2 lose all vote logs at once. The first order names shard 2 as stalled."""
        other = Injector(self.network, self.workload, 2, self.random.randrange(2**32), 0)
        nodes = self.validators + other.validators
        await self.network.stop_nodes(nodes)
        await self.network.replace_files(nodes, ["signer/votes.log"])
        await self.network.start_nodes(nodes, state="exempt")
        await self.hold_ceremony(self.validators, "--stalled-shard", "2")
        await other.hold_ceremony(other.validators)

    async def require_ceremony_at_boundary(self) -> None:
        """Kill the shard while its closing block is being certified. The gateways are paused, so they lack that block."""
        network = self.network
        await self.sleep_until_boundary(-0.3, network.epoch_duration)
        await network.stop_nodes(self.gateways, SIGKILL)
        await self.sleep_until_boundary(self.random.uniform(0.005, 0.07), 0.4)
        await network.stop_nodes(self.validators)
        await network.replace_files(self.validators, ["signer/votes.log"])
        await network.replace_files(self.random.sample(self.validators, self.random.choice([0, 3, 7])), ["data"])
        await network.start_nodes(self.validators, state="exempt")
        await network.start_nodes(self.gateways)
        await self.hold_ceremony(self.validators)

    async def require_ceremony_in_turnover(self) -> None:
        """Lose every vote log while two candidates wait for the boundary, and again once they have replaced two members."""
        self.on_candidates_joined = self.require_ceremony_of_members
        await self.replace_validators()
        self.on_candidates_joined = None
        await self.require_ceremony_of_members([])

    async def require_ceremony_of_members(self, candidates: list[Node]) -> None:
        await asyncio.sleep(self.random.uniform(0, 1))
        nodes = self.validators + candidates
        await self.network.stop_nodes(nodes)
        await self.network.replace_files(nodes, ["signer/votes.log"])
        await self.network.replace_files(self.random.sample(nodes, self.random.choice([0, 3, len(nodes)])), ["data"])
        await self.network.start_nodes(nodes, state="exempt")
        await self.wait_for_condition(self.validators, "vote_logs_lost", 15)
        await asyncio.sleep(2)
        members = [node for node, status in zip(nodes, await self.get_statuses(nodes)) if int(status.get("own_stake", 0))]
        await self.hold_ceremony(members)
        await self.network.restore_nodes(nodes)

    async def require_all_ceremonies(self) -> None:
        """Every shard loses its vote logs. Half of the time the ceremonies are concurrent, and each names all others as stalled."""
        network, is_concurrent = self.network, self.random.random() < 0.5
        injectors = [Injector(network, self.workload, shard, self.random.randrange(2**32), 0)
                     for shard in self.random.sample(SHARDS, len(SHARDS))]
        nodes = [node for injector in injectors for node in injector.validators]
        await network.stop_nodes([node for node in network.nodes if node.state != "killed"])
        await network.replace_files(nodes, ["signer/votes.log"])
        await network.replace_files(self.random.sample(nodes, self.random.choice([0, 5, len(nodes)])), ["data"])
        await network.start_nodes([node for gateways in network.gateways for node in gateways])
        await network.start_nodes(nodes, state="exempt")
        await asyncio.sleep(3)
        ceremonies = [injector.hold_ceremony(injector.validators, *(
            flag for other in injectors[0 if is_concurrent else index:] if other is not injector
            for flag in ("--stalled-shard", str(other.shard)))) for index, injector in enumerate(injectors)]
        for group in [ceremonies] if is_concurrent else [[ceremony] for ceremony in ceremonies]:
            await asyncio.gather(*group)

    async def hold_ceremony(self, nodes: list[Node], *order_flags: str) -> None:
        """Follow "The restart ceremony" in docs/operate/recovery.md, with up to MAX_RESTART_ORDERS orders.

        If a third of the stake stores conflicting blocks, no documented step helps. That is recorded as a violation,
        and the run continues by deleting the data directories of those validators.
        """
        network, attempts, outcome = self.network, list[list[Json]](), "finished"
        await self.wait_for_condition(nodes, "vote_logs_lost", 15)
        order_flags += tuple(flag for node in self.validators + self.gateways if node.state == "killed"
                             for flag in ("--lost-node", node.node_key))
        statuses = await self.get_statuses(nodes)
        network.recorder.add_event("restart_blocks", shard=self.shard, blocks={
            node.name: status.get("restart_block") for node, status in zip(nodes, statuses)})
        for attempt in range(1, MAX_RESTART_ORDERS + 1):
            block_counts = Counter(status.get("restart_block") for status in statuses)
            messages = [get_conditions(status).get("restart_pending", "") for status in statuses]
            asks_for_view = any("highest notarized" in message for message in messages)
            ranks = [("stores the newer block" in message, asks_for_view and status.get("notarized_view", 0),
                      block_counts[status.get("restart_block")], self.random.random())
                     for status, message in zip(statuses, messages)]
            proposer = nodes[ranks.index(max(ranks))]
            path = await self.write_restart_order(proposer, *order_flags)
            await self.restart_nodes(self.random.sample(nodes, len(nodes)), "--restart-order", str(path),
                                     state="exempt")
            for _ in range(self.random.randint(1, 3) if self.is_ceremony_interrupted and attempt == 1 else 0):
                await asyncio.sleep(self.random.uniform(0, 1.3))
                crashed = self.random.sample(nodes, self.random.choice([3, 5, len(nodes)]))
                await network.stop_nodes(crashed)
                await network.start_nodes(crashed, "--restart-order", str(path), state="exempt")
            deadline = time.monotonic() + CEREMONY_TIMEOUT_S
            while True:
                statuses = await self.get_statuses(nodes)
                is_recovered = all(status.get("phase") == "recovered" for status in statuses)
                if is_recovered or time.monotonic() > deadline:
                    break
                await asyncio.sleep(0.2)
            if is_recovered:
                network.recorder.add_event("ceremony", outcome=f"{outcome} with order {attempt}", attempts=attempts)
                await network.restore_nodes(nodes)
                for node in nodes:
                    await self.restart_nodes([node])
                    await network.wait_until_responding(node, "/readyz")
                return
            attempts.append([{"node": node.name, "is_proposer": node is proposer, "conditions": get_conditions(status),
                              **{key: status.get(key) for key in ("phase", "epoch", "view", "notarized_view", "height",
                                                                  "restart_block", "is_vote_log_complete")}}
                             for node, status in zip(nodes, statuses)])
            refusing = {node: int(status["own_stake"]) for node, status in zip(nodes, statuses)
                        if "conflicting blocks" in get_conditions(status).get("restart_pending", "")}
            available_stake = sum(int(status.get("own_stake", 0)) for status in statuses) - sum(refusing.values())
            if refusing and 3 * available_stake <= 2 * sum(network.stakes[self.shard]):
                names = [node.name for node in refusing]
                self.record_expectation("CEREMONY", "ceremony_can_finish", False,
                                        f"at order {attempt}, {names} store conflicting blocks")
                network.recorder.add_event("ceremony_attempts", attempts=attempts)
                await network.stop_nodes(list(refusing))
                await network.replace_files(list(refusing), STATE_PATHS)
                await network.start_nodes(refusing, state="exempt")
                await asyncio.sleep(2)
                await self.wait_until_heights_are_stable()
                statuses, outcome = await self.get_statuses(nodes), "needed deleted disks, and finished"
        network.recorder.add_event("ceremony", outcome="unfinished", attempts=attempts)
        raise RuntimeError(f"the restart ceremony did not finish with {MAX_RESTART_ORDERS} orders: "
                           f"{ {get_conditions(status).get('restart_pending') for status in statuses} }")

    async def recreate_validators(self, groups: list[list[int]], changed_field: str, interval_s: float = 0) -> None:
        """Restart each group at once under new instances, with another "signer_directory" or "advertise".

        With an empty changed_field, the instances stay the same.
        A group is killed interval_s seconds after the previous group has answered /healthz.
        """
        for group in groups:
            nodes = self.select_validators(group)
            await self.network.stop_nodes(nodes)
            for node in nodes:
                if changed_field == "advertise":
                    node.peer_address = f"{self.network.host}:{self.network.allocate_endpoint().port}"
                    self.network.edit_config(node, listen=node.peer_address, advertise=node.peer_address)
                elif changed_field:
                    old_name, node.signer_name = node.signer_name, f"signer-{get_time_us()}"
                    (node.directory / old_name).rename(node.directory / node.signer_name)
                    self.network.edit_config(node, signer_directory=node.signer_name)
            await self.network.start_nodes(nodes)
            await asyncio.sleep(interval_s)

    async def recreate_all_validators(self, groups: list[list[int]], changed_field: str, interval_s: float) -> None:
        """Run recreate_validators. If the shard stays stalled, record that, and continue with the ceremony."""
        await self.recreate_validators(groups, changed_field, interval_s)
        await asyncio.sleep(2 * HOLD_S)
        is_stalled = any("vote_logs_lost" in get_conditions(s) for s in await self.get_statuses(self.validators))
        self.record_expectation("LIVENESS", "resumes_without_ceremony", not is_stalled,
                                f"vote_logs_lost after a change of {changed_field}, although every disk is intact")
        if is_stalled:
            await self.hold_ceremony(self.validators)

    async def create_duplicate(self, original: Node) -> Node:
        """Return a stopped node with a copy of the original's directory, and other ports."""
        network = self.network
        await network.create_backup(original, "duplicate")
        duplicate = network.add_node(f"duplicate-{len(network.nodes)}", self.shard)
        shutil.copytree(network.directory / "backups" / "duplicate" / original.name, duplicate.directory)
        duplicate.signer_name, duplicate.program = original.signer_name, original.program
        network.edit_config(duplicate, listen=duplicate.peer_address, advertise=duplicate.peer_address,
                            admin_listen=f"{network.host}:{duplicate.admin.port}")
        return duplicate

    async def alternate_duplicates(self) -> None:
        """Start two processes of a leader together, and pause each in turn. The checker reports an ejection."""
        network, original = self.network, self.validators[self.random.randrange(3)]
        restarted = self.validators if self.random.random() < 0.5 else [original]
        await network.stop_nodes(restarted)
        duplicate = await self.create_duplicate(original)
        await network.start_nodes(self.random.sample([*restarted, duplicate], len(restarted) + 1))
        for node in (original, duplicate) * 3:
            await asyncio.sleep(self.random.uniform(0.2, 1.5))
            assert node.process
            node.process.send_signal(SIGSTOP)  # Not recorded, since the other process may sign for this member.
            await asyncio.sleep(self.random.uniform(0.3, 2))
            node.process.send_signal(SIGCONT)
        await network.stop_nodes([duplicate])

    async def run_duplicate(self, index: int, offline: list[int], is_original_stopped: bool) -> None:
        """Run a copy of a validator beside it, with the offline members down, and then kill one of the two."""
        network, original = self.network, self.validators[index]
        duplicate = await self.create_duplicate(original)
        await asyncio.sleep(0.5)
        await network.stop_nodes(self.select_validators(offline))
        await network.start_nodes([duplicate])
        phases: list[tuple[str | None, ...]] = []
        for _ in range(30):
            await asyncio.sleep(0.2)
            phases.append(tuple(status.get("phase") for status in await self.get_statuses([original, duplicate])))
        self.record_expectation("DUPLICATE", "one_process_votes",
                                not any(set(pair) <= {"active", "recovered"} for pair in phases), phases)
        self.record_expectation("DUPLICATE", "second_process_probes",
                                {pair[1] for pair in phases} - {None} == {"probing"}, phases)
        await self.wait_for_condition([duplicate], "duplicate_process", 1)
        if is_original_stopped:
            for field in ("directory", "peer_address", "admin", "process"):
                first, second = getattr(original, field), getattr(duplicate, field)
                setattr(original, field, second)
                setattr(duplicate, field, first)
        await network.stop_nodes([duplicate])
        await asyncio.sleep(HOLD_S)
        await network.restore_nodes(self.validators)

    def flip_bits(self, nodes: list[Node], pattern: str, count: int) -> None:
        """Flip count random bits in each node's files that match pattern."""
        for node in nodes:
            paths = [path for path in node.directory.glob(pattern) if path.is_file() and path.stat().st_size]
            for path in (self.random.choice(paths) for _ in range(count if paths else 0)):
                with path.open("r+b") as file:
                    offset = file.seek(self.random.randrange(path.stat().st_size))
                    value = file.read(1)[0] ^ 1 << self.random.randrange(8)
                    file.seek(offset)
                    file.write(bytes([value]))
                self.network.recorder.add_event("bit_flip", path=str(path.relative_to(self.network.directory)),
                                                offset=offset, size=path.stat().st_size)
                self.network.damaged_nodes.add(node)

    async def damage_nodes(self, damaged: list[Node], patterns: list[str], restarted: list[Node]) -> None:
        """Flip bits on the damaged nodes. Those in restarted are killed before, and the others keep running."""
        running = [node for node in damaged if node not in restarted]
        await self.network.stop_nodes(restarted)
        await self.network.stop_nodes(running, SIGSTOP)
        for pattern in patterns:
            self.flip_bits(damaged, pattern, 1 if pattern == VOTE_FILES else 3)
        await self.network.restore_nodes(running + restarted)
        await asyncio.sleep(HOLD_S)

    async def damage_only_checkpoints(self) -> None:
        """All validators join by snapshot and backfill. With the gateways down, each then loses its checkpoint.

        Each must replay every block by itself. A restarted shard votes only once a gateway has responded.
        """
        async def have_statuses(key: str, expected: object) -> bool:
            return all(status.get(key) == expected for status in await self.get_statuses(self.validators))

        await asyncio.sleep(15)  # A validator takes a snapshot only beyond 1 MiB of blocks.
        await self.replace_disks(ALL_OF_SHARD_1, ["data"])
        await retry_until_success(partial(have_statuses, "phase", "recovered"))
        await retry_until_success(partial(have_statuses, "is_history_stored", True))
        await asyncio.sleep(3)
        await self.network.stop_nodes(self.gateways)
        committed_height = max(status.get("height", 0) for status in await self.get_statuses(self.validators))
        await asyncio.sleep(1)  # A status can precede the write of its block's finalization, without which the block is only notarized.
        await self.damage_nodes(self.validators, [CHECKPOINT_FILES], self.validators)
        await asyncio.sleep(3 * HOLD_S)
        statuses = await self.get_statuses(self.validators)
        self.record_expectation("STORAGE", "replays_backfilled_blocks", all(s.get("height", 0) >= committed_height > 0 for s in statuses),
                                (committed_height, [(s.get("height"), s.get("storage"), *get_conditions(s)) for s in statuses]))
        await self.network.restore_nodes(self.gateways)
        await retry_until_success(partial(have_statuses, "phase", "recovered"))

    async def interrupt_epoch_change(self, indexes: list[int], paths: list[str]) -> None:
        """Kill the validators while the closing block is being certified, and start them at once without paths."""
        nodes = self.select_validators(indexes)
        await self.sleep_until_boundary(self.random.uniform(0, 0.08))
        await self.network.stop_nodes(nodes)
        await self.network.replace_files(nodes, paths)
        await self.network.start_nodes(nodes)

    async def crash_repeatedly(self, max_emptied_count: int) -> None:
        """Kill random validators before the previous ones have recovered. Up to max_emptied_count lose data/."""
        for _ in range(8):
            nodes = self.random.sample(self.validators, self.random.randint(1, len(self.validators)))
            await self.network.stop_nodes(nodes)
            emptied = nodes[:self.random.randint(0, max_emptied_count)]
            await self.network.replace_files(emptied, ["data"])
            await self.network.start_nodes(nodes, state="exempt")
            await asyncio.sleep(self.random.uniform(0, 1.2))
        await self.network.restore_nodes(self.validators)

    async def empty_data_and_kill_gateways(self) -> None:
        await self.network.stop_nodes(self.validators + self.gateways)
        await self.network.replace_files(self.validators, ["data"])
        await self.network.start_nodes(self.validators + self.gateways)

    async def interrupt_turnover(self) -> None:
        """Replace two of five members, while a random half of the nodes is killed at each epoch boundary."""
        turnover = asyncio.create_task(self.replace_validators(kill_lock := asyncio.Lock()))
        while not turnover.done():
            await self.sleep_until_boundary(self.random.uniform(0, 0.08))
            async with kill_lock:
                running = [node for node in self.network.nodes if node.shard == self.shard and not node.api
                           and node.state == "online"]
                await self.interrupt_nodes(self.random.sample(running, len(running) // 2), SIGKILL, 0)
            await asyncio.wait([turnover], timeout=self.random.choice([0.2, 2.2]))
        await turnover

    async def isolate_validators(self, count: int) -> None:
        nodes = self.random.sample(self.validators, count)
        for node in nodes:
            await self.network.set_link_faults(node, [{"drop_inbound": True, "drop_outbound": True}])
            self.network.set_state(node, "isolated")
        await asyncio.sleep(HOLD_S)
        await self.wait_for_condition(nodes[:1], "cut_off", 2)
        for node in nodes:
            self.network.set_state(node, "online")
            await self.network.set_link_faults(node, [])

    async def disconnect_other_shards(self) -> None:
        for node in self.validators:
            await self.network.set_link_faults(
                node, [{"other_shards_only": True, "drop_inbound": True, "drop_outbound": True}])
        await asyncio.sleep(HOLD_S)
        for node in self.validators:
            await self.network.set_link_faults(node, [])

    async def interrupt_gateways(self, count: int, stop_signal: Signals) -> None:
        await self.interrupt_nodes(self.random.sample(self.gateways, count), stop_signal)

    async def empty_gateway_disk(self) -> None:
        nodes = [self.random.choice(self.gateways)]
        await self.network.stop_nodes(nodes)
        await self.network.replace_files(nodes, ["data"])
        await self.network.start_nodes(nodes)

    async def replace_validators(self, kill_lock: asyncio.Lock | None = None) -> None:
        """Replace the two oldest of five members by a union resolution, and kill them once they have retired."""
        network, owner, retiring = self.network, self.network.owners[self.shard], self.validators[:2]
        wallet_flags = ["--network", "nodes/network.toml",
                        "--wallet", network.write_wallet(owner, network.directory / "owner.key")]
        candidates = [network.add_node(f"validator-{self.shard}-{len(network.nodes)}", self.shard) for _ in retiring]
        nonce, changes = len(network.nodes), []
        for candidate, member in zip(candidates, retiring):
            await network.run_command("validator", "init", candidate.directory, "--address", candidate.peer_address,
                                      "--owner", format_address(owner.address),
                                      "--template", self.validators[-1].directory / "config.toml")
            network.configure_node(candidate)
            candidate.program = member.program
            changes += ["--admit", candidate.directory / "identity.toml",
                        "--remove", json.loads((member.directory / "signer" / "node.key").read_text())["public_key"]]
        await network.start_nodes(candidates)
        for suffix, flags in ((0, changes[0:2] + changes[4:6]), (1, changes[2:4] + changes[6:8])):
            path = f"resolution-{nonce + suffix}.json"
            await network.run_command("union", "propose", path, "--genesis", "nodes/genesis.json",
                                      "--shard", self.shard, "--nonce", nonce + suffix, *flags)
            await network.run_command("union", "approve", path, "--key", "union.key")
            await network.run_command("union", "submit", path, *wallet_flags)
            for candidate in candidates if suffix == 0 else []:
                await network.run_command("validator", "join", STAKES[self.shard][0],
                                          "--config", candidate.directory / "config.toml", *wallet_flags)
                for key_path in (candidate.directory / "signer").glob("*.key"):  # A join after the first start draws a new key.
                    network.recorder.add_event("key", node=candidate.name, seed=json.loads(key_path.read_text())["seed"])
        if self.on_candidates_joined:
            await self.on_candidates_joined(candidates)

        async def can_stop(node: Node) -> bool:
            return bool(json.loads(await node.admin.get_body("/status") or "{}").get("can_stop"))

        for member in retiring:
            await retry_until_success(partial(can_stop, member))
        async with kill_lock or asyncio.Lock():
            await network.stop_nodes(retiring)
        self.validators[:] = self.validators[2:] + candidates

    async def wait_until_certifying(self) -> None:
        async def has_recent_header() -> bool:
            status = await get_api(self.gateways[0]).call_unary("GetStatus", {})
            return int(status.get("header", {}).get("timeUs", 0)) > start

        await self.network.wait_until_ready(self.shard)
        start = get_time_us()
        await retry_until_success(has_recent_header)

    async def start_burst(self) -> asyncio.Task[None]:
        """Send load for about a second, mostly while another shard is paused. The task resumes that shard."""
        other = self.random.choice([shard for shard in SHARDS if shard != self.shard])
        paused = self.network.validators[other][:2] * (self.random.random() < 0.7)
        self.workload.is_paused = False
        await self.network.stop_nodes(paused, SIGSTOP)
        await asyncio.sleep(1)

        async def end_burst() -> None:
            await asyncio.sleep(self.random.choice([0, 0.1]))
            self.workload.is_paused = True
            await asyncio.sleep(self.random.choice([0, 0.3, 1, 2.5]))
            await self.network.restore_nodes(paused)

        return asyncio.create_task(end_burst())

    async def abandon_order(self, participant_count: int) -> None:
        """Start some validators with an order, and then resume the shard without it, by a member with a complete vote log."""
        network, absent = self.network, self.validators[4]
        running = [node for node in self.validators if node is not absent]
        await network.stop_nodes([absent])
        await self.replace_disks([1, 2, 3, 6], ["signer/votes.log"], state="exempt")
        if await self.wait_for_condition([self.validators[3]], "vote_logs_lost", 15):
            path = await self.write_restart_order(self.validators[3], "--lost-node", absent.node_key)
            await self.restart_nodes(self.random.sample(running, participant_count), "--restart-order", str(path), state="exempt")
            await asyncio.sleep(self.random.uniform(0, 2))
        await network.restore_nodes(self.validators)
        await asyncio.sleep(HOLD_S)
        self.workload.is_paused = False
        await self.interrupt_nodes(network.validators[self.random.choice([0, 2])], SIGKILL, 0.3)
        self.workload.is_paused = network.options.bursts

    async def run_scenarios(self, names: list[str], duration: float, stages: Sequence[Callable[[], Awaitable[None]]] = ()) -> None:
        """Start scenarios until duration has elapsed. boundary_share of them start near an epoch boundary.

        stages run in order between the scenarios, evenly spaced from the start to the end of duration.
        """
        deadline, queue = time.monotonic() + duration, list[str]()
        pending_stages = [(deadline - duration * (1 - index / max(1, len(stages) - 1)), stage) for index, stage in enumerate(stages)]
        for node in self.validators if self.shard == 1 else []:
            await self.network.create_backup(node, "initial")
        name, unstarted = "", set(names if self.network.options.every_scenario else ())
        while (pending_stages or unstarted or names and time.monotonic() < deadline) and not self.network.has_failed:
            now = time.monotonic()
            if pending_stages and (not names or now >= deadline and not unstarted or name != "upgrade" and now >= pending_stages[0][0]):
                name, run_scenario = "upgrade", pending_stages.pop(0)[1]
            else:
                queue = queue or self.random.sample(names, len(names))
                run_scenario = partial(SCENARIOS[name := queue.pop()][1], self)
                unstarted.discard(name)
            offset = self.random.uniform(-0.1, 0.1)
            await (self.sleep_until_boundary(offset) if self.random.random() < self.boundary_share
                   else asyncio.sleep(0.2))
            self.network.recorder.add_event("scenario", shard=self.shard, name=name)
            try:
                burst = await self.start_burst() if self.network.options.bursts else None
                await run_scenario()
                await self.wait_until_certifying()
                if burst:
                    await burst
                    await asyncio.sleep(HOLD_S)
            except RUN_ERRORS as error:
                self.network.recorder.add_failure(f"{name} on shard {self.shard}", error)
                nodes, self.network.has_failed = self.validators + self.gateways, True
                self.network.recorder.add_event("diagnosis", statuses={
                    node.name: status for node, status in zip(nodes, await self.get_statuses(nodes))})
                return
        self.network.recorder.add_event("scenario", shard=self.shard, name="no_fault")
        while time.monotonic() < deadline and not self.network.has_failed:
            await asyncio.sleep(0.1)


async def audit_nodes(network: Network) -> None:
    """Run `nalora audit` on one gateway per shard, and on each damaged node until it has repaired its data."""
    async def run_audit(nodes: list[Node], timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while True:
            exit_code, output = await network.run_command(
                "audit", "--network", "nodes/network.toml", *(node.directory / "config.toml" for node in nodes),
                must_succeed=False, program=nodes[0].program)
            if not exit_code or time.monotonic() > deadline:
                break
            await asyncio.sleep(4)
        network.recorder.add_event("expectation", promise="STORAGE", name="audit", is_expected=not exit_code,
                                   detail=f"{[node.name for node in nodes]}: {output[-600:]}")

    await asyncio.gather(*(run_audit([node], 40) for node in network.damaged_nodes if node.state == "online"))
    await run_audit([gateways[0] for gateways in network.gateways], 5)


SCENARIOS: dict[str, tuple[int, Callable[[Injector], Awaitable[None]]]] = {
    "kill_leaders_in_sequence": (0, lambda i: i.stop_leaders_in_sequence(SIGKILL)),
    "pause_leaders_in_sequence": (0, lambda i: i.stop_leaders_in_sequence(SIGSTOP)),
    "kill_8_leaders_at_once": (0, lambda i: i.interrupt_validators(i.random.sample(range(LEADER_COUNT), 8), SIGKILL)),
    "pause_8_of_25": (0, lambda i: i.interrupt_validators(i.random.sample(range(25), 8), SIGSTOP)),
    "kill_9_of_25": (0, lambda i: i.interrupt_validators(i.random.sample(range(25), 9), SIGKILL)),
    "isolate_8_of_25": (0, lambda i: i.isolate_validators(8)),
    "empty_disks_9_of_25": (0, lambda i: i.replace_disks(i.random.sample(range(25), 9), STATE_PATHS)),
    "kill_shard_of_25": (0, lambda i: i.interrupt_shard(SIGKILL)),
    "recreate_9_of_25": (0, lambda i: i.recreate_validators([i.random.sample(range(25), 9)], "signer_directory")),
    "damage_12_of_25": (0, lambda i: i.damage_nodes(
        nodes := i.random.sample(i.validators, 12), [BLOCK_FILES, CHECKPOINT_FILES, VOTE_FILES], nodes)),
    "stall_destination_35_percent": (1, Injector.stall_destination),
    "exactly_two_thirds_then_one_more": (1, Injector.cross_threshold),
    "pause_to_exactly_two_thirds": (1, lambda i: i.interrupt_validators([2, 3], SIGSTOP)),
    "empty_disks_35_percent": (1, lambda i: i.replace_disks([0, 1], STATE_PATHS)),
    "old_disks_declared_35_percent": (1, lambda i: i.replace_disks([0, 1], ALL_PATHS, "initial", "--restored")),
    "old_disks_undeclared_35_percent": (1, lambda i: i.replace_disks([0, 1], ALL_PATHS, "initial")),
    "recent_disks_undeclared_35_percent": (1, lambda i: i.replace_disks([0, 1], ALL_PATHS, "recent")),
    "old_data_65_percent": (1, lambda i: i.replace_disks([2, 3, 4, 5, 6], ["data"], "initial")),
    "lose_most_vote_logs": (1, lambda i: i.lose_vote_logs([4], [1, 2, 3, 6])),
    "empty_35_percent_at_minimal_quorum": (1, lambda i: i.lose_vote_logs([2, 4], [0, 1])),
    "all_empty_data": (1, lambda i: i.replace_disks(ALL_OF_SHARD_1, ["data"])),
    "empty_data_83_percent": (1, lambda i: i.replace_disks([0, 1, 2, 3, 5, 6], ["data"])),
    "recreate_35_percent": (1, lambda i: i.recreate_validators([[0, 1]], "signer_directory")),
    "recreate_48_percent_without_leaders": (1, lambda i: i.recreate_validators([[3, 4, 5]], "signer_directory")),
    "readdress_35_percent": (1, lambda i: i.recreate_validators([[0, 1]], "advertise")),
    "recreate_all_at_once": (1, lambda i: i.recreate_validators([ALL_OF_SHARD_1], "signer_directory")),
    "restart_one_by_one": (1, lambda i: i.recreate_validators(
        [[index] for index in i.random.sample(ALL_OF_SHARD_1, 7)], "", 0.3)),
    "duplicate_then_stop_it": (1, lambda i: i.run_duplicate(i.random.choice([0, 3]), [], False)),
    "duplicate_at_minimal_quorum": (1, lambda i: i.run_duplicate(i.random.choice([0, 3]), [2, 4], False)),
    "duplicate_takes_over": (1, lambda i: i.run_duplicate(3, [2, 4], True)),
    "duplicate_of_leader_takes_over": (1, lambda i: i.run_duplicate(0, [2, 4], True)),
    "duplicates_alternate": (1, Injector.alternate_duplicates),
    "damage_running_nodes": (1, lambda i: i.damage_nodes(i.validators + i.gateways, [DATA_FILES, BLOCK_FILES], [])),
    "damage_vote_logs_52_percent": (1, lambda i: i.damage_nodes(i.validators[:3], [VOTE_FILES], i.validators)),
    "damage_blocks_and_restart_all": (1, lambda i: i.damage_nodes(
        i.validators + i.gateways, [BLOCK_FILES, CHECKPOINT_FILES], i.validators + i.gateways)),
    "damage_any_file_and_restart_all": (1, lambda i: i.damage_nodes(
        i.validators + i.gateways, [DATA_FILES], i.validators + i.gateways)),
    "crash_repeatedly": (1, lambda i: i.crash_repeatedly(0)),
    "crash_repeatedly_with_empty_data": (1, lambda i: i.crash_repeatedly(7)),
    "kill_all_at_boundary": (1, lambda i: i.interrupt_epoch_change(ALL_OF_SHARD_1, [])),
    "empty_data_at_boundary": (1, lambda i: i.interrupt_epoch_change(ALL_OF_SHARD_1, ["data"])),
    "empty_disks_52_percent_at_boundary": (1, lambda i: i.interrupt_epoch_change([0, 1, 2], STATE_PATHS)),
    "replace_40_percent": (2, Injector.replace_validators),
    "kill_during_turnover": (2, Injector.interrupt_turnover),
    "damage_gateway_receipts": (2, lambda i: i.damage_nodes(i.gateways, [RECEIPT_FILES] * 3, [])),
    "kill_one_gateway": (2, lambda i: i.interrupt_gateways(1, SIGKILL)),
    "pause_one_gateway": (2, lambda i: i.interrupt_gateways(1, SIGSTOP)),
    "kill_all_gateways": (2, lambda i: i.interrupt_gateways(2, SIGKILL)),
    "empty_gateway_disk": (2, Injector.empty_gateway_disk),
    "kill_shard_of_5": (2, lambda i: i.interrupt_shard(SIGKILL)),
    "pause_shard_of_5": (2, lambda i: i.interrupt_shard(SIGSTOP)),
    "isolate_2_of_5": (2, lambda i: i.isolate_validators(2)),
    "disconnect_other_shards": (2, Injector.disconnect_other_shards),
}
DEFAULT_SCENARIOS = list(SCENARIOS)
# These run only when named. They need the other shards to be running, or can stall the shard permanently.
SCENARIOS |= {
    "roll_back_shard_and_gateways": (1, lambda i: i.roll_back_shard(True, "validators")),
    "roll_back_shard_of_25": (0, lambda i: i.roll_back_shard(True, "validators")),
    "roll_back_to_start": (1, lambda i: i.roll_back_shard(True, "validators", "initial")),
    "roll_back_and_restart_other_shards": (1, lambda i: i.roll_back_shard(True, "validators", "shard", True)),
    "roll_back_and_try_ceremony": (1, lambda i: i.roll_back_shard(True, "validators", is_ceremony_tried=True)),
    "roll_back_then_gateway_disks_return": (1, lambda i: i.roll_back_shard(True, "gateway")),
    "all_recent_disks_undeclared": (1, lambda i: i.roll_back_shard(False)),
    "all_declared_restored": (1, lambda i: i.require_ceremony(ALL_OF_SHARD_1, [], "--restored")),
    "ceremony_all_vote_logs": (1, lambda i: i.require_ceremony(ALL_OF_SHARD_1, ["signer/votes.log"])),
    "ceremony_most_vote_logs": (1, lambda i: i.require_ceremony([0, 1, 2, 3, 6], ["signer/votes.log"])),
    "ceremony_most_disks": (1, lambda i: i.require_ceremony([0, 1, 2, 3, 6], STATE_PATHS)),
    "ceremony_at_minimal_quorum": (1, lambda i: i.require_ceremony(
        ALL_OF_SHARD_1, ["signer/votes.log"], absent=i.select_validators([2, 4]))),
    "ceremony_without_gateways": (1, lambda i: i.require_ceremony(
        ALL_OF_SHARD_1, ["signer/votes.log"], absent=i.select_validators([2, 4]) + i.gateways)),
    "ceremony_after_staggered_kills": (1, lambda i: i.require_ceremony(
        ALL_OF_SHARD_1, ["signer/votes.log"], max_interval_s=0.4)),
    "ceremony_after_pauses": (1, Injector.require_ceremony_after_pauses),
    "ceremony_with_crashes": (1, Injector.interrupt_ceremony),
    "empty_data_and_kill_gateways": (1, Injector.empty_data_and_kill_gateways),
    "damage_only_checkpoints": (1, Injector.damage_only_checkpoints),
    "order_unused": (1, lambda i: i.abandon_order(i.random.randint(1, 3))),
    "order_races_returning_member": (1, lambda i: i.abandon_order(6)),
    "ceremony_of_all_shards": (1, Injector.require_all_ceremonies),
    "ceremony_at_boundary": (1, Injector.require_ceremony_at_boundary),
    "ceremony_in_turnover": (2, Injector.require_ceremony_in_turnover),
    "ceremony_of_two_shards": (1, Injector.require_two_ceremonies),
    "ceremony_of_25": (0, lambda i: i.require_ceremony(i.random.sample(range(25), 20), ["signer/votes.log"])),
    "recreate_one_by_one": (1, lambda i: i.recreate_all_validators(
        [[index] for index in i.random.sample(ALL_OF_SHARD_1, 7)], "signer_directory", 0.3)),
    "readdress_one_by_one": (1, lambda i: i.recreate_all_validators(
        [[index] for index in i.random.sample(ALL_OF_SHARD_1, 7)], "advertise", 0.3)),
    "recreate_in_two_groups": (1, lambda i: i.recreate_all_validators(
        [[3, 4, 5], [0, 1, 2, 6]], "signer_directory", 1)),
}
