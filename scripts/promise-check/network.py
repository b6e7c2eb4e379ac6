"""Creates a network with `nalora genesis`, and controls its node processes."""

from __future__ import annotations

import argparse
import asyncio
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from formats import Wallet, format_address, parse_genesis
from gateway import Endpoint, Json
from object_store import ObjectStore

# Shard 0 has up to 25 members; 8 of its 9 leaders hold less than 1/3 of the stake.
# In shard 1, members 0 and 1 hold 35%, members 2 and 3 exactly 1/3, and members 2 and 4 one unit less.
# In shard 2, two candidates replace two of the five members.
STAKES = [[1008 - index for index in range(9)] + [990] * 16,
          [105_000, 105_000, 100_000, 100_000, 99_999, 90_000, 1],
          [1000] * 5]
SHARDS = range(len(STAKES))
REGIONS = ["frankfurt", "singapore", "virginia"]
WALLET_COUNT, INITIAL_BALANCE, FEE = 20, 10**9, 1
FIRST_GROUP_ID = 20_000
RECOVERY_TIMEOUT_S = 30
# The errors that end a stage of the run. OSError includes TimeoutError.
RUN_ERRORS = (RuntimeError, OSError, EOFError, subprocess.TimeoutExpired)


def get_time_us() -> int:
    return time.time_ns() // 1000


class NodeExitError(RuntimeError):
    """A node has exited without a signal from this program."""


class Recorder:
    """Writes the record: one JSON event per line."""

    def __init__(self, path: Path) -> None:
        self.file, self.has_load_started = path.open("w"), False

    def add_event(self, event_type: str, **fields: Any) -> None:
        self.file.write(json.dumps({"type": event_type, "time": get_time_us(), **fields}) + "\n")

    def add_failure(self, stage: str, error: BaseException) -> None:
        """A node's exit always fails the run. A lost connection under faults is a failure of availability."""
        promise = "RUN"
        if isinstance(error, (TimeoutError, subprocess.TimeoutExpired)):
            promise = "TIMEOUT"
        elif isinstance(error, NodeExitError):
            promise = "CRASH"
        elif isinstance(error, (ConnectionError, EOFError)) and self.has_load_started:
            promise = "API"
        self.add_event("failure", message=f"{stage}: {error!r}", promise=promise)


@dataclass(eq=False)
class Node:
    name: str
    shard: int
    directory: Path
    peer_address: str
    admin: Endpoint
    api: Endpoint | None
    process: subprocess.Popen[bytes] | None = None
    # killed, starting, online, paused, isolated, stopping, degraded: some links are cut,
    # or exempt: running, but under an exception of LIVENESS.
    state: str = "killed"
    signer_name: str = "signer"
    node_key: str = ""
    program: Path | None = None  # What its next start runs, if that is not Network.binary.

    @property
    def peer_port(self) -> int:
        return int(self.peer_address.split(":")[1])


