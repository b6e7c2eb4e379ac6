"""Sends issues, freezes and orders, each through several submitters at once, and payments under a daily limit. checker.py checks the statements."""

from __future__ import annotations

import asyncio
import itertools
import json
from collections.abc import Awaitable

from formats import (DEBIT, ORDER_KIND, QUORUM_KIND, RESOLUTION_KIND, TRANSFER_KIND, Content, Receipt, Wallet,
                     compute_hash, encode_action, encode_approvals, encode_list, encode_order, encode_varint)
from gateway import encode_base64
from network import FEE, SHARDS, Network, get_time_us
from workload import Workload

FIRST_RESOLUTION_NONCE = 1000  # The scenarios use lower ones.
DAILY_LIMIT_STEP = 300
ACTION_CYCLE = ["issue", "freeze", "issue", "repeat_issue", "unfreeze"]


class ControlWorkload:
    workload: Workload

    def __init__(self, network: Network) -> None:
        self.network = network
        self.firms = [network.create_wallet(shard) for shard in SHARDS]
        self.frozen_wallets = [network.create_wallet(shard) for shard in SHARDS]
        self.officers = [network.create_wallet(0) for _ in range(3)]
        self.limited_firms = [network.create_wallet(shard) for shard in SHARDS]
        network.extra_wallets += self.firms + self.frozen_wallets + self.limited_firms

    def load_union_key(self) -> Wallet:
        return Wallet(0, bytes.fromhex(json.loads((self.network.directory / "union.key").read_text())["seed"]))

    async def submit_operation(self, shard: int, kind: int, payload: bytes) -> Receipt | None:
        sender = self.workload.choose_wallet(shard)
        transaction = sender.sign_transaction(self.network.id, Content(kind, sender.address, 0, payload),
                                              get_time_us() + 3600 * 10**6, FEE, next(sender.nonces))
        self.workload.add_event("transfer", purpose="control", transaction=encode_base64(transaction))
        return await self.workload.enqueue_query("Submit", shard, transaction, encode_base64(transaction))

    async def send_action(self, wallet: Wallet, nonce: int, kind: str, union: Wallet, reference_nonce: int) -> None:
        """The bank reference derives from reference_nonce, so an issue with an earlier one must be rejected."""
        amount, fields = 1000 * (kind == "issue"), {"account": wallet.address.hex(), "nonce": nonce}
        resolution = encode_approvals(encode_action(self.network.id, wallet.shard, nonce, get_time_us() + 3600 * 10**6,
                                                    kind, wallet.address, amount, b"bank-%d" % reference_nonce), [union])
        self.workload.add_event("action", kind=kind, amount=amount, **fields)
        receipts = await asyncio.gather(*(self.submit_operation(wallet.shard, RESOLUTION_KIND, resolution)
                                          for _ in range(3)))
        self.workload.add_event("action_result", success_count=sum(r.kind == DEBIT for r in receipts if r),
                                expected_count=int(reference_nonce == nonce), **fields)

    async def send_untimed_transfer(self, wallet: Wallet, amount: int) -> None:
        """Gateways may refuse the transfer without a final result, because of a freeze or a daily limit."""
        transaction = wallet.sign_transfer(self.network.id, self.workload.choose_wallet().address, amount,
                                           next(wallet.nonces), get_time_us() + 3600 * 10**6, b"control")
        self.workload.add_event("transfer", purpose="control_untimed", transaction=encode_base64(transaction))
        await asyncio.wait([result := self.workload.enqueue_query("Submit", wallet.shard, transaction,
                                                                  encode_base64(transaction))], timeout=3)
        result.cancel()

    async def run_resolutions(self, shard: int) -> None:
        union, wallet = self.load_union_key(), self.frozen_wallets[shard]
        for nonce, kind in enumerate(itertools.cycle(ACTION_CYCLE), FIRST_RESOLUTION_NONCE):
            is_repeat = kind == "repeat_issue"
            self.workload.start_task(self.workload.operations, self.send_untimed_transfer(wallet, 2))
            await self.run_to_completion(self.send_action(wallet, nonce, "issue" if is_repeat else kind, union, nonce - is_repeat))
            await asyncio.sleep(0.4)

    async def send_order(self, firm: Wallet, nonce: int, content: Content, signers: list[Wallet]) -> None:
        order = encode_approvals(encode_order(self.network.id, firm.address, nonce, get_time_us() + 3600 * 10**6,
                                              content), signers)
        self.workload.add_event("order", id=compute_hash(order).hex(), nonce=nonce, amount=content.amount,
                                is_approved=len(signers) == 2 or nonce == 1)
        await asyncio.gather(*(self.submit_operation(firm.shard, ORDER_KIND, order) for _ in range(2)))

    async def run_orders(self, shard: int) -> None:
        """Put a firm under 2 of 3 keys. Then race two approved orders and one with a single approval for each nonce."""
        firm, random = self.firms[shard], self.workload.random
        settings = encode_varint(2) + encode_list(sorted(officer.key for officer in self.officers)) + b"\0\0"
        await self.send_order(firm, 1, Content(QUORUM_KIND, firm.address, 0, settings), [firm])
        firm.private_key, firm.key = self.officers[0].private_key, self.officers[0].key  # For read tokens.
        for nonce in itertools.count(2):
            await self.run_to_completion(asyncio.gather(*(self.send_order(
                firm, nonce, Content(TRANSFER_KIND, self.workload.choose_wallet().address, random.randint(1, 999), b""),
                random.sample(self.officers, count)) for count in (1, 2, 2))))
            await asyncio.sleep(0.6)

    async def run_limited_payments(self, shard: int) -> None:
        """Make a firm's key an operating key, and race its payments. Raise the limit every few seconds, which keeps the day's count."""
        firm, random = self.limited_firms[shard], self.workload.random
        for nonce in itertools.count(1):
            settings = (encode_varint(2) + encode_list(sorted(officer.key for officer in self.officers)) + b"\1" + firm.key
                        + encode_varint(nonce * DAILY_LIMIT_STEP))
            self.workload.add_event("daily_limit", account=firm.address.hex(), nonce=nonce, limit=nonce * DAILY_LIMIT_STEP)
            await self.run_to_completion(self.send_order(firm, nonce, Content(QUORUM_KIND, firm.address, 0, settings),
                                                         [firm] if nonce == 1 else random.sample(self.officers, 2)))
            for _ in range(4):
                for _ in range(3):
                    self.workload.start_task(self.workload.operations,
                                             self.send_untimed_transfer(firm, random.randint(1, DAILY_LIMIT_STEP // 3)))
                await asyncio.sleep(0.7)

    async def run_to_completion(self, awaitable: Awaitable[object]) -> None:
        """Await it as an operation of the workload, which outlasts the end of the load."""
        async def await_operation() -> None:
            try:
                await awaitable
            finally:
                is_done.set()

        is_done = asyncio.Event()
        self.workload.start_task(self.workload.operations, await_operation())
        await is_done.wait()

    def start_tasks(self, workload: Workload) -> list[asyncio.Task[None]]:
        self.workload = workload
        return [asyncio.create_task(run(shard)) for shard in SHARDS
                for run in (self.run_resolutions, self.run_orders, self.run_limited_payments)]
