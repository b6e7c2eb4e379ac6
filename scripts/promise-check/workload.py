"""Sends transfers and reads, and records every answer. Verification is left to checker.py."""

from __future__ import annotations

import asyncio
import itertools
import json
import random
import time
from base64 import b64decode
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from formats import CREDIT, DEBIT, RELEASE, Header, Reader, Receipt, Wallet, compute_hash, decode, get_shard
from gateway import Endpoint, Json, encode_base64
from network import FEE, RECOVERY_TIMEOUT_S, SHARDS, Network, Node, get_time_us

TICK_S, RETRY_INTERVAL_S, STREAM_TIMEOUT_S, NONCE_WINDOW = 0.05, 0.5, 2, 262_144
TRANSFERS_PER_SECOND, STALLED_TRANSFERS_PER_SECOND = 90, 500
# After these refusals, repeating the same bytes is useless.
TERMINAL_REFUSALS = ("REFUSAL_CODE_EXPIRED", "REFUSAL_CODE_STALE_POINT", "REFUSAL_CODE_FEE_ABOVE_LIMIT")
Rates = list[tuple[float, Callable[[], Coroutine[Any, Any, Any]]]]


@dataclass(eq=False)
class Query:
    """An element of Submit or WatchCredits, repeated on alternating gateways until it has a result."""
    transaction_id: str
    element: Any
    gateway_index: int
    due_time: float = 0
    result: asyncio.Future[Receipt | None] = field(default_factory=asyncio.Future)


def get_api(gateway: Node) -> Endpoint:
    assert gateway.api
    return gateway.api


