#!/usr/bin/env python3
"""Runs a Nalora network under load and faults, records every request and response, and checks the record.

See docs/internals/promise-check.md. Exits with 0 without a violation, and with 1 otherwise.
"""

from __future__ import annotations

import argparse
import asyncio
import fnmatch
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import random_scenarios  # noqa: F401 - It adds to SCENARIOS.
import term_scenarios  # noqa: F401 - It adds to SCENARIOS.
from checker import Checker, load_record
from authorization_workload import AuthorizationWorkload
from control_workload import ControlWorkload
from deployment import Deployment, add_arguments
from key_workload import KeyWorkload
from network import RECOVERY_TIMEOUT_S, RUN_ERRORS, SHARDS, Recorder
from merchant_workload import MerchantWorkload
from proxy_workload import ProxyWorkload
from scenarios import DEFAULT_SCENARIOS, SCENARIOS, Injector, audit_nodes
from sdk_workload import SdkWorkload
from single_workload import SingleWorkload
from staking_workload import run_staking_load
from upgrade import Upgrade, send_pledge
from wallet_check import check_wallet
from workload import Workload


def select_scenarios(patterns: list[str]) -> list[str]:
    return [name for pattern in patterns for name in fnmatch.filter(SCENARIOS, pattern)]


async def run_load(network: Deployment, workload: Workload, controls: tuple[ControlWorkload, AuthorizationWorkload],
                   sdk: SdkWorkload | None, proxy: ProxyWorkload | None, names: list[str]) -> None:
    """Send load during the named scenarios, wait for its results, and stop every client."""
    options = network.options
    workload.start_background()
    network.recorder.add_event("load_start")
    network.recorder.has_load_started = True
    rates = workload.get_rates() + KeyWorkload(workload).get_rates() + SingleWorkload(workload).get_rates()
    loads = [asyncio.create_task(workload.generate_load(rates, options.load))]
    if not options.bursts:
        loads += [*(task for control in controls for task in control.start_tasks(workload)),
                  asyncio.create_task(run_staking_load(network))]
    if sdk:
        await sdk.start_driver(workload)
        loads.append(asyncio.create_task(workload.generate_load(sdk.get_rates() + MerchantWorkload(sdk).get_rates(), options.sdk_load)))
    if proxy:
        proxy.start_proxies(workload)
        loads.append(asyncio.create_task(workload.generate_load(proxy.get_rates(), min(1, 10 * options.load))))
    if options.upgrade_program:
        loads.append(asyncio.create_task(workload.generate_load([(4, lambda: send_pledge(workload, sdk.firms if sdk else []))], 1)))
    await asyncio.sleep(2)
    injectors = [Injector(network, workload, shard, options.seed, options.boundary_share, sdk) for shard in SHARDS]
    await asyncio.gather(*(injector.run_scenarios(
        [name for name in names if SCENARIOS[name][0] == injector.shard], options.duration,
        Upgrade(injector, controls[0]).list_stages() if options.upgrade_program else ()) for injector in injectors))
    for load in loads:
        load.cancel()
    if workload.operations:
        await asyncio.wait(workload.operations, timeout=2 if network.has_failed else RECOVERY_TIMEOUT_S)
    network.recorder.add_event("load_end")
    if proxy:
        await proxy.finish_run()
    if sdk:
        await sdk.finish_run()
        await sdk.kill_driver()
    await workload.stop_clients()


