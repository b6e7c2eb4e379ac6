#!/usr/bin/env python3
"""Runs the full promise check: every scenario at least once, with deadlines. Exits with 1 if a plan fails.

Each plan is one run of check_promises.py, with TLS, datagrams, the SDK and the proxy. See docs/internals/promise-check.md.
"""

from __future__ import annotations

import argparse
import shlex
import subprocess
import sys
from pathlib import Path

from check_promises import select_scenarios
from scenarios import SCENARIOS

UPGRADE = "--upgrade-program {binary_directory}/nalora-version6"
# Each scenario of the plans from rollbacks on runs beside undisturbed shards, or disturbs them itself.
PLANS = {
    "leaders": f"{UPGRADE} --duration 120 --only '*_leader@0' 'leader_*@0' '*_percent' 'exactly_two*' '*_shard@2' 'short_stall@2' "
               "'pause_to_*' 'lose_most_vote_logs' 'empty_35_*' --exclude 'blackhole_*' 'damage_*' 'disk_*' 'replace_*'",
    "gateways": f"{UPGRADE} --duration 120 --only 'gateway_*@0' '*_gateway@0' '*_gateways@0' 'all_empty_data' 'recreate_48_*' "
                "'recreate_all_at_once' 'restart_one_by_one' 'duplicate*' 'crash_repeatedly*' '*_gateway' 'kill_all_gateways' "
                "'empty_gateway_disk' '*_of_5' 'disconnect_other_shards' 'long_stall@2' --exclude 'blackhole_*' 'disk_*'",
    "turnover": "--epoch-duration 2 --duration 100 --wallet-forgeries --only 'replace_40_percent' 'kill_during_turnover' "
                "'*_at_boundary' 'short_stall@1' 'wake_wallets@*' --exclude 'ceremony_*'",
    "damage": "--duration 100 --only 'damage_*' 'file_damage@0' 'same_files_deleted@[02]' 'process_and_file_faults@[02]' "
              "'empty_data_and_kill_gateways' --exclude '*_of_25'",
    "random": f"{UPGRADE} --duration 180 --gateways 4 --tiers --only 'random_*'",
    "committee_of_25": "--duration 60 --only '*_leaders_*' '*_of_25' --exclude 'ceremony_*' 'roll_back_*'",
    "archive": "--duration 100 --archive-budget-mib 64 --only 'store_*' 'empty_gateway@*'",
    "disks": "--duration 120 --ext4 --only 'disk_*' 'random_dense@*'",
    "partitions": f"{UPGRADE} --duration 120 --netfilter --only 'blackhole_*'",
    "rollbacks": "--only 'roll_back_*' 'all_recent_disks_undeclared' 'all_declared_restored' --exclude '*_of_25'",
    "ceremonies": "--only 'ceremony_all_*' 'ceremony_most_*' 'ceremony_at_*' 'ceremony_with*' 'ceremony_after_*'",
    "ceremonies_of_shards": "--only 'order_*' 'ceremony_of_*_shards' '*e_one_by_one' 'readdress_one_by_one' 'recreate_in_two_groups'",
    "ceremony_in_turnover": "--only 'ceremony_in_turnover'",
    "ceremonies_of_25": "--only 'ceremony_of_25' 'roll_back_shard_of_25'",
    "expiry": "--load 0.003 --sdk-load 0.02 --only 'stall_beyond_validity@1'",
}
COMMON_OPTIONS = ("--sdk-driver {binary_directory}/sdkdriver --tls --proxy --every-scenario --duration 0 --epoch-duration 6 "
                  "--load 0.03 --sdk-load 0.15")


def list_unplanned_scenarios() -> list[str]:
    """Return the scenarios that no plan runs on any shard."""
    planned = {"idle"}
    for options in PLANS.values():
        included, _, excluded = options.partition("--only")[2].partition("--exclude")
        names = set(select_scenarios(shlex.split(included))) - set(select_scenarios(shlex.split(excluded)))
        planned |= {name.partition("@")[0] for name in names}
    return sorted({name.partition("@")[0] for name in SCENARIOS} - planned)


def run_plan(name: str, arguments: argparse.Namespace) -> bool:
    """Return whether the plan has passed. Its report is NAME.txt in the output directory."""
    options = f"{COMMON_OPTIONS} {PLANS[name]}".format(binary_directory=shlex.quote(str(arguments.binary_directory)))
    command = [sys.executable, "-B", str(Path(__file__).with_name("check_promises.py")), str(arguments.binary_directory),
               "--seed", str(arguments.seed + list(PLANS).index(name)),
               "--output-directory", str(arguments.output_directory / name), *shlex.split(options)]
    if "--ext4" in options:
        command = ["unshare", "--mount", *command]
    if "--netfilter" in options:
        command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *command]
    report_path = arguments.output_directory / f"{name}.txt"
    with report_path.open("w") as report:
        exit_code = subprocess.run(command, stdout=report, stderr=subprocess.STDOUT).returncode
    print(f"{name}: {report_path.read_text().splitlines()[-1]}", flush=True)
    return exit_code == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="holds nalora, nalora-version6 and sdkdriver")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="each plan adds its index")
    parser.add_argument("--plans", nargs="+", choices=PLANS, default=list(PLANS), help="disks and partitions need root")
    arguments = parser.parse_args()
    if unplanned := list_unplanned_scenarios():
        parser.error(f"no plan runs the scenarios {unplanned}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    return int(not all([run_plan(name, arguments) for name in arguments.plans]))


if __name__ == "__main__":
    sys.exit(main())
