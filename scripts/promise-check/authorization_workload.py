"""Creates holds and mandates, and races their captures with releases and expiries. authorization_checker.py checks the record."""

from __future__ import annotations

import asyncio

from formats import (AUTHORIZE_KIND, CAPTURE_KIND, DEBIT, RELEASE_KIND, Content, Receipt, Wallet, compute_hash, compute_slot_address,
                     encode_authorization_id, encode_bytes, encode_list, encode_varint)
from gateway import encode_base64
from network import FEE, SHARDS, Network, get_time_us
from workload import Workload

AMOUNT, PERIOD_SECONDS, NONCES_PER_GENERATION = 100 + 16 * FEE, 1, 2**16


class AuthorizationWorkload:
    workload: Workload

    def __init__(self, network: Network) -> None:
        self.network = network
        self.payers = [network.create_wallet(shard) for shard in SHARDS]
        network.extra_wallets += self.payers

    async def submit_content(self, signer: Wallet, content: Content, nonce: int, **fields: object) -> Receipt | None:
        transaction = signer.sign_transaction(self.network.id, content, get_time_us() + 3600 * 10**6, FEE, nonce)
        self.workload.add_event("transfer", purpose="authorization", transaction=encode_base64(transaction), **fields)
        return await self.workload.enqueue_query("Submit", signer.shard, transaction, encode_base64(transaction))

    async def send_capture(self, merchant: Wallet, authorization_id: bytes, number: int, leg_count: int, delay: float,
                           preimage: bytes, payees: list[bytes]) -> None:
        """Send two signings of one capture. Each gets a result, at the latest when the expiry voids its nonce.

        Some captures lack the preimage of the hash lock, or pay an address that is not among the payees.
        """
        random = self.workload.random
        legs = [(random.choice(payees) if payees and random.random() < 0.8 else self.workload.choose_wallet().address,
                 FEE + random.randint(1, 80 // leg_count)) for _ in range(leg_count)]
        is_final = not legs or random.random() < 0.3
        preimage = random.choice([preimage, preimage, b"", random.randbytes(32)]) if preimage and legs else b""
        payload = (authorization_id + encode_list([address + encode_varint(amount) + encode_bytes(b"") for address, amount in legs])
                   + bytes([is_final, bool(preimage)]) + preimage)
        nonce = int.from_bytes(authorization_id[6:10]) * NONCES_PER_GENERATION + number
        await asyncio.sleep(delay)
        await asyncio.gather(*(self.submit_content(
            merchant, Content(CAPTURE_KIND, merchant.address, 0, payload), nonce, authorization=authorization_id.hex(), number=number,
            legs=[(address.hex(), amount) for address, amount in legs], is_final=is_final, preimage=preimage.hex())
            for _ in range(2)))

    async def run_authorization(self, payer: Wallet) -> None:
        random, merchant = self.workload.random, self.network.create_wallet(payer.shard)
        is_hold, lifetime = random.random() < 0.6, random.uniform(0.5, 3)
        expires_at, period = get_time_us() + int(lifetime * 1e6), 0 if is_hold else PERIOD_SECONDS
        preimage = random.randbytes(32) if is_hold and random.random() < 0.4 else b""
        hash_lock = preimage and compute_hash(preimage)
        payees = sorted({self.workload.choose_wallet().address for _ in range(random.choice([0, 0, 3]))})
        terms = (encode_bytes(b"") + merchant.key + encode_varint(AMOUNT) + bytes([is_hold]) + bytes(8) + expires_at.to_bytes(8) + encode_varint(period)
                 + bytes([0, bool(hash_lock)]) + hash_lock + encode_list(payees))
        receipt = await self.submit_content(payer, Content(AUTHORIZE_KIND, payer.address, AMOUNT * is_hold, terms), next(payer.nonces),
                                            terms={"amount": AMOUNT, "is_hold": is_hold, "expires_at": expires_at, "period": period,
                                                   "hash_lock": hash_lock.hex(), "payees": [payee.hex() for payee in payees]})
        if receipt is None or receipt.kind != DEBIT:
            return
        authorization_id = encode_authorization_id(receipt)
        merchant.address = compute_slot_address(authorization_id)
        remaining = max(0, expires_at - get_time_us()) / 1e6
        races = [self.send_capture(merchant, authorization_id, number, random.choice([1, 1, 2, 8, 0]), delay, preimage, payees)
                 for number, delay in ((1, 0), (1, 0), (2, random.uniform(0, remaining)), (random.randint(2, 3), remaining - 0.06))]

        async def send_release() -> None:
            await asyncio.sleep(random.uniform(0, 2 * remaining))
            await self.submit_content(payer, Content(RELEASE_KIND, payer.address, 0, authorization_id), next(payer.nonces))

        await asyncio.gather(*races, send_release())

    async def run_payer(self, payer: Wallet) -> None:
        while True:
            self.workload.start_task(self.workload.operations, self.run_authorization(payer))
            await asyncio.sleep(0.7)

    def start_tasks(self, workload: Workload) -> list[asyncio.Task[None]]:
        self.workload = workload
        return [asyncio.create_task(self.run_payer(payer)) for payer in self.payers]
