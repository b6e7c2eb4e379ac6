"""The alterations of a record with --tls, --proxy and --upgrade-program, for the checks of the SDK's newer calls, the proxy and upgrades."""

from __future__ import annotations

from base64 import b64decode
from collections.abc import Callable, Iterator

from checker import Checker
from forgery import Forger
from formats import (CAPTURE_NONCE_BASE, DEBIT, PLEDGE_KIND, PLEDGED, REJECTED, RELEASE, RELEASE_KIND, Reader, Receipt, decode, get_shard,
                     parse_address, parse_request)
from gateway import Json, encode_base64
from sdk_checker import SdkChecker
from tampering import Alteration, forge_statement, replace_event


class RecordEditor:
    def __init__(self, record: list[Json], baseline: Checker) -> None:
        self.record, self.baseline, self.sdk = record, baseline, SdkChecker(baseline)

    def find_call(self, operation: str, condition: Callable[[Json, Json], object] = lambda *_: True, **fields: object) -> tuple[Json, Json]:
        """Return the first call of operation whose response has fields."""
        return next(call for call in self.sdk.list_calls(operation) if fields.items() <= call[1].items() and condition(*call))

    def edit_response(self, call: tuple[Json, Json], **fields: object) -> list[Json]:
        return replace_event(self.record, call[1], **fields)

    def find_entry(self, condition: Callable[[Receipt], object]) -> Receipt:
        return next(entry for entries in self.baseline.statements.values() for entry in entries if condition(entry))

    def replace_entry(self, entry: Receipt, *replacements: Receipt) -> list[Json]:
        entries = self.baseline.statements[entry.account]
        return forge_statement(self.record, self.baseline, entry.account,
                               [*entries[:entry.sequence - 1], *replacements, *entries[entry.sequence:]])


def decode_receipt(response: Json) -> Receipt:
    return decode(b64decode(response["receipt"]), Reader.read_receipt)


def generate_authorization_alterations(editor: RecordEditor) -> Iterator[Alteration]:
    capture = editor.find_call("capture", capture_status="settled")
    for status in ("not_executed", "conflict"):
        yield f"paid capture is {status}", "but the ledger paid", editor.edit_response(capture, capture_status=status)
    for status in ("not_executed", "conflict"):
        yield f"{status} capture is settled", "but the ledger paid", editor.edit_response(
            editor.find_call("capture", capture_status=status), capture_status="settled")
    yield "final capture has an error", "and the error", editor.edit_response(capture, error="timeout")
    yield "capture lacks a leg", "those of its legs", editor.edit_response(capture, leg_results=capture[1]["leg_results"][1:])
    leg = decode_receipt(capture[1]["leg_results"][0])
    yield "replayed capture pays again", "belong to no signed capture", editor.replace_entry(
        leg, leg, leg._replace(transaction_id=bytes(32), nonce=CAPTURE_NONCE_BASE + 10**6))
    closing = editor.find_entry(lambda e: (e.kind, e.operation) == (RELEASE, RELEASE_KIND) and e.amount
                                and e.account in editor.baseline.sdk_senders)
    yield "hold returns too little", "did not return", editor.replace_entry(closing, closing._replace(amount=closing.amount - 1))
    yield "hold returns twice", "closed 2 times", editor.replace_entry(closing, closing, closing)
    yield "authorization is lost", "the final statements lack", replace_event(
        editor.record, capture[0], authorization=encode_base64(bytes(26)))
    release = editor.find_call("release", lambda _, response: "error" not in response)
    yield "release succeeds too early", "the authorization was open", editor.edit_response(release, end=0)
    yield "payee cannot release", "denied without cause", editor.edit_response(
        editor.find_call("release", lambda request, _: request["address"] == editor.find_call(
            "capture", lambda other, _: other["authorization"] == request["authorization"])[0]["address"]),
        error="denied", error_name="not_releasable")
    state = editor.find_call("get_authorization", state="open")
    for field in ("remaining", "guaranteed"):
        yield f"false {field} amount", "another state", editor.edit_response(state, **{field: state[1][field] + 1})
    yield "closed authorization is open", "another state", editor.edit_response(
        editor.find_call("get_authorization", state="closed"), state="open")
    yield "stale authorization", "a stale state", editor.edit_response(state, start=state[1]["start"] + 11 * 10**6)
    yield "authorization is not found", "denies an authorization", editor.edit_response(state, error="not found", error_name="not_found")
    reserved = editor.find_call("get_reserved")
    yield "false reserved amount", "another reserved amount", editor.edit_response(reserved, reserved=reserved[1]["reserved"] + 1)


