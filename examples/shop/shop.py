#!/usr/bin/env python3
"""A shop that takes payments through `nalora proxy`, with only Python's standard library. See README.md."""

import argparse
import base64
import hashlib
import hmac
import json
import os
import sqlite3
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from datetime import datetime, timedelta, timezone
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PROXY_TIMEOUT_SECONDS = 60
MAX_WEBHOOK_AGE_SECONDS = 300
MAX_WEBHOOK_BYTES = 16 << 10
MIN_AUTHORIZATION_LIFETIME = timedelta(days=1)

SCHEMA = """
CREATE TABLE IF NOT EXISTS orders (
    order_id TEXT PRIMARY KEY, amount INTEGER NOT NULL, link TEXT NOT NULL, payment_reference TEXT NOT NULL UNIQUE, payment_id TEXT UNIQUE
);
CREATE TABLE IF NOT EXISTS refunds (
    order_id TEXT NOT NULL, refund_id TEXT NOT NULL, amount INTEGER NOT NULL, transaction_id TEXT NOT NULL UNIQUE,
    PRIMARY KEY (order_id, refund_id)
);
CREATE TABLE IF NOT EXISTS authorizations (order_id TEXT PRIMARY KEY, authorization_id TEXT NOT NULL UNIQUE);
CREATE TABLE IF NOT EXISTS captures (
    order_id TEXT NOT NULL, number INTEGER NOT NULL, payment_id TEXT NOT NULL UNIQUE, PRIMARY KEY (order_id, number)
);
"""


def call_proxy(path: str, body: Json | None = None) -> Json:
    """Sends a GET request, or with a body a POST request. Each call of this shop is safe to repeat."""
    token = Path(os.environ["NALORA_PROXY_TOKEN_FILE"]).read_text().strip()
    request = urllib.request.Request(
        os.environ["NALORA_PROXY_URL"] + path,
        data=None if body is None else json.dumps(body).encode(),
        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
    )
    try:
        with urllib.request.urlopen(request, timeout=PROXY_TIMEOUT_SECONDS) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        sys.exit(f"the proxy responded with status {error.code}: {error.read().decode()}")


def load_order(database: sqlite3.Connection, order_id: str) -> Json:
    row = database.execute("SELECT * FROM orders WHERE order_id = ?", [order_id]).fetchone()
    if row is None:
        sys.exit(f"there is no order {order_id!r}")
    return dict(row)


def check_out(database: sqlite3.Connection, order_id: str, amount: int) -> Json:
    """Returns the order with its link. A repeated checkout returns the stored link, so the order is paid once."""
    request = call_proxy("/v1/requests", {"amount": str(amount), "reference": order_id, "valid_for_seconds": 900})
    with database:
        database.execute(
            "INSERT OR IGNORE INTO orders VALUES (?, ?, ?, ?, NULL)", [order_id, amount, request["link"], request["payment_reference"]]
        )
    order = load_order(database, order_id)
    if order["amount"] != amount:
        sys.exit(f"order {order_id!r} has the amount {order['amount']}, not {amount}")
    return order


def record_credit(database: sqlite3.Connection, entry: Json) -> None:
    """Marks an order as paid by the first credit with its reference and exact amount. A repeated entry changes nothing."""
    with database:
        database.execute(
            "UPDATE orders SET payment_id = ? WHERE payment_reference = ? AND amount = ? AND payment_id IS NULL",
            [entry["id"], entry.get("reference", ""), int(entry["amount"])],
        )


def accept_authorization(database: sqlite3.Connection, order_id: str, authorization: Json) -> Json:
    """Stores an authorization that names the order and lasts long enough. Without the reference, one could serve two orders."""
    earliest_expiry = (datetime.now(timezone.utc) + MIN_AUTHORIZATION_LIFETIME).strftime("%Y-%m-%dT%H:%M:%S")
    if authorization.get("reference") != order_id or authorization["expires_at"] < earliest_expiry:
        sys.exit(f"the authorization is closed, expires within a day, or is not for order {order_id!r}")
    with database:
        database.execute("INSERT OR IGNORE INTO authorizations VALUES (?, ?)", [order_id, authorization["authorization_id"]])
    return authorization


