"""Calls the Go SDK through sdkdriver, as long-lived firms and as phones that start a new client for each call."""

from __future__ import annotations

import asyncio
import itertools
import json
from pathlib import Path
from typing import Any

from formats import Wallet, format_address
from gateway import Json
from network import FEE, SHARDS, Network, get_time_us
from workload import Rates, Workload

PAYMENT_TIMEOUT_S, READ_TIMEOUT_S, FIRM_COUNT, PHONE_COUNT = 900, 40, 2, 30
UDP_FAULTS: dict[str, Json] = {
    "none": {}, "loss": {"send_loss": 0.2, "receive_loss": 0.2}, "blocked": {"send_loss": 1}, "replies_blocked": {"receive_loss": 1},
    "disorder": {"duplication": 0.3, "corruption": 0.1, "max_delay_ms": 300}}


class SdkWorkload:
    workload: Workload

    def __init__(self, network: Network, driver_path: Path) -> None:
        self.network, self.driver_path = network, driver_path
        self.firms = [network.create_wallet(shard) for shard in SHARDS for _ in range(FIRM_COUNT)]
        self.phones = [network.create_wallet(shard) for shard in SHARDS for _ in range(PHONE_COUNT)]
        network.extra_wallets += self.firms + self.phones
        self.ids, self.pending = itertools.count(1), dict[int, asyncio.Future[Json]]()
        self.payments: list[tuple[Wallet, Json]] = []
        self.settled: list[tuple[Wallet, Json, Json]] = []
        self.feed_sequences: dict[int, int] = {}
        self.process: asyncio.subprocess.Process | None = None

    async def start_driver(self, workload: Workload) -> None:
        self.workload, self.random = workload, workload.random
        with (self.network.directory / "sdkdriver.log").open("wb") as log:
            self.process = await asyncio.create_subprocess_exec(
                self.driver_path.resolve(), "nodes/network.toml", cwd=self.network.directory, stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE, stderr=log, limit=2**26)
        workload.add_event("sdk_wallets", addresses=[format_address(w.address) for w in self.firms + self.phones])
        self.reader_task = asyncio.create_task(self.read_responses())
        for shard in SHARDS:
            for wallet, client in ((self.firms[shard * FIRM_COUNT], "host-0"), (self.phones[shard * PHONE_COUNT], "")):
                workload.start_task(workload.background, self.call_sdk("feed", wallet, client=client, timeout_s=86_400))
            workload.start_task(workload.background, self.resume_feeds(self.firms[shard * FIRM_COUNT + 1]))

    async def kill_driver(self) -> None:
        if self.process and self.process.returncode is None:
            self.reader_task.cancel()
            self.process.kill()
            await asyncio.wait([self.reader_task])
            await self.process.communicate()

    async def read_responses(self) -> None:
        assert self.process and self.process.stdout
        while line := await self.process.stdout.readline():
            response = json.loads(line)
            self.workload.add_event("sdk_progress" if "progress" in response else "sdk_response", **response)
            if response.get("progress") == "entry" and response["id"] in self.feed_sequences:
                self.feed_sequences[response["id"]] += 1
            elif "progress" not in response and not (future := self.pending.pop(response["id"])).done():
                future.set_result(response)
        self.network.recorder.add_failure("SDK load", RuntimeError("sdkdriver exited; see sdkdriver.log"))

    async def call_sdk(self, operation: str, wallet: Wallet, timeout_s: float = READ_TIMEOUT_S, **fields: Any) -> Json:
        assert self.process and self.process.stdin
        request = {"id": next(self.ids), "operation": operation, "address": format_address(wallet.address),
                   "timeout_s": timeout_s, **fields}
        if "after_sequence" in fields:
            self.feed_sequences[request["id"]] = fields["after_sequence"]
        self.workload.add_event("sdk_request", **request)
        self.process.stdin.write(json.dumps({**request, "seed": wallet.seed.hex()}).encode() + b"\n")
        future = self.pending[request["id"]] = asyncio.Future()
        return await future

    async def resume_feeds(self, wallet: Wallet) -> None:
        """Follow an account with a new client every few seconds, each after the last entry of the previous one."""
        sequence = 0
        while True:
            response = await self.call_sdk("feed", wallet, self.random.uniform(1, 6), after_sequence=sequence)
            sequence = self.feed_sequences.pop(response["id"])
            await asyncio.sleep(0.3)

    def choose_client(self, wallet: Wallet) -> Json:
        """A firm uses one of two long-lived clients. A phone uses a new one, mostly with its state directory."""
        if wallet in self.firms:
            index = self.random.randrange(2)
            return {"client": f"host-{index}", "state_directory": "state/host" * index,
                    "udp_faults": UDP_FAULTS["loss"] if index and self.network.options.tls else None}
        return {"state_directory": f"state/{wallet.address.hex()}" * (self.random.random() < 0.8), "is_strict": self.random.random() < 0.1}

    def create_wallet(self) -> Wallet:
        """Return a wallet without an account, whose statement the run reads at its end."""
        wallet = self.network.create_wallet(self.random.choice(SHARDS))
        self.workload.wallets.append(wallet)
        self.workload.add_event("sdk_wallets", addresses=[format_address(wallet.address)])
        return wallet

    async def send_amount(self, sender: Wallet, recipient: Wallet, amount: int, **fields: Any) -> Json:
        payment = {**self.create_payment(), "recipient": format_address(recipient.address), "amount": amount}
        return await self.call_sdk("pay", sender, PAYMENT_TIMEOUT_S, **payment, **{**self.choose_client(sender), **fields})

    async def spend_credits(self) -> None:
        """Forward a whole balance through new accounts, each time as soon as its owner or its payer has verified the credit."""
        sender, amount = self.choose_wallet(), 1000
        for hop in range(3):
            recipient = self.create_wallet()
            client = self.random.choice([{"client": "host-0"}, self.choose_client(recipient)])
            payment = asyncio.create_task(self.send_amount(sender, recipient, amount, spends_credit=hop > 0))
            self.workload.start_task(self.workload.operations, asyncio.wait([payment]))
            is_verified, poll_count = False, self.random.choice([0, 20])
            while poll_count and not is_verified and not payment.done():
                is_verified = (await self.call_sdk("balance", recipient, **client)).get("balance") == amount
                poll_count -= 1
                await asyncio.sleep(0.03 * (not is_verified))
            if not is_verified and (await payment)["status"] != "settled":
                return
            sender, amount = recipient, amount - FEE

    async def run_device(self) -> None:
        """Pay once to get tickets, and then pay and read through new clients, whose datagrams have one kind of fault."""
        wallet, fault_name = self.random.choice(self.phones), self.random.choice(list(UDP_FAULTS))
        device = {"state_directory": f"state/device-{self.random.randbytes(8).hex()}", "is_strict": False}
        await self.send_amount(wallet, self.choose_wallet(), 1, **device)
        for index in range(2):
            device |= {"udp_fault_name": fault_name,
                       "udp_faults": {**UDP_FAULTS[fault_name], "records_packets": self.random.random() < 0.1}}
            if index or self.random.random() < 0.5:
                await self.call_sdk("balance", wallet, **device)
            await self.send_amount(wallet, self.choose_wallet(), 2, **device)
            await asyncio.sleep(self.random.uniform(0, 2))

    def choose_wallet(self) -> Wallet:
        return self.random.choice(self.random.choice([self.firms, self.phones]))

    def create_payment(self, has_key: bool = True) -> Json:
        name = self.random.randbytes(8).hex()
        return {"key": name * has_key, "recipient": format_address(self.choose_wallet().address), "reference": name,
                "amount": 10**15 if self.random.random() < 0.02 else self.random.randint(1, 1000)}

    async def pay(self, wallet: Wallet, payment: Json) -> None:
        client = self.choose_client(wallet)
        if payment["key"]:
            self.payments.append((wallet, payment))
        response = await self.call_sdk("pay", wallet, PAYMENT_TIMEOUT_S, **payment, **client)
        if response["status"] == "settled":
            self.settled.append((wallet, {**payment, "key": response["result_key"]}, response))
        if self.random.random() < (0.1 if wallet in self.firms else 0.4):
            await self.call_sdk("balance", wallet, **client)

    async def pay_as_firm(self) -> None:
        await self.pay(self.random.choice(self.firms), self.create_payment())

    async def pay_as_phone(self) -> None:
        await self.pay(self.random.choice(self.phones), self.create_payment(self.random.random() < 0.3))

    def choose_earlier(self, items: list[Any]) -> Any:
        return items[-self.random.randint(1, min(len(items), self.random.choice([5, 100, 10**9])))]

    async def repeat_payment(self) -> None:
        if self.payments:
            wallet, payment = self.choose_earlier(self.payments)
            choice = self.random.random()
            if choice < 0.25:
                await self.call_sdk("cancel", wallet, PAYMENT_TIMEOUT_S, key=payment["key"], **self.choose_client(wallet))
            else:
                await self.call_sdk("pay", wallet, PAYMENT_TIMEOUT_S, **self.choose_client(wallet),
                                    **{**payment, "amount": payment["amount"] + (choice < 0.4)})

    async def race_cancellation(self) -> None:
        wallet, payment = self.choose_wallet(), self.create_payment()
        await asyncio.gather(self.pay(wallet, payment), self.call_sdk(
            "cancel", wallet, PAYMENT_TIMEOUT_S, key=payment["key"], **self.choose_client(wallet)))

    async def look_up_settled(self) -> None:
        if self.settled:
            wallet, payment, response = self.choose_earlier(self.settled)
            keys = [other["key"] for owner, other, _ in self.settled[-300:] if owner is wallet][-20:] + [payment["key"]]
            operation, fields = self.random.choice([
                ("look_up_key", {"key": payment["key"]}), ("look_up_id", {"transaction_id": response["result_id"]}),
                ("look_up_keys", {"keys": keys}), ("list_used_keys", {"keys": keys + ["unused"]})])
            await self.call_sdk(operation, wallet, **fields, **self.choose_client(wallet))

    async def read_balance(self) -> None:
        wallet = self.choose_wallet()
        await self.call_sdk("balance", wallet, **self.choose_client(wallet))

    async def read_statement(self) -> None:
        now, wallet = get_time_us(), self.choose_wallet()
        await self.call_sdk("statement", wallet, 70, **self.choose_client(wallet),
                            start_us=self.random.choice([0, now - 2 * 10**6, now - 20 * 10**6]),
                            end_us=self.random.choice([0, now - 10**6, now]))

    async def finish_run(self) -> None:
        """Repeat old keys after the drain, and let the feeds deliver the last entries."""
        old_payments = self.random.sample(self.settled, min(300, len(self.settled)))
        await asyncio.gather(asyncio.sleep(3), *(
            self.call_sdk("pay", wallet, 60 if self.network.stores else 10, is_after_drain=True, **payment, **self.choose_client(wallet))
            for wallet, payment, _ in old_payments))
        self.workload.add_event("sdk_end")

    def get_rates(self) -> Rates:
        return [(60, self.pay_as_firm), (10, self.pay_as_phone), (10, self.repeat_payment), (3, self.race_cancellation),
                (8, self.look_up_settled), (8, self.read_balance), (1.5, self.read_statement), (2, self.spend_credits),
                (5 * self.network.options.tls, self.run_device)]