def generate_checkout_alterations(editor: RecordEditor) -> Iterator[Alteration]:
    payment = editor.find_call("pay_request", lambda request, response: parse_request(request["link"]).expires_at > response["end"],
                               status="settled")
    debit, expires_at = decode_receipt(payment[1]), parse_request(payment[0]["link"]).expires_at
    yield "request is paid twice", "paid 2 times", editor.replace_entry(debit, debit, debit._replace(payment_key=b"another attempt!"))
    yield "request is paid late", "after its expiry", editor.replace_entry(debit, debit._replace(time=expires_at + 1))
    created = editor.find_call("create_request")
    yield "link has another amount", "other terms", replace_event(editor.record, created[0], amount=1)
    refund = editor.find_call("refund", lambda request, _: request["amount"], status="settled")
    yield "request has another receipt", "does not pay the request", editor.edit_response(payment, receipt=refund[1]["receipt"])
    yield "equal payments conflict", "between equal payments", editor.edit_response(payment, status="conflict")
    for error_name, expected in (("request_expired", "request as expired"), ("expired", "before the request's expiry")):
        yield f"paid request fails with {error_name}", expected, editor.edit_response(payment, status="refused", error_name=error_name)
    paid, unpaid = (editor.find_call("get_request_status", state=state) for state in ("paid", "open"))
    yield "unpaid request is paid", "than the first credits", editor.edit_response(unpaid, state="paid")
    yield "paid request stays open", "omits a credit", editor.edit_response(
        paid, state="open", payments=[], start=paid[1]["start"] + 11 * 10**6)
    yield "request expires early", "before its expiry", editor.edit_response(unpaid, state="expired", end=0)
    debit = decode_receipt(refund[1])
    yield "refund pays twice", "refund ID paid twice", editor.replace_entry(debit, debit, debit._replace(payment_key=b"another refund!!"))
    yield "refunds exceed the original", "its refunds exceed", editor.replace_entry(debit, debit._replace(amount=1000))
    yield "refund pays another account", "nobody requested", editor.replace_entry(debit, debit._replace(counterparty=debit.account))
    yield "refund without a call", "without a call", editor.replace_entry(debit, debit._replace(reference=b"refund 0 a"))
    yield "refund of a lost payment", "the final statements lack", replace_event(editor.record, refund[0], original_id=bytes(32).hex())
    yield "refund has another receipt", "of another refund", editor.edit_response(refund, receipt=payment[1]["receipt"])
    for error_name in ("refund_limit", "key_conflict"):
        yield f"paid refund fails with {error_name}", "without cause", editor.edit_response(refund, status="refused", error_name=error_name)
    debit = decode_receipt(editor.find_call("pay", lambda request, _: request.get("spends_credit"), status="settled")[1])
    yield "verified credit cannot be spent", "a verified credit funds it", editor.replace_entry(
        debit, debit._replace(kind=REJECTED, reason=1))


def generate_datagram_alterations(editor: RecordEditor) -> Iterator[Alteration]:
    def find_call(operation: str, condition: Callable[[Json, Json], object]) -> tuple[Json, Json]:
        return editor.find_call(operation, lambda request, response: "traffic" in response and condition(request, response["traffic"]))

    def edit_traffic(call: tuple[Json, Json], **fields: object) -> list[Json]:
        return editor.edit_response(call, traffic=call[1]["traffic"] | fields)

    payment, balance = (find_call(operation, lambda _, traffic: not traffic["tcp_dial_count"]) for operation in ("pay", "balance"))
    yield "datagram denies a payment", "expected settled", editor.edit_response(payment, status="rejected")
    yield "datagram has a false balance", "is wrong", editor.edit_response(balance, balance=0)
    yield "request without padding", "with 100 bytes", edit_traffic(payment, packets=[encode_base64(b"\xd1" + bytes(99))])
    yield "oversized reply", "with 1233 bytes", edit_traffic(payment, packets=[encode_base64(b"\xd2" + bytes(1232))])
    yield "reply without encryption", "in the clear", edit_traffic(
        payment, packets=[encode_base64(b"\xd2" + parse_address(payment[0]["address"]))])
    yield "result through blocked UDP", "nothing reached its client", edit_traffic(
        find_call("pay", lambda request, traffic: request["udp_fault_name"].endswith("blocked") and traffic["sent_count"]),
        tcp_dial_count=0)
    calls = [{**event, "id": -index} for index in range(1, 30) for event in (payment[0] | {"udp_fault_name": "none"}, payment[1])]
    yield "phones never use datagrams", "needed a connection", [
        {**event, "traffic": event["traffic"] | {"tcp_dial_count": 1}} if "traffic" in event else event for event in editor.record + calls]