def accept_hold(database: sqlite3.Connection, order_id: str, amount: int, authorization_id: str) -> Json:
    """Verifies that the shop can collect amount. It is safe to deliver once this has returned."""
    hold = call_proxy("/v1/authorizations/" + urllib.parse.quote(authorization_id, safe=""))
    if int(hold["guaranteed"]) < amount:
        sys.exit(f"the authorization guarantees {hold['guaranteed']} to the shop, expected {amount}")
    return accept_authorization(database, order_id, hold)


def accept_subscription(database: sqlite3.Connection, order_id: str, authorization_id: str) -> Json:
    """Stores a mandate. It guarantees nothing, so deliver each period only after its bill has been collected."""
    return accept_authorization(database, order_id, call_proxy("/v1/authorizations/" + urllib.parse.quote(authorization_id, safe="")))


def capture_order(database: sqlite3.Connection, order_id: str, capture: Json) -> Json:
    """Collects under the order's authorization. The first leg must be the shop's."""
    row = database.execute("SELECT authorization_id FROM authorizations WHERE order_id = ?", [order_id]).fetchone()
    if row is None:
        sys.exit(f"order {order_id!r} has no authorization")
    result = call_proxy(f"/v1/authorizations/{row[0]}/captures", capture)
    if result["status"] not in ("settled", "debited"):
        sys.exit(f"the capture is {result['status']}: {result.get('detail', result.get('reason'))}")
    with database:
        database.execute("INSERT OR IGNORE INTO captures VALUES (?, ?, ?)", [order_id, result["number"], result["legs"][0]["id"]])
    return result


def capture_hold(database: sqlite3.Connection, order_id: str, amount: int) -> Json:
    """Collects amount, and returns the rest of the hold to the customer."""
    return capture_order(database, order_id, {"legs": [{"amount": str(amount), "reference": order_id}]})


def split_hold(database: sqlite3.Connection, order_id: str, commission: int, seller: str, amount: int) -> Json:
    """Pays the shop's commission and the seller's amount together."""
    legs = [{"amount": str(commission), "reference": order_id}, {"recipient": seller, "amount": str(amount), "reference": order_id}]
    return capture_order(database, order_id, {"legs": legs})


def collect_bill(database: sqlite3.Connection, order_id: str, number: int, amount: int) -> Json:
    """Collects a subscription's bill with number, from 1. One number pays once."""
    return capture_order(database, order_id, {"number": number, "legs": [{"amount": str(amount), "reference": f"{order_id}/{number}"}]})


def refund_order(database: sqlite3.Connection, order_id: str, refund_id: str, amount: int) -> Json:
    """Refunds a part of the order's payment, or of its first capture."""
    payment = database.execute(
        "SELECT payment_id FROM orders WHERE order_id = :id AND payment_id IS NOT NULL"
        " UNION ALL SELECT payment_id FROM captures WHERE order_id = :id AND number = 1",
        {"id": order_id},
    ).fetchone()
    if payment is None:
        sys.exit(f"order {order_id!r} is not paid")
    result = call_proxy(f"/v1/payments/{payment[0]}/refunds", {"refund_id": refund_id, "amount": str(amount)})
    if result["status"] not in ("settled", "debited"):
        sys.exit(f"the refund is {result['status']}; " + ("use another refund ID" if result["final"] else "repeat the command"))
    with database:
        database.execute("INSERT OR IGNORE INTO refunds VALUES (?, ?, ?, ?)", [order_id, refund_id, amount, result["id"]])
    return result


