"""An in-memory S3 bucket with adjustable latency and failures. It verifies no signature."""

from __future__ import annotations

import http.server
import multiprocessing
import random
import time
import urllib.parse

LIST_PAGE_SIZE = 1000


class ObjectStore(http.server.ThreadingHTTPServer):
    """Serves from a child process. latency is in seconds; error_share and corruption_share are fractions of the requests."""
    request_queue_size = 1024

    def __init__(self, host: str, port: int, latency: float) -> None:
        super().__init__((host, port), ObjectHandler)
        self.address, self.objects = f"{host}:{port}", dict[str, bytes]()
        self.latency, self.error_share, self.corruption_share = (multiprocessing.RawValue("d", v) for v in (latency, 0, 0))
        self.process = multiprocessing.get_context("fork").Process(target=self.serve_forever, daemon=True)
        self.process.start()

    def handle_error(self, *_: object) -> None:
        """Ignore the connections that a node closes when it cancels a request."""


class ObjectHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: ObjectStore

    def log_message(self, *_: object) -> None:
        pass

    def send_body(self, status: int, body: bytes) -> None:
        time.sleep(self.server.latency.value)
        if random.random() < self.server.error_share.value:  # A failed PUT has still stored its object.
            status, body = 503, b"<Error><Code>SlowDown</Code></Error>"
        self.send_response(status)
        for name, value in (("Content-Length", len(body)), ("Last-Modified", self.date_time_string()), ("ETag", '"0"')):
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def do_PUT(self) -> None:
        body, parts, position = self.rfile.read(int(self.headers["Content-Length"])), [], 0
        if len(body) < int(self.headers["Content-Length"]):
            raise EOFError("the body of a PUT is shorter than its Content-Length")
        while self.headers["X-Amz-Content-Sha256"].startswith("STREAMING"):  # The aws-chunked encoding.
            line_end = body.index(b"\r\n", position)
            size = int(body[position:line_end].split(b";")[0], 16)
            parts.append(body[line_end + 2:line_end + 2 + size])
            position = line_end + size + 4
            if size == 0:
                body = b"".join(parts)
                break
        self.server.objects[self.path.split("/", 2)[2]] = body
        self.send_body(200, b"")

    def do_GET(self) -> None:
        url = urllib.parse.urlparse(self.path)
        name, query = url.path.split("/", 2)[2], dict(urllib.parse.parse_qsl(url.query))
        if not name:
            start = max(query.get("start-after", ""), query.get("continuation-token", ""))
            keys = sorted(key for key in list(self.server.objects) if key.startswith(query["prefix"]) and key > start)
            page = keys[:LIST_PAGE_SIZE]
            truncation = (f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1]}</NextContinuationToken>"
                          if len(page) < len(keys) else "<IsTruncated>false</IsTruncated>")
            contents = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in page)
            self.send_body(200, f"<ListBucketResult>{truncation}{contents}</ListBucketResult>".encode())
        elif name not in self.server.objects:
            self.send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif self.command == "HEAD":
            self.send_body(200, self.server.objects[name])
        else:
            if random.random() < self.server.corruption_share.value:
                damaged = bytearray(self.server.objects[name])
                damaged[random.randrange(len(damaged))] ^= 1
                self.server.objects[name] = bytes(damaged)
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_body(206, self.server.objects[name][first:last + 1])

    do_HEAD = do_GET
