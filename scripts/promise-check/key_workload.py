"""Sends the transactions of protocol version 2: payment keys, cancellations, imports and fee limits.

Every signed point is true, as docs/internals/payment-keys.md requires of a payer. checker.py verifies that too.
"""

from __future__ import annotations

import asyncio
from base64 import b64decode
from collections import defaultdict
from dataclasses import dataclass, field

from formats import (CANCEL_KIND, IMPORT_KIND, KEYED_NONCE_BASE, TRANSFER_KIND, ZERO_HASH, Content, Reader, Receipt,
                     Wallet, compute_hash, decode, extend_key_chain, hash_payment_key)
from gateway import encode_base64
from network import FEE, SHARDS, get_time_us
from workload import Rates, Workload, get_api


@dataclass
class KeyIndex:
    """An account's first keys. observed_count is the highest key count in a receipt or an account view."""
    keys: set[bytes] = field(default_factory=set)
    count: int = 0
    key_hash: bytes = ZERO_HASH
    observed_count: int = 0
    refresh_task: asyncio.Task[None] | None = None


@dataclass
class Payment:
    """highest_point is the highest point that is known to be true for payment_key."""
    sender: Wallet
    payment_key: bytes
    content: Content
    highest_point: int
    transaction_id: bytes = b""  # Of a signing, once the key has a receipt.