def generate_upgrade_alterations(editor: RecordEditor) -> Iterator[Alteration]:
    record, baseline = editor.record, editor.baseline

    def keep_old_release(*names: str) -> list[Json]:
        return [{**event, "is_upgraded": False} if event["type"] == "program" and event["node"] in names else event for event in record]

    yield "activation without a resolution", "without a resolution", [event for event in record if event["type"] != "version_resolution"]
    yield "activation with 85% of the stake", "under 90%", keep_old_release("validator-1-5")
    yield "activation with one gateway", "under 2/3 of the gateways", keep_old_release("gateway-2-0", "gateway-2-1")
    shard, epoch = max(baseline.documents)
    closing = baseline.headers[max(key for key, header in baseline.headers.items() if (header.shard, header.epoch) == (shard, epoch - 1))]
    forger = Forger([bytes.fromhex(event["seed"]) for event in baseline.events["key"]],
                    {number: document for (owner, number), document in baseline.documents.items() if owner == shard})
    yield "version falls", "returned to version 5", [*record, {
        "type": "chain", "time": 0, "shard": shard, "mode": "strict", "first": epoch, "last": epoch + 1,
        "proof": encode_base64(forger.close_epoch(closing, protocol_version=5))}]
    debit = editor.find_entry(lambda e: (e.kind, e.operation) == (DEBIT, PLEDGE_KIND) and get_shard(e.account) != get_shard(e.counterparty))
    yield "pledge precedes the activation", "before its shard's activation", editor.replace_entry(debit, debit._replace(time=1))
    yield "pledge to an old shard", "before its destination's activation", editor.replace_entry(debit, debit._replace(time=1))
    yield "pledge is rejected", "rejected without cause", editor.replace_entry(debit, debit._replace(kind=REJECTED, reason=1))
    delivery = editor.find_entry(lambda entry: entry.kind == PLEDGED)
    yield "pledge is delivered twice", "not delivered exactly once", editor.replace_entry(delivery, delivery, delivery)
    yield "pledge is lost", "not delivered exactly once", editor.replace_entry(delivery)
    yield "pledge without a sender", "a pledge that nobody sent", editor.replace_entry(
        delivery, delivery._replace(transaction_id=bytes(32)))
    old_exit = baseline.events["program_exit"][0]
    yield "old release crashes", "not for an active version", replace_event(record, old_exit, exit_code=2)
    yield "old release exits before the activation", "not for an active version", replace_event(record, old_exit, time=0)


def generate_proxy_alterations(editor: RecordEditor) -> Iterator[Alteration]:
    record, events = editor.record, editor.baseline.events
    settled = next(event for event in events["proxy_response"] if event["body"].get("status") == "settled")
    yield "proxy reports a paid key as rejected", "another result", replace_event(
        record, settled, body={**settled["body"], "status": "rejected"})
    yield "proxy reports a final result with 202", "no documented response", replace_event(record, settled, http_status=202)
    yield "proxy pays without a request", "nobody requested", [event for event in record if event.get("key") != settled["key"]]
    webhooks = [event for event in events["webhook"] if event["proxy"] == 0]
    yield "webhook is skipped", "skips an unacknowledged", [event for event in record if event.get("id") != webhooks[0]["id"]]
    yield "last webhook is lost", "proxy 0 posted", [event for event in record if event.get("id") != webhooks[-1]["id"]]
    yield "webhook is altered", "differs from the statement", replace_event(
        record, webhooks[0], body=webhooks[0]["body"].replace('"amount":"', '"amount":"1'))
    yield "webhook is unsigned", "no valid signature", replace_event(record, webhooks[0], signature="")
    yield "webhook changes its ID", "a second ID", [*record, {**webhooks[0], "id": "other"}]


def generate_feature_alterations(record: list[Json], baseline: Checker) -> Iterator[Alteration]:
    for generate in (generate_authorization_alterations, generate_checkout_alterations, generate_datagram_alterations,
                     generate_proxy_alterations, generate_upgrade_alterations):
        yield from generate(RecordEditor(record, baseline))
