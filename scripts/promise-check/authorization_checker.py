"""Checks the payers' statements against the signed authorizations and captures, and against the receipts that answered them."""

from __future__ import annotations

from collections import Counter, defaultdict
from typing import TYPE_CHECKING

from formats import (AUTHORIZE_KIND, CAPTURE_KIND, CAPTURE_NONCE_BASE, DEBIT, REJECTED, RELEASE, RELEASE_KIND, Receipt, Transfer,
                     compute_hash, encode_authorization_id, encode_tag, get_shard)
from gateway import Json

if TYPE_CHECKING:
    from checker import Checker

REASON_EXPIRY, REASON_CLOSED, REASON_RESERVED = 26, 28, 29


def is_rejected_by_terms(entry: Receipt) -> bool:
    """Return whether entry is a rejection that AuthorizationChecker justifies."""
    return entry.kind == REJECTED and (entry.operation, entry.reason) in (
        (AUTHORIZE_KIND, REASON_EXPIRY), (RELEASE_KIND, REASON_CLOSED), (RELEASE_KIND, REASON_RESERVED))


def compute_leg_id(authorization_id: bytes, number: int, index: int) -> bytes:
    return compute_hash(encode_tag("CL") + authorization_id + number.to_bytes(8) + bytes([index]))


def list_openings(statements: dict[bytes, list[Receipt]]) -> list[Receipt]:
    return [entry for entries in statements.values() for entry in entries if (entry.kind, entry.operation) == (DEBIT, AUTHORIZE_KIND)]


def count_records(statements: dict[bytes, list[Receipt]], shard: int) -> int:
    """Return the accounts of shard that authorizations have created: the slots, the reserves, and the index's six levels."""
    openings = [entry for entry in list_openings(statements) if get_shard(entry.account) == shard]
    slots = {entry.outbox_index >> 32 for entry in openings}
    return len(slots) + len({entry.account for entry in openings}) + len({(k, slot >> 5 * k) for slot in slots for k in range(1, 7)})


class AuthorizationChecker:
    def __init__(self, checker: Checker) -> None:
        self.checker = checker
        self.captures: dict[bytes, dict[int, list[tuple[Transfer, Json]]]] = defaultdict(lambda: defaultdict(list))
        for transfer, event in checker.transfers.values():
            if transfer.content.kind == CAPTURE_KIND:
                self.captures[bytes.fromhex(event["authorization"])][event["number"]].append((transfer, event))
        self.unmatched_legs = {entry.transaction_id: entry for entries in checker.statements.values() for entry in entries
                               if entry.kind == DEBIT and entry.nonce > CAPTURE_NONCE_BASE}
        self.executed = {receipt.transaction_id: receipt for receipt in checker.receipts.values()
                         if (receipt.kind, receipt.operation) == (DEBIT, CAPTURE_KIND)}

    def expect(self, condition: object, authorization_id: bytes, message: str) -> None:
        self.checker.expect(condition, "AUTHORIZATION", f"{authorization_id.hex()} {message}")

    def take_legs(self, authorization_id: bytes, number: int) -> list[Receipt]:
        """Return the debits of one capture. They must be all legs of one signing, and of the one that a gateway proved executed."""
        legs = [self.unmatched_legs.pop(leg_id) for index in range(8)
                if (leg_id := compute_leg_id(authorization_id, number, index)) in self.unmatched_legs]
        paid, signings = [[leg.counterparty.hex(), leg.amount + leg.fee] for leg in legs], self.captures[authorization_id][number]
        proved = [event["legs"] for transfer, event in signings if transfer.id in self.executed]
        possible = [event["legs"] for transfer, event in signings if transfer.id not in self.checker.not_executed]
        self.expect(proved == [paid] if proved else not legs or paid in possible, authorization_id,
                    f"capture {number} paid {paid}, and its proved signings have {proved}")
        self.expect(len({leg.time for leg in legs}) <= 1 and all(leg.fee == self.checker.fee for leg in legs), authorization_id,
                    f"capture {number} is not of one block, or has another fee")
        self.checker.counts["captures"] += bool(legs)
        return legs

    def check_authorization(self, opening: Receipt) -> None:
        authorization_id, terms = encode_authorization_id(opening), self.checker.transfers[opening.transaction_id][1]["terms"]
        entries = self.checker.statements[opening.account]
        releases = [entry for entry in entries if entry.kind == RELEASE and entry.transaction_id == opening.transaction_id]
        closings = [entry for entry in releases if entry.operation == RELEASE_KIND]
        captures = [self.take_legs(authorization_id, number) for number in range(1, max(self.captures[authorization_id], default=0) + 1)]
        self.expect(all(earlier or not later for earlier, later in zip(captures, captures[1:])), authorization_id, "skipped a number")
        sums = Counter[int]()
        for leg in (leg for legs in captures for leg in legs):
            sums[(leg.time - opening.time) // (terms["period"] * 10**6) if terms["period"] else 0] += leg.amount + leg.fee
            self.expect(leg.account == opening.account and leg.time <= min([terms["expires_at"], *(c.time for c in closings)]),
                        authorization_id, "was captured from another account, or after its expiry or closing")
        self.expect(max(sums.values(), default=0) <= terms["amount"], authorization_id, f"was captured for {dict(sums)} per period")
        held = terms["amount"] * terms["is_hold"]
        expected = held if closings or not held else sums.total()
        self.expect(len(closings) <= 1 and opening.amount == held and sum(entry.amount for entry in releases) == expected,
                    authorization_id, f"closed {len(closings)} times, or did not return {expected}")
        self.expect(closings or entries[-1].time <= terms["expires_at"], authorization_id, "stayed open after its expiry")
        if held and closings and closings[0].time <= terms["expires_at"] and sums.total() < held:
            self.expect(any(event["is_final"] and transfer.id not in self.checker.not_executed
                            for signings in self.captures[authorization_id].values() for transfer, event in signings),
                        authorization_id, "is a hold that closed early without a final capture")
        self.checker.counts["authorizations"] += 1
        self.checker.counts["authorizations that expired"] += bool(closings) and closings[0].time > terms["expires_at"]

    def check_rejection(self, entry: Receipt) -> None:
        """A payer can open an authorization before its expiry, and release one that is open, unless it is a hold that has not expired."""
        transfer, event = self.checker.transfers[entry.transaction_id]
        if entry.operation == AUTHORIZE_KIND:
            self.expect(event["terms"]["expires_at"] <= entry.time, entry.transaction_id, "was rejected before its expiry")
            return
        authorization_id, earlier = transfer.content[-1], self.checker.statements[entry.account][:entry.sequence]
        related = [other for other in earlier if other.kind != REJECTED and encode_authorization_id(other) == authorization_id]
        terms = self.checker.transfers[related[0].transaction_id][1]["terms"]
        is_closed = any((other.kind, other.operation) == (RELEASE, RELEASE_KIND) for other in related)
        is_reserved = not is_closed and terms["is_hold"] and entry.time <= terms["expires_at"]
        self.expect(is_closed if entry.reason == REASON_CLOSED else is_reserved, authorization_id,
                    f"has a release that was rejected without cause, for reason {entry.reason}")

    def check_record(self) -> None:
        for entries in self.checker.statements.values():
            for entry in filter(is_rejected_by_terms, entries):
                self.check_rejection(entry)
        for opening in list_openings(self.checker.statements):
            self.check_authorization(opening)
        self.checker.expect(not self.unmatched_legs, "AUTHORIZATION", f"{len(self.unmatched_legs)} legs belong to no signed capture")