class KeyWorkload:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.network, self.random = workload, workload.network, workload.random
        self.indexes: dict[Wallet, KeyIndex] = defaultdict(KeyIndex)
        self.payments: list[Payment] = []

    def create_content(self, sender: Wallet) -> Content:
        recipient = self.workload.choose_wallet(sender.shard if self.random.random() < 0.5 else None)
        return Content(TRANSFER_KIND, recipient.address, self.random.randint(1, 1000), self.random.randbytes(6))

    def create_payment(self, sender: Wallet | None = None, is_repeatable: bool = False) -> Payment:
        sender = sender or self.workload.choose_wallet()
        payment = Payment(sender, hash_payment_key(sender.address, self.random.randbytes(12)),
                          self.create_content(sender), self.indexes[sender].observed_count)
        if is_repeatable:
            self.payments.append(payment)
        return payment

    def choose_old_point(self, payment: Payment) -> int:
        return self.random.choice([0, payment.highest_point, payment.highest_point,
                                   max(0, payment.highest_point - self.random.randint(1, 20))])

    def alter_content(self, payment: Payment) -> Content:
        """Return content that differs from the payment's in exactly one field."""
        return self.random.choice([payment.content._replace(amount=payment.content.amount + 1),
                                   payment.content._replace(reference=b"other"),
                                   payment.content._replace(recipient=self.network.owners[0].address)])

    async def fetch_keys(self, sender: Wallet) -> None:
        """Extend the sender's index up to a proved key count. The checker verifies the recorded proof."""
        index, gateway = self.indexes[sender], self.random.choice(self.network.gateways[sender.shard])
        token = self.workload.sign_token(sender)
        response = await get_api(gateway).call_unary("GetAccount", {"token": token}, 0.5)
        if "error" in response:
            await asyncio.sleep(0.1)
            return
        self.workload.add_event("account", address=sender.address.hex(), proof=response["accountView"],
                                gateway=gateway.name)
        view = decode(b64decode(response["accountView"]), Reader.read_account_view)
        self.workload.observe_header(view.certified.header)
        count = view.account.key_count - index.count if view.account else 0
        if view.account and count > 0:
            response = await get_api(gateway).call_unary("ListPaymentKeys", {
                "token": token, "afterCount": index.count, "count": count,
                "minHeight": view.certified.header.height}, 0.5)
            if "error" not in response:
                self.workload.add_event("key_list", address=sender.address.hex(), gateway=gateway.name,
                                        after_count=index.count, count=count, keys=response["paymentKeys"])
                data, key_hash = b64decode(response["paymentKeys"]), index.key_hash
                keys = [data[offset:offset + 16] for offset in range(0, len(data), 16)]
                for payment_key in keys:
                    key_hash = extend_key_chain(key_hash, payment_key)
                if key_hash == view.account.key_hash:
                    index.keys.update(keys)
                    index.count, index.key_hash = view.account.key_count, key_hash
                    index.observed_count = max(index.observed_count, index.count)
                    return
        await asyncio.sleep(0.05)

    async def get_current_point(self, payment: Payment) -> int:
        index = self.indexes[payment.sender]
        if not index.refresh_task or index.refresh_task.done():
            index.refresh_task = asyncio.create_task(self.fetch_keys(payment.sender))
        await asyncio.shield(index.refresh_task)
        return 0 if payment.payment_key in index.keys else index.count

    def sign_payment(self, purpose: str, payment: Payment, content: Content, key_point: int, validity_s: float = 3600,
                     max_fee: int = FEE, nonce: int = 0) -> bytes:
        transaction = payment.sender.sign_transaction(
            self.network.id, content, get_time_us() + int(validity_s * 1e6), max_fee, nonce, payment.payment_key,
            key_point)
        self.workload.add_event("transfer", purpose=purpose, transaction=encode_base64(transaction))
        return transaction

    async def submit_transaction(self, sender: Wallet, transaction: bytes,
                                 gateway_index: int | None = None) -> Receipt | None:
        return await self.workload.enqueue_query("Submit", sender.shard, transaction, encode_base64(transaction),
                                                 gateway_index)

    async def settle_payment(self, purpose: str, payment: Payment, content: Content | None = None,
                             key_point: int | None = None, gateway_index: int | None = None, delay_s: float = 0,
                             validity_s: float = 3600, max_fee: int = FEE, nonce: int = 0) -> None:
        """Sign until the key has a receipt. key_point, validity_s and max_fee apply only to the first signing."""
        await asyncio.sleep(delay_s)
        content, sender = content or payment.content, payment.sender
        transaction = self.sign_payment(purpose, payment, content,
                                        payment.highest_point if key_point is None else key_point, validity_s,
                                        max_fee, nonce)
        while not (receipt := await self.submit_transaction(sender, transaction, gateway_index)):
            transaction = self.sign_payment(purpose, payment, content, await self.get_current_point(payment),
                                            nonce=nonce)
        index, number = self.indexes[sender], receipt.nonce - KEYED_NONCE_BASE
        index.observed_count = max(index.observed_count, number)
        payment.highest_point, payment.transaction_id = number - 1, compute_hash(transaction)
        if receipt.transaction_id == compute_hash(transaction):
            await self.workload.wait_for_credit(receipt)
        self.workload.completed.append((sender.shard, transaction))

    def create_cancellation(self, sender: Wallet) -> Content:
        return Content(CANCEL_KIND, sender.address, 0, b"")

    async def send_plain(self) -> None:
        await self.settle_payment("key_plain", self.create_payment())

    async def send_concurrent_signings(self) -> None:
        payment = self.create_payment()
        await asyncio.gather(*(self.settle_payment("key_concurrent", payment, None, self.choose_old_point(payment), i,
                                                   self.random.uniform(0, 0.2) * (i > 1)) for i in range(4)))

    async def send_conflicts(self) -> None:
        payment = self.create_payment(is_repeatable=True)
        contents = [payment.content, self.alter_content(payment), self.alter_content(payment)]
        await asyncio.gather(*(self.settle_payment("key_conflict", payment, content, self.choose_old_point(payment), i)
                               for i, content in enumerate(contents)))

    async def race_cancellation(self) -> None:
        payment = self.create_payment(is_repeatable=True)
        await asyncio.gather(*(
            self.settle_payment("key_cancel", payment, content, None, i, self.random.uniform(0, 0.06))
            for i, content in enumerate((payment.content, self.create_cancellation(payment.sender)))))

    async def send_equal_content(self) -> None:
        """Pay one content under two keys of one account, and under the first key's bytes from another account."""
        first = self.create_payment()
        second = self.create_payment(first.sender)
        third = self.create_payment(self.random.choice([wallet for wallet in self.network.wallets[first.sender.shard]
                                                        if wallet is not first.sender]))
        second.content, third.content, third.payment_key = first.content, first.content, first.payment_key
        await asyncio.gather(*(self.settle_payment("key_equal_content", p) for p in (first, second, third)))

    async def send_expiring(self) -> None:
        await self.settle_payment("key_expiring", self.create_payment(is_repeatable=True),
                                  validity_s=self.random.uniform(0, 0.2))

    async def send_repeatable(self) -> None:
        await self.settle_payment("key_repeat", self.create_payment(is_repeatable=True))

    def choose_earlier_payment(self) -> tuple[Payment, Content]:
        """Return a payment that is in flight, about to be forgotten, or of any age, with equal or other content."""
        payment = self.payments[-self.random.randint(1, min(len(self.payments), self.random.choice([20, 400, 10**9])))]
        return payment, self.random.choice([payment.content, payment.content, self.alter_content(payment),
                                            self.create_cancellation(payment.sender)])

    async def repeat_payment(self) -> None:
        if self.payments:
            payment, content = self.choose_earlier_payment()
            await self.settle_payment("key_repeat", payment, content, self.choose_old_point(payment),
                                      validity_s=self.random.choice([3600, 3600, 3600, -1]))

    async def repeat_with_unary_calls(self) -> None:
        """Repeat a finished payment with SubmitOne, whose result the checker compares, and with GetKeyReceipt."""
        payment, content = self.choose_earlier_payment() if self.payments else (None, None)
        if not payment or not content or not payment.transaction_id:
            return
        gateway = self.random.choice(self.network.gateways[payment.sender.shard])
        transaction = self.sign_payment("key_submit_one", payment, content, self.choose_old_point(payment))
        for method, request in (
                ("SubmitOne", {"transaction": encode_base64(transaction)}),
                ("GetKeyReceipt", {"token": self.workload.sign_token(payment.sender),
                                   "paymentKey": payment.payment_key.hex()})):
            response = await get_api(gateway).call_unary(method, request)
            if "error" not in response:
                self.workload.record_receipts(response["receiptProof"], method=method, gateway=gateway.name,
                                              answers=[(compute_hash(transaction).hex(), 0)],
                                              **({"result": response["result"]} if "result" in response else {}))

    async def repeat_rejected(self) -> None:
        """Overdraw under a key, fund the account, and sign again. The rejection must remain the result."""
        payment = self.create_payment(await self.workload.fund_wallet("plain", self.workload.choose_wallet(), 10), True)
        payment.content = payment.content._replace(amount=500)
        await self.settle_payment("key_overdraft", payment)
        await self.workload.send_transfer("plain", self.workload.choose_wallet(), payment.sender, 1000)
        await self.settle_payment("key_overdraft", payment)

    async def send_below_fee(self) -> None:
        await self.settle_payment("key_fee_limit", self.create_payment(), max_fee=FEE - 1)

    async def send_future_point(self) -> None:
        """Sign a key once, with a point above the key count. It may execute only after that many keys."""
        payment = self.create_payment()
        transaction = self.sign_payment("key_future_point", payment, payment.content,
                                        payment.highest_point + self.random.randint(1, 6), validity_s=2)
        try:
            receipt = await asyncio.wait_for(self.submit_transaction(payment.sender, transaction), 2)
        except TimeoutError:
            return
        if receipt:
            await self.workload.wait_for_credit(receipt)

    async def send_under_nonce(self, purpose: str, sender: Wallet, content: Content, nonce: int) -> None:
        transaction = sender.sign_transaction(self.network.id, content, get_time_us() + 3600 * 10**6, FEE, nonce)
        self.workload.add_event("transfer", purpose=purpose, transaction=encode_base64(transaction))
        receipt = await self.submit_transaction(sender, transaction)
        if receipt and receipt.transaction_id == compute_hash(transaction):
            await self.workload.wait_for_credit(receipt)

    async def race_nonce_cancellation(self) -> None:
        sender = self.workload.choose_wallet()
        nonce = next(sender.nonces)
        await asyncio.gather(*(self.send_under_nonce("nonce_cancel", sender, content, nonce)
                               for content in (self.create_content(sender), self.create_cancellation(sender))))

    async def import_key(self) -> None:
        payment = self.create_payment()
        nonce = next(payment.sender.nonces)
        await self.send_under_nonce("plain", payment.sender, payment.content, nonce)
        await self.settle_payment("key_import", payment, payment.content._replace(kind=IMPORT_KIND), nonce=nonce)
        self.payments.append(payment)
        await self.settle_payment("key_import", payment)

    async def read_tariff(self) -> None:
        gateway = self.random.choice(self.network.gateways[self.random.choice(SHARDS)])
        response = await get_api(gateway).call_unary("GetTariff", {})
        if "error" not in response:
            self.workload.add_event("tariff", proof=response["tariffProof"], gateway=gateway.name)
            self.workload.observe_header(Reader(b64decode(response["tariffProof"])).read_header())

    def get_rates(self) -> Rates:
        return [(70, self.send_plain), (30, self.send_repeatable), (10, self.send_concurrent_signings),
                (8, self.send_conflicts), (8, self.race_cancellation), (4, self.send_equal_content),
                (6, self.send_expiring), (50, self.repeat_payment), (8, self.repeat_with_unary_calls),
                (1, self.repeat_rejected), (1, self.send_below_fee), (2, self.send_future_point),
                (3, self.race_nonce_cancellation), (2, self.import_key), (5, self.read_tariff)]