class Workload:
    def __init__(self, network: Network, seed: int) -> None:
        self.network, self.add_event, self.random = network, network.recorder.add_event, random.Random(seed)
        self.queues: dict[tuple[str, int], list[Query]] = {
            (method, shard): [] for method in ("Submit", "WatchCredits") for shard in SHARDS}
        self.wallets = [wallet for wallets in network.wallets for wallet in wallets]
        self.wallets += network.owners + network.union_wallets + network.extra_wallets
        self.heights: list[set[int]] = [{0} for _ in SHARDS]
        self.tip_heights, self.tip_epochs = [0 for _ in SHARDS], [0 for _ in SHARDS]
        self.completed: list[tuple[int, bytes]] = []
        self.operations: set[asyncio.Task[Any]] = set()
        self.background: set[asyncio.Task[Any]] = set()
        self.stalled_shard: int | None = None
        self.is_paused = False

    def start_task(self, tasks: set[asyncio.Task[Any]], coroutine: Coroutine[Any, Any, Any]) -> None:
        def finish_task(task: asyncio.Task[Any]) -> None:
            tasks.discard(task)
            if not task.cancelled() and (error := task.exception()):
                self.network.recorder.add_failure("client task", error)

        task = asyncio.create_task(coroutine)
        tasks.add(task)
        task.add_done_callback(finish_task)

    def start_background(self) -> None:
        self.start_task(self.background, self.dispatch_queries())
        self.start_task(self.background, self.network.monitor_machine())
        for shard in SHARDS:
            self.start_task(self.background, self.poll_validators(shard))
            for gateway in self.network.gateways[shard]:
                self.start_task(self.background, self.watch_headers(gateway))

    async def stop_clients(self) -> None:
        while tasks := self.background | self.operations:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks, timeout=1)

    def observe_header(self, header: Header) -> None:
        self.heights[header.shard].add(header.height)
        self.tip_heights[header.shard] = max(self.tip_heights[header.shard], header.height)
        self.tip_epochs[header.shard] = max(self.tip_epochs[header.shard], header.epoch)

    def record_receipts(self, proof_text: str, **fields: Any) -> list[Receipt]:
        self.add_event("receipts", proof=proof_text, **fields)
        proof = decode(b64decode(proof_text), Reader.read_receipt_proof)
        self.observe_header(proof.certified.header)
        self.observe_header(proof.ancestor or proof.certified.header)
        return proof.receipts

    async def watch_headers(self, gateway: Node) -> None:
        def record_headers(message: Json) -> None:
            for arrival in message.get("headers", []):
                self.add_event("header", gateway=gateway.name, proof=arrival["certifiedHeader"])
                self.observe_header(Reader(b64decode(arrival["certifiedHeader"])).read_header())

        while True:
            await get_api(gateway).call_stream("WatchHeaders", {}, record_headers, None)
            await asyncio.sleep(TICK_S)

    async def poll_validators(self, shard: int) -> None:
        """Record the validators' unverified view of the online stake, to annotate gaps."""
        while True:
            await asyncio.sleep(0.25)
            online = [node for node in self.network.validators[shard] if node.state == "online"]
            if online and (body := await online[-1].admin.get_body("/status")):
                status = json.loads(body)
                self.add_event("status", shard=shard, node=online[-1].name, phase=status.get("phase"), **{
                    key: int(status.get(key, 0))
                    for key in ("epoch", "view", "height", "online_stake", "total_stake")},
                    conditions=[condition["code"] for condition in status.get("conditions") or []])

    async def dispatch_queries(self) -> None:
        while True:
            start = time.monotonic()
            await asyncio.sleep(TICK_S)
            now = time.monotonic()
            if now - start > 3 * TICK_S:
                self.add_event("client_lag", seconds=now - start - TICK_S)
            for (method, shard), queue in self.queues.items():
                queue[:] = [query for query in queue if not query.result.done()]
                due = [query for query in queue if query.due_time <= now]
                for query in due:
                    query.gateway_index = (query.gateway_index + 1) % self.network.gateway_count
                    query.due_time = now + RETRY_INTERVAL_S
                for index, gateway in enumerate(self.network.gateways[shard]):
                    batch = [query for query in due if query.gateway_index == index]
                    for offset in range(0, len(batch), 2048):
                        self.start_task(self.background, self.send_batch(method, gateway, batch[offset:offset + 2048]))

    async def send_batch(self, method: str, gateway: Node, batch: list[Query]) -> None:
        sent_time = get_time_us()

        def handle_message(message: Json) -> None:
            for refusal in message.get("refusals", []):
                queries = [batch[index] for index in refusal["indexes"]]
                self.add_event("refusal", code=refusal["code"], gateway=gateway.name, sent_time=sent_time,
                               ids=[query.transaction_id for query in queries])
                for query in queries:
                    if refusal["code"] in TERMINAL_REFUSALS and not query.result.done():
                        query.result.set_result(None)
            for result in message.get("results", []):
                answers = [(batch[i], position) for i, position in zip(result["indexes"], result["receiptPositions"])]
                receipts = self.record_receipts(result["receiptProof"], method=method, gateway=gateway.name,
                                                answers=[(query.transaction_id, p) for query, p in answers])
                for query, position in answers:
                    if not query.result.done():
                        query.result.set_result(receipts[position])

        request = {"transactions" if method == "Submit" else "credits": [query.element for query in batch]}
        error = await get_api(gateway).call_stream(method, request, handle_message, STREAM_TIMEOUT_S)
        self.add_event("request", method=method, gateway=gateway.name, count=len(batch), error=error)
        if error == "ConnectionRefusedError":
            for query in batch:
                query.due_time = 0

    def enqueue_query(self, method: str, shard: int, transaction: bytes, element: Any,
                      gateway_index: int | None = None) -> asyncio.Future[Receipt | None]:
        query = Query(compute_hash(transaction).hex(), element,
                      self.random.randrange(self.network.gateway_count) if gateway_index is None else gateway_index)
        self.queues[method, shard].append(query)
        return query.result

    async def send_transfer(self, purpose: str, sender: Wallet, recipient: Wallet, amount: int, nonce: int = 0,
                            validity_s: float = 3600, gateway_index: int | None = None) -> None:
        """Send a transfer, and return when it has a final result."""
        valid_until = get_time_us() + int(validity_s * 1e6)
        transaction = sender.sign_transfer(self.network.id, recipient.address, amount, nonce or next(sender.nonces),
                                           valid_until, self.random.randbytes(6))
        transaction_id, element = compute_hash(transaction), encode_base64(transaction)
        self.add_event("transfer", purpose=purpose, transaction=element)
        receipt = await self.enqueue_query("Submit", sender.shard, transaction, element, gateway_index)
        if receipt is None:
            await retry_until_success(lambda: self.prove_expiry(sender, transaction_id), float("inf"))
        elif receipt.transaction_id == transaction_id:
            await self.wait_for_credit(receipt)
        self.completed.append((sender.shard, transaction))

    async def wait_for_credit(self, receipt: Receipt) -> None:
        """If receipt is the debit of a cross-shard transfer, wait for the destination's credit."""
        source, destination = get_shard(receipt.account), get_shard(receipt.counterparty)
        if receipt.kind == DEBIT and source != destination:
            query = Query(receipt.transaction_id.hex(), {
                "sourceShard": source, "outboxIndex": receipt.outbox_index,
                "transactionId": encode_base64(receipt.transaction_id)},
                self.random.randrange(self.network.gateway_count))
            self.queues["WatchCredits", destination].append(query)
            credit = await query.result
            assert credit and credit.kind == CREDIT

    def sign_token(self, wallet: Wallet) -> str:
        return encode_base64(wallet.sign_token(self.network.id, get_time_us() + 3600 * 10**6))

    async def prove_expiry(self, sender: Wallet, transaction_id: bytes) -> bool:
        """Ask all gateways, so that a paused one does not delay the proof."""
        return any(await asyncio.gather(*(self.read_account(sender, None, gateway, expired_id=transaction_id.hex())
                                          for gateway in self.network.gateways[sender.shard])))

    async def read_account(self, wallet: Wallet, checkpoint: int | None = None, gateway: Node | None = None,
                           **fields: Any) -> bool:
        gateway = gateway or self.random.choice(self.network.gateways[wallet.shard])
        min_height = self.tip_heights[wallet.shard]
        checkpoint = min_height if checkpoint is None else checkpoint
        response = await get_api(gateway).call_unary(
            "GetAccount", {"token": self.sign_token(wallet), "checkpointHeight": checkpoint, "minHeight": min_height})
        if "error" not in response:
            self.add_event("account", address=wallet.address.hex(), checkpoint=checkpoint, min_height=min_height,
                           proof=response["accountView"], gateway=gateway.name, **fields)
            self.observe_header(decode(b64decode(response["accountView"]), Reader.read_account_view).certified.header)
        return "error" not in response

    def choose_wallet(self, shard: int | None = None) -> Wallet:
        return self.random.choice(self.network.wallets[self.random.choice(SHARDS) if shard is None else shard])

    async def fund_wallet(self, purpose: str, sender: Wallet, amount: int) -> Wallet:
        wallet = self.network.create_wallet(self.random.choice(SHARDS))
        self.wallets.append(wallet)
        await self.send_transfer(purpose, sender, wallet, amount)
        return wallet

    async def send_conflicts(self) -> None:
        sender = self.choose_wallet()
        nonce = next(sender.nonces)
        await asyncio.gather(*(self.send_transfer("conflict", sender, self.choose_wallet(), 7, nonce, gateway_index=i)
                               for i in range(3)))

    async def send_overdrafts(self) -> None:
        """Send 5 transfers of 30 from a balance of 100. Exactly 3 can settle."""
        sender = await self.fund_wallet("plain", self.choose_wallet(), 100)
        await asyncio.gather(*(self.send_transfer("overdraft", sender, self.choose_wallet(), 30, gateway_index=i)
                               for i in range(5)))

    async def spend_received(self) -> None:
        """Forward a whole balance through new accounts, each time as soon as the credit is reported."""
        wallet = await self.fund_wallet("plain", self.choose_wallet(), 1000)
        for hop in (1, 2):
            wallet = await self.fund_wallet("spend_received", wallet, 1000 - hop * FEE)

    async def send_expiring(self) -> None:
        await self.send_transfer("expiring", self.choose_wallet(), self.choose_wallet(), 9,
                                 validity_s=self.random.uniform(0, 0.4))

    async def void_nonces(self) -> None:
        sender = await self.fund_wallet("plain", self.choose_wallet(), 100)
        for purpose, nonce in (("plain", NONCE_WINDOW), ("plain", NONCE_WINDOW + 10), ("void", 3), ("plain", 2000)):
            await self.send_transfer(purpose, sender, self.choose_wallet(), 1, nonce)

    async def replay_transfer(self) -> None:
        if self.completed:
            shard, transaction = self.random.choice(self.completed)
            self.add_event("replay")
            await self.enqueue_query("Submit", shard, transaction, encode_base64(transaction))

    async def send_plain(self) -> None:
        sender = self.choose_wallet()
        recipient = self.choose_wallet(sender.shard if self.random.random() < 0.5 else None)  # 1/3 cross shards.
        await self.send_transfer("plain", sender, recipient, self.random.randint(1, 1000))

    async def send_to_stalled(self) -> None:
        if (destination := self.stalled_shard) is not None:
            source = self.random.choice([shard for shard in SHARDS if shard != destination])
            await self.send_transfer("to_stalled", self.choose_wallet(source), self.choose_wallet(destination), 5)

    def get_rates(self) -> Rates:
        """Return the operations without payment keys, each with its rate per second."""
        return [
            (TRANSFERS_PER_SECOND * len(SHARDS), self.send_plain), (STALLED_TRANSFERS_PER_SECOND, self.send_to_stalled),
            (10, self.send_conflicts), (2, self.send_overdrafts), (2, self.spend_received), (10, self.send_expiring),
            (0.3, self.void_nonces), (30, self.replay_transfer), (20, lambda: self.read_account(self.choose_wallet())),
            (2, lambda: self.read_account(self.network.create_wallet(self.random.choice(SHARDS))))]

    async def generate_load(self, rates: Rates, scale: float) -> None:
        """Start operations in an open loop, at fixed rates per second."""
        start, previous = time.monotonic(), 0.0
        while True:
            await asyncio.sleep(TICK_S / 2)
            elapsed = time.monotonic() - start
            for rate, run_operation in rates * (not self.is_paused):
                for _ in range(int(scale * rate * elapsed) - int(scale * rate * previous)):
                    self.start_task(self.operations, run_operation())
            previous = elapsed

    async def read_statement(self, wallet: Wallet, gateway: Node, after_us: int, entry_counts: dict[Wallet, int]) -> bool:
        """Record a statement that ends at a block later than after_us, and store its length in entry_counts.

        That omits an owner's unbonded stake, which arrives for many epochs after the load, and which no other account or channel shows.
        """
        pages: list[Json] = []
        if await get_api(gateway).call_stream("StreamEntries", {"token": self.sign_token(wallet)}, pages.append, 60):
            return False
        pages = [page for page in pages if page]
        view = decode(b64decode(pages[-1]["accountView"]), Reader.read_account_view)
        if view.certified.header.time <= after_us:
            return False
        self.add_event("statement", address=wallet.address.hex(), gateway=gateway.name, pages=pages)
        self.observe_header(view.certified.header)
        entry_counts[wallet] = view.account.entry_count if view.account else 0
        for page in pages[:-1] if wallet in self.network.owners else []:
            entries = [decode(b64decode(text), Reader.read_receipt) for text in page.get("receipts", [])]
            entries += decode(b64decode(page["receiptProof"]), Reader.read_receipt_proof).receipts
            entry_counts[wallet] -= sum(entry.kind == RELEASE for entry in entries)
        return True

    async def read_statements(self) -> dict[Wallet, int]:
        """Record a current statement of each wallet from a random gateway, and return the entry counts."""
        start, entry_counts = get_time_us(), dict[Wallet, int]()
        for wallet in self.wallets:
            gateway = self.random.choice(self.network.gateways[wallet.shard])
            await retry_until_success(partial(self.read_statement, wallet, gateway, start, entry_counts))
        return entry_counts

    async def read_channel(self, gateway: Node, peer: int, after_us: int) -> bool:
        response = await get_api(gateway).call_unary("GetPeerCommittee", {"peerShard": peer})
        if "error" in response:
            return False
        header = decode(b64decode(response["peerCommitteeProof"]), Reader.read_peer_committee)[0].header
        if header.time <= after_us:
            return False
        self.add_event("channel", peer=peer, proof=response["peerCommitteeProof"])
        self.observe_header(header)
        return True

    async def read_history(self, shard: int) -> None:
        """Record a history proof for each header without an observed child."""
        heights = set(self.heights[shard])
        self.add_event("final_height", shard=shard, height=max(heights))
        for height in sorted(h for h in heights if h and h + 1 not in heights):
            await retry_until_success(partial(self.read_account, self.network.owners[shard], height))

    async def read_final_state(self) -> None:
        """Record the statements and channels of one instant. The clients must have stopped.

        Submitted transactions can still execute, so the channels are read between two passes over the statements,
        until both passes have the same entry counts.
        """
        await asyncio.gather(*map(self.read_history, SHARDS))
        entry_counts = await self.read_statements()

        async def read_stable_state() -> bool:
            nonlocal entry_counts
            start, previous_counts = get_time_us(), entry_counts
            for shard, peer in itertools.permutations(SHARDS, 2):
                for gateway in self.network.gateways[shard]:
                    await retry_until_success(partial(self.read_channel, gateway, peer, start))
            entry_counts = await self.read_statements()
            return entry_counts == previous_counts

        await retry_until_success(read_stable_state)

    async def read_chains(self, shard: int) -> None:
        """Record the stake document chain up to the newest observed epoch, in both modes from each gateway."""
        last, prefix = self.tip_epochs[shard], f"/v1/networks/{self.network.id.hex()}/shards/{shard}"
        requests = [("strict", first, min(first + 256, last)) for first in range(0, last, 256)]
        requests += [("hops", first, last) for first in range(last - last % 1024, last, 5)]

        async def read_chain(gateway: Node, mode: str, first: int, end: int) -> bool:
            if body := await get_api(gateway).get_body(f"{prefix}/chain/{mode}/{first}/{end}", 5):
                self.add_event("chain", shard=shard, mode=mode, first=first, last=end, proof=encode_base64(body))
            return bool(body)

        for gateway in self.network.gateways[shard]:
            for request in requests:
                await retry_until_success(partial(read_chain, gateway, *request))
            for epoch in range(last):
                if body := await get_api(gateway).get_body(f"{prefix}/closing/{epoch}", 5):
                    self.add_event("witness", shard=shard, epoch=epoch, hash=body.hex())


async def retry_until_success(attempt: Callable[[], Awaitable[bool]], timeout: float = RECOVERY_TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout
    while not await attempt():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{getattr(attempt, 'func', attempt).__qualname__} did not succeed within {timeout} s")
        await asyncio.sleep(0.2)
