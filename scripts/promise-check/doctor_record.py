#!/usr/bin/env python3
"""Tests the checker: alters a record in one way at a time, and exits 1 if the checker misses an alteration."""

# After a change of format, update formats.py from the reference, and replace the sample records with these commands.
# If this script then lacks an event that it alters, record again with another --seed.
#
#   python3 scripts/promise-check/check_promises.py bin --sdk-driver bin/sdkdriver --duration 3 \
#       --epoch-duration 4 \
#       --load 0.1 --sdk-load 0.15 --recent-keys 32 --only 'idle@*' \
#       --output-directory output/sample
#   xz -9e <output/sample/record.jsonl >scripts/promise-check/testdata/record.jsonl.xz
#   python3 scripts/promise-check/check_promises.py bin --sdk-driver bin/sdkdriver --duration 0 \
#       --epoch-duration 3 --load 0.01 \
#       --sdk-load 0.25 --tls --proxy --upgrade-program bin/nalora-version6 --only 'idle@*' \
#       --output-directory output/upgrade
#   xz -9e <output/upgrade/record.jsonl >scripts/promise-check/testdata/upgrade-record.jsonl.xz

from __future__ import annotations

import argparse
import multiprocessing
import os
import sys
from base64 import b64decode
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from checker import AVAILABILITY_PROMISES, LIVENESS_BOUND_US, Checker, load_record
from feature_alterations import generate_feature_alterations
from forgery import TWO_THIRDS_SIGNERS, Forger, encode_view
from formats import CREDIT, DEBIT, KEYED_NONCE_BASE, ZERO_HASH, Reader, compute_hash, decode, get_shard
from gateway import Json, encode_base64
from tampering import Alteration, forge_statement, replace_event

SHARD, MAX_PROCESS_COUNT = 1, 6
ALTERATIONS: list[Alteration] = []  # The pool's processes inherit it.
# Every other alteration must cause a violation that also fails a run with --safety-only.
AVAILABILITY_ALTERATIONS = ("unavailable while served", "3.1 s without a certificate", "phones never use datagrams")


def flip_bit(event: Json, offset: int, key: str = "proof") -> Json:
    data = bytearray(b64decode(event[key]))
    data[offset] ^= 1
    return {**event, key: encode_base64(bytes(data))}


def has_all_entry_kinds(address: bytes, baseline: Checker) -> bool:
    """Return whether the account has each kind of entry that generate_alterations changes."""
    entries = baseline.statements[address]
    key_ids = {entry.payment_key: entry.transaction_id for entry in baseline.key_receipts[address]}
    signings = [(t, event) for t, event in baseline.transfers.values() if t.sender == address and t.payment_key in key_ids]
    cross_shard_kinds = {e.kind for e in entries if get_shard(e.counterparty) != SHARD and not e.payment_key}
    return (len(key_ids) > 1 and cross_shard_kinds >= {DEBIT, CREDIT} and any(key_ids[t.payment_key] != t.id for t, _ in signings)
            and any(event["purpose"] == "key_plain" and key_ids[t.payment_key] == t.id for t, event in signings))


def generate_sdk_alterations(record: list[Json], baseline: Checker) -> Iterator[Alteration]:
    responses = baseline.events["sdk_response"]
    settled = next(event for event in responses if event.get("status") == "settled" and "credit" in event)
    yield "SDK denies a payment", "expected settled", replace_event(record, settled, status="not_executed")
    other = next(event for event in responses if event.get("receipt", settled["receipt"]) != settled["receipt"])
    yield "SDK returns another receipt", "of another payment", replace_event(record, settled, receipt=other["receipt"])
    balance = next(event for event in responses if "balance" in event)
    yield "SDK returns a false balance", "is wrong", replace_event(record, balance, balance=balance["balance"] + 1)
    statement = next(event for event in responses if "sequences" in event)
    yield "SDK adds a statement entry", "has other entries", replace_event(record, statement, sequences=[*statement["sequences"], 10**6])
    delivery = next(event for event in baseline.events["sdk_progress"] if event["progress"] == "entry")
    yield "SDK feed repeats an entry", "has a gap", [*record, delivery]


