"""Checks what the SDK said about authorizations against the captures that AuthorizationChecker has matched."""

from __future__ import annotations

from base64 import b64decode

from authorization_checker import AuthorizationChecker, list_legs, list_openings
from formats import RELEASE, RELEASE_KIND, Reader, decode, encode_authorization_id, get_shard, parse_address
from gateway import Json
from sdk_checker import MAX_HEADER_AGE_US, SdkChecker

NEVER = 2**63


class SdkAuthorizationChecker:
    def __init__(self, sdk: SdkChecker, authorizations: AuthorizationChecker) -> None:
        self.sdk, self.paid_legs, statements = sdk, authorizations.paid_legs, sdk.checker.statements
        self.openings = {encode_authorization_id(opening): opening for opening in list_openings(statements)}
        self.terms = {key: authorizations.get_terms(opening) for key, opening in self.openings.items()}
        self.closing_times = dict.fromkeys(self.openings, NEVER) | {
            encode_authorization_id(entry): entry.time for entries in statements.values() for entry in entries
            if (entry.kind, entry.operation) == (RELEASE, RELEASE_KIND)}

    def expect(self, condition: object, request: Json, message: str) -> None:
        self.sdk.expect(condition, "SDK-AUTHORIZATION", f"{self.sdk.describe_call(request)} {message}")

    def compute_remaining(self, authorization_id: bytes, time: int) -> int:
        return self.terms[authorization_id]["amount"] - sum(
            leg.amount + leg.fee for legs in self.paid_legs[authorization_id] for leg in legs if leg.time <= time)

    def check_capture(self, authorization_id: bytes, request: Json, response: Json) -> None:
        status, legs = response["capture_status"], self.paid_legs[authorization_id][request["number"] - 1]
        is_paid = [[leg.counterparty.hex(), leg.amount + leg.fee] for leg in legs] == list_legs(request)
        is_true = {"settled": is_paid, "debited": is_paid, "conflict": legs and not is_paid,
                   "not_executed": not legs and self.closing_times[authorization_id] <= response["end"]}.get(status, True)
        self.expect(is_true, request, f"is {status}, but the ledger paid {len(legs)} legs under its number")
        self.expect(("error" not in response) == (status in ("settled", "not_executed")), request,
                    f"has the status {status} and the error {response.get('error')}")
        if status == "settled":
            expected = [[leg, *[self.sdk.credits.get(leg.transaction_id)] * (get_shard(leg.counterparty) != get_shard(leg.account))]
                        for leg in legs]
            returned = [[self.sdk.decode_entry(request, result[field]) for field in ("receipt", "credit") if field in result]
                        for result in response["leg_results"]]
            self.expect(returned == expected, request, "returned other receipts than those of its legs")
        self.sdk.counts[f"sdk capture {status}" + " after the closing" * (self.closing_times[authorization_id] < response["start"])] += 1

    def check_release(self, authorization_id: bytes, request: Json, response: Json) -> None:
        if "error" not in response:
            self.expect(self.closing_times[authorization_id] <= response["end"], request, "succeeded, but the authorization was open")
            self.sdk.counts["sdk releases"] += 1
        elif response.get("error_name") == "not_releasable":
            is_payer = parse_address(request["address"]) == self.openings[authorization_id].account
            self.expect(is_payer and self.terms[authorization_id]["is_hold"], request, "was denied without cause")
            self.sdk.counts["sdk releases denied"] += 1

    def check_state(self, authorization_id: bytes, request: Json, response: Json) -> None:
        if "error" in response:
            self.expect(response.get("error_name") != "not_found", request, "denies an authorization that the payer had verified")
            return
        time, terms = response["block_time"], self.terms[authorization_id]
        state = "closed" if self.closing_times[authorization_id] <= time else "expired" if terms["expires_at"] < time else "open"
        remaining = self.compute_remaining(authorization_id, time) * (state == "open")
        is_guaranteed = terms["is_hold"] and parse_address(request["address"]) != self.openings[authorization_id].account
        expected = {"state": state, "remaining": remaining, "guaranteed": remaining * is_guaranteed}
        self.expect(expected.items() <= response.items(), request, f"returned another state than {expected}")
        self.expect(response["start"] - time <= MAX_HEADER_AGE_US, request, "returned a stale state")
        self.sdk.counts[f"sdk authorizations read as {state}"] += 1

    def check_reserved(self, request: Json, response: Json) -> None:
        address, time = parse_address(request["address"]), decode(b64decode(response["header"]), Reader.read_header).time
        open_ids = [key for key, opening in self.openings.items()
                    if opening.account == address and opening.time <= time < self.closing_times[key]]
        expected = sum(self.compute_remaining(key, time) for key in open_ids if self.terms[key]["is_hold"]), len(open_ids)
        self.expect((response["reserved"], response["authorization_count"]) == expected, request,
                    f"returned another reserved amount and count than {expected}")
        self.sdk.counts["sdk reserved amounts"] += 1

    def check_record(self) -> None:
        for operation, check_call in (("capture", self.check_capture), ("release", self.check_release),
                                      ("get_authorization", self.check_state)):
            for request, response in self.sdk.list_calls(operation):
                authorization_id = b64decode(request["authorization"])
                self.expect(authorization_id in self.openings, request, "uses an authorization that the final statements lack")
                if response and authorization_id in self.openings:
                    check_call(authorization_id, request, response)
        for request, response in self.sdk.list_calls("get_reserved"):
            if "reserved" in response:
                self.check_reserved(request, response)