def reconcile_period(database: sqlite3.Connection, start: str, end: str) -> Json:
    """Matches the verified statement with the orders and refunds. The closing balance is the opening one plus the four totals."""
    statement = call_proxy("/v1/statement?" + urllib.parse.urlencode({"from": start, "before": end, "balances": "true"}))
    totals, unmatched_entries = {"sales": 0, "refunds": 0, "fees": 0, "unmatched": 0}, []
    for entry in statement["entries"]:
        known_ids = {
            "credit": ("sales", "SELECT 1 FROM (SELECT payment_id FROM orders UNION ALL SELECT payment_id FROM captures) WHERE payment_id = ?"),
            "debit": ("refunds", "SELECT 1 FROM refunds WHERE transaction_id = ?"),
        }
        category, query = known_ids.get(entry["kind"], ("unmatched", None))
        change = int(entry["balance_change"]) + int(entry["fee"])
        if change != 0 and (query is None or database.execute(query, [entry["id"]]).fetchone() is None):
            category = "unmatched"
            unmatched_entries.append(entry)
        totals[category] += change
        totals["fees"] -= int(entry["fee"])
    summary = statement["summary"]
    balances = {name: int(summary[name]) for name in ("opening_balance", "closing_balance")}
    return {**balances, **totals, "unmatched_entries": unmatched_entries}


def is_authentic(secret: str, message_id: str, timestamp: str, signatures: str, body: bytes) -> bool:
    """Verifies a Standard Webhooks request. With a package manager at hand, use the `standardwebhooks` library instead."""
    if not timestamp.isdecimal() or abs(time.time() - float(timestamp)) > MAX_WEBHOOK_AGE_SECONDS:
        return False
    key = base64.b64decode(secret.removeprefix("whsec_"))
    expected = b"v1," + base64.b64encode(hmac.digest(key, f"{message_id}.{timestamp}.".encode() + body, hashlib.sha256))
    return any(hmac.compare_digest(signature, expected) for signature in signatures.encode().split())


def serve_webhooks(database: sqlite3.Connection, port: int, secret_path: Path) -> None:
    class WebhookHandler(BaseHTTPRequestHandler):
        timeout = 10

        def do_POST(self) -> None:
            length = self.headers.get("Content-Length", "")
            body = self.rfile.read(min(int(length), MAX_WEBHOOK_BYTES)) if length.isdecimal() else b""
            message_id, timestamp, signatures = (self.headers.get(f"webhook-{name}", "") for name in ("id", "timestamp", "signature"))
            is_accepted = is_authentic(secret_path.read_text().split()[0], message_id, timestamp, signatures, body)
            if is_accepted and (event := json.loads(body))["type"] == "entry.credit":
                record_credit(database, event["data"])  # It commits before the response acknowledges the entry.
            self.send_response(204 if is_accepted else 401)
            self.end_headers()

    server = HTTPServer(("127.0.0.1", port), WebhookHandler)
    print(json.dumps({"url": f"http://127.0.0.1:{server.server_port}/"}), flush=True)
    server.serve_forever()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", default="shop.sqlite")
    commands = parser.add_subparsers(required=True)
    for name, function, parameters in [
        ("serve", serve_webhooks, {"port": int, "secret_path": Path}),
        ("checkout", check_out, {"order_id": str, "amount": int}),
        ("order", load_order, {"order_id": str}),
        ("hold", accept_hold, {"order_id": str, "amount": int, "authorization_id": str}),
        ("capture", capture_hold, {"order_id": str, "amount": int}),
        ("split", split_hold, {"order_id": str, "commission": int, "seller": str, "amount": int}),
        ("subscribe", accept_subscription, {"order_id": str, "authorization_id": str}),
        ("bill", collect_bill, {"order_id": str, "number": int, "amount": int}),
        ("refund", refund_order, {"order_id": str, "refund_id": str, "amount": int}),
        ("reconcile", reconcile_period, {"start": str, "end": str}),
    ]:
        command = commands.add_parser(name)
        command.set_defaults(function=function)
        for parameter, parameter_type in parameters.items():
            command.add_argument(parameter, type=parameter_type)
    arguments = vars(parser.parse_args())
    database = sqlite3.connect(arguments.pop("database"))
    database.row_factory = sqlite3.Row
    database.executescript(SCHEMA)
    print(json.dumps(arguments.pop("function")(database, **arguments)))


if __name__ == "__main__":
    main()