def generate_alterations(record: list[Json], baseline: Checker) -> Iterator[Alteration]:
    events = baseline.events
    forger = Forger([bytes.fromhex(event["seed"]) for event in events["key"]],
                    {epoch: document for (shard, epoch), document in baseline.documents.items() if shard == SHARD})
    account_event, header, _ = next(view for view in baseline.views if view[1].shard == SHARD and view[2]
                                    and view[1].next_document_hash == ZERO_HASH
                                    and view[2].key_count and has_all_entry_kinds(view[2].address, baseline))
    account_event = {**account_event, "type": "account"}  # The view can be the last page of a statement.
    view = decode(b64decode(account_event["proof"]), Reader.read_account_view)

    def add_header(certified: bytes) -> list[Json]:
        return [*record, {"type": "header", "time": account_event["time"], "proof": encode_base64(certified)}]

    yield "altered signature", "invalid signature", [*record, flip_bit(events["header"][0], -5)]
    yield "exactly 2/3 signed", "at most 2/3", add_header(forger.certify_header(header, TWO_THIRDS_SIGNERS))
    yield "notarization as final", "expected finalize", add_header(forger.certify_header(header, kind=1))
    chain_event = next(event for event in events["chain"] if event["shard"] == SHARD)
    ends_at_offset = b64decode(chain_event["proof"]).index(forger.documents[1].ends_at.to_bytes(8))
    yield "altered stake document", "next document", [*record, flip_bit(chain_event, ends_at_offset + 7)]
    yield "altered witness", "witness contradicts", [*record, {**events["witness"][0], "hash": ZERO_HASH.hex()}]
    receipts_event = events["receipts"][0]
    receipt_offset = b64decode(receipts_event["proof"]).rindex(b"NRE")
    yield "altered receipt", "receipts root", [*record, flip_bit(receipts_event, receipt_offset + 40)]
    false_view, false_header = forger.replace_account(view, balance=777)
    for name, expected, signed_header in (("altered balance", "accounts root", header),
                                          ("quorum signs a false balance", "contradicts its statement", false_header)):
        proof = encode_base64(encode_view(false_view, forger.certify_header(signed_header)))
        yield name, expected, [*record, {**account_event, "proof": proof}]
    yield "quorum signs a fork", "two headers at height", add_header(forger.certify_header(false_header))

    address = bytes.fromhex(account_event["address"])
    entries = baseline.statements[address]
    replace_statement = partial(forge_statement, record, baseline, address)

    credit = next(e for e in entries if e.kind == CREDIT and get_shard(e.counterparty) != SHARD)
    debit = next(e for e in entries if e.kind == DEBIT and get_shard(e.counterparty) != SHARD and not e.payment_key)
    yield "duplicate credit", "1 debits and 2 credits", replace_statement([*entries, credit])
    yield "lost credit", "1 debits and 0 credits", replace_statement([e for e in entries if e != credit])
    yield "duplicate debit", "used a nonce twice", replace_statement([*entries, debit])
    yield "overdraft", "negative balance", replace_statement(
        [*entries, debit._replace(amount=2**40, nonce=0), credit._replace(amount=2**40)])
    yield "reverted last entry", "not in its final statement", replace_statement(entries[:-1])
    yield "created money", "differ from the supply", replace_statement(
        [*entries, credit._replace(transaction_id=ZERO_HASH)])

    keyed = baseline.key_receipts[address]
    next_nonce = KEYED_NONCE_BASE + len(keyed) + 1
    signings = [(transfer, event) for transfer, event in baseline.transfers.values() if transfer.sender == address]
    receipts_by_key = {entry.payment_key: entry for entry in keyed}
    repetition, paid = next((t, receipts_by_key[t.payment_key]) for t, _ in signings if t.payment_key in receipts_by_key
                            and receipts_by_key[t.payment_key].transaction_id != t.id)
    yield "key pays twice", "2 times", replace_statement(
        [*entries, paid._replace(transaction_id=repetition.id, nonce=next_nonce)])
    plain = next(receipts_by_key[t.payment_key] for t, event in signings if event["purpose"] == "key_plain")
    yield "key has another payment", "no debit of its content", replace_statement(
        [e._replace(reference=b"merged") if e == plain else e for e in entries])
    yield "key numbers have a gap", "has the nonce", replace_statement(
        [e._replace(nonce=next_nonce) if e == keyed[-1] else e for e in entries])
    yield "key executes at a future point", "future point", replace_statement(
        [e._replace(nonce=KEYED_NONCE_BASE) if e == plain else e for e in entries])
    false_view, false_header = forger.replace_account(view, key_hash=compute_hash(b"other keys"))
    proof = encode_base64(encode_view(false_view, forger.certify_header(false_header)))
    yield "quorum signs a false key chain", "has other keys", [*record, {**account_event, "proof": proof}]
    answer = next(event for event in events["receipts"] if "result" in event and event["result"] != "rejected")
    yield "false result", "SubmitOne reported", [*record, {**answer, "result": "rejected"}]
    other = next(t for t, _ in signings if t.payment_key and t.id.hex() != answer["answers"][0][0]
                 and t.payment_key != baseline.transfers[bytes.fromhex(answer["answers"][0][0])][0].payment_key)
    yield "two keys merge", "another nonce or payment key", [*record, {**answer, "answers": [[other.id.hex(), 0]]}]
    yield "altered key list", "ListPaymentKeys", [*record, flip_bit(events["key_list"][0], 0, "keys")]
    yield "altered tariff", "channels root", [*record, flip_bit(events["tariff"][0], -1)]
    yield "executed, but refused as stale", "instead of returning", [*record, {
        **events["refusal"][-1], "code": "REFUSAL_CODE_STALE_POINT", "ids": [plain.transaction_id.hex()]}]
    yield "refused as expired too early", "before its expiry", [*record, {
        **events["refusal"][-1], "code": "REFUSAL_CODE_EXPIRED", "ids": [plain.transaction_id.hex()]}]
    yield "key executes at a stale point", "stale point", [
        {**event, "recent_keys": 1} if event["type"] == "genesis" else event
        for event in record]
    issue = next(event for event in events["action_result"] if event["success_count"])
    yield "bank reference issues twice", "successful submissions", [*record, {**issue, "expected_count": 0}]
    yield "capture pays other legs", "its proved signings have", [
        {**event, "legs": [[address, amount + 1] for address, amount in event["legs"]]}
        if event["type"] == "transfer" and "legs" in event else event for event in record]
    for name, expected, change in (("capture after the expiry", "after its expiry or closing", {"expires_at": 0}),
                                   ("captures exceed the amount", "per period", {"amount": 1}),
                                   ("capture ignores the hash lock", "without the preimage", {"hash_lock": "00" * 32}),
                                   ("capture pays a stranger", "another payee", {"payees": ["00" * 22]}),
                                   ("mandate cannot be revoked", "rejected without cause", {"is_hold": False})):
        yield name, expected, [{**event, "terms": {**event["terms"], **change}} if "terms" in event else event for event in record]
    for name, expected, limit in (("daily limit is exceeded", "above its daily limit", 1), ("false daily_limit", "within its daily limit", 10**9)):
        yield name, expected, [{**event, "limit": limit} if event["type"] == "daily_limit" else event for event in record]
    yield from generate_sdk_alterations(record, baseline)
    first_plain = next(event for event in events["transfer"] if event["purpose"] == "plain")
    yield "lost transfer", "never had a proved", [*record, flip_bit(first_plain, -1, "transaction")]
    yield "unread final state", "ledger checks did not run", [event for event in record if event["type"] != "complete"]
    yield "failed audit", "audit", [{**event, "is_expected": False} if event.get("name") == "audit" else event for event in record]
    # The sample is shorter than the two margins of Checker.is_served, so its load is extended.
    command, load_end = events["staking"][0], events["load_end"][0]
    failed_at = load_end["time"] + 2 * LIVENESS_BOUND_US
    yield "unavailable while served", "unavailable: ", [
        *({**event, "time": failed_at + 2 * LIVENESS_BOUND_US} if event is load_end else event for event in record
          if event["type"] != "node" or event["time"] < load_end["time"]),
        {**command, "start": failed_at, "time": failed_at, "exit_code": 1, "output": "unavailable: "}]
    yield "stopped validator signs", "while offline", [
        {**event, "state": "killed"} if event["type"] == "node" and event["node"] == "validator-1-0" else event
        for event in record]
    start = events["load_start"][0]["time"] + 100_000
    yield "3.1 s without a certificate", "no_fault on shard", [
        {**event, "time": start + 3_100_000} if start < event["time"] < start + 3_100_000
        and event["type"] in ("header", "receipts", "account") else event
        for event in record if event["type"] != "scenario" and not (event["type"] == "node" and event["time"] > start)]


