"""Overlapping random faults, power loss and store faults, as NAME@SHARD. All stay within the documented limits of recovery."""

from __future__ import annotations

import asyncio
import os
import time
from collections.abc import Awaitable, Callable, Sequence
from signal import SIGKILL, SIGSTOP, SIGTERM

from deployment import DISK_NAMES
from network import SHARDS, Node
from scenarios import ALL_PATHS, DATA_FILES, SCENARIOS, Injector

ROUND_S = 20
PROCESS_AND_FILE_FAULTS = ["kill", "pause", "empty_data", "old_data", "damage", "damage_stopped", "damage_file_stopped"]
FILE_KINDS = ["epochs/*", "epochs.table.v1", "heights.table.v1", "history.table.v1", "documents.table.v1", "*manifest/*",
              "checkpoints/*/*", "blocks/*", "*.table.v1"]


async def lose_power(injector: Injector, nodes: list[Node], emptied: Sequence[Node] = ()) -> None:
    network = injector.network
    await network.stop_nodes(nodes)
    for node in nodes:
        for name in DISK_NAMES:
            network.shut_down_disk(node, name)
    await asyncio.gather(*map(network.remount_disks, nodes))
    await network.replace_files(list(emptied), ["data"])
    await network.start_nodes(nodes)


async def fill_disks(injector: Injector, nodes: list[Node], seconds: float, is_restarted: bool) -> None:
    network, names = injector.network, injector.random.choice([["data"], ["signer"], list(DISK_NAMES)])
    for node in nodes:
        network.set_state(node, "degraded")
        for name in names:
            await asyncio.to_thread(network.fill_disk, node, name)
    await asyncio.sleep(seconds)
    await network.stop_nodes(nodes * is_restarted, injector.random.choice([SIGKILL, SIGTERM]))
    for node in nodes:
        for name in names:
            (node.directory / name / "filler").unlink(missing_ok=True)
    await network.start_nodes(nodes * is_restarted)
    for node in nodes:
        network.set_state(node, "online")


def damage_file(injector: Injector, node: Node) -> None:
    """Delete, empty or truncate one file of data/ or of the mirror, or zero one of its pages. Each directory is equally likely."""
    files = [path for pattern in (DATA_FILES, "signer/blocks/*") for path in node.directory.glob(pattern) if path.is_file()]
    if not files:
        return
    directory = injector.random.choice(sorted({path.parent for path in files}))
    path = injector.random.choice([path for path in files if path.parent == directory])
    size, kind = path.stat().st_size, injector.random.choice(["delete", "delete", "empty", "truncate", "zero_page"])
    offset = injector.random.randrange(size or 1) // 4096 * 4096
    if kind == "delete":
        path.unlink()
    elif kind == "zero_page":
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(min(4096, size - offset)))
    else:
        os.truncate(path, offset * (kind == "truncate"))
    injector.network.recorder.add_event("bit_flip", path=str(path.relative_to(injector.network.directory)), kind=kind,
                                        offset=offset, size=size)
    injector.network.damaged_nodes.add(node)


async def inject_node_fault(injector: Injector, node: Node, can_lose_data: bool, can_lose_votes: bool,
                            selected_names: Sequence[str]) -> None:
    network, seconds = injector.network, injector.random.choice([0, 0.3, 1, 3, 6])
    names = ["kill", "terminate", "pause", "isolate", "drop_inbound", "delay", "backup"]
    names += ["empty_data", "old_data", "damage", "damage_stopped"] * can_lose_data + ["restored", "empty_votes"] * can_lose_votes
    names += ["power_loss", "power_loss", "full", "full_and_restart", "disk_failure"] * network.options.ext4
    name = injector.random.choice(selected_names if selected_names and can_lose_data else names[:3 if selected_names else None])
    if name in ("old_data", "restored") and not (network.directory / "backups" / "random" / node.name).exists():
        name = "backup"
    network.recorder.add_event("fault", node=node.name, name=name, seconds=seconds)
    if name in ("kill", "terminate", "pause"):
        await injector.interrupt_nodes([node], {"kill": SIGKILL, "terminate": SIGTERM, "pause": SIGSTOP}[name], seconds)
    elif name in ("isolate", "drop_inbound", "delay"):
        network.set_state(node, "degraded")
        await network.set_link_faults(node, [{"delay_ns": 3 * 10**8} if name == "delay" else
                                             {"drop_inbound": True, "drop_outbound": name == "isolate"}])
        await asyncio.sleep(seconds)
        await network.set_link_faults(node, [])
        network.set_state(node, "online")
    elif name == "backup":
        await network.create_backup(node, "random")
    elif name in ("damage", "damage_stopped"):
        await network.stop_nodes([node], SIGSTOP if name == "damage" else SIGKILL)
        injector.flip_bits([node], DATA_FILES, 3)
        await network.restore_nodes([node])
    elif name in ("damage_file", "damage_file_stopped"):
        await network.stop_nodes([node], SIGSTOP if name == "damage_file" else injector.random.choice([SIGKILL, SIGTERM]))
        damage_file(injector, node)
        await network.restore_nodes([node])
    elif name == "power_loss":
        await lose_power(injector, [node])
    elif name.startswith("full"):
        await fill_disks(injector, [node], seconds, name != "full")
    elif name == "disk_failure":
        network.set_state(node, "degraded")
        network.shut_down_disk(node, injector.random.choice(DISK_NAMES))
        await asyncio.sleep(seconds)
        assert node.process
        if node.process.poll() is not None:
            injector.record_expectation("STORAGE", "survives_disk_failure", False, f"{node.name} exited with {node.process.returncode}")
        node.process.kill()
        await asyncio.to_thread(node.process.wait)
        network.set_state(node, "killed")
        await network.remount_disks(node)
        await network.start_nodes([node])
    else:
        paths = {"restored": ALL_PATHS, "empty_votes": ["signer/votes.log"]}.get(name, ["data"])
        await network.stop_nodes([node])
        await network.replace_files([node], paths, "random" if name in ("old_data", "restored") else None)
        await network.start_nodes([node], *["--restored"] * (name == "restored"))


