"""Upgrades a shard to the test version as docs/operate/upgrades.md describes, in stages between which the faults continue."""

from __future__ import annotations

import asyncio
import subprocess
import time
from collections.abc import Awaitable, Callable, Sequence
from signal import SIGTERM

from control_workload import ControlWorkload
from formats import PLEDGE_KIND, RESOLUTION_KIND, Content, Wallet, encode_approvals, encode_version_resolution
from gateway import encode_base64
from network import FEE, RECOVERY_TIMEOUT_S, Node, get_time_us
from scenarios import Injector
from workload import Workload, retry_until_success

TEST_VERSION, RESOLUTION_NONCE, ACTIVATION_TIMEOUT_EPOCHS, PLEDGE_TIMEOUT_S = 6, 999, 10, 2
PREREQUISITES = ("resolution", "members", "gateways")


async def send_pledge(workload: Workload, old_wallets: Sequence[Wallet]) -> None:
    """Send a transaction that only the test version knows. The SDK of version 5 reads the accounts of old_wallets."""
    sender = workload.choose_wallet()
    recipient = workload.random.choice([workload.choose_wallet(), *old_wallets])
    content = Content(PLEDGE_KIND, recipient.address, 0, workload.random.randint(1, 10**6).to_bytes(8))
    transaction = sender.sign_transaction(workload.network.id, content, get_time_us() + 10 * 10**6, FEE, next(sender.nonces))
    workload.add_event("transfer", purpose="pledge", transaction=encode_base64(transaction))
    result = workload.enqueue_query("Submit", sender.shard, transaction, encode_base64(transaction))
    await asyncio.wait([result], timeout=PLEDGE_TIMEOUT_S)
    result.cancel()


class Upgrade:
    """The first stage withholds one prerequisite of the activation, which differs by shard, and rolls two nodes back."""

    def __init__(self, injector: Injector, control: ControlWorkload) -> None:
        self.injector, self.control, self.network, self.random = injector, control, injector.network, injector.random
        self.withheld = PREREQUISITES[(self.network.options.seed + injector.shard) % len(PREREQUISITES)]

    def list_nodes(self) -> list[Node]:
        nodes = self.injector.validators + self.injector.gateways
        return self.random.sample(nodes, len(nodes))

    def record_exit(self, node: Node) -> None:
        assert node.process
        self.network.recorder.add_event("program_exit", node=node.name, shard=node.shard, exit_code=node.process.returncode,
                                        output=(self.network.directory / f"{node.name}.log").read_text(errors="replace")[-600:])
        self.network.set_state(node, "killed")

    async def replace_node(self, node: Node, is_upgraded: bool) -> None:
        """A node of the old release may have exited, if the version has activated without it."""
        async def can_pause() -> bool:
            assert node.process
            return bool(node.api or node.process.poll() is not None or (await self.network.get_status(node)).get("can_pause"))

        await retry_until_success(can_pause)
        if node.process and node.process.poll() is not None:
            self.record_exit(node)
        else:
            await self.network.stop_nodes([node], SIGTERM)
        node.program = self.network.options.upgrade_program.resolve() if is_upgraded else None
        await self.network.start_nodes([node])
        await self.network.wait_until_responding(node, "/readyz")

    async def resolve_version(self) -> None:
        shard = self.injector.shard
        resolution = encode_version_resolution(self.network.id, shard, RESOLUTION_NONCE, get_time_us() + 3600 * 10**6, TEST_VERSION)
        receipt = await asyncio.wait_for(self.control.submit_operation(
            shard, RESOLUTION_KIND, encode_approvals(resolution, [self.control.load_union_key()])), RECOVERY_TIMEOUT_S)
        self.network.recorder.add_event("version_resolution", shard=shard, id=receipt.transaction_id.hex() if receipt else "")

    async def start_upgrade(self) -> None:
        if self.withheld != "resolution":
            await self.resolve_version()
        validators = self.injector.validators
        blocking_count = 1 + len(validators) // 10  # So many of the first validators have over 10% of the stake.
        rolled_back = [self.random.choice(validators[blocking_count:]), self.random.choice(self.injector.gateways)]
        held_back = {"resolution": [], "members": validators[:blocking_count],
                     "gateways": [node for node in self.injector.gateways if node not in rolled_back]}[self.withheld]
        for node in self.list_nodes():
            if node not in held_back:
                await self.replace_node(node, True)
        for node in rolled_back:
            await self.replace_node(node, False)
        for node in rolled_back if self.withheld != "members" else rolled_back[1:]:  # Only the withheld prerequisite is missing then.
            await self.replace_node(node, True)

    async def complete_upgrade(self) -> None:
        for node in self.list_nodes():
            if not node.program:
                await self.replace_node(node, True)
        if self.withheld == "resolution":
            await self.resolve_version()

    async def verify_activation(self) -> None:
        """Wait for the activation, and then start the old release on a node's directories, which it must refuse."""
        network, node = self.network, self.list_nodes()[0]
        deadline = time.monotonic() + ACTIVATION_TIMEOUT_EPOCHS * network.epoch_duration
        while (status := (await network.get_status(node)).get("upgrade", {})).get("active_version") != TEST_VERSION:
            if time.monotonic() > deadline:
                self.injector.record_expectation("UPGRADE-LIVENESS", "activation", False, f"{node.name} has {status}")
                return
            await asyncio.sleep(0.2)
        await network.stop_nodes([node], SIGTERM)
        with (network.directory / f"{node.name}.log").open("ab") as log:
            node.process = subprocess.Popen([network.binary, "gateway" if node.api else "node"], cwd=node.directory, stdout=log, stderr=log)
        network.set_state(node, "starting")
        await asyncio.to_thread(node.process.wait, RECOVERY_TIMEOUT_S)
        self.record_exit(node)
        await network.start_nodes([node])
        await asyncio.sleep(PLEDGE_TIMEOUT_S)  # Pledges now execute.

    def list_stages(self) -> list[Callable[[], Awaitable[None]]]:
        return [self.start_upgrade, self.complete_upgrade, self.verify_activation]