class Network:
    scheme = "http"

    def __init__(self, options: argparse.Namespace, directory: Path, recorder: Recorder) -> None:
        """options holds the arguments of check_promises.py."""
        self.options, self.directory, self.recorder = options, directory, recorder
        self.binary: Path = options.binary_directory.resolve() / "nalora"
        self.gateway_count: int = options.gateways
        self.has_netfilter: bool = options.netfilter
        self.recent_keys: int = options.recent_keys
        self.stakes = [STAKES[0][:options.first_shard_size], *STAKES[1:]]
        self.stores: list[ObjectStore] = []
        self.damaged_nodes: set[Node] = set()
        self.has_failed = False  # A shard has not recovered from a scenario, so no further ones start.
        self.random = random.Random(options.seed)
        # A random loopback address keeps other networks on this machine from taking a killed node's ports.
        self.host = "127." + ".".join(str(1 + byte % 254) for byte in os.urandom(3))
        self.ports = iter(range(options.first_port, options.first_port + 600))
        self.nodes: list[Node] = []
        self.consensus_seeds: dict[Node, bytes] = {}
        self.wallets = [[self.create_wallet(shard) for _ in range(WALLET_COUNT)] for shard in SHARDS]
        self.union_wallets = [self.create_wallet(shard) for shard in SHARDS]
        self.extra_wallets: list[Wallet] = []  # Workloads add theirs before create_genesis.
        self.owners = [self.create_wallet(shard) for shard in SHARDS]
        self.validators = [[self.add_node(f"validator-{shard}-{index}", shard) for index in range(len(stakes))]
                           for shard, stakes in enumerate(self.stakes)]
        self.gateways = [[self.add_node(f"gateway-{shard}-{index}", shard) for index in range(self.gateway_count)]
                         for shard in SHARDS]
        self.epoch_duration, self.start_lock = float(options.epoch_duration), asyncio.Lock()
        self.id, self.genesis_time = b"", 0

    def create_wallet(self, shard: int) -> Wallet:
        return Wallet(shard, self.random.randbytes(32))

    def write_wallet(self, wallet: Wallet, path: Path) -> Path:
        path.touch(0o600)
        path.write_text(json.dumps({"version": 1, "address": format_address(wallet.address),
                                    "public_key": wallet.key.hex(), "seed": wallet.seed.hex()}))
        return path

    def allocate_endpoint(self) -> Endpoint:
        for port in self.ports:
            with socket.socket() as probe:
                try:
                    probe.bind((self.host, port))
                except OSError:
                    continue
            return Endpoint(self.host, port)
        raise RuntimeError(f"no free port on {self.host}")

    def add_node(self, name: str, shard: int) -> Node:
        self.nodes.append(Node(name, shard, self.directory / "nodes" / name,
                               f"{self.host}:{self.allocate_endpoint().port}", self.allocate_endpoint(),
                               self.allocate_endpoint() if name.startswith("gateway") else None))
        return self.nodes[-1]

    async def run_command(self, *arguments: object, must_succeed: bool = True, program: Path | None = None) -> tuple[int, str]:
        result = await asyncio.to_thread(subprocess.run, [program or self.binary, *map(str, arguments)], cwd=self.directory,
                                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60)
        if must_succeed and result.returncode:
            raise RuntimeError(f"nalora {arguments} exited with {result.returncode}: {result.stdout}")
        return result.returncode, result.stdout

    async def create_genesis(self) -> None:
        await self.run_command("union", "new-key", "union.key")
        funded = [wallet for wallets in self.wallets for wallet in wallets] + self.owners + self.union_wallets
        funded += self.extra_wallets
        (self.directory / "accounts.csv").write_text(
            "address,balance\n" + "".join(f"{format_address(w.address)},{INITIAL_BALANCE}\n" for w in funded))
        lines = ['name = "promise-check"', time.strftime("time = %Y-%m-%dT%H:%M:%SZ", time.gmtime()), f"fee = {FEE}",
                 f'epoch_duration = "{self.epoch_duration}s"', 'allocations = "accounts.csv"',
                 "[union]", "can_freeze = true",
                 "threshold = 1", f"keys = {[json.loads((self.directory / 'union.key').read_text())['public_key']]}",
                 f"accounts = {[format_address(wallet.address) for wallet in self.union_wallets]}"]
        for node in self.nodes:
            lines += ["[[gateway]]" if node.api else "[[validator]]", f'name = "{node.name}"', f"shard = {node.shard}",
                      f'address = "{node.peer_address}"', f'admin_listen = "{self.host}:{node.admin.port}"']
            if node.api:
                lines += [f'api_listen = "{self.host}:{node.api.port}"', f'operator = "{node.name}"',
                          f'url = "{self.scheme}://{self.host}:{node.api.port}"']
            else:
                lines += [f'owner = "{format_address(self.owners[node.shard].address)}"',
                          f"stake = {self.stakes[node.shard][self.validators[node.shard].index(node)]}"]
        (self.directory / "inventory.toml").write_text("\n".join(lines))
        await self.run_command("genesis", "inventory.toml", "--output", "nodes")
        genesis = json.loads((self.directory / "nodes" / "genesis.json").read_text())
        if self.recent_keys:  # The inventory has no documented key for it.
            genesis["recent_keys"] = self.recent_keys
            for path in (self.directory / "nodes").rglob("genesis.json"):
                path.write_text(json.dumps(genesis))
        self.id, self.genesis_time = parse_genesis(genesis)[0], genesis["time_us"]
        self.recorder.add_event("genesis", genesis=genesis, recent_keys=self.recent_keys,
                                balances={w.address.hex(): INITIAL_BALANCE for w in funded})
        for node in self.nodes:
            self.configure_node(node)

    def configure_node(self, node: Node) -> None:
        path = node.directory / "config.toml"
        text = re.sub(r"(?m)^admin_listen.*\n", "", path.read_text().split("[testing]")[0])
        path.write_text(f'admin_listen = "{self.host}:{node.admin.port}"\n{text}\n[testing]\nallow_faults = true\n'
                        f'inject_latency = true\nregion = "{REGIONS[node.shard]}"\n')
        node.node_key = json.loads((node.directory / "signer" / "node.key").read_text())["public_key"]
        if not node.api:  # The seeds of these test keys map signers to nodes, and let forgery.py sign.
            seed = json.loads((node.directory / "signer" / "consensus.key").read_text())["seed"]
            self.consensus_seeds[node] = bytes.fromhex(seed)
            self.recorder.add_event("key", node=node.name, seed=seed)

    def edit_config(self, node: Node, **values: str) -> None:
        """Set top-level string keys of the node's config.toml."""
        path = node.directory / "config.toml"
        text = path.read_text()
        for key, value in values.items():
            text = f'{key} = "{value}"\n' + re.sub(rf"(?m)^{key} *=.*\n", "", text)
        path.write_text(text)

    async def get_status(self, node: Node) -> Json:
        """Return the node's /status, or an empty object if it does not respond."""
        return dict(json.loads(await node.admin.get_body("/status") or "{}"))

    def set_state(self, node: Node, state: str) -> None:
        node.state = state
        self.recorder.add_event("node", node=node.name, shard=node.shard, state=state)

    async def wait_until_responding(self, node: Node, path: str) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while await node.admin.get_body(path, timeout=deadline - time.monotonic()) is None:
            if node.process and node.process.poll() is not None:
                raise NodeExitError(f"{node.name} exited with {node.process.returncode}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"{node.name} did not answer {path} with 200 within {RECOVERY_TIMEOUT_S} s")
            await asyncio.sleep(0.02 if path == "/healthz" else 0.1)

    async def wait_until_ready(self, shard: int) -> None:
        for node in self.validators[shard] + self.gateways[shard]:
            await self.wait_until_responding(node, "/readyz")

    async def start_nodes(self, nodes: Iterable[Node], *flags: str, state: str = "online") -> None:
        """Start the nodes. Each is in the given state from the first answer of its admin endpoint."""
        async def start_node(node: Node) -> None:
            async with self.start_lock:  # Popen blocks, so the event loop must run between two starts.
                self.recorder.add_event("program", node=node.name, shard=node.shard, is_upgraded=bool(node.program))
                self.set_state(node, "starting")
                with (self.directory / f"{node.name}.log").open("ab") as log:
                    node.process = subprocess.Popen([node.program or self.binary, "gateway" if node.api else "node", *flags],
                                                    cwd=node.directory, stdout=log, stderr=log,
                                                    group=self.get_group_id(node) if self.has_netfilter else None)
                await asyncio.sleep(0.001)
            await self.wait_until_responding(node, "/healthz")
            self.set_state(node, state)

        await asyncio.gather(*map(start_node, nodes))

    async def stop_nodes(self, nodes: list[Node], stop_signal: signal.Signals = signal.SIGKILL) -> None:
        """Send SIGKILL, SIGTERM or SIGSTOP, and record the state once the kernel has applied it."""
        processes = [node.process for node in nodes if node.process]
        for node, process in zip(nodes, processes, strict=True):
            if process.poll() is not None:
                raise NodeExitError(f"{node.name} exited with {process.returncode}")
            if stop_signal == signal.SIGTERM:
                self.set_state(node, "stopping")
            process.send_signal(stop_signal)
        for node, process in zip(nodes, processes):
            while not os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT
                                | (os.WSTOPPED if stop_signal == signal.SIGSTOP else 0)):
                await asyncio.sleep(0.001)
            self.set_state(node, "paused" if process.poll() is None else "killed")

    async def restore_nodes(self, nodes: list[Node]) -> None:
        """Resume the paused nodes, start the killed ones, and then count the exempt ones as online."""
        for node in nodes:
            if node.state == "paused" and node.process:
                self.set_state(node, "online")
                node.process.send_signal(signal.SIGCONT)
        await self.start_nodes([node for node in nodes if node.state == "killed"])
        for node in nodes:
            if node.state == "exempt":
                self.set_state(node, "online")

    async def set_link_faults(self, node: Node, rules: list[Json]) -> None:
        status, body = await node.admin.send_request("PUT", "/faults", json.dumps(rules).encode())
        if status >= 300:
            raise RuntimeError(f"PUT /faults on {node.name} returned {status}: {body!r}")

    def get_group_id(self, node: Node) -> int:
        return FIRST_GROUP_ID + self.nodes.index(node)

    async def run_nft(self, script: str) -> None:
        await asyncio.to_thread(subprocess.run, ["nft", "-f", "-"], input=script, text=True, check=True)

    async def create_netfilter_table(self) -> None:
        """Mark each packet with its sender's group ID, and drop those whose mark and port are in the set `cut`."""
        if [name for _, name in socket.if_nameindex() if not name.startswith(("lo", "sit", "tunl"))]:
            raise RuntimeError("--netfilter needs a private network namespace: use `unshare -n`")
        marks = ", ".join(f"{group_id} : {group_id}" for group_id in range(FIRST_GROUP_ID, FIRST_GROUP_ID + 200))
        await self.run_nft(f"""table inet faults {{
            set cut {{ type mark . inet_service; }}
            chain output {{ type filter hook output priority 0; meta mark set meta skgid map {{ {marks} }}; }}
            chain input {{ type filter hook input priority 0; meta mark . tcp dport @cut drop; }}
        }}""")

    async def set_packet_drops(self, pairs: set[tuple[int, int]], is_dropped: bool) -> None:
        """Drop, or stop dropping, the packets from each (group ID, destination port)."""
        elements = ", ".join(f"{group_id} . {port}" for group_id, port in pairs)
        await self.run_nft(f"add element inet faults cut {{ {elements} }}\n"
                           + f"delete element inet faults cut {{ {elements} }}" * (not is_dropped))

    async def create_backup(self, node: Node, name: str) -> None:
        """Copy the directory of a node while it is paused, like a disk snapshot."""
        is_running = node.state != "killed"
        await self.stop_nodes([node] if is_running else [], signal.SIGSTOP)
        backup = self.directory / "backups" / name / node.name
        await asyncio.to_thread(shutil.rmtree, backup, ignore_errors=True)
        await asyncio.to_thread(shutil.copytree, node.directory, backup)
        await self.restore_nodes([node] if is_running else [])

    async def replace_files(self, nodes: list[Node], paths: list[str], backup_name: str | None = None) -> None:
        """Delete the paths of killed nodes, and copy them from the named backup if there is one."""
        for node in nodes:
            for path in paths:
                target = node.directory / path.replace("signer", node.signer_name)
                if target.exists():  # A validator that has signed nothing since it lost its vote log has none.
                    await asyncio.to_thread(shutil.rmtree, target)
                if backup_name:  # The backup can predate a renaming of the signer directory.
                    backup = self.directory / "backups" / backup_name / node.name
                    source = next(backup.glob(path.replace("signer", "signer*")))
                    await asyncio.to_thread(shutil.copytree, source, target)

    async def monitor_machine(self) -> None:
        """Record the load of this process's cores and the duration of an fsync, to tell starvation from a defect."""
        def read_ticks() -> tuple[int, int]:
            names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
            rows = [list(map(int, fields[1:9])) for line in Path("/proc/stat").read_text().splitlines()
                    if (fields := line.split())[0] in names]
            return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))

        def measure_fsync() -> float:
            start = time.monotonic()
            with (self.directory / "fsync-probe").open("ab", buffering=0) as file:
                file.write(b"0")
                os.fsync(file.fileno())
            return time.monotonic() - start

        previous = read_ticks()
        while True:
            await asyncio.sleep(0.25)
            fsync_seconds, ticks = await asyncio.to_thread(measure_fsync), read_ticks()
            self.recorder.add_event("machine", fsync_seconds=fsync_seconds,
                                    cpu_busy=1 - (ticks[0] - previous[0]) / max(1, ticks[1] - previous[1]))
            previous = ticks

    def kill_all(self) -> None:
        for node in self.nodes:
            if node.process:
                node.process.kill()
                node.process.wait()
