"""Checks what the SDK returned against the statements that checker.py has verified."""

from __future__ import annotations

import re
from base64 import b64decode
from bisect import bisect_left, bisect_right
from collections import defaultdict
from typing import TYPE_CHECKING

from formats import (CANCELLED, CREDIT, DEBIT, REJECTED, Reader, Receipt, decode, get_balance_change, get_shard,
                     hash_payment_key, parse_address)
from gateway import Json

if TYPE_CHECKING:
    from checker import Checker

BOUND_US, MAX_HEADER_AGE_US, SLACK_US = 3_000_000, 10_000_000, 200_000
# The SDK documents up to 2 s to leave a silent gateway, and a feed leaves one after 4 s.
FAILOVER_US, FEED_BOUND_US = 2_000_000, 9_000_000
FINAL_STATUSES = ("settled", "rejected", "not_executed")
KEYED_OPERATIONS = ("pay", "cancel", "authorize", "pay_request", "refund")
# By operation, the errors that are answers. Other checkers test their truth.
ANSWERS = {"capture": ("key_conflict",), "pay_request": ("request_expired", "expired"), "refund": ("key_conflict", "refund_limit"),
           "release": ("not_releasable",)}


def summarize_error(text: str) -> str:
    """Return the distinct lines of an error without addresses and numbers, so that equal causes are counted together."""
    lines = {re.sub(r"http://\S+|nal1\w+|[0-9a-f]{16,}|[0-9][0-9.:]*", "#", line) for line in text.splitlines()}
    return " | ".join(sorted(lines))[:420]


