"""Checks the traffic of the SDK's clients. SdkChecker tests their results, whichever transport has carried them."""

from __future__ import annotations

from base64 import b64decode

from formats import parse_address
from gateway import Json
from sdk_checker import SdkChecker

PACKET_BYTES, CLIENT_PACKET_TYPES, GATEWAY_PACKET_TYPES = 1232, (0xD1, 0xD4), (0xD2, 0xD3, 0xD5)
BLOCKING_FAULTS, MIN_CALL_COUNT = ("blocked", "replies_blocked"), 20


def check_packets(sdk: SdkChecker, request: Json, packets: list[bytes]) -> None:
    secrets = [parse_address(request[field]) for field in ("address", "recipient") if field in request]
    secrets += [request["reference"].encode()] if "reference" in request else []
    for packet in packets:
        sdk.expect(len(packet) == PACKET_BYTES if packet[0] in CLIENT_PACKET_TYPES
                   else packet[0] in GATEWAY_PACKET_TYPES and len(packet) <= PACKET_BYTES, "DATAGRAM",
                   f"{sdk.describe_call(request)} has a datagram of type {packet[0]:#x} with {len(packet)} bytes")
        sdk.expect(not any(secret in packet for secret in secrets), "PRIVACY",
                   f"{sdk.describe_call(request)} has an address or a reference in the clear")
    sdk.counts["datagrams inspected"] += len(packets)


def check_datagrams(sdk: SdkChecker) -> None:
    for operation in ("pay", "balance"):
        transports: dict[str, list[str]] = {}  # Of the successful calls, by fault.
        for request, response in sdk.list_calls(operation):
            if traffic := response.get("traffic"):
                check_packets(sdk, request, [b64decode(text) for text in traffic.get("packets", [])])
                sdk.counts["datagrams"] += traffic["sent_count"] + traffic["received_count"]
                sdk.counts["datagrams lost"] += traffic["lost_count"]
            if traffic and "error" not in response:
                transport = "both" if traffic["sent_count"] and traffic["tcp_dial_count"] else "udp" if traffic["sent_count"] else "tcp"
                transports.setdefault(request["udp_fault_name"], []).append(transport)
                sdk.counts[f"sdk {operation} with UDP fault {request['udp_fault_name']} by {transport}"] += 1
        for fault_name, used in transports.items():
            sdk.expect(fault_name not in BLOCKING_FAULTS or "udp" not in used, "DATAGRAM",
                       f"a call of {operation} has a result, although nothing reached its client")
            sdk.expect(fault_name != "none" or len(used) < MIN_CALL_COUNT or "udp" in used, "DATAGRAM-USE",
                       f"all {len(used)} calls of {operation} by returning phones needed a connection")
