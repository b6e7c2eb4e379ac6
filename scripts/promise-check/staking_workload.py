"""Bonds and unbonds with `nalora validator`. Each key is sent by a command that is killed, and by two concurrent repeats."""

from __future__ import annotations

import asyncio
import itertools
import random
import subprocess

from network import Network, get_time_us

STAKING_SHARD = 0


async def run_staking_load(network: Network) -> None:
    owner, generator = network.owners[STAKING_SHARD], random.Random(network.random.random())
    wallet_path = network.write_wallet(owner, network.directory / "staking-owner.key")

    async def run_command(verb: str, amount: int, key: str, node_key: str, host: int, timeout: float) -> None:
        start = get_time_us()
        process = await asyncio.create_subprocess_exec(
            network.binary, "validator", verb, str(amount), "--key", key, "--node-key", node_key, "--wallet", wallet_path,
            "--network", "nodes/network.toml", "--state", f"state/staking-{host}", "--timeout", "60s",
            cwd=network.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        try:
            async with asyncio.timeout(timeout):  # wait_for of Python 3.11 can lose a cancellation, and the load would not end.
                output = (await process.communicate())[0].decode()
            network.recorder.add_event("staking", address=owner.address.hex(), verb=verb, amount=amount, key=key,
                                       start=start, exit_code=process.returncode, output=output)
        except TimeoutError:
            pass
        finally:
            if process.returncode is None:
                process.kill()

    for index in itertools.count():
        node_key, amount = generator.choice(network.validators[STAKING_SHARD]).node_key, generator.randint(1, 9)
        for verb in ("bond", "unbond"):
            arguments = verb, amount, f"{verb}-{index}", node_key
            await run_command(*arguments, 0, generator.uniform(0.02, 0.3))
            await asyncio.gather(run_command(*arguments, 0, 90), run_command(*arguments, 1, 90))
            await asyncio.sleep(1.5)