async def record_run(arguments: argparse.Namespace, names: list[str], directory: Path, recorder: Recorder) -> None:
    main_task = asyncio.current_task()
    assert main_task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, main_task.cancel)
    network = Deployment(arguments, directory, recorder)
    controls = ControlWorkload(network), AuthorizationWorkload(network)
    sdk = SdkWorkload(network, arguments.sdk_driver) if arguments.sdk_driver else None
    proxy = ProxyWorkload(network) if arguments.proxy else None
    workload = Workload(network, arguments.seed + 2**32)
    try:
        await network.create_genesis()
        if arguments.netfilter:
            await network.create_netfilter_table()
        await network.start_nodes(network.nodes)
        await asyncio.gather(*map(network.wait_until_ready, SHARDS))
        await run_load(network, workload, controls, sdk, proxy, names)
        try:
            await workload.read_final_state()
        finally:  # The proofs of an incomplete record need the stake documents too.
            await asyncio.gather(*map(workload.read_chains, SHARDS))
        recorder.add_event("complete")
        if not network.has_failed and arguments.wallet_forgeries:
            await check_wallet(network, workload)
        if not network.has_failed:
            await network.check_conditions()
            await audit_nodes(network)
        await network.stop_nodes([node for node in network.nodes if node.state != "killed"])
    except RUN_ERRORS as error:
        recorder.add_failure("run", error)
    finally:
        for task in asyncio.all_tasks() - {main_task}:  # Otherwise a scenario could start a node after kill_all.
            task.cancel()
        network.kill_all()
        if sdk:
            await sdk.kill_driver()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Scenarios: " + ", ".join(SCENARIOS))
    parser.add_argument("binary_directory", type=Path, help="the directory that holds the nalora binary")
    parser.add_argument("--seed", type=int, default=1, help="selects keys, load and faults; not process timing")
    parser.add_argument("--duration", type=float, default=70, help="seconds during which scenarios start")
    parser.add_argument("--every-scenario", action="store_true", help="continue after --duration until each scenario has run")
    parser.add_argument("--epoch-duration", type=float, default=2, help="seconds")
    parser.add_argument("--recent-keys", type=int, default=256,
                        help="the payment keys that a shard remembers; 0 selects the ledger's default")
    parser.add_argument("--boundary-share", type=float, default=0.5,
                        help="the fraction of the scenarios that start within 0.1 s of an epoch boundary")
    parser.add_argument("--safety-only", action="store_true", help="report late results and failed calls without failing")
    parser.add_argument("--gateways", type=int, default=3, help="per shard, each of its own operator")
    parser.add_argument("--first-shard-size", type=int, default=4, help="validators, unless a scenario needs 25")
    parser.add_argument("--first-port", type=int, default=10_000, help="the first of 600 ports on a loopback address")
    parser.add_argument("--load", type=float, default=0.3, help="scales the requests to the gateway API")
    parser.add_argument("--sdk-driver", type=Path, help="the program built from sdkdriver/; adds the SDK's load")
    parser.add_argument("--sdk-load", type=float, default=1, help="scales the calls of the SDK")
    parser.add_argument("--proxy", action="store_true", help="also pay through `nalora proxy`, and receive its webhooks")
    parser.add_argument("--upgrade-program", type=Path, help="nalora with the build tag version6; each shard upgrades to it")
    parser.add_argument("--netfilter", action="store_true", help="drop packets with nft; needs root and `unshare -n`")
    parser.add_argument("--wallet-forgeries", action="store_true", help="also run wallet_check.py")
    parser.add_argument("--keep-nodes", action="store_true", help="keep the nodes' directories after the run")
    parser.add_argument("--only", nargs="+", metavar="PATTERN", help="names of scenarios, with shell wildcards")
    parser.add_argument("--exclude", nargs="+", metavar="PATTERN", default=[])
    parser.add_argument("--output-directory", type=Path,
                        help="a new directory for the record and the logs (default: temporary, kept on a violation)")
    add_arguments(parser)
    arguments = parser.parse_args()
    if not (arguments.binary_directory / "nalora").is_file():
        parser.error(f"binary_directory {arguments.binary_directory} has no file named nalora")
    for pattern in (arguments.only or []) + arguments.exclude:
        if not select_scenarios([pattern]):
            parser.error(f"pattern {pattern} matches no scenario")
    names = [name for name in (select_scenarios(arguments.only) if arguments.only else DEFAULT_SCENARIOS)
             if name not in select_scenarios(arguments.exclude)]
    if any("25" in name or "leaders" in name for name in names):
        arguments.first_shard_size = 25
    if arguments.output_directory:
        arguments.output_directory.mkdir(parents=True)
    directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="nalora-promises-"))).resolve()
    print(f"Seed {arguments.seed}; record and logs in {directory}", flush=True)
    recorder = Recorder(directory / "record.jsonl")
    try:
        with recorder.file:
            asyncio.run(record_run(arguments, names, directory, recorder))
    except (asyncio.CancelledError, KeyboardInterrupt):
        print("Interrupted; all nodes are stopped")
        return 130
    for name in () if arguments.keep_nodes else ("nodes", "backups"):
        shutil.rmtree(directory / name, ignore_errors=True)
    record = load_record(directory / "record.jsonl")
    if record[0]["type"] == "failure":
        print(f"FAIL: {record[0]['message']}")
        return 1
    exit_code = Checker(record).run_checks().report_result(arguments.safety_only)
    if not exit_code and not arguments.output_directory:
        shutil.rmtree(directory)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
