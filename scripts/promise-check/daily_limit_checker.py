"""Checks the statements of accounts with an operating key against the daily limits that their orders have set."""

from __future__ import annotations

from collections import Counter
from typing import TYPE_CHECKING

from formats import DEBIT, ORDER_NONCE_BASE, REJECTED, SENDER_RECEIPT_KINDS, Receipt

if TYPE_CHECKING:
    from checker import Checker

REASON_DAILY_LIMIT, DAY_US = 17, 86_400 * 10**6


def is_rejected_by_daily_limit(entry: Receipt) -> bool:
    """Return whether entry is a rejection that check_daily_limits justifies."""
    return (entry.kind, entry.reason) == (REJECTED, REASON_DAILY_LIMIT)


def check_daily_limits(checker: Checker) -> None:
    """A day's amounts and fees stay within the limit in force, and only a payment that would exceed it is rejected for it."""
    limits = {(event["account"], event["nonce"]): event["limit"] for event in checker.events["daily_limit"]}
    for address, entries in checker.statements.items():
        limit, spent_by_day = None, Counter[int]()
        for entry in (entry for entry in entries if entry.kind in SENDER_RECEIPT_KINDS):
            name, day = f"entry {entry.sequence} of {address.hex()}", entry.time // DAY_US
            if is_rejected_by_daily_limit(entry):
                checker.expect(limit is not None and spent_by_day[day] + entry.fee + entry.amount > limit, "DAILY-LIMIT",
                               f"{name} was rejected within its daily limit of {limit}")
                checker.counts["rejections for a daily limit"] += 1
            if (address.hex(), entry.nonce - ORDER_NONCE_BASE) in limits:
                limit = limits[address.hex(), entry.nonce - ORDER_NONCE_BASE]
            elif limit is not None:
                spent_by_day[day] += entry.fee + entry.amount * (entry.kind == DEBIT)
                checker.expect(spent_by_day[day] <= limit, "DAILY-LIMIT", f"{name} spends {spent_by_day[day]}, above its daily limit of {limit}")
                checker.counts["payments under a daily limit"] += 1