class SdkChecker:
    def __init__(self, checker: Checker) -> None:
        self.checker, self.events, self.expect, self.counts = checker, checker.events, checker.expect, checker.counts
        self.origin = self.events["load_start"][0]["time"]
        self.requests = {event["id"]: event for event in self.events["sdk_request"]}
        self.responses = {event["id"]: event for event in self.events["sdk_response"]}
        self.progress: dict[int, list[Json]] = defaultdict(list)
        for event in self.events["sdk_progress"]:
            self.progress[event["id"]].append(event)
        entries = [entry for statement in checker.statements.values() for entry in statement]
        self.key_receipts = {(e.account, e.payment_key): e for e in entries if e.payment_key}
        self.credits = {e.transaction_id: e for e in entries if e.kind == CREDIT}
        self.debits = {e.transaction_id: e for e in entries if e.kind == DEBIT}
        self.times = {address: [e.time for e in statement] for address, statement in checker.statements.items()}
        # By client and account: the time at which a call returned an entry, and that entry's sequence.
        self.returned: dict[tuple[str, bytes], list[tuple[int, int]]] = defaultdict(list)
        self.errors: dict[tuple[str, bool, str], list[Json]] = defaultdict(list)

    def list_calls(self, *operations: str) -> list[tuple[Json, Json]]:
        """Return the requests of the operations with their responses, of which a missing one is empty."""
        return [(request, self.responses.get(request["id"], {})) for request in self.requests.values()
                if request["operation"] in operations]

    def describe_call(self, request: Json) -> str:
        response = self.responses.get(request["id"], {})
        return (f"{request['operation']} {request['id']} of {request.get('client') or 'a new client'} on shard "
                f"{get_shard(parse_address(request['address']))} at {(request['time'] - self.origin) / 1e6:.1f} s"
                + (f" to {(response['end'] - self.origin) / 1e6:.1f} s" if response else ""))

    def measure_served_wait(self, shard: int, start: int, end: int) -> int:
        """Return the longest part of the wait in which shard had a quorum and three gateways."""
        return max([0, *(min(end, last) - max(start, first) for first, last in self.checker.served_intervals[shard])])

    def decode_entry(self, request: Json, text: str) -> Receipt:
        receipt = decode(b64decode(text), Reader.read_receipt)
        statement = self.checker.statements.get(receipt.account, [])
        self.expect(statement[receipt.sequence - 1:receipt.sequence] == [receipt], "FINALITY",
                    f"{self.describe_call(request)} returned an entry that the final statement lacks")
        return receipt

    def check_result(self, request: Json, result: Json, key: str, end: int) -> None:
        address, status, name = parse_address(request["address"]), result["status"], self.describe_call(request)
        used = (self.debits.get(bytes.fromhex(request["transaction_id"])) if "transaction_id" in request
                else self.key_receipts.get((address, hash_payment_key(address, key.encode()))))
        for field in ("receipt", "credit"):
            if field in result:
                receipt = self.decode_entry(request, result[field])
                self.returned[request.get("client", ""), receipt.account].append((end, receipt.sequence))
                self.expect(used and receipt == (used if field == "receipt" else self.credits.get(used.transaction_id)),
                            "SDK-RESULT", f"{name} returned the {field} of another payment")
        is_other = request["operation"] == "pay" and used and used.kind != CANCELLED and (
            used.counterparty, used.amount, used.reference) != (
            parse_address(request["recipient"]), request["amount"], request["reference"].encode())
        expected = ("conflict" if is_other else {DEBIT: "settled", REJECTED: "rejected", CANCELLED: "not_executed"}[used.kind]
                    ) if used else None
        self.expect(status in ("unknown", "refused", expected) or (status, expected) == ("debited", "settled"), "SDK-RESULT",
                    f"{name} returned {status}, expected {expected}")
        if status == "settled" and used and get_shard(used.counterparty) != get_shard(address):
            self.expect("credit" in result, "SDK-RESULT", f"{name} is settled without a credit")
        if request.get("spends_credit"):
            self.expect(used is None or used.kind == DEBIT, "SPENDING", f"{name} was rejected, although a verified credit funds it")
            self.counts[f"sdk credits spent at once {status}"] += 1
        self.counts[f"sdk {request['operation']} {status}"] += 1

    def check_payment_latency(self, request: Json, response: Json) -> None:
        shard, debited = get_shard(parse_address(request["address"])), self.progress[request["id"]]
        waits = [(shard, response["start"], debited[0]["at"] if debited else response["end"])]
        receipt = decode(b64decode(response["receipt"]), Reader.read_receipt) if "receipt" in response else None
        if request["operation"] == "cancel" and receipt and get_shard(receipt.counterparty) != shard:
            return  # CancelKey does not report when its wait for the credit begins.
        if debited and receipt:
            destination = get_shard(receipt.counterparty)
            for first, last in self.checker.served_intervals[shard]:  # A credit needs the source to relay it.
                waits.append((destination, max(first, debited[0]["at"]), min(last, response["end"])))
        longest = max(self.measure_served_wait(*wait) for wait in waits)
        timing = self.checker.timings["sdk " + ("firm" if request.get("client") else "phone")]
        timing["wait"] = max(timing["wait"], longest / 1e6)
        self.expect(longest <= BOUND_US + FAILOVER_US, "SDK-LIVENESS", f"{self.describe_call(request)} waited "
                    f"{longest / 1e6:.1f} s beside a quorum, {'with' if debited else 'without'} a cross-shard debit")

    def check_balance(self, request: Json, response: Json) -> None:
        address, name = parse_address(request["address"]), self.describe_call(request)
        header = decode(b64decode(response["header"]), Reader.read_header)
        self.checker.add_header(header)
        count = bisect_right(self.times[address], header.time)
        balance = self.checker.initial_balances[address] + sum(map(get_balance_change, self.checker.statements[address][:count]))
        self.expect((response["entry_count"], response["balance"]) == (count, balance), "SDK-BALANCE", f"{name} is wrong")
        self.counts["sdk balance " + ("stale" if "error" in response else "current")] += 1
        if "error" in response:
            return
        self.expect(response["start"] - header.time <= MAX_HEADER_AGE_US, "SDK-BALANCE", f"{name} is not marked stale")
        self.expect(response["end"] - header.time <= MAX_HEADER_AGE_US + SLACK_US, "SDK-LIVENESS",
                    f"{name} was stale when the call returned")
        for (client, account), returned in self.returned.items():
            missed = [time for time, sequence in returned if time < response["start"] and sequence > count
                      ] if account == address else []
            self.expect(not (missed and client and client == request.get("client")), "SDK-BALANCE",
                        f"{name} lacks an entry that this client had returned")
            if missed and response["start"] - min(missed) > 500_000:
                self.counts["sdk balance current, but without an entry that another client had 0.5 s before"] += 1
                break

    def check_statement(self, request: Json, response: Json) -> None:
        times, end = self.times[parse_address(request["address"])], response["complete_until"]
        expected = list(range(bisect_left(times, request["start_us"]) + 1, bisect_left(times, end) + 1))
        self.expect(response["sequences"] == expected and request["end_us"] in (0, end), "SDK-STATEMENT",
                    f"{self.describe_call(request)} has other entries than the ledger")
        self.counts["sdk statements"] += 1

    def check_feed(self, request: Json, response: Json | None) -> None:
        address, name = parse_address(request["address"]), self.describe_call(request)
        deliveries = [event for event in self.progress[request["id"]] if event["progress"] == "entry"]
        first, end = request.get("after_sequence", 0), response["end"] if response else self.events["sdk_end"][0]["time"]
        entries = [self.decode_entry(request, event["receipt"]) for event in deliveries]
        self.expect(entries == self.checker.statements[address][first:first + len(entries)], "SDK-FEED", f"{name} has a gap")
        self.counts["sdk feed entries"] += len(entries)
        arrivals = [event["at"] for event in deliveries] + [end]
        longest, since = max([(0, 0), *(
            (self.measure_served_wait(get_shard(address), max(time, request["time"]), arrival), time)
            for time, arrival in zip(self.times[address][first:], arrivals))])
        self.expect(longest <= FEED_BOUND_US, "SDK-LIVENESS", f"{name} delayed the entry of {(since - self.origin) / 1e6:.1f} s "
                                                     f"by {longest / 1e6:.1f} s beside a quorum")
        if response and "unknown sequence" in response.get("error", ""):
            self.expect(False, "SDK-FEED", f"{name} denies an entry that the account has: {response['error']}")

    def run_checks(self) -> None:
        for request in self.requests.values():
            response = self.responses.get(request["id"], {})
            if "status" in response:
                self.check_result(request, response, response["result_key"], response["end"])
            for key, result in zip(request.get("keys", []), response.get("results") or []):
                if result:
                    self.check_result(request, result, key, response["end"])
        for request in self.requests.values():
            response, operation = self.responses.get(request["id"], {}), request["operation"]
            name, shard = self.describe_call(request), get_shard(parse_address(request["address"]))
            if operation == "feed":
                self.check_feed(request, response)
            elif not response:
                self.expect(False, "NO-RESULT", f"{name} never returned")
            if not response:
                continue
            self.expect(not response.get("is_halted"), "LIGHT-CLIENT", f"{name} halted on an honest network")
            if operation in KEYED_OPERATIONS:
                self.expect(("error" not in response) == (response["status"] in FINAL_STATUSES), "SDK-RESULT",
                            f"{name} has the status {response['status']} and the error {response.get('error')}")
                self.expect(not request.get("is_after_drain") or response["status"] == "settled", "SDK-LIVENESS",
                            f"{name} is {response['status']} after the drain: {response.get('error')}")
                if operation in ("pay", "cancel"):  # The others do not report when their wait for a credit begins.
                    self.check_payment_latency(request, response)
            elif "header" in response:
                self.check_balance(request, response)
            elif "sequences" in response:
                self.check_statement(request, response)
            elif response.get("are_used"):
                self.expect(not response["are_used"][-1], "SDK-RESULT", f"{name} reports an unused key as used")
                self.counts["sdk used keys reported as unused"] += response["are_used"][:-1].count(False)
            is_answer = response.get("status") == "conflict" or response.get("error_name") in ANSWERS.get(operation, ())
            if "error" in response and not is_answer and not (operation == "feed" and response["has_timed_out"]):
                is_served = all(self.checker.is_served(used_shard, response["start"], response["end"])
                                for used_shard in (shard, *request.get("other_shards", ())))
                self.errors[operation, is_served, summarize_error(response["error"])].append(request)
        for (operation, is_served, text), requests in sorted(self.errors.items(), key=lambda item: item[0]):
            message = f"{len(requests)} x {text}; first {self.describe_call(requests[0])}"
            if operation in KEYED_OPERATIONS or is_served:  # A read may fail while its shard or gateways are down.
                self.expect(False, "SDK-ERROR" if is_served else "SDK-ERROR-UNDER-FAULT", message)
            else:
                self.checker.notes.append(message)
