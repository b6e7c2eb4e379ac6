"""Checks the responses and webhooks of `nalora proxy` against the statement that checker.py has verified."""

from __future__ import annotations

import hmac
import json
from base64 import b64decode
from collections import Counter
from typing import TYPE_CHECKING

from formats import DEBIT, Receipt, get_balance_change, hash_payment_key, parse_address
from gateway import Json, encode_base64

if TYPE_CHECKING:
    from checker import Checker


def check_payments(checker: Checker, address: bytes, entries: list[Receipt]) -> None:
    receipts = {entry.payment_key: entry for entry in entries}
    requests = {event["key"]: event for event in checker.events["proxy_request"]}
    checker.expect(receipts.keys() <= {hash_payment_key(address, key.encode()) for key in requests}, "PROXY",
                   "the proxies' account has an entry that nobody requested")
    finished_keys = set[str]()
    for response in checker.events["proxy_response"]:
        key, body, http_status = response["key"], response["body"], response["http_status"]
        request, receipt, status = requests[key], receipts.get(hash_payment_key(address, key.encode())), body.get("status")
        name = f"proxy {response['proxy']} returned {http_status} {body}"
        checker.counts[f"proxy responses {http_status} {status or body.get('code')}"] += 1
        checker.expect(http_status in (200, 202, 429, 503) and (http_status == 200) == (status in ("settled", "rejected")),
                       "PROXY", f"{name}, which is no documented response to a valid payment")
        if status in ("settled", "rejected", "debited"):
            checker.expect(receipt and (receipt.kind == DEBIT, receipt.transaction_id.hex(), receipt.counterparty, receipt.amount) == (
                status != "rejected", body["id"], parse_address(request["recipient"]), int(request["amount"])),
                "PROXY", f"{name}, but the ledger has another result")
        if http_status == 200:
            finished_keys.add(key)
    checker.expect(finished_keys == requests.keys(), "NO-RESULT", f"{len(requests.keys() - finished_keys)} payments of the proxies never ended")


def check_webhooks(checker: Checker, account: Json, entries: list[Receipt]) -> None:
    """Each proxy posts the entries without a gap, each signed, and always under the same ID."""
    acknowledged, webhook_ids = Counter[int](), dict[int, str]()
    for event in checker.events["webhook"]:
        data = json.loads(event["body"])["data"]
        sequence, proxy = int(data["sequence"]), event["proxy"]
        name, entry = f"webhook {sequence} of proxy {proxy}", entries[sequence - 1] if 0 < sequence <= len(entries) else None
        digest = hmac.digest(b64decode(account["secret"]), f"{event['id']}.{event['timestamp']}.{event['body']}".encode(), "sha256")
        checker.expect(f"v1,{encode_base64(digest)}" in event["signature"].split(), "WEBHOOK", f"{name} has no valid signature")
        checker.expect(entry and (data["id"], int(data["amount"]), int(data["balance_change"])) == (
            entry.transaction_id.hex(), entry.amount, get_balance_change(entry)), "WEBHOOK", f"{name} differs from the statement")
        checker.expect(webhook_ids.setdefault(sequence, event["id"]) == event["id"], "WEBHOOK", f"{name} has a second ID")
        checker.expect(sequence <= acknowledged[proxy] + 1, "WEBHOOK", f"{name} skips an unacknowledged entry")
        acknowledged[proxy] = max(acknowledged[proxy], sequence * event["is_acknowledged"])
        checker.counts["webhooks"] += 1
    checker.expect(len(set(webhook_ids.values())) == len(webhook_ids), "WEBHOOK", "two entries have one webhook ID")
    checker.expect(acknowledged[0] == len(entries), "NO-RESULT", f"proxy 0 posted {acknowledged[0]} of {len(entries)} entries")


def check_proxies(checker: Checker) -> None:
    for account in checker.events["proxy_account"]:
        address = bytes.fromhex(account["address"])
        check_payments(checker, address, checker.statements[address])
        check_webhooks(checker, account, checker.statements[address])
