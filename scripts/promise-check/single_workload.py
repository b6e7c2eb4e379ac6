"""Sends payments as a phone does: one POST /v1/transfer with `?stall=hold`, and POST /v1/credits if that has no credit."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Callable

from formats import (DEBIT, Reader, Receipt, SingleMessage, compute_hash, decode, encode_bytes, encode_list,
                     encode_tag, encode_varint, get_shard)
from gateway import TRANSPORT_ERRORS, Endpoint, encode_base64
from network import Node, get_time_us
from workload import Rates, Workload, get_api

HEDGE_DELAY_S, REQUEST_TIMEOUT_S = 0.7, 120


class SingleWorkload:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.network, self.random = workload, workload.network, workload.random

    async def post_request(self, gateway: Node, path: str, body: bytes,
                           on_message: Callable[[Node, SingleMessage, bytes], None]) -> None:
        buffer, api = bytearray(), get_api(gateway)
        endpoint = Endpoint(api.host, api.port)
        endpoint.tls_context = api.tls_context

        def parse_messages(data: bytes) -> None:
            buffer.extend(data)
            while len(buffer) >= 4 and len(buffer) >= (end := 4 + int.from_bytes(buffer[:4])):
                on_message(gateway, decode(bytes(buffer[4:end]), Reader.read_single_message), bytes(buffer[4:end]))
                del buffer[:end]

        try:
            status, text = await endpoint.send_request("POST", path + "?stall=hold", body, "", REQUEST_TIMEOUT_S,
                                                       parse_messages)
        except TRANSPORT_ERRORS:
            return
        for _, writer in endpoint.idle_connections:
            writer.close()
        self.workload.add_event("expectation", promise="API", name="single_status_200",
                                is_expected=status == 200 and not buffer, detail=f"{path}: {status} {text!r}")

    async def send_transfer(self) -> None:
        """Ask one more gateway every HEDGE_DELAY_S, unless one holds the request with a stall report."""
        sender, recipient = self.workload.choose_wallet(), self.workload.choose_wallet()
        transaction = sender.sign_transfer(self.network.id, recipient.address, 3, next(sender.nonces),
                                           get_time_us() + 3600 * 10**6, b"single")
        transaction_id = compute_hash(transaction)
        self.workload.add_event("transfer", purpose="plain", transaction=encode_base64(transaction))
        receipts: dict[bool, Receipt] = {}  # By whether it is the credit.
        requests: dict[Node, asyncio.Task[None]] = {}
        has_progressed = asyncio.Event()

        def handle_message(gateway: Node, message: SingleMessage, raw: bytes) -> None:
            if message.stall:
                if self.random.random() < 0.2:
                    self.workload.add_event("stall", shard=gateway.shard, gateway=gateway.name,
                                            message=encode_base64(raw))
            elif message.receipt_proof:
                is_credit = decode(message.receipt_proof, Reader.read_receipt_proof).receipts[0].kind != DEBIT
                [receipts[is_credit]] = self.workload.record_receipts(
                    encode_base64(message.receipt_proof), method="WatchCredits" if is_credit else "Submit",
                    gateway=gateway.name, answers=[(transaction_id.hex(), 0)])
                has_progressed.set()

        for index in itertools.count(self.random.randrange(self.network.gateway_count)):
            debit = receipts.get(False)
            if True in receipts or debit and get_shard(debit.counterparty) == sender.shard:
                break
            gateway = self.network.gateways[recipient.shard if debit else sender.shard][index % self.network.gateway_count]
            path, body = "/v1/transfer", encode_tag("QT") + encode_bytes(transaction) + encode_varint(0)
            if debit:
                path, body = "/v1/credits", encode_tag("QC") + encode_list([
                    sender.shard.to_bytes(2) + encode_varint(debit.outbox_index) + transaction_id])
            if gateway not in requests or requests[gateway].done():
                requests[gateway] = asyncio.create_task(self.post_request(gateway, path, body, handle_message))
            try:
                await asyncio.wait_for(has_progressed.wait(), HEDGE_DELAY_S)
                has_progressed.clear()
                if True not in receipts and recipient.shard != sender.shard:  # The sender's gateway relays the credit.
                    await asyncio.wait_for(has_progressed.wait(), HEDGE_DELAY_S)
            except TimeoutError:
                pass
        for request in requests.values():
            if request.done():
                request.result()
            request.cancel()

    def get_rates(self) -> Rates:
        return [(40, self.send_transfer)]
