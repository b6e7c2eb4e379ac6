"""Checks that an account pays a request once, that refunds pay once and within the original, and what the SDK said about both."""

from __future__ import annotations

from collections import Counter, defaultdict

from formats import CREDIT, DEBIT, REJECTED, PaymentRequest, Receipt, parse_address, parse_request
from gateway import Json
from sdk_checker import MAX_HEADER_AGE_US, SdkChecker


class CheckoutChecker:
    def __init__(self, sdk: SdkChecker) -> None:
        self.sdk = sdk
        self.entries: dict[tuple[int, bytes], list[Receipt]] = defaultdict(list)  # By kind and reference, in order for each account.
        self.refunds: dict[str, list[Receipt]] = defaultdict(list)  # The debits, by the 16 digits of their original.
        for entry in (entry for entries in sdk.checker.statements.values() for entry in entries):
            self.entries[entry.kind, entry.reference].append(entry)
            if entry.kind == DEBIT and entry.reference.startswith(b"refund "):
                self.refunds[entry.reference.split()[1].decode()].append(entry)

    def expect(self, condition: object, promise: str, request: Json, message: str) -> None:
        self.sdk.expect(condition, promise, f"{self.sdk.describe_call(request)} {message}")

    def check_request(self, request: Json, terms: PaymentRequest) -> None:
        self.expect((terms.payee, terms.amount) == (parse_address(request["address"]), request["amount"]), "REQUEST", request,
                    "returned a link with other terms")
        debits = self.entries[DEBIT, terms.payment_reference]
        payment_count = max(Counter(debit.account for debit in debits).values(), default=0)
        self.expect(payment_count <= 1, "REQUEST", request, f"made a request that one account paid {payment_count} times")
        self.expect(all((debit.counterparty, debit.amount) == (terms.payee, terms.amount) and debit.time <= terms.expires_at
                        for debit in debits), "REQUEST", request, "made a request that was paid against its terms or after its expiry")
        self.sdk.counts[f"requests with {len(debits)} payers"] += 1
        self.sdk.counts["requests paid after a rejected attempt"] += bool(debits and self.entries[REJECTED, terms.payment_reference])

    def check_request_payment(self, request: Json, response: Json) -> None:
        terms, address = parse_request(request["link"]), parse_address(request["address"])
        debits = [debit for debit in self.entries[DEBIT, terms.payment_reference] if debit.account == address]
        self.expect(response["status"] != "conflict", "REQUEST", request, "reports a conflict between equal payments")
        if response["status"] in ("settled", "debited"):
            self.expect(self.sdk.decode_entry(request, response["receipt"]) in debits, "REQUEST", request,
                        "returned a receipt that does not pay the request")
        elif response.get("error_name") == "request_expired":
            self.expect(not debits and terms.expires_at < response["end"], "REQUEST", request, "reports a paid or open request as expired")
            self.sdk.counts["sdk pay_request expired"] += 1
        elif response.get("error_name") == "expired":  # A refusal does not prove that no other device has paid.
            self.expect(terms.expires_at < response["end"], "REQUEST", request, "was refused as expired before the request's expiry")

    def check_request_status(self, request: Json, response: Json) -> None:
        terms, state = parse_request(request["link"]), response["state"]
        credits = self.entries[CREDIT, terms.payment_reference]
        returned = [self.sdk.decode_entry(request, text) for text in response["payments"]]
        self.expect(returned == credits[:len(returned)] and (state == "paid") == bool(returned), "REQUEST", request,
                    f"is {state}, with other payments than the first credits")
        verified = [sequence for time, sequence in self.sdk.returned.get((request.get("client"), terms.payee), [])
                    if time < response["start"] and request.get("client")]
        self.expect(all(credit.time >= response["start"] - MAX_HEADER_AGE_US and credit.sequence > max(verified, default=0)
                        for credit in credits[len(returned):]), "REQUEST", request, "omits a credit that is old, or known to this client")
        self.expect(state != "expired" or terms.expires_at < response["end"], "REQUEST", request, "is expired before its expiry")
        self.sdk.counts[f"sdk requests read as {state}"] += 1

    def check_original(self, original_id: str, calls: list[tuple[Json, Json]]) -> None:
        original, debits = self.sdk.debits.get(bytes.fromhex(original_id)), self.refunds.pop(original_id[:16], [])
        if not original:
            self.expect(False, "REFUND", calls[0][0], "refunds a payment that the final statements lack")
            return
        by_id = {debit.reference.split()[2].decode(): debit for debit in debits}
        remainder = original.amount - sum(debit.amount for debit in debits)
        self.expect(len(by_id) == len(debits), "REFUND", calls[0][0], "belongs to an original of which one refund ID paid twice")
        self.expect(remainder >= 0, "REFUND", calls[0][0], f"belongs to an original that its refunds exceed by {-remainder}")
        for refund_id, debit in by_id.items():
            self.expect((debit.account, debit.counterparty) == (original.counterparty, original.account) and any(
                request["refund_id"] == refund_id and request["amount"] in (0, debit.amount) for request, _ in calls),
                "REFUND", calls[0][0], f"belongs to an original whose refund {refund_id} nobody requested so")
        for request, response in calls:
            debit, error_name = by_id.get(request["refund_id"]), response.get("error_name")
            is_paid = bool(debit and request["amount"] in (0, debit.amount))
            if response.get("status") in ("settled", "debited"):
                self.expect(is_paid and self.sdk.decode_entry(request, response["receipt"]) == debit, "REFUND", request,
                            "returned the receipt of another refund")
            elif error_name in ("refund_limit", "key_conflict"):
                self.expect(not is_paid and (debit if error_name == "key_conflict" else remainder < max(1, request["amount"])),
                            "REFUND", request, f"failed with {error_name} without cause")
                self.sdk.counts[f"sdk refund {error_name}"] += 1
        self.sdk.counts["refunds"] += len(debits)

    def check_record(self) -> None:
        for request, response in self.sdk.list_calls("create_request"):
            if "link" in response:
                self.check_request(request, parse_request(response["link"]))
        for request, response in self.sdk.list_calls("pay_request", "get_request_status"):
            if "status" in response:
                self.check_request_payment(request, response)
            elif "state" in response:
                self.check_request_status(request, response)
        calls_by_original: dict[str, list[tuple[Json, Json]]] = defaultdict(list)
        for call in self.sdk.list_calls("refund"):
            calls_by_original[call[0]["original_id"]].append(call)
        for original_id, calls in calls_by_original.items():
            self.check_original(original_id, calls)
        self.sdk.expect(not self.refunds, "REFUND", f"{len(self.refunds)} originals have refunds without a call")
