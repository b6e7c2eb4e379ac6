"""Scenarios that run on any shard, as NAME@SHARD. They aim at the current leader, the gateways and epoch boundaries."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from signal import SIGKILL, SIGSTOP, SIGTERM, Signals

from network import SHARDS, Node
from scenarios import HOLD_S, SCENARIOS, Injector

DROP_BOTH = {"drop_inbound": True, "drop_outbound": True}
WAKING_WALLET_COUNT = 200


async def find_leader(injector: Injector) -> Node:
    online = [node for node in injector.validators if node.state == "online"]
    leader_key = (await injector.network.get_status(injector.random.choice(online))).get("leader")
    return next((node for node in online if node.node_key == leader_key), online[0])


def choose_blocking_set(injector: Injector) -> list[Node]:
    """Return random validators with just enough stake to stall the shard."""
    stakes, chosen = dict(zip(injector.validators, injector.network.stakes[injector.shard])), list[Node]()
    for node in injector.random.sample(injector.validators, len(stakes)):
        if 3 * sum(stakes[member] for member in chosen) < sum(stakes.values()):
            chosen.append(node)
    return chosen


@contextlib.asynccontextmanager
async def apply_link_fault(injector: Injector, node: Node, peers: list[Node], **rule: object) -> AsyncIterator[None]:
    """Drop or delay the node's messages to or from peers, or all peers if the list is empty. Connections stay open."""
    injector.network.set_state(node, "degraded")
    await injector.network.set_link_faults(node, [{"peers": [peer.node_key for peer in peers], **rule}])
    yield
    await injector.network.set_link_faults(node, [])
    injector.network.set_state(node, "online")


@contextlib.asynccontextmanager
async def drop_packets(injector: Injector, nodes: list[Node], peers: list[Node], direction: str = "both",
                       includes_clients: bool = False) -> AsyncIterator[None]:
    """Drop the packets of the connections that nodes open to peers ("out"), that peers open ("in"), or "both"."""
    network, pairs = injector.network, set[tuple[int, int]]()
    for node in nodes:
        network.set_state(node, "degraded")
        for peer in (peer for peer in peers if peer not in nodes):
            pairs |= {(network.get_group_id(node), peer.peer_port)} if direction != "in" else set()
            pairs |= {(network.get_group_id(peer), node.peer_port)} if direction != "out" else set()
        pairs |= {(0, node.api.port)} if node.api and includes_clients else set()
    await network.set_packet_drops(pairs, True)
    yield
    await network.set_packet_drops(pairs, False)
    for node in nodes:
        network.set_state(node, "online")


async def hold_fault(fault: contextlib.AbstractAsyncContextManager[None], seconds: float) -> None:
    async with fault:
        await asyncio.sleep(seconds)


async def stop_leader(injector: Injector, stop_signal: Signals, seconds: float) -> None:
    await injector.interrupt_nodes([await find_leader(injector)], stop_signal, seconds)


async def flap_leader(injector: Injector) -> None:
    for _ in range(10):
        await stop_leader(injector, SIGSTOP, injector.random.uniform(0.15, 0.9))
        await asyncio.sleep(injector.random.uniform(0, 0.4))