async def run_random_faults(injector: Injector, mean_interval_s: float, selected_names: Sequence[str] = ()) -> None:
    """One gateway and one validator keep their data, and one or two validators may lose their vote logs."""
    deadline, nodes = time.monotonic() + ROUND_S, injector.validators + injector.gateways
    intact = [injector.random.choice(injector.validators), injector.random.choice(injector.gateways)]
    vote_losers = injector.random.sample([n for n in injector.validators if n not in intact], 1 + (len(injector.validators) > 4))

    async def inject_faults(node: Node) -> None:
        while (delay := injector.random.expovariate(1 / mean_interval_s)) < deadline - time.monotonic():
            await asyncio.sleep(delay)
            await inject_node_fault(injector, node, node not in intact, node in vote_losers, selected_names)

    await asyncio.gather(*map(inject_faults, nodes))


async def delete_same_files(injector: Injector) -> None:
    """Delete one kind of file on all nodes of the shard except one, while all are stopped."""
    network, nodes = injector.network, injector.validators + injector.gateways
    intact, pattern = injector.random.choice(nodes), injector.random.choice(FILE_KINDS)
    await network.stop_nodes(nodes, injector.random.choice([SIGKILL, SIGTERM]))
    network.recorder.add_event("fault", node=intact.name, name=f"others lose {pattern}", seconds=0)
    for node in (node for node in nodes if node is not intact):
        network.damaged_nodes.add(node)
        for path in node.directory.glob(f"data/current/{pattern}"):
            path.unlink()
    await network.start_nodes(nodes)
    await injector.wait_until_certifying()
    await asyncio.sleep(14)  # A pass of the scrubber starts every 10 s.


async def disturb_store(injector: Injector, field: str, value: float) -> None:
    """Only store 0 is corrupted, so that every object keeps an intact copy."""
    stores = injector.network.stores
    setting = getattr(stores[0] if field == "corruption_share" else injector.random.choice(stores), field)
    setting.value = value
    await run_random_faults(injector, 20)
    setting.value = injector.network.options.store_latency * (field == "latency")


RANDOM_SCENARIOS: dict[str, Callable[[Injector], Awaitable[None]]] = {
    "process_and_file_faults": lambda i: run_random_faults(i, 6, PROCESS_AND_FILE_FAULTS),
    "random_sparse": lambda i: run_random_faults(i, 14),
    "random_dense": lambda i: run_random_faults(i, 4),
    "file_damage": lambda i: run_random_faults(i, 6, ["damage_file", "damage_file_stopped", "damage_file_stopped", "kill"]),
    "same_files_deleted": delete_same_files,
    # These need --ext4.
    "disk_power_loss_of_shard": lambda i: lose_power(i, i.validators + i.gateways),
    "disk_power_loss_and_empty_data": lambda i: lose_power(i, i.validators + i.gateways, i.validators),
    "disk_full_on_all": lambda i: fill_disks(i, i.validators + i.gateways, 5, i.random.random() < 0.5),
    "disk_full_on_gateways": lambda i: fill_disks(i, i.gateways, 8, i.random.random() < 0.5),
    # These need --archive-budget-mib.
    "store_errors": lambda i: disturb_store(i, "error_share", i.random.choice([0.1, 1])),
    "store_latency": lambda i: disturb_store(i, "latency", i.random.choice([0.5, 8])),
    "store_corruption": lambda i: disturb_store(i, "corruption_share", 0.02),
}
SCENARIOS |= {f"{name}@{shard}": (shard, run) for name, run in RANDOM_SCENARIOS.items() for shard in SHARDS}
