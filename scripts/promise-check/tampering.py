"""Alters records for doctor_record.py."""

from __future__ import annotations

from base64 import b64decode

from checker import Checker
from forgery import Forger, encode_receipt, encode_view
from formats import ZERO_HASH, Reader, Receipt, Tree, compute_hash, decode, encode_list, extend_key_chain, get_balance_change, get_shard
from gateway import Json, encode_base64

Alteration = tuple[str, str, list[Json]]  # The name, a substring of the expected violation, and the altered record.


def replace_event(record: list[Json], event: Json, **fields: object) -> list[Json]:
    return [{**event, **fields} if other is event else other for other in record]


def forge_statement(record: list[Json], baseline: Checker, address: bytes, new_entries: list[Receipt]) -> list[Json]:
    """Return the record with a false final statement of address, which a quorum has certified."""
    documents = {epoch: document for (shard, epoch), document in baseline.documents.items() if shard == get_shard(address)}
    forger = Forger([bytes.fromhex(event["seed"]) for event in baseline.events["key"]], documents)
    statement = next(event for event in baseline.events["statement"] if event["address"] == address.hex())
    encodings, entry_hash, key_count, key_hash = [], ZERO_HASH, 0, ZERO_HASH
    for sequence, entry in enumerate(new_entries, 1):
        if entry.payment_key:
            key_count, key_hash = key_count + 1, extend_key_chain(key_hash, entry.payment_key)
        encodings.append(encode_receipt(entry._replace(sequence=sequence, previous_hash=entry_hash)))
        entry_hash = compute_hash(encodings[-1])
    final_view, final_header = forger.replace_account(
        decode(b64decode(statement["pages"][-1]["accountView"]), Reader.read_account_view),
        entry_count=len(encodings), entry_hash=entry_hash, key_count=key_count, key_hash=key_hash,
        balance=baseline.initial_balances[address] + sum(map(get_balance_change, new_entries)))
    certified = forger.certify_header(final_header._replace(height=10**9, receipts=Tree(1, entry_hash)))
    pages = [{"receipts": [encode_base64(encoding) for encoding in encodings[:-1]],
              "receiptProof": encode_base64(certified + b"\0\1\0" + encode_list(encodings[-1:]) + b"\0")},
             {"accountView": encode_base64(encode_view(final_view, certified))}]
    return [*record, {**statement, "pages": pages}]
