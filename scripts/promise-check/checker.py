"""Checks a record against the promises. Only the genesis is trusted; every answer is verified from its bytes."""

from __future__ import annotations

import itertools
import json
import lzma
from base64 import b64decode
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from pathlib import Path

from authorization_checker import AuthorizationChecker, count_records, is_rejected_by_terms, list_openings
from checkout_checker import CheckoutChecker
from daily_limit_checker import check_daily_limits, is_rejected_by_daily_limit
from datagram_checker import check_datagrams
from formats import CAPTURE_NONCE_BASE, PLEDGE_KIND, SENDER_RECEIPT_KINDS, get_balance_change
from formats import (CANCEL_KIND, CANCELLED, CREDIT, DEBIT, FEES, FORFEIT, IMPORT_KIND, IMPORTED, KEYED_NONCE_BASE,
                     REJECTED, RELEASE, TRANSFER_KIND, ZERO_HASH, Account, CertifiedHeader, Channel, Header,
                     ProofError, Ranges, Reader, Receipt, StakeDocument, Transfer, Tree, compute_hash, compute_root, decode,
                     derive_consensus_keys, encode_bytes, encode_tag, encode_varint, extend_key_chain, get_shard,
                     parse_genesis, require, verify_account, verify_certified_header, verify_chain, verify_leaves,
                     verify_receipts, verify_stall_proof)
from formats import FROZEN, ISSUED, ORDER_KIND, ORDER_NONCE_BASE, RESOLUTION_KIND, UNFROZEN, hash_payment_key, parse_address
from gateway import Json
from proxy_checker import check_proxies
from sdk_authorization_checker import SdkAuthorizationChecker
from sdk_checker import SdkChecker
from upgrade_checker import UpgradeChecker

LIVENESS_BOUND_US = 3_000_000
INSUFFICIENT_FUNDS = 1
STOPPED_STATES = ("killed", "paused", "isolated")
MUST_SETTLE = ("plain", "spend_received", "to_stalled")
KEY_MUST_SETTLE = ("key_plain", "key_concurrent", "key_equal_content", "key_fee_limit")
# A future point waits for other keys of its account, and a repetition by SubmitOne is sent only once.
UNTIMED_PURPOSES = ("key_future_point", "key_submit_one", "control_untimed", "authorization", "pledge")
DEFAULT_RECENT_KEYS = 524_288
# A slow machine or a stopped node can cause a violation of these promises, whose deadlines are a few seconds.
AVAILABILITY_PROMISES = ("API", "CEREMONY", "CREDIT-LIVENESS", "DATAGRAM-USE", "LIVENESS", "SDK-ERROR", "SDK-ERROR-UNDER-FAULT",
                         "SDK-LIVENESS", "STAKING-ERROR", "STALL-PROOF", "UPGRADE-LIVENESS")


class UnknownEpochError(ProofError):
    """The record has no chain of stake documents to the epoch of a proof."""


def load_record(path: Path) -> list[Json]:
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open() as file:
        return [json.loads(line) for line in file]


def contains_nonce(ranges: Ranges, nonce: int) -> bool:
    return any(first <= nonce <= last for first, last in ranges)


def is_consumed_by(transfer: Transfer, receipt: Receipt) -> bool:
    """Return whether receipt used the transfer's payment key, or without one used or voided its nonce."""
    if receipt.account != transfer.sender:
        return False
    if transfer.payment_key:
        return receipt.kind in SENDER_RECEIPT_KINDS and receipt.payment_key == transfer.payment_key
    return contains_nonce(receipt.voided, transfer.nonce) or (receipt.kind in SENDER_RECEIPT_KINDS
                                                              and receipt.nonce == transfer.nonce)


def classify_receipt(transfer: Transfer, receipt: Receipt) -> str:
    """Return the result that the receipt of the transfer's payment key proves."""
    if receipt.kind == CANCELLED:
        return "not_executed"
    is_cancellation = transfer.content.kind == CANCEL_KIND  # Its result is that of the payment that came first.
    if receipt.kind == IMPORTED:
        return "imported" if is_cancellation or receipt.content[1:] == transfer.content[1:] else "conflict"
    if receipt.content != transfer.content and not is_cancellation:
        return "conflict"
    if receipt.kind == REJECTED:
        return "rejected"
    return "settled" if get_shard(receipt.counterparty) == get_shard(receipt.account) else "debited"


def build_outbox(debits: list[Receipt]) -> Tree:
    """Return the tree of the debits' outbox entries."""
    leaves = [compute_hash(encode_tag("OE", 2 if d.operation == PLEDGE_KIND else 1) + d.transaction_id + d.account + d.counterparty
                           + encode_varint(d.nonce) + encode_varint(d.amount) + encode_bytes(d.reference)) for d in debits]
    return Tree(len(leaves), compute_root(len(leaves), list(enumerate(leaves))))


