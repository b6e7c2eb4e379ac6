"""Checks the payers' statements against the signed authorizations and captures, and against the receipts that answered them."""

from __future__ import annotations

from base64 import b64decode
from collections import Counter, defaultdict
from typing import TYPE_CHECKING, NamedTuple

from formats import (AUTHORIZE_KIND, CAPTURE_KIND, CAPTURE_NONCE_BASE, DEBIT, REJECTED, RELEASE, RELEASE_KIND, Receipt,
                     compute_hash, encode_authorization_id, encode_tag, get_shard, hash_payment_key, parse_address)
from gateway import Json
from sdk_checker import SdkChecker

if TYPE_CHECKING:
    from checker import Checker

REASON_EXPIRY, REASON_CLOSED, REASON_RESERVED = 26, 28, 29
BLOCK_TIME_SLACK_US = 1_000_000


class Signing(NamedTuple):
    """A signed capture, or an SDK call that signs one."""
    legs: list[list[str | int]]  # Each recipient in hexadecimal, and its amount with the fee.
    is_final: bool
    is_proved: bool  # A gateway has proved that this transaction executed.
    can_execute: bool
    preimage: str = ""  # In hexadecimal.


def list_legs(request: Json) -> list[list[str | int]]:
    return [[parse_address(leg["recipient"]).hex(), leg["amount"]] for leg in request["legs"]]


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
    def __init__(self, checker: Checker, sdk: SdkChecker) -> None:
        self.checker = checker
        executed = {r.transaction_id for r in checker.receipts.values() if (r.kind, r.operation) == (DEBIT, CAPTURE_KIND)}
        self.captures: dict[bytes, dict[int, list[Signing]]] = defaultdict(lambda: defaultdict(list))
        for transfer, event in checker.transfers.values():
            if transfer.content.kind == CAPTURE_KIND:
                self.captures[bytes.fromhex(event["authorization"])][event["number"]].append(
                    Signing(event["legs"], event["is_final"], transfer.id in executed, transfer.id not in checker.not_executed,
                            event["preimage"]))
        for request, response in sdk.list_calls("capture"):
            self.captures[b64decode(request["authorization"])][request["number"]].append(Signing(
                list_legs(request), request["is_final"], False, response.get("capture_status") not in ("not_executed", "conflict")))
        self.sdk_releases = sdk.list_calls("release")
        self.terms_by_key = {hash_payment_key(parse_address(request["address"]), request["key"].encode()): request["terms"]
                             for request, _ in sdk.list_calls("authorize")}
        self.paid_legs: dict[bytes, list[list[Receipt]]] = {}  # By authorization, and by the capture's number from 1.
        self.unmatched_legs = {entry.transaction_id: entry for entries in checker.statements.values() for entry in entries
                               if entry.kind == DEBIT and entry.nonce > CAPTURE_NONCE_BASE}

    def get_terms(self, entry: Receipt) -> Json:
        """Return the terms that the client has sent for an opening or its rejection."""
        return self.terms_by_key[entry.payment_key] if entry.payment_key else self.checker.transfers[entry.transaction_id][1]["terms"]

    def expect(self, condition: object, authorization_id: bytes, message: str) -> None:
        self.checker.expect(condition, "AUTHORIZATION", f"{authorization_id.hex()} {message}")

    def take_legs(self, authorization_id: bytes, number: int) -> list[Receipt]:
        """Return the debits of one capture. They must be all legs of one signing, and of the one that a gateway proved executed."""
        legs = [self.unmatched_legs.pop(leg_id) for index in range(8)
                if (leg_id := compute_leg_id(authorization_id, number, index)) in self.unmatched_legs]
        paid, signings = [[leg.counterparty.hex(), leg.amount + leg.fee] for leg in legs], self.captures[authorization_id][number]
        proved = [signing.legs for signing in signings if signing.is_proved]
        possible = [signing.legs for signing in signings if signing.can_execute]
        self.expect(proved == [paid] if proved else not legs or paid in possible, authorization_id,
                    f"capture {number} paid {paid}, and its proved signings have {proved}")
        self.expect(len({leg.time for leg in legs}) <= 1 and all(leg.fee == self.checker.fee for leg in legs), authorization_id,
                    f"capture {number} is not of one block, or has another fee")
        self.checker.counts["captures"] += bool(legs)
        return legs

    def check_restrictions(self, authorization_id: bytes, terms: Json, references: set[bytes]) -> None:
        """A capture pays only the payees, and only with the preimage of the hash lock, which one of the payer's references shows."""
        hash_lock, payees = terms.get("hash_lock"), terms.get("payees")
        for signing in (signing for signings in self.captures[authorization_id].values() for signing in signings if signing.legs):
            is_locked = bool(hash_lock) and compute_hash(bytes.fromhex(signing.preimage)).hex() != hash_lock
            has_other_payee = bool(payees) and any(recipient not in payees for recipient, _ in signing.legs)
            self.expect(not (signing.is_proved and is_locked), authorization_id, "was captured without the preimage")
            self.checker.counts["signed captures without the preimage"] += is_locked
            self.checker.counts["signed captures to another payee"] += has_other_payee
            self.checker.counts["captures under a hash lock"] += signing.is_proved and bool(hash_lock)
        for legs in self.paid_legs[authorization_id]:
            self.expect(not payees or all(leg.counterparty.hex() in payees for leg in legs), authorization_id, "paid another payee")
            self.expect(not (legs and hash_lock) or any(
                compute_hash(bytes.fromhex(signing.preimage)).hex() == hash_lock and signing.preimage.encode() in references
                for signings in self.captures[authorization_id].values() for signing in signings),
                authorization_id, "paid without disclosing the preimage to the payer")

    def check_authorization(self, opening: Receipt) -> None:
        authorization_id, terms = encode_authorization_id(opening), self.get_terms(opening)
        entries = self.checker.statements[opening.account]
        releases = [entry for entry in entries if entry.kind == RELEASE and entry.transaction_id == opening.transaction_id]
        closings = [entry for entry in releases if entry.operation == RELEASE_KIND]
        captures = [self.take_legs(authorization_id, number) for number in range(1, max(self.captures[authorization_id], default=0) + 1)]
        self.paid_legs[authorization_id] = captures
        self.check_restrictions(authorization_id, terms, {entry.reference for entry in releases})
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
            is_released = any(b64decode(request["authorization"]) == authorization_id
                              and parse_address(request["address"]) != opening.account for request, _ in self.sdk_releases)
            self.expect(is_released or any(signing.is_final and signing.can_execute
                                           for signings in self.captures[authorization_id].values() for signing in signings),
                        authorization_id, "is a hold that closed early without a final capture")
        self.checker.counts["authorizations"] += 1
        self.checker.counts["authorizations that expired"] += bool(closings) and closings[0].time > terms["expires_at"]

    def is_release_rejected_with_cause(self, entry: Receipt, authorization_id: bytes) -> bool:
        earlier = self.checker.statements[entry.account][:entry.sequence]
        related = [other for other in earlier if other.kind != REJECTED and encode_authorization_id(other) == authorization_id]
        terms = self.get_terms(related[0])
        is_closed = any((other.kind, other.operation) == (RELEASE, RELEASE_KIND) for other in related)
        is_reserved = not is_closed and terms["is_hold"] and entry.time <= terms["expires_at"]
        return bool(is_closed if entry.reason == REASON_CLOSED else is_reserved)

    def check_rejection(self, entry: Receipt) -> None:
        """A payer can open an authorization before its expiry, and release one that is open, unless it is a hold that has not expired."""
        if entry.operation == AUTHORIZE_KIND:
            self.expect(self.get_terms(entry)["expires_at"] <= entry.time, entry.transaction_id, "was rejected before its expiry")
            return
        if entry.transaction_id in self.checker.transfers:
            candidates = [self.checker.transfers[entry.transaction_id][0].content.reference]
        else:  # The SDK has signed it, in one of the calls that were running.
            candidates = [b64decode(request["authorization"]) for request, response in self.sdk_releases
                          if parse_address(request["address"]) == entry.account
                          and request["time"] - BLOCK_TIME_SLACK_US <= entry.time <= response.get("end", entry.time)]
        own_ids = {encode_authorization_id(opening) for opening in list_openings({entry.account: self.checker.statements[entry.account]})}
        self.expect(any(self.is_release_rejected_with_cause(entry, candidate) for candidate in candidates if candidate in own_ids),
                    entry.transaction_id, f"is a release that was rejected without cause, for reason {entry.reason}")

    def check_record(self) -> None:
        for entries in self.checker.statements.values():
            for entry in filter(is_rejected_by_terms, entries):
                self.check_rejection(entry)
        for opening in list_openings(self.checker.statements):
            self.check_authorization(opening)
        self.checker.expect(not self.unmatched_legs, "AUTHORIZATION", f"{len(self.unmatched_legs)} legs belong to no signed capture")
