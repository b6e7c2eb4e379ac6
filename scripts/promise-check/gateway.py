"""A minimal asyncio HTTP/1.1 client for the gateway's Connect JSON API and the admin endpoint."""

from __future__ import annotations

import asyncio
import base64
import json
import ssl
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]
SERVICE_PATH = "/nalora.v1.GatewayService/"
TRANSPORT_ERRORS = (OSError, EOFError)  # OSError includes TimeoutError.


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


class Endpoint:
    def __init__(self, host: str, port: int) -> None:
        self.host, self.port = host, port
        self.tls_context: ssl.SSLContext | None = None
        self.idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def send_request(self, method: str, path: str, body: bytes = b"", content_type: str = "application/json",
                           timeout: float | None = 3, on_data: Callable[[bytes], None] | None = None,
                           headers: dict[str, str] | None = None) -> tuple[int, bytes]:
        """Return the status and the body. With on_data, a 200 body is passed to it in chunks instead."""
        async with asyncio.timeout(timeout):
            while self.idle_connections and (self.idle_connections[-1][0].at_eof()
                                             or self.idle_connections[-1][0].exception()):
                self.idle_connections.pop()[1].close()
            reader, writer = (self.idle_connections.pop() if self.idle_connections
                              else await asyncio.open_connection(self.host, self.port, ssl=self.tls_context))
            try:
                extra_lines = "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
                writer.write(f"{method} {path} HTTP/1.1\r\nHost: {self.host}\r\nContent-Type: {content_type}\r\n"
                             f"{extra_lines}Content-Length: {len(body)}\r\n\r\n".encode() + body)
                status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
                status, headers = int(status_line.split()[1]), dict(line.split(": ", 1) for line in lines)
                chunks: list[bytes] = []
                consume = on_data if on_data and status == 200 else chunks.append
                if headers.get("transfer-encoding") == "chunked":
                    while size := int(await reader.readuntil(b"\r\n"), 16):
                        consume((await reader.readexactly(size + 2))[:-2])
                    await reader.readuntil(b"\r\n")
                elif "content-length" not in headers and headers.get("connection") == "close":
                    while data := await reader.read(2**16):
                        consume(data)
                else:
                    consume(await reader.readexactly(int(headers.get("content-length", 0))))
            except BaseException:
                writer.close()
                raise
        self.idle_connections.append((reader, writer))
        return status, b"".join(chunks)

    async def call_unary(self, method: str, request: Json, timeout: float = 3) -> Json:
        """Return the response, or {"error": ...} after a refusal or a transport error."""
        try:
            status, body = await self.send_request("POST", SERVICE_PATH + method, json.dumps(request).encode(),
                                                   timeout=timeout)
        except TRANSPORT_ERRORS as error:
            return {"error": type(error).__name__}
        return dict(json.loads(body)) if status == 200 else {"error": body.decode()}

    async def call_stream(self, method: str, request: Json, on_message: Callable[[Json], None],
                          timeout: float | None) -> str | None:
        """Pass each message to on_message. Return the error that ended the stream, or None."""
        buffer = bytearray()
        trailer: Json = {}

        def parse_envelopes(data: bytes) -> None:
            buffer.extend(data)
            while len(buffer) >= 5 and len(buffer) >= (end := 5 + int.from_bytes(buffer[1:5])):
                (trailer.update if buffer[0] & 2 else on_message)(json.loads(buffer[5:end]))
                del buffer[:end]

        payload = json.dumps(request).encode()
        try:
            status, body = await self.send_request(
                "POST", SERVICE_PATH + method, b"\0" + len(payload).to_bytes(4) + payload,
                "application/connect+json", timeout, parse_envelopes)
        except TRANSPORT_ERRORS as error:
            return type(error).__name__
        return body.decode() if status != 200 else json.dumps(trailer["error"]) if "error" in trailer else None

    async def get_body(self, path: str, timeout: float = 1) -> bytes | None:
        """Return the body of a 200 response, or None."""
        try:
            status, body = await self.send_request("GET", path, timeout=timeout)
        except TRANSPORT_ERRORS:
            return None
        return body if status == 200 else None
