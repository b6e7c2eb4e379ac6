"""Pays through two processes of `nalora proxy`, which are killed at random, and receives their webhooks. proxy_checker.py checks the record."""

from __future__ import annotations

import asyncio
import json
import shutil
import subprocess
from base64 import b64encode
from functools import partial

from formats import format_address
from gateway import TRANSPORT_ERRORS
from network import Network
from workload import Rates, Workload, retry_until_success

PROXY_SHARD, PROXY_COUNT, WEBHOOK_FAILURE_SHARE = 2, 2, 0.01


class ProxyWorkload:
    workload: Workload

    def __init__(self, network: Network) -> None:
        self.network, self.wallet = network, network.create_wallet(PROXY_SHARD)
        network.extra_wallets.append(self.wallet)
        self.endpoints = [network.allocate_endpoint() for _ in range(PROXY_COUNT)]
        self.acknowledged_sequences, self.payment_count = [0] * PROXY_COUNT, 0

    def start_proxies(self, workload: Workload) -> None:
        self.workload, token, secret = workload, workload.random.randbytes(32).hex(), b64encode(workload.random.randbytes(32)).decode()
        self.network.write_wallet(self.wallet, self.network.directory / "proxy.key")
        for name, text in (("proxy.token", token), ("webhook.secret", f"whsec_{secret}")):
            (self.network.directory / name).touch(0o600)
            (self.network.directory / name).write_text(text + "\n")
        self.headers = {"Authorization": f"Bearer {token}"}
        workload.add_event("sdk_wallets", addresses=[format_address(self.wallet.address)])
        workload.add_event("proxy_account", address=self.wallet.address.hex(), secret=secret)
        for index in range(PROXY_COUNT):
            workload.start_task(workload.background, self.run_proxy(index))

    async def run_proxy(self, index: int) -> None:
        """Kill and restart the proxy every few seconds. Each proxy but the first sometimes loses its state directory."""
        network, random, state_directory = self.network, self.workload.random, f"state/proxy-{index}"
        async with await asyncio.start_server(partial(self.receive_webhook, index), "127.0.0.1") as receiver:
            while True:
                with (network.directory / f"proxy-{index}.log").open("ab") as log:
                    process = subprocess.Popen(
                        [network.binary, "proxy", "--wallet", "proxy.key", "--network", "nodes/network.toml", "--state", state_directory,
                         "--listen", f"{network.host}:{self.endpoints[index].port}", "--token-file", "proxy.token", "--timeout", "2s",
                         "--webhook-url", f"http://127.0.0.1:{receiver.sockets[0].getsockname()[1]}/",
                         "--webhook-secret-file", "webhook.secret"], cwd=network.directory, stdout=log, stderr=log)
                try:
                    await asyncio.sleep(random.uniform(1, 12))
                    if process.poll() is not None:
                        self.workload.add_event("failure", promise="CRASH", message=f"proxy {index} exited with {process.returncode}")
                finally:
                    process.kill()
                    process.wait()
                if index and random.random() < 0.3:
                    shutil.rmtree(network.directory / state_directory, ignore_errors=True)
                self.workload.add_event("fault", node=f"proxy-{index}", name="kill_proxy", seconds=0)

    async def receive_webhook(self, index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")[1:]
            headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
            body = (await reader.readexactly(int(headers["content-length"]))).decode()
            is_acknowledged = self.workload.random.random() > WEBHOOK_FAILURE_SHARE
            self.workload.add_event("webhook", proxy=index, body=body, is_acknowledged=is_acknowledged,
                                    **{name: headers.get(f"webhook-{name}") for name in ("id", "timestamp", "signature")})
            if is_acknowledged:
                self.acknowledged_sequences[index] = int(json.loads(body)["data"]["sequence"])
            writer.write(b"HTTP/1.1 %d Status\r\nConnection: close\r\nContent-Length: 0\r\n\r\n" % (200 if is_acknowledged else 500))
        except TRANSPORT_ERRORS:
            pass  # The proxy was killed.
        finally:
            writer.close()

    async def send_payment(self) -> None:
        """Send one payment to every proxy at once, and repeat each request until it has a final result."""
        random, self.payment_count = self.workload.random, self.payment_count + 1
        key, amount = random.randbytes(8).hex(), 10**15 if random.random() < 0.05 else random.randint(1, 1000)
        payment = {"recipient": format_address(self.workload.choose_wallet().address), "amount": str(amount), "reference": key}
        self.workload.add_event("proxy_request", key=key, **payment)

        async def post_payment(index: int) -> bool:
            try:
                status, body = await self.endpoints[index].send_request(
                    "POST", "/v1/payments", json.dumps(payment).encode(), timeout=10, headers={**self.headers, "Idempotency-Key": key})
            except TRANSPORT_ERRORS:
                return False
            self.workload.add_event("proxy_response", key=key, proxy=index, http_status=status, body=json.loads(body))
            return status not in (202, 429, 503)

        await asyncio.gather(*(retry_until_success(partial(post_payment, index), float("inf")) for index in range(PROXY_COUNT)))

    async def finish_run(self) -> None:
        """Wait until the first proxy has posted every entry. Each payment has one, and the account receives nothing."""
        async def has_posted_all_entries() -> bool:
            return self.acknowledged_sequences[0] >= self.payment_count

        try:
            await retry_until_success(has_posted_all_entries)
        except TimeoutError:
            pass  # proxy_checker.py reports it.

    def get_rates(self) -> Rates:
        return [(3, self.send_payment)]
