"""Races the SDK's authorizations, payment requests and refunds from several hosts, and replays them."""

from __future__ import annotations

import asyncio
from base64 import b64decode
from typing import Any

from formats import Reader, Wallet, decode, encode_authorization_id, format_address
from gateway import Json, encode_base64
from network import FEE, get_time_us
from sdk_workload import PAYMENT_TIMEOUT_S, READ_TIMEOUT_S, SdkWorkload
from workload import Rates

AUTHORIZED_AMOUNT, REQUESTED_AMOUNT = 1000, 100


class MerchantWorkload:
    def __init__(self, sdk: SdkWorkload) -> None:
        self.sdk, self.random = sdk, sdk.random

    def choose_wallets(self, count: int) -> list[Wallet]:
        return self.random.sample(self.sdk.firms + self.sdk.phones[::5], count)

    async def call_sdk(self, operation: str, wallet: Wallet, max_delay: float = 0, **fields: Any) -> Json:
        """Call from a random host of wallet, after up to max_delay seconds."""
        await asyncio.sleep(self.random.uniform(0, max_delay))
        return await self.sdk.call_sdk(operation, wallet, READ_TIMEOUT_S if operation.startswith("get_") else PAYMENT_TIMEOUT_S,
                                       **fields, **self.sdk.choose_client(wallet))

    def create_capture(self, number: int, is_final: bool) -> Json:
        """Two captures never exceed AUTHORIZED_AMOUNT."""
        return {"number": number, "is_final": is_final, "legs": [
            {"recipient": format_address(self.sdk.choose_wallet().address), "amount": FEE + self.random.randint(1, 50)}
            for _ in range(self.random.choice([1, 1, 3, 8]))]}

    async def run_authorization(self) -> None:
        """Capture a part, and race a final capture, a release or neither with the expiry. Then replay every capture."""
        (payer, merchant), lifetime = self.choose_wallets(2), self.random.uniform(1, 4)
        terms = {"amount": AUTHORIZED_AMOUNT, "is_hold": self.random.random() < 0.7, "expires_at": get_time_us() + int(lifetime * 1e6),
                 "period": 0, "capture_key": merchant.key.hex()}
        key = self.random.randbytes(8).hex()
        openings = await asyncio.gather(*(self.call_sdk("authorize", payer, key=key, terms=terms) for _ in range(2)))
        if openings[0].get("status") != "settled":
            return
        authorization_id = encode_authorization_id(decode(b64decode(openings[0]["receipt"]), Reader.read_receipt))
        fields = {"authorization": encode_base64(authorization_id), "other_shards": [payer.shard]}
        captures = [self.create_capture(1, False) for _ in range(self.random.choice([1, 1, 2]))]
        await asyncio.gather(self.call_sdk("get_authorization", merchant, 0.2, **fields), self.call_sdk("get_reserved", payer, 0.2),
                             *(self.call_sdk("capture", merchant, 0.05, **fields, **capture) for capture in captures + captures[:1]))
        captures += [self.create_capture(2, True)] * (self.random.random() < 0.5)
        releasers = self.random.choice([[], [], [merchant], [payer], [merchant, payer]])
        await asyncio.gather(self.call_sdk("get_authorization", payer, 1, **fields),
                             *(self.call_sdk("release", wallet, 1, **fields) for wallet in releasers),
                             *(self.call_sdk("capture", merchant, 1, **fields, **c) for c in captures * 2 if c["number"] == 2))
        await asyncio.sleep(max(0, terms["expires_at"] - get_time_us()) / 1e6)
        await asyncio.gather(self.call_sdk("get_authorization", merchant, 0.1, **fields), self.call_sdk("get_reserved", payer, 0.1),
                             *(self.call_sdk("capture", merchant, 0.3, **fields, **capture) for capture in captures))

    async def run_refunds(self, payee: Wallet, original_id: str) -> None:
        """Race three refunds of 40% each and one of the remainder, and then replay one with its amount and with another."""
        share = REQUESTED_AMOUNT * 2 // 5
        for refunds in ([("a", share), ("a", share), ("b", share), ("c", share), ("rest", 0)], [("a", share), ("a", 1), ("rest", 0)]):
            await asyncio.gather(*(self.call_sdk("refund", payee, 0.5 if amount == 0 else 0.05, original_id=original_id,
                                                 refund_id=refund_id, amount=amount) for refund_id, amount in refunds))

    async def run_checkout(self) -> None:
        """Pay one request from three devices, in part before the payer has the funds or around its expiry, and again later."""
        payee, payer, second_payer = self.choose_wallets(3)
        races = []
        if self.random.random() < 0.3:
            payer = self.sdk.create_wallet()
            await self.sdk.send_amount(second_payer, payer, 20 * FEE)
            races.append(lambda: self.sdk.send_amount(second_payer, payer, 3 * REQUESTED_AMOUNT))
        created = await self.call_sdk("create_request", payee, amount=REQUESTED_AMOUNT, reference=self.random.choice(["", "order 1"]),
                                      valid_for_s=self.random.choice([1, 600, 600]))
        if not (link := created.get("link")):
            return
        await asyncio.sleep(self.random.choice([0, 0, 0.8]))
        payers = [payer] * 3 + [second_payer] * (self.random.random() < 0.3)
        await asyncio.gather(self.call_sdk("get_request_status", payee, 0.4, link=link), *(start_race() for start_race in races),
                             *(self.call_sdk("pay_request", wallet, self.random.choice([0, 0.4]), link=link) for wallet in payers))
        payment = await self.call_sdk("pay_request", payer, link=link)
        await self.call_sdk("get_request_status", payee, link=link)
        if payment.get("status") == "settled":
            await self.run_refunds(payee, payment["result_id"])

    def get_rates(self) -> Rates:
        return [(2, self.run_authorization), (2, self.run_checkout)]
