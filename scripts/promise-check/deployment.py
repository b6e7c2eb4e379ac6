"""Adds an archive, gateway tiers, TLS and ext4 disks with power loss to a Network."""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import datetime
import fcntl
import ipaddress
import json
import os
import re
import shutil
import ssl
import struct
import subprocess
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from network import Network, Node
from object_store import ObjectStore

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
DISK_NAMES, DISK_MIB = ("data", "signer"), 400


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--archive-budget-mib", type=int, default=0, help="adds two S3 stores, and sets disk_budget_mib")
    parser.add_argument("--store-latency", type=float, default=0.02, help="seconds per request")
    parser.add_argument("--segment-ms", type=int, default=3000, help="sets archive_segment_ms")
    parser.add_argument("--tiers", action="store_true", help="gateways from index 2 on follow the two before them")
    parser.add_argument("--bursts", action="store_true", help="send load only at the start of each scenario, so that later "
                        "transfers cannot hide a stuck one; select scenarios of one shard")
    parser.add_argument("--tls", action="store_true", help="serve the gateway API over TLS, and datagrams")
    parser.add_argument("--ext4", action="store_true",
                        help="mount data/ and signer/ from images; needs root and a private mount namespace")


def run_tool(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


def write_certificate(host: str, certificate_path: Path, key_path: Path) -> None:
    """Write a self-signed certificate for the IP address host."""
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "gateway")])
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    certificate = (x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number(), now - day, now + 90 * day)
                   .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]), critical=False)
                   .sign(key, hashes.SHA256()))
    certificate_path.write_bytes(certificate.public_bytes(Encoding.PEM))
    key_path.touch(0o600)
    key_path.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))


class Deployment(Network):
    async def create_genesis(self) -> None:
        if self.options.archive_budget_mib:
            self.stores = [ObjectStore(self.host, self.allocate_endpoint().port, self.options.store_latency) for _ in range(2)]
            (self.directory / "credentials.toml").touch(0o600)
            (self.directory / "credentials.toml").write_text('access_key_id = "test"\nsecret_access_key = "test"\n')
        if self.options.tls:
            certificate = self.directory / "tls.pem"
            write_certificate(self.host, certificate, self.directory / "tls.key")
            os.environ["SSL_CERT_FILE"], self.scheme = str(certificate), "https"
            for node in self.nodes:
                if node.api:
                    node.api.tls_context = ssl.create_default_context(cafile=certificate)
        if self.options.ext4:
            (self.directory / "images").mkdir()
            run_tool("mount", "-t", "tmpfs", "images", self.directory / "images")
        await super().create_genesis()
        for gateways in self.gateways if self.options.tiers else []:
            for index, node in list(enumerate(gateways))[2:]:
                with (node.directory / "config.toml").open("a") as file:
                    file.writelines(f'[[upstreams]]\nnode_key = "{upstream.node_key}"\naddress = "{upstream.peer_address}"\n'
                                    for upstream in gateways[index - 2:index])
                for validator in self.validators[node.shard]:
                    path = validator.directory / "config.toml"
                    path.write_text(re.sub(rf"(?m)^  '{node.node_key}',?\n", "", path.read_text()))

    def configure_node(self, node: Node) -> None:
        super().configure_node(node)
        path = node.directory / "config.toml"
        text = path.read_text()
        if self.stores:
            text = f"disk_budget_mib = {self.options.archive_budget_mib}\n" + re.sub(r"(?m)^disk_budget_mib.*\n", "", text)
            text += f"archive_segment_ms = {self.options.segment_ms}\n" + "".join(
                f'[[archive.copies]]\nendpoint = "http://{store.address}"\nbucket = "history"\n'
                f'credentials = "{self.directory}/credentials.toml"\n' for store in self.stores if store.address not in text)
        if self.options.tls and node.api:
            text = text.replace("[gateway]\n", f'[gateway]\ntls_certificate = "{self.directory}/tls.pem"\n'
                                               f'tls_key = "{self.directory}/tls.key"\n')
        path.write_text(text)
        for name in DISK_NAMES if self.options.ext4 else ():
            (node.directory / name).mkdir(exist_ok=True)
            run_tool("mkfs.ext4", "-q", "-m", 0, "-b", 4096, "-J", "size=4", "-d", node.directory / name,
                     self.get_image_path(node, name), f"{DISK_MIB}M")
            self.mount_disk(node, name)

    def get_image_path(self, node: Node, name: str) -> Path:
        return self.directory / "images" / f"{node.name}-{name}"

    def mount_disk(self, node: Node, name: str) -> None:
        run_tool("mount", "-o", "loop,discard", self.get_image_path(node, name), node.directory / name)

    def shut_down_disk(self, node: Node, name: str) -> None:
        """Discard what the file system has not written. Every later operation fails with EIO."""
        descriptor = os.open(node.directory / name, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    async def remount_disks(self, node: Node) -> None:
        for name in DISK_NAMES:
            await asyncio.to_thread(run_tool, "umount", node.directory / name)
            await asyncio.to_thread(self.mount_disk, node, name)

    def fill_disk(self, node: Node, name: str) -> None:
        with (node.directory / name / "filler").open("ab") as file:
            for size in (2**24, 2**20, 2**16, 2**12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    async def replace_files(self, nodes: list[Node], paths: list[str], backup_name: str | None = None) -> None:
        if not self.options.ext4:
            return await super().replace_files(nodes, paths, backup_name)
        for node in nodes:
            for path in paths:  # rmtree cannot remove a mount point.
                await asyncio.to_thread(shutil.rmtree, node.directory / path, ignore_errors=True)
                if backup_name:
                    await asyncio.to_thread(shutil.copytree, self.directory / "backups" / backup_name / node.name / path,
                                            node.directory / path, dirs_exist_ok=True)
            await asyncio.to_thread(run_tool, "sync", "-f", *(node.directory / name for name in DISK_NAMES))

    async def check_conditions(self, timeout: float = 45) -> None:
        """Once the faults have ended, every running node must clear its conditions within timeout seconds."""
        nodes, deadline = [node for node in self.nodes if node.state == "online"], asyncio.get_running_loop().time() + timeout
        while True:
            statuses = dict(zip(nodes, await asyncio.gather(*map(self.get_status, nodes))))
            conditions = {node.name: found for node, status in statuses.items() if (found := [
                f"{c['code']}: {c['message']}" for c in status.get("conditions") or [] if c["code"] != "disk_filling"]
                + ["no status"] * (not status) + ["history is not stored"] * (not status.get("is_history_stored", True)))}
            if not conditions or asyncio.get_running_loop().time() > deadline:
                break
            await asyncio.sleep(1)
        self.recorder.add_event("expectation", promise="HEALTH", name="conditions_cleared", is_expected=not conditions,
                                detail=json.dumps(conditions))
        (self.directory / "statuses.json").write_text(json.dumps({node.name: s for node, s in statuses.items()}))

    def kill_all(self) -> None:
        super().kill_all()
        for store in self.stores:
            store.process.kill()