def find_violation(index: int) -> str:
    """Return the expected violation of ALTERATIONS[index], or an empty string."""
    name, expected, altered = ALTERATIONS[index]
    return next((f"{promise}: {message}" for promise, messages in Checker(altered).run_checks().violations.items() for message in messages
                 if expected in message and (promise in AVAILABILITY_PROMISES) == (name in AVAILABILITY_ALTERATIONS)), "")


def main() -> int:
    argparse.ArgumentParser(description=__doc__).parse_args()
    for file_name, generate in (("record.jsonl.xz", generate_alterations), ("upgrade-record.jsonl.xz", generate_feature_alterations)):
        record = load_record(Path(__file__).parent / "testdata" / file_name)
        baseline = Checker(record).run_checks()
        if baseline.violations:
            print(f"The unaltered record {file_name} must have no violation")
            return baseline.report_result(is_safety_only=False)
        ALTERATIONS.extend(generate(record, baseline))
    missed_count = 0
    with multiprocessing.get_context("fork").Pool(min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)))) as pool:
        for (name, _, _), found in zip(ALTERATIONS, pool.imap(find_violation, range(len(ALTERATIONS)))):
            missed_count += not found
            print(f"{name:42}{found[:130] or 'MISSED'}", flush=True)
    print(f"FAIL: {missed_count} alterations missed" if missed_count else f"PASS: all {len(ALTERATIONS)} alterations were detected")
    return int(bool(missed_count))


if __name__ == "__main__":
    sys.exit(main())