class Checker:
    def __init__(self, record: list[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in record:
            self.events[event["type"]].append(event)
        genesis = self.events["genesis"][0]
        self.network, documents = parse_genesis(genesis["genesis"])
        self.fee = int(genesis["genesis"]["parameters"]["fee"])
        self.recent_keys = genesis["recent_keys"] or DEFAULT_RECENT_KEYS
        self.initial_balances = Counter({bytes.fromhex(key): value for key, value in genesis["balances"].items()})
        self.shards = range(len(documents))
        self.documents = {(document.shard, 0): document for document in documents}
        self.node_names = {key: event["node"] for event in self.events["key"]
                           for key in derive_consensus_keys(bytes.fromhex(event["seed"]))}
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.notes: list[str] = []
        self.counts: Counter[str] = Counter()
        self.timings: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        self.headers: dict[tuple[int, int], Header] = {}
        self.certificates: dict[CertifiedHeader, int] = {}  # The time of the first observation.
        self.closing_hashes: dict[tuple[int, int], bytes] = {}
        self.descendants: dict[tuple[int, int], set[int]] = defaultdict(set)
        self.receipts: dict[tuple[bytes, int], Receipt] = {}
        self.statements: dict[bytes, list[Receipt]] = {}
        self.views: list[tuple[Json, Header, Account | None]] = []
        self.channels: dict[tuple[int, int], Channel] = {}
        self.transfers: dict[bytes, tuple[Transfer, Json]] = {}
        self.result_times: dict[bytes, int] = {}
        self.not_executed: set[bytes] = set()
        self.answered_keys: set[tuple[bytes, bytes]] = set()
        self.key_receipts: dict[bytes, list[Receipt]] = defaultdict(list)
        self.quorum_intervals: dict[int, list[tuple[int, int]]] = {}
        self.served_intervals: dict[int, list[tuple[int, int]]] = {}  # Also with enough gateways for witnesses.
        self.sdk_senders = {parse_address(a) for event in self.events["sdk_wallets"] for a in event["addresses"]}
        self.gateway_tips: dict[str, list[tuple[int, int]]] = defaultdict(list)  # Observation time and block time.

    def expect(self, condition: object, promise: str, message: str) -> None:
        if not condition:
            self.violations[promise].append(message)

    def add_header(self, header: Header) -> None:
        if self.headers.setdefault((header.shard, header.height), header) != header:
            self.violations["FINALITY"].append(f"shard {header.shard} has two headers at height {header.height}")

    def get_document(self, shard: int, epoch: int) -> StakeDocument:
        if (shard, epoch) not in self.documents:
            raise UnknownEpochError(f"no chain leads to epoch {epoch} of shard {shard}")
        return self.documents[shard, epoch]

    def accept_header(self, certified: CertifiedHeader, time: int) -> Header:
        header = certified.header
        verify_certified_header(self.network, self.get_document(header.shard, header.epoch), certified)
        self.certificates[certified] = min(time, self.certificates.get(certified, time))
        self.add_header(header)
        return header

    def add_receipt(self, receipt: Receipt) -> None:
        if self.receipts.setdefault((receipt.account, receipt.sequence), receipt) != receipt:
            self.violations["FINALITY"].append(f"account {receipt.account.hex()} has two entries {receipt.sequence}")

    def accept_receipts(self, proof_text: str, time: int) -> list[Receipt]:
        proof = verify_receipts(b64decode(proof_text))
        header = self.accept_header(proof.certified, time)
        if proof.ancestor:
            self.add_header(proof.ancestor)
            self.descendants[header.shard, proof.ancestor.height].add(header.height)
        for receipt in proof.receipts:
            self.add_receipt(receipt)
        return proof.receipts

    def verify_chain_event(self, event: Json) -> None:
        shard, first = event["shard"], event["first"]
        steps = verify_chain(self.network, self.get_document(shard, first), b64decode(event["proof"]),
                             event["mode"] == "strict")
        require(steps and steps[-1][1].epoch == event["last"], f"chain does not end at epoch {event['last']}")
        for closing, document in steps:
            self.expect(self.documents.setdefault((shard, document.epoch), document) == document, "LIGHT-CLIENT",
                        f"shard {shard} has two stake documents of epoch {document.epoch}")
            self.closing_hashes[shard, closing.header.epoch] = closing.header_hash
            self.add_header(closing.header)
        self.counts[f"{event['mode']} chain steps"] += len(steps)

    def verify_witness_event(self, event: Json) -> None:
        require(self.closing_hashes.get((event["shard"], event["epoch"])) == bytes.fromhex(event["hash"]),
                f"witness contradicts the chain at epoch {event['epoch']}")

    def verify_transfer_event(self, event: Json) -> None:
        transfer = decode(b64decode(event["transaction"]), Reader.read_transfer)
        self.transfers[transfer.id] = transfer, event

    def verify_header_event(self, event: Json) -> None:
        header = self.accept_header(decode(b64decode(event["proof"]), Reader.read_certified_header), event["time"])
        self.gateway_tips[event.get("gateway", "")].append((event["time"], header.time))

    def verify_tariff_event(self, event: Json) -> None:
        certified, tariff, fee, proof = decode(b64decode(event["proof"]), Reader.read_tariff_proof)
        header = self.accept_header(certified, event["time"])
        verify_leaves("channels", header.channels, [(len(self.shards), compute_hash(tariff))], proof)
        require(fee == self.fee, f"proved fee is {fee}, expected {self.fee}")
        self.counts["tariff proofs"] += 1

    def verify_stall_event(self, event: Json) -> None:
        proof = decode(b64decode(event["message"]), Reader.read_single_message).stall
        assert proof
        verify_stall_proof(self.network, self.get_document(event["shard"], proof.epoch), proof)
        event["statement_times"] = [time for _, time, _ in proof.signatures]
        self.counts["stall proofs"] += 1

    def verify_refusal_event(self, event: Json) -> None:
        """A refusal that requires another signing ends the wait for a keyed one. check_refusals tests its truth."""
        code = event["code"].removeprefix("REFUSAL_CODE_")
        self.counts[f"refusals {code.lower()}"] += len(event["ids"])
        for transaction_id in map(bytes.fromhex, event["ids"]):
            if code in ("EXPIRED", "STALE_POINT", "FEE_ABOVE_LIMIT") and self.get_transfer(transaction_id).payment_key:
                self.result_times[transaction_id] = min(event["time"], self.result_times.get(transaction_id, 2**63))

    def get_transfer(self, transaction_id: bytes) -> Transfer:
        require(transaction_id in self.transfers, f"answer names transaction {transaction_id.hex()}, which nobody sent")
        return self.transfers[transaction_id][0]

    def verify_receipts_event(self, event: Json) -> None:
        receipts = self.accept_receipts(event["proof"], event["time"])
        for transaction_id, position in event["answers"]:
            transfer, receipt = self.get_transfer(bytes.fromhex(transaction_id)), receipts[position]
            if event["method"] == "WatchCredits":
                require((receipt.kind, receipt.transaction_id) == (CREDIT, transfer.id), "credit has another id")
                continue
            require(is_consumed_by(transfer, receipt), "receipt has another nonce or payment key")
            self.result_times.setdefault(transfer.id, event["time"])
            self.answered_keys.add((transfer.sender, transfer.payment_key))
            if transfer.payment_key:
                result = classify_receipt(transfer, receipt)
                self.counts[f"keyed answers {result}"] += 1
                self.expect(event.get("result", result) == result, "PAYMENT-KEY",
                            f"SubmitOne reported {event.get('result')} for {transaction_id}, expected {result}")
            if receipt.transaction_id != transfer.id:
                self.not_executed.add(transfer.id)

    def verify_account_event(self, event: Json) -> tuple[Header, Account | None]:
        view = verify_account(b64decode(event["proof"]), bytes.fromhex(event["address"]))
        header, account = self.accept_header(view.certified, event["time"]), view.account
        require(header.height >= event.get("min_height", 0), "account view is below min_height")
        if 0 < (checkpoint := event.get("checkpoint", 0)) < header.height:
            require((header.shard, checkpoint) in self.headers, f"checkpoint {checkpoint} is not a verified header")
            checkpoint_hash = compute_hash(self.headers[header.shard, checkpoint].raw)
            verify_leaves("history", header.history, [(checkpoint, checkpoint_hash)], view.history)
            self.descendants[header.shard, checkpoint].add(header.height)
        if "expired_id" in event:
            transfer = self.transfers[bytes.fromhex(event["expired_id"])][0]
            if header.time > transfer.valid_until and (not account or transfer.nonce > account.highest_nonce
                                                       or contains_nonce(account.unused, transfer.nonce)):
                self.not_executed.add(transfer.id)
                self.result_times.setdefault(transfer.id, event["time"])
        self.views.append((event, header, account))
        self.counts["balance proofs" if account else "absence proofs"] += 1
        return header, account

    def verify_statement_event(self, event: Json) -> None:
        address, entries = bytes.fromhex(event["address"]), []
        for page in event["pages"][:-1]:
            entries += [decode(b64decode(text), Reader.read_receipt) for text in page.get("receipts", [])]
            entries += self.accept_receipts(page["receiptProof"], event["time"])
        _, account = self.verify_account_event({**event, "proof": event["pages"][-1]["accountView"]})
        previous_hash = ZERO_HASH
        for sequence, entry in enumerate(entries, 1):
            require((entry.account, entry.sequence, entry.previous_hash) == (address, sequence, previous_hash),
                    "statement's hash chain is broken")
            previous_hash = compute_hash(entry.raw)
        require((len(entries), previous_hash) == ((account.entry_count, account.entry_hash) if account
                                                  else (0, ZERO_HASH)), "statement is incomplete")
        for entry in entries:
            self.add_receipt(entry)
        self.statements[address] = entries

    def verify_channel_event(self, event: Json) -> None:
        certified, channel, proof, document = decode(b64decode(event["proof"]), Reader.read_peer_committee)
        header = self.accept_header(certified, event["time"])
        verify_leaves("channels", header.channels, [(event["peer"], compute_hash(channel.raw))], proof)
        require(document.hash == channel.peer_document_hash
                and document == self.get_document(event["peer"], channel.peer_epoch),
                "recorded peer committee differs from the peer's own chain")
        self.channels[header.shard, event["peer"]] = channel

    def check_history(self) -> None:
        """Every header observed during the run must be an ancestor of a header served after it."""
        for event in self.events["final_height"]:
            shard, retained = event["shard"], set[int]()
            for height in sorted((h for s, h in self.headers if s == shard), reverse=True):
                header, child = self.headers[shard, height], self.headers.get((shard, height + 1))
                is_parent = child and child.parent_hash == compute_hash(header.raw)
                self.expect(not child or is_parent and child.time > header.time, "FINALITY",
                            f"shard {shard} height {height + 1} does not extend height {height}")
                if (height > event["height"] or is_parent and height + 1 in retained
                        or self.descendants[shard, height] & retained or height == event["height"]):
                    retained.add(height)
                else:  # A closing header that only a chain supplied is linked by its stake document.
                    self.expect(header.next_document_hash != ZERO_HASH, "FINALITY",
                                f"shard {shard} height {height} is not proved in the final history")
            self.counts["headers proved in the final history"] += len(retained)

    def check_balances(self) -> None:
        """Replay each statement, and compare every proved receipt and balance with it."""
        balances, times, key_states, totals = {}, {}, {}, Counter[int]()
        for address, entries in self.statements.items():
            balances[address] = list(itertools.accumulate(map(get_balance_change, entries),
                                                          initial=self.initial_balances[address]))
            times[address] = [entry.time for entry in entries]
            key_states[address] = list(itertools.accumulate(
                entries, lambda state, entry: (state[0] + 1, extend_key_chain(state[1], entry.payment_key))
                if entry.payment_key else state, initial=(0, ZERO_HASH)))
            self.expect(min(balances[address]) >= 0, "LEDGER", f"account {address.hex()} has a negative balance")
            nonces = [entry.nonce for entry in entries if entry.kind in SENDER_RECEIPT_KINDS]
            self.expect(len(nonces) == len(set(nonces)), "LEDGER", f"account {address.hex()} used a nonce twice")
            for entry, balance in zip(entries, balances[address]):
                totals[RELEASE] -= entry.amount * (entry.kind == ISSUED)
                if entry.kind == REJECTED and entry.operation not in (RESOLUTION_KIND, ORDER_KIND, PLEDGE_KIND) and not (
                        entry.reason == INSUFFICIENT_FUNDS and balance < entry.amount + entry.fee or is_rejected_by_terms(entry)
                        or is_rejected_by_daily_limit(entry)):
                    self.violations["LEDGER"].append(f"{entry.transaction_id.hex()} was rejected at balance {balance}")
                if entry.kind == RELEASE or entry.kind == DEBIT and entry.operation:
                    totals[RELEASE] += entry.amount if entry.kind == DEBIT else -entry.amount
                self.expect(entry.kind != FORFEIT, "LEDGER", "an honest validator was ejected")
                totals[FEES] += entry.amount if entry.kind == FEES else -entry.fee * (
                    entry.kind in SENDER_RECEIPT_KINDS)
        self.counts["statement entries"] = sum(map(len, self.statements.values()))
        self.counts["accounts"] = len(self.statements)
        in_flight = sum(entry.amount for entries in self.statements.values() for entry in entries
                        if self.is_in_flight(entry))
        difference = sum(b[-1] for b in balances.values()) + totals[RELEASE] + in_flight - self.initial_balances.total()
        self.expect(difference == totals[FEES] == 0, "EXACTLY-ONCE",
                    f"balances, bonds and channels differ from the supply by {difference}, and fees by {totals[FEES]}")
        slots = {opening.counterparty for opening in list_openings(self.statements)}  # No key can read their statements.
        for address, sequence in self.receipts:
            if sequence > len(self.statements.get(address, [])) and address not in slots:
                self.violations["FINALITY"].append(f"entry {sequence} of {address.hex()} is not in its final statement")
        for event, header, account in self.views:
            address = bytes.fromhex(event["address"])
            count = bisect_right(times.get(address, []), header.time)
            expected = (count, balances.get(address, [0])[count])
            self.expect(((account.entry_count, account.balance) if account else (0, 0)) == expected, "LIGHT-CLIENT",
                        f"proved balance of {address.hex()} at height {header.height} contradicts its statement")
            self.expect(not account or (account.key_count, account.key_hash) == key_states[address][count],
                        "PAYMENT-KEY", f"key chain of {address.hex()} at height {header.height} has other keys")
        for shard in self.shards:
            size = self.headers[max(key for key in self.headers if key[0] == shard)].accounts.size
            known = sum(get_shard(a) == shard and bool(e or a in self.initial_balances)
                        for a, e in self.statements.items())
            known += sum(entry.kind == ISSUED for address, entries in self.statements.items() if get_shard(address) == shard
                         for entry in entries)  # The ledger stores each bank reference as an account.
            known += count_records(self.statements, shard)
            expected_size = (1 << known.bit_length()) + known + 1  # The padded link leaves, the list head and the accounts.
            self.expect(size == expected_size, "LEDGER", f"shard {shard} has {size} account leaves, expected {expected_size}")

    def is_in_flight(self, entry: Receipt) -> bool:
        """Return whether entry is a debit beyond the destination's certified cursor."""
        channel = self.channels.get((get_shard(entry.counterparty), get_shard(entry.account)))
        return bool(entry.kind == DEBIT and channel and entry.outbox_index >= channel.inbox.size)

    def check_payment_keys(self) -> None:
        """Each key of an account has at most one receipt, and each payment has the receipt of its own key."""
        for address, entries in self.statements.items():
            keyed = self.key_receipts[address] = [entry for entry in entries if entry.payment_key]
            for number, entry in enumerate(keyed, 1):
                self.expect(entry.kind in SENDER_RECEIPT_KINDS and entry.nonce == KEYED_NONCE_BASE + number,
                            "PAYMENT-KEY", f"key {number} of {address.hex()} has the nonce {entry.nonce}")
                if entry.kind == IMPORTED:
                    self.expect(entry.fee == self.fee * (number - 1 >= entry.sequence - number), "LEDGER",
                                f"import {entry.transaction_id.hex()} paid the fee {entry.fee}")
            for payment_key, count in Counter(entry.payment_key for entry in keyed).items():
                self.expect(count == 1, "PAYMENT-KEY", f"{address.hex()} used key {payment_key.hex()} {count} times")
        receipts = {(e.account, e.payment_key): e for entries in self.key_receipts.values() for e in entries[::-1]}
        key_times = [sorted(e.time for e in receipts.values() if get_shard(e.account) == s) for s in self.shards]
        self.counts["payment keys"] = len(receipts)
        unanswered: set[tuple[bytes, bytes]] = set()
        for transfer, event in self.transfers.values():
            if not transfer.payment_key:
                continue
            identity, name = (transfer.sender, transfer.payment_key), transfer.id.hex()
            receipt, times = receipts.get(identity), key_times[get_shard(transfer.sender)]
            if identity not in self.answered_keys and event["purpose"] not in UNTIMED_PURPOSES:
                unanswered.add(identity)
            self.counts["keyed signings"] += 1
            if not receipt:
                continue
            number = receipt.nonce - KEYED_NONCE_BASE
            self.expect(event["purpose"] not in KEY_MUST_SETTLE
                        or (receipt.kind, receipt.content) == (DEBIT, transfer.content), "PAYMENT-KEY",
                        f"{name} was funded and valid, but its key has no debit of its content")
            if receipt.transaction_id != transfer.id:
                self.expect(transfer.key_point < number, "RUN", f"this client signed the false point of {name}")
                self.counts["signings of a key that validators had forgotten"] += (
                    bisect_left(times, event["time"]) - bisect_right(times, receipt.time) > self.recent_keys)
            elif transfer.key_point >= number:
                self.violations["PAYMENT-KEY"].append(f"{name} executed with the future point {transfer.key_point}")
            else:  # The first key after the point must not have been forgotten before this block.
                first_time = self.key_receipts[transfer.sender][transfer.key_point].time
                self.expect(bisect_left(times, receipt.time) - bisect_right(times, first_time) < self.recent_keys,
                            "PAYMENT-KEY", f"{name} executed with the stale point {transfer.key_point}")
        self.expect(not unanswered, "NO-RESULT", f"{len(unanswered)} payment keys never had a proved result")
        for event in self.events["key_list"]:
            keys = [entry.payment_key for entry in self.key_receipts[bytes.fromhex(event["address"])]]
            self.expect(b64decode(event["keys"]) == b"".join(keys[event["after_count"]:][:event["count"]]),
                        "PAYMENT-KEY", f"ListPaymentKeys of {event['gateway']} contradicts the statement")
        self.counts["key lists"] = len(self.events["key_list"])
        self.check_refusals(receipts, key_times)

    def check_refusals(self, receipts: dict[tuple[bytes, bytes], Receipt], key_times: list[list[int]]) -> None:
        """EXPIRED and STALE_POINT state facts about the gateway's newest block, which the statements must confirm."""
        start_times: dict[str, list[int]] = defaultdict(list)
        for event in self.events["node"]:
            start_times[event["node"]] += [event["time"]] * (event["state"] == "starting")
        for event in self.events["refusal"]:
            code, tips = event["code"].removeprefix("REFUSAL_CODE_"), self.gateway_tips[event["gateway"]]
            index = bisect_left(tips, (event["sent_time"], 0)) - 1
            has_restarted = index < 0 or any(tips[index][0] < t < event["time"] for t in start_times[event["gateway"]])
            for transfer in (self.transfers[i][0] for i in map(bytes.fromhex, event["ids"]) if i in self.transfers):
                prefix = f"{event['gateway']} refused {transfer.id.hex()} as {code}"
                known_time = 0 if has_restarted else tips[index][1]  # A lower bound of its newest block's time.
                if code == "FEE_ABOVE_LIMIT":
                    self.expect(transfer.max_fee < self.fee, "REFUSAL", f"{prefix}, but its limit covers the fee")
                elif code == "EXPIRED":
                    self.expect(transfer.valid_until < event["time"], "REFUSAL", f"{prefix} before its expiry")
                    known_time = max(known_time, transfer.valid_until)
                elif code == "STALE_POINT":
                    later = self.key_receipts[transfer.sender][transfer.key_point:transfer.key_point + 1]
                    times = key_times[get_shard(transfer.sender)]
                    self.expect(later and bisect_right(times, event["time"]) - bisect_left(times, later[0].time)
                                > self.recent_keys * 3 // 4, "REFUSAL", f"{prefix}, but no later key was forgotten")
                    known_time = max(known_time, later[0].time if later else 0)
                else:
                    continue
                receipt = receipts.get((transfer.sender, transfer.payment_key))
                self.expect(not receipt or receipt.time > known_time and receipt.transaction_id != transfer.id,
                            "REFUSAL", f"{prefix} instead of returning the receipt of its key")

    def check_transfers(self) -> None:
        """Match the final statements with the transfers that were sent, and with the certified channels."""
        entries: dict[bytes, list[Receipt]] = defaultdict(list)
        outboxes: dict[tuple[int, int], list[Receipt]] = defaultdict(list)
        union_accounts = {parse_address(shard["union_account"]) for shard in self.events["genesis"][0]["genesis"]["shards"]}
        for entry in itertools.chain.from_iterable(self.statements.values()):
            if (entry.kind, entry.amount, entry.nonce) == (CREDIT, 0, 0) and {entry.account, entry.counterparty} <= union_accounts:
                # A restart marker has an outbox entry, but no debit receipt.
                outboxes[get_shard(entry.counterparty), get_shard(entry.account)].append(
                    entry._replace(account=entry.counterparty, counterparty=entry.account))
            elif (entry.kind, entry.operation) == (DEBIT, PLEDGE_KIND):  # UpgradeChecker pairs it with its delivery.
                sent = self.transfers.get(entry.transaction_id)
                outboxes[get_shard(entry.account), get_shard(entry.counterparty)].append(
                    entry._replace(reference=sent[0].content.reference if sent else b""))
            elif (entry.kind in (CREDIT, *SENDER_RECEIPT_KINDS)
                  and entry.operation in (TRANSFER_KIND, CANCEL_KIND, IMPORT_KIND)):
                entries[entry.transaction_id].append(entry)
                if entry.kind == DEBIT:
                    outboxes[get_shard(entry.account), get_shard(entry.counterparty)].append(entry)
        for transaction_id in entries.keys() - self.transfers.keys():  # The SDK signed it, or it is an order.
            own = sorted(entries[transaction_id], key=lambda entry: entry.kind)
            self.expect(own[0].account in self.sdk_senders or own[0].nonce > ORDER_NONCE_BASE, "LEDGER",
                        "a statement has a transfer that nobody sent")
            is_paired = [e.kind for e in own] == [DEBIT, CREDIT] and (own[0].counterparty, own[0].amount) == (
                own[1].account, own[1].amount)
            self.expect(is_paired or len(own) == 1 and (own[0].kind in (REJECTED, CANCELLED) or self.is_in_flight(own[0])),
                        "EXACTLY-ONCE", f"{transaction_id.hex()} has {sum(e.kind == DEBIT for e in own)} debits and "
                                        f"{sum(e.kind == CREDIT for e in own)} credits")
            self.counts["transfers of the SDK or of orders"] += 1
        unfinished_count = 0
        for transfer, event in self.transfers.values():
            if event["purpose"] in ("control", "authorization", "pledge"):
                continue
            own, name = sorted(entries[transfer.id], key=lambda entry: entry.kind), transfer.id.hex()
            kinds = tuple(entry.kind for entry in own)
            result = {(TRANSFER_KIND, DEBIT, CREDIT): "settled", (TRANSFER_KIND, REJECTED): "rejected",
                      (CANCEL_KIND, CANCELLED): "cancelled", (IMPORT_KIND, IMPORTED): "imported",
                      (transfer.content.kind,): "not_executed"}.get((transfer.content.kind, *kinds))
            if kinds == (DEBIT,) and self.is_in_flight(own[0]):
                result = "debited"
            elif not own and transfer.id not in self.result_times:
                result = "unanswered"
            self.expect(result, "EXACTLY-ONCE",
                        f"{name} has {kinds.count(DEBIT)} debits and {kinds.count(CREDIT)} credits")
            unfinished_count += event["purpose"] not in UNTIMED_PURPOSES and (
                result == "debited" or transfer.id not in self.result_times)
            self.expect(not own or transfer.id not in self.not_executed, "FINALITY",
                        f"{name} executed despite a proof of not_executed")
            self.expect(result not in ("rejected", "not_executed") or event["purpose"] not in MUST_SETTLE, "LEDGER",
                        f"{name} was funded and valid, but is {result}")
            for entry in own:
                parties = (entry.account, entry.counterparty)[::-1 if entry.kind == CREDIT else 1]
                is_import = transfer.content.kind == IMPORT_KIND
                self.expect((parties[0], entry.operation, parties[1], entry.amount, entry.reference)
                            == (transfer.sender, *transfer.content)
                            and entry.nonce == (own[0].nonce if transfer.payment_key else transfer.nonce)
                            and entry.payment_key == (b"" if entry.kind == CREDIT else transfer.payment_key)
                            and entry.imported_nonce == transfer.nonce * is_import
                            and own[0].time <= entry.time and own[0].time <= transfer.valid_until
                            and (is_import or own[0].fee == self.fee) and own[0].fee <= transfer.max_fee,
                            "EXACTLY-ONCE", f"a receipt of {name} differs from it")
            self.counts[f"transfers {result}"] += 1
            self.counts["transfers"] += 1
        self.expect(not unfinished_count, "NO-RESULT", f"{unfinished_count} transfers never had a proved final result")
        for source, destination in itertools.permutations(self.shards, 2):
            debits = sorted(outboxes[source, destination], key=lambda debit: debit.outbox_index)
            sending, receiving = self.channels.get((source, destination)), self.channels.get((destination, source))
            self.expect(sending and receiving and build_outbox(debits) == sending.outbox
                        and build_outbox(debits[:receiving.inbox.size]) == receiving.inbox, "EXACTLY-ONCE",
                        f"channel {source} to {destination} does not match its {len(debits)} debits")
            self.expect(not sending or sending.sent_amount == sending.received_amount == 0, "PRIVACY",
                        f"channel {source} to {destination} discloses its amounts")
            self.counts["cross-shard transfers"] += len(debits)

    def check_controls(self) -> None:
        """Each resolution and order executes at most once and as signed, and nothing leaves a frozen account."""
        actions = {(e["account"], e["nonce"]): e for e in self.events["action"]}
        orders = {e["id"]: e for e in self.events["order"]}
        action_counts: Counter[tuple[str, int]] = Counter()
        for address, entries in self.statements.items():
            is_frozen, order_count = False, 0
            for entry in entries:
                if entry.kind in (ISSUED, FROZEN, UNFROZEN):
                    action = actions.get((address.hex(), entry.nonce), {})
                    action_counts[address.hex(), entry.nonce] += 1
                    self.expect((action.get("kind"), action.get("amount")) == (
                        {ISSUED: "issue", FROZEN: "freeze", UNFROZEN: "unfreeze"}[entry.kind], entry.amount),
                        "CONTROL", f"entry {entry.sequence} of {address.hex()} matches no resolution")
                    is_frozen = is_frozen if entry.kind == ISSUED else entry.kind == FROZEN
                    self.counts[f"resolutions {action.get('kind')}"] += 1
                elif entry.kind in SENDER_RECEIPT_KINDS:
                    self.expect(not is_frozen, "CONTROL", f"frozen account {address.hex()} paid in {entry.sequence}")
                    if ORDER_NONCE_BASE < entry.nonce < CAPTURE_NONCE_BASE:
                        order, order_count = orders.get(entry.transaction_id.hex(), {}), order_count + 1
                        self.expect((order.get("nonce"), order.get("amount"), order.get("is_approved")) == (
                            order_count, entry.amount, True) and entry.nonce == ORDER_NONCE_BASE + order_count,
                            "CONTROL", f"entry {entry.sequence} of {address.hex()} matches no approved order")
                        self.counts["orders"] += 1
        self.expect(max(action_counts.values(), default=1) == 1, "CONTROL", "a resolution executed twice")
        for event in self.events["action_result"]:
            self.expect(event["success_count"] == action_counts[event["account"], event["nonce"]] == event["expected_count"],
                        "CONTROL", f"resolution {event['nonce']} had {event['success_count']} successful submissions")

    def check_staking(self) -> None:
        """A staking command succeeds only if its key has a debit, and otherwise reports that debit unless its shard was not served."""
        for event in self.events["staking"]:
            address = bytes.fromhex(event["address"])
            key_hash = hash_payment_key(address, event["key"].encode())
            entries = [entry for entry in self.statements[address] if entry.payment_key == key_hash]
            is_executed = [entry.kind for entry in entries] == [DEBIT]
            self.counts[f"staking commands with exit code {event['exit_code']}"] += 1
            is_confirmed = event["exit_code"] == 0 or "which is settled" in event["output"]
            is_unavailable = (not is_confirmed and "unavailable: " in event["output"]
                              and not self.is_served(get_shard(address), event["start"], event["time"]))
            self.expect(is_executed == is_confirmed or is_unavailable, "STAKING-ERROR" if is_executed else "STAKING",
                        f"{event['key']} has entries of the kinds {[e.kind for e in entries]}: {event['output']!r}")
            self.expect(not is_executed or event["verb"] != "bond" or entries[0].amount == event["amount"], "STAKING",
                        f"{event['key']} debited another amount than {event['amount']}")

    def is_served(self, shard: int, start: int, end: int) -> bool:
        """Return whether shard had a quorum and three gateways from LIVENESS_BOUND_US before start until as long after end."""
        return any(first + LIVENESS_BOUND_US < start and end + LIVENESS_BOUND_US < last for first, last in self.served_intervals[shard])

    def check_credit_delays(self) -> None:
        """By block times, a credit follows its debit within 3 s while both shards have a quorum."""
        entries = [entry for statement in self.statements.values() for entry in statement]
        credit_times = {entry.transaction_id: entry.time for entry in entries if entry.kind == CREDIT}
        scenarios = self.events["scenario"]
        cuts = [(event["time"], next(later["time"] for later in scenarios[index + 1:] + [{**event, "time": 2**63}]
                                     if later["shard"] == event["shard"]), event["shard"])
                for index, event in enumerate(scenarios) if event["name"] == "disconnect_other_shards"]
        delays: dict[tuple[int, int, int], list[int]] = defaultdict(list)
        for debit in (entry for entry in entries if entry.kind == DEBIT and entry.transaction_id in credit_times):
            route, credit_time = (get_shard(debit.account), get_shard(debit.counterparty)), credit_times[debit.transaction_id]
            if credit_time - debit.time > LIVENESS_BOUND_US and not any(
                    shard in route and start < credit_time and debit.time < end for start, end, shard in cuts):
                for spans in itertools.product(*(self.quorum_intervals[shard] for shard in route)):
                    delay = min(credit_time, spans[0][1], spans[1][1]) - max(debit.time, spans[0][0], spans[1][0])
                    if delay > LIVENESS_BOUND_US:
                        delays[(*route, (credit_time - self.events["load_start"][0]["time"]) // 10**6)].append(delay)
        for (source, destination, second), values in sorted(delays.items()):
            self.violations["CREDIT-LIVENESS"].append(f"{len(values)} credits from shard {source} to {destination} at {second} s "
                                          f"waited up to {max(values) / 1e6:.1f} s beside both quorums")

    def check_stall_proofs(self) -> None:
        """No member may state a stall once a quorum has been online for LIVENESS_BOUND_US."""
        for event in self.events["stall"]:
            self.expect(not any(start + LIVENESS_BOUND_US < min(event.get("statement_times", [0])) < end
                                for start, end in self.quorum_intervals[event["shard"]]),
                        "STALL-PROOF", f"{event['gateway']} proved a stall while a quorum was online")

    def check_signers(self) -> None:
        """No validator may sign a block that was proposed and certified while it was stopped or isolated."""
        changes: dict[str, list[Json]] = defaultdict(list)
        for event in self.events["node"]:
            changes[event["node"]].append(event)
        times = {name: [event["time"] for event in events] for name, events in changes.items()}
        for certified, observed in self.certificates.items():
            header = certified.header
            members = self.documents[header.shard, header.epoch].members
            for name in (self.node_names[members[index][0]] for index in certified.signers
                         if members[index][0] in self.node_names):
                states = changes[name][max(0, bisect_left(times[name], header.time) - 1):
                                       bisect_right(times[name], observed)]
                if all(event["state"] in STOPPED_STATES for event in states):
                    self.violations["THRESHOLD"].append(f"{name} signed height {header.height} while offline")
            stake, total = sum(members[index][1] for index in certified.signers), sum(s for _, s in members)
            self.counts["certificates with the minimal quorum stake"] += stake == 2 * total // 3 + 1
        self.counts["certificates"], self.counts["stake documents"] = len(self.certificates), len(self.documents)

    def find_quorum_intervals(self, shard: int, progress: list[tuple[int, Header]],
                              gateway_count: int = 1) -> list[tuple[int, int]]:
        """Return the intervals of the load with more than 2/3 of the stake, and gateway_count gateways, online."""
        start, end = self.events["load_start"][0]["time"], self.events["load_end"][0]["time"]
        changes = [(e["time"], e["node"], e["state"]) for e in self.events["node"] if e["shard"] == shard]
        changes += [(time, "", header.epoch + (header.next_document_hash != ZERO_HASH)) for time, header in progress]
        states, document, boundaries, had_quorum = {}, self.documents[shard, 0], list[int](), True
        for time, name, state in sorted(changes, key=lambda change: change[0]):
            if name:
                states[name] = state
            else:
                document = self.documents.get((shard, state), document)
            online = [key for key, _ in document.members if states.get(self.node_names.get(key)) == "online"]
            has_quorum = document.has_quorum(online)
            self.counts["stalls below the threshold"] += (had_quorum and not has_quorum and start < time < end
                                                          and gateway_count == 1)
            had_quorum = has_quorum
            has_gateway = gateway_count <= sum(name.startswith("gateway") and state == "online"
                                               for name, state in states.items())
            if (has_quorum and has_gateway) != len(boundaries) % 2:
                boundaries.append(min(max(time, start), end))
        return list(zip(boundaries[::2], boundaries[1::2] + [end]))

    def check_liveness(self, shard: int) -> None:
        """With a quorum online, no gap between new certificates and no wait of a transfer may exceed 3 s."""
        progress: list[tuple[int, Header]] = []
        for certified, time in sorted(self.certificates.items(), key=lambda item: item[1]):
            header = certified.header
            if header.shard == shard and (not progress or header.height > progress[-1][1].height):
                progress.append((time, header))
        scenarios: list[Json] = [{"time": 0, "name": "no_fault"}]
        scenarios += [event for event in self.events["scenario"] if event["shard"] == shard]
        scenario_times, origin = [event["time"] for event in scenarios], self.events["load_start"][0]["time"]
        waits = [(event["time"], self.result_times.get(transfer.id, 2**63))
                 for transfer, event in self.transfers.values() if get_shard(transfer.sender) == shard
                 and event["purpose"] not in UNTIMED_PURPOSES]
        spans: dict[tuple[int, str], list[tuple[int, int]]] = defaultdict(list)
        self.quorum_intervals[shard] = self.find_quorum_intervals(shard, progress)
        self.served_intervals[shard] = self.find_quorum_intervals(shard, progress, 3)
        for start, end in self.quorum_intervals[shard]:
            gaps = itertools.pairwise([start, *(time for time, _ in progress if start < time < end), end])
            overlaps = ((max(sent, start), min(answered, end)) for sent, answered in waits)
            for measure, pairs in (("gap", gaps), ("wait", overlaps)):
                for first, last in pairs:
                    if first < last:
                        spans[bisect_right(scenario_times, last - 1) - 1, measure].append((last - first, first))
        for (index, measure), durations in sorted(spans.items()):
            name, (longest, first) = scenarios[index]["name"], max(durations)
            late_count = sum(duration > LIVENESS_BOUND_US for duration, _ in durations)
            self.timings[name][measure] = max(self.timings[name][measure], longest / 1e6)
            self.timings[name]["runs"] += measure == "gap"
            self.counts[f"{measure}s timed"] += len(durations)
            if late_count:
                reported = [e["online_stake"] / e["total_stake"] for e in self.events["status"] if e["shard"] == shard
                            and first < e["time"] < first + longest and e["total_stake"]]
                subject = "no new certificate" if measure == "gap" else f"{late_count} transfers waited over 3 s, up to"
                samples = [e for e in self.events["machine"] if first < e["time"] < first + longest + 250_000]
                self.violations["LIVENESS"].append(
                    f"{name} on shard {shard} at {(first - origin) / 1e6:.1f} s: {subject} {longest / 1e6:.2f} s; "
                    f"/status showed a quorum online in {sum(r > 2 / 3 for r in reported)} of {len(reported)} polls; "
                    f"CPU {sum(e['cpu_busy'] for e in samples) / max(1, len(samples)):.0%} busy, "
                    f"fsync up to {max((e['fsync_seconds'] for e in samples), default=0) * 1000:.0f} ms")

    def run_checks(self) -> Checker:
        for event_type in ("chain", "witness", "transfer", "header", "receipts", "refusal", "tariff", "account", "stall",
                           "statement", "channel"):
            for event in self.events[event_type]:
                try:
                    getattr(self, f"verify_{event_type}_event")(event)
                except ProofError as error:
                    is_unread = isinstance(error, UnknownEpochError) and not self.events["complete"]
                    self.violations["TIMEOUT" if is_unread else "PROOF"].append(
                        f"{event_type} from {event.get('gateway', 'a gateway')}: {error}")
        for event in self.events["failure"]:
            self.violations[event["promise"]].append(event["message"])
        for event in self.events["wallet"]:
            self.expect(event["is_expected"], "LIGHT-CLIENT", f"wallet case {event['case']}: {event['output']!r}")
            self.counts["wallet cases"] += 1
        for event in self.events["expectation"]:
            self.expect(event["is_expected"], event["promise"], f"{event['name']}: {event['detail']}")
            self.counts[f"expectations {event['name']}"] += 1
        self.counts.update(f"ceremonies {event['outcome']}" for event in self.events["ceremony"])
        self.counts["submissions"] = sum(e["count"] for e in self.events["request"] if e["method"] == "Submit")
        self.counts.update(f"faults {event['name']}" for event in self.events["fault"])
        self.counts["replays of final transfers"] = len(self.events["replay"])
        self.counts.update(f"nodes {e['state']}" for e in self.events["node"] if e["state"] in STOPPED_STATES
                           and self.events["load_end"] and e["time"] < self.events["load_end"][0]["time"])
        self.check_signers()
        for shard in self.shards if self.events["load_end"] else []:
            self.check_liveness(shard)
        outages = [[(end, start) for (_, end), (start, _) in itertools.pairwise(spans)] for spans in self.quorum_intervals.values()]
        self.counts["outages of two shards at once"] = sum(max(a[0], b[0]) < min(a[1], b[1]) for pair in itertools.combinations(outages, 2)
                                                           for a, b in itertools.product(*pair))
        if self.events["complete"]:
            self.check_history()
            self.check_balances()
            self.check_transfers()
            self.check_payment_keys()
            self.check_controls()
            check_daily_limits(self)
            sdk = SdkChecker(self)
            authorizations = AuthorizationChecker(self, sdk)
            authorizations.check_record()
            self.check_staking()
            self.check_stall_proofs()
            self.check_credit_delays()
            sdk.run_checks()
            SdkAuthorizationChecker(sdk, authorizations).check_record()
            CheckoutChecker(sdk).check_record()
            check_datagrams(sdk)
            check_proxies(self)
            UpgradeChecker(self).check_record()
        else:
            self.violations["TIMEOUT"].append("the final state was not read, so the ledger checks did not run")
        return self

    def report_result(self, is_safety_only: bool) -> int:
        """Print the summary, and return the exit code. With is_safety_only, AVAILABILITY_PROMISES do not affect it."""
        print(f"{'scenario':40}runs  longest certificate gap  longest transfer wait")
        for name, timing in sorted(self.timings.items()):
            print(f"{name:40}{timing['runs']:4.0f}{timing['gap']:23.2f} s{timing['wait']:21.2f} s")
        print("Checked:", "; ".join(f"{name} {count}" for name, count in sorted(self.counts.items())))
        print(f"Longest lag of this client: {max((e['seconds'] for e in self.events['client_lag']), default=0):.2f} s")
        samples = self.events["machine"] or [{"cpu_busy": 0, "fsync_seconds": 0}]
        print(f"Machine: CPU {sum(e['cpu_busy'] for e in samples) / len(samples):.0%} busy, "
              f"fsync up to {max(e['fsync_seconds'] for e in samples) * 1000:.0f} ms")
        for note in self.notes:
            print(f"Read error under a fault: {note}")
        failed = [promise for promise in self.violations if not (is_safety_only and promise in AVAILABILITY_PROMISES)]
        for promise, messages in self.violations.items():
            for message in list(dict.fromkeys(messages))[:40 if promise in failed else 4]:
                print(f"{'VIOLATION' if promise in failed else 'Not counted:'} {promise}: {message}")
        if failed:
            print("FAIL: " + ", ".join(f"{promise} {len(self.violations[promise])}" for promise in failed))
        else:
            print("PASS: no safety violation" if is_safety_only else "PASS: no violation")
        return int(bool(failed))