async def cut_leader(injector: Injector, scope: str, **rule: object) -> None:
    leader = await find_leader(injector)
    others = [node for node in injector.validators if node is not leader]
    peers = {"all": [], "members": others, "gateways": injector.gateways,
             "some": injector.random.sample(others, len(others) // 2),
             "shards": [node for node in injector.network.nodes if node.shard != injector.shard]}[scope]
    await hold_fault(apply_link_fault(injector, leader, peers, **rule), 2 * HOLD_S)


async def cut_gateway(injector: Injector, seconds: float, **rule: object) -> None:
    await hold_fault(apply_link_fault(injector, injector.random.choice(injector.gateways), [], **rule), seconds)


async def stall_shard(injector: Injector, seconds: float, stop_signal: Signals = SIGKILL,
                      during_stall: Callable[[Injector], Awaitable[None]] | None = None) -> None:
    nodes = choose_blocking_set(injector)
    await injector.network.stop_nodes(nodes, stop_signal)
    injector.workload.stalled_shard = injector.shard
    await asyncio.gather(asyncio.sleep(seconds), during_stall(injector) if during_stall else asyncio.sleep(0))
    injector.workload.stalled_shard = None
    await injector.network.restore_nodes(nodes)
    await asyncio.sleep(2 * HOLD_S)


async def restart_gateways(injector: Injector, count: int, stop_signal: Signals, is_emptied: bool = False) -> None:
    nodes = injector.random.sample(injector.gateways, min(count, len(injector.gateways)))
    await injector.network.stop_nodes(nodes, stop_signal)
    await injector.network.replace_files(nodes * is_emptied, ["data"])
    await asyncio.sleep(injector.random.uniform(0, 1.5))
    await injector.network.restore_nodes(nodes)
    await asyncio.sleep(HOLD_S)


async def restore_old_gateway(injector: Injector) -> None:
    nodes = [injector.random.choice(injector.gateways)]
    await injector.network.create_backup(nodes[0], "gateway")
    await asyncio.sleep(HOLD_S)
    await injector.network.stop_nodes(nodes)
    await injector.network.replace_files(nodes, ["data"], "gateway")
    await injector.network.start_nodes(nodes)


async def blackhole_leader(injector: Injector, direction: str) -> None:
    await hold_fault(drop_packets(injector, [await find_leader(injector)], injector.network.nodes, direction), 8)


async def blackhole_nodes(injector: Injector, nodes: list[Node], seconds: float, includes_clients: bool = False) -> None:
    await hold_fault(drop_packets(injector, nodes, injector.network.nodes, "both", includes_clients), seconds)
    await asyncio.sleep(2 * HOLD_S)


async def wake_wallets(injector: Injector) -> None:
    """Start new clients at once. Each verifies the whole chain of stake documents, and then a balance."""
    if sdk := injector.sdk:
        phones = [wallet for wallet in sdk.phones if wallet.shard == injector.shard]
        await asyncio.gather(*(sdk.call_sdk("balance", injector.random.choice(phones), is_strict=index % 2 == 0)
                               for index in range(WAKING_WALLET_COUNT)))
    await asyncio.sleep(HOLD_S)


GENERIC_SCENARIOS: dict[str, Callable[[Injector], Awaitable[None]]] = {
    "idle": lambda i: asyncio.sleep(HOLD_S),
    "pause_leader": lambda i: stop_leader(i, SIGSTOP, HOLD_S),
    "kill_leader": lambda i: stop_leader(i, SIGKILL, HOLD_S),
    "terminate_leader": lambda i: stop_leader(i, SIGTERM, 0),
    "flap_leader": flap_leader,
    "leader_drops_inbound": lambda i: cut_leader(i, "all", drop_inbound=True),
    "leader_drops_outbound": lambda i: cut_leader(i, "all", drop_outbound=True),
    "leader_drops_members_inbound": lambda i: cut_leader(i, "members", drop_inbound=True),
    "leader_drops_some_inbound": lambda i: cut_leader(i, "some", drop_inbound=True),
    "leader_drops_some_outbound": lambda i: cut_leader(i, "some", drop_outbound=True),
    "leader_drops_gateways": lambda i: cut_leader(i, "gateways", **DROP_BOTH),
    "leader_drops_gateways_outbound": lambda i: cut_leader(i, "gateways", drop_outbound=True),
    "leader_drops_other_shards": lambda i: cut_leader(i, "shards", **DROP_BOTH),
    "leader_delays": lambda i: cut_leader(i, "all", delay_ns=i.random.choice([100, 200, 400]) * 10**6),
    "gateway_drops_inbound": lambda i: cut_gateway(i, 14, drop_inbound=True),
    "gateway_drops_outbound": lambda i: cut_gateway(i, 8, drop_outbound=True),
    "gateway_delays": lambda i: cut_gateway(i, 8, delay_ns=10**9),
    "pause_gateway": lambda i: i.interrupt_nodes([i.random.choice(i.gateways)], SIGSTOP, 8),
    "kill_gateway": lambda i: i.interrupt_nodes([i.random.choice(i.gateways)], SIGKILL, 8),
    "empty_gateway": lambda i: restart_gateways(i, 1, SIGKILL, True),
    "empty_gateways": lambda i: restart_gateways(i, 64, SIGKILL, True),
    "old_gateway": restore_old_gateway,
    "kill_gateways": lambda i: restart_gateways(i, 64, SIGKILL),
    "terminate_gateways": lambda i: restart_gateways(i, 64, SIGTERM),
    "wake_wallets": wake_wallets,
    "kill_shard": lambda i: i.interrupt_shard(SIGKILL),
    "pause_shard": lambda i: i.interrupt_shard(SIGSTOP),
    "short_stall": lambda i: stall_shard(i, 7, i.random.choice([SIGKILL, SIGSTOP])),
    "long_stall": lambda i: stall_shard(i, 35),
    "stall_beyond_validity": lambda i: stall_shard(i, 650),  # A signing of the SDK expires after 600 s.
    "stall_and_kill_gateways": lambda i: stall_shard(i, 16, SIGKILL, lambda i: restart_gateways(i, 64, SIGKILL)),
    "stall_and_empty_gateway": lambda i: stall_shard(i, 16, SIGKILL, lambda i: restart_gateways(i, 1, SIGKILL, True)),
    # These need --netfilter.
    "blackhole_leader": lambda i: blackhole_leader(i, "both"),
    "blackhole_leader_inbound": lambda i: blackhole_leader(i, "in"),
    "blackhole_leader_outbound": lambda i: blackhole_leader(i, "out"),
    "blackhole_third": lambda i: blackhole_nodes(i, choose_blocking_set(i), i.random.choice([3, 8, 15, 30])),
    "blackhole_shard": lambda i: blackhole_nodes(i, i.validators + i.gateways, i.random.choice([3, 8, 15])),
    "blackhole_gateway": lambda i: blackhole_nodes(i, [i.random.choice(i.gateways)], 14, True),
    "blackhole_gateways": lambda i: blackhole_nodes(i, list(i.gateways), i.random.choice([3, 8, 15, 30]), True),
}
SCENARIOS |= {f"{name}@{shard}": (shard, run) for name, run in GENERIC_SCENARIOS.items() for shard in SHARDS}
