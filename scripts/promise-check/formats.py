"""Encodings and proof verification, written from docs/reference/formats.md alone."""

from __future__ import annotations

import base64
import hashlib
import itertools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Any, NamedTuple, TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

T = TypeVar("T")
Ranges = tuple[tuple[int, int], ...]
ZERO_HASH = bytes(32)
DEBIT, CREDIT, REJECTED, VOID, FEES, RELEASE, FORFEIT, CANCELLED, IMPORTED, ISSUED, FROZEN, UNFROZEN = range(1, 13)
TRANSFER_KIND, RESOLUTION_KIND, CANCEL_KIND, IMPORT_KIND, REDEEM_KIND, ORDER_KIND, QUORUM_KIND = 0, 2, 8, 9, 10, 11, 12
AUTHORIZE_KIND, RELEASE_KIND, CAPTURE_KIND = 13, 14, 15
SENDER_RECEIPT_KINDS = (DEBIT, REJECTED, CANCELLED, IMPORTED)
KEYED_NONCE_BASE, ORDER_NONCE_BASE, CAPTURE_NONCE_BASE = 10**12, 2 * 10**12, 3 * 10**12
PLEDGE_KIND = PLEDGED = REASON_DESTINATION_VERSION = 200  # Of the test version, from protocol/version6.go.
FINALIZE = 3
BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


class ProofError(Exception):
    """An encoding or a proof is invalid."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise ProofError(message)


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def encode_tag(name: str, version: int = 1) -> bytes:
    return b"N" + name.encode() + bytes([version])


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def encode_bytes(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


def encode_list(elements: Sequence[bytes]) -> bytes:
    return encode_varint(len(elements)) + b"".join(elements)


def encode_ranges(ranges: Sequence[tuple[int, int]]) -> bytes:
    previous_ends = [0] + [last for _, last in ranges]
    return encode_list([encode_varint(first - previous - 1) + encode_varint(last - first)
                        for (first, last), previous in zip(ranges, previous_ends)])


def format_address(address: bytes) -> str:
    """Return the bech32m text of a 22-byte address."""
    padded = int.from_bytes(address) << 4
    groups = [padded >> shift & 31 for shift in range(175, -1, -5)]
    checksum = 1
    for value in [3, 3, 3, 0, *(ord(letter) & 31 for letter in "nal"), *groups, *[0] * 6]:
        top, checksum = checksum >> 25, (checksum & 0x1FFFFFF) << 5 ^ value
        for bit, generator in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            checksum ^= generator * (top >> bit & 1)
    groups += [(checksum ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    return "nal1" + "".join(BECH32_ALPHABET[group] for group in groups)


def parse_address(text: str) -> bytes:
    address = (int("".join(f"{BECH32_ALPHABET.index(c):05b}" for c in text[4:-6]), 2) >> 4).to_bytes(22)
    require(format_address(address) == text, f"address {text} has an invalid checksum")
    return address


def get_shard(address: bytes) -> int:
    return int.from_bytes(address[:2])


def hash_payment_key(sender: bytes, name: bytes) -> bytes:
    return compute_hash(encode_tag("KY") + sender + encode_bytes(name))[:16]


def encode_authorization_id(opening: Receipt) -> bytes:
    return opening.account[:2] + opening.outbox_index.to_bytes(8) + opening.transaction_id[:16]


def compute_slot_address(authorization_id: bytes) -> bytes:
    return authorization_id[:2] + compute_hash(encode_tag("AS") + authorization_id[2:6])[:20]


def get_balance_change(receipt: Receipt) -> int:
    if receipt.kind in SENDER_RECEIPT_KINDS:
        return -receipt.fee - receipt.amount * (receipt.kind == DEBIT)
    return 0 if receipt.kind in (VOID, PLEDGED) else receipt.amount


def extend_key_chain(key_hash: bytes, payment_key: bytes) -> bytes:
    return compute_hash(encode_tag("KC") + key_hash + payment_key)


def derive_consensus_keys(seed: bytes, count: int = 64) -> dict[bytes, Ed25519PrivateKey]:
    """Return the key of seed and its successors, by public key."""
    keys = {}
    for _ in range(count):
        key = Ed25519PrivateKey.from_private_bytes(seed)
        keys[key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)] = key
        seed = compute_hash(encode_tag("KS") + seed)
    return keys


class Wallet:
    def __init__(self, shard: int, seed: bytes) -> None:
        self.shard, self.seed, self.nonces = shard, seed, itertools.count(1)
        self.private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.key = self.private_key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        self.address = shard.to_bytes(2) + compute_hash(encode_tag("AD") + self.key)[:20]

    def sign_transfer(self, network: bytes, recipient: bytes, amount: int, nonce: int, valid_until: int,
                      reference: bytes) -> bytes:
        message = (encode_tag("TX") + network + b"\0" + self.address + self.key + recipient + amount.to_bytes(8)
                   + nonce.to_bytes(8) + valid_until.to_bytes(8) + encode_bytes(reference))
        return message + self.private_key.sign(message)

    def sign_transaction(self, network: bytes, content: Content, valid_until: int, max_fee: int, nonce: int = 0,
                         payment_key: bytes = b"", key_point: int = 0) -> bytes:
        """Return a transaction of format version 2."""
        message = (encode_tag("TX", 2) + network + bytes([content.kind]) + self.address + self.key + content.recipient
                   + encode_varint(content.amount) + encode_varint(nonce) + valid_until.to_bytes(8)
                   + encode_bytes(content.reference) + encode_varint(max_fee)
                   + (b"\1" + payment_key + encode_varint(key_point) if payment_key else b"\0"))
        return message + self.private_key.sign(message)

    def sign_token(self, network: bytes, expires_at: int) -> bytes:
        message = encode_tag("RT") + network + self.address + b"\2" + expires_at.to_bytes(8) + self.key + b"\0"
        return message + self.private_key.sign(message)


class Tree(NamedTuple):
    size: int
    root: bytes


class Content(NamedTuple):
    """The fields that all signings of one payment share."""
    kind: int
    recipient: bytes
    amount: int
    reference: bytes


class Transfer(NamedTuple):
    """A transfer, a cancellation or an import. payment_key is empty if it has none."""
    id: bytes
    sender: bytes
    content: Content
    nonce: int
    valid_until: int
    max_fee: int
    payment_key: bytes
    key_point: int


class Header(NamedTuple):
    raw: bytes
    network: bytes
    shard: int
    epoch: int
    height: int
    parent_hash: bytes
    time: int
    body_hash: bytes
    accounts: Tree
    receipts: Tree
    channels: Tree
    history: Tree
    documents: Tree
    registry_hash: bytes
    next_document_hash: bytes


class CertifiedHeader(NamedTuple):
    header: Header
    vote: bytes
    vote_scope: tuple[bytes, int, int]
    view: int
    kind: int
    header_hash: bytes
    signers: tuple[int, ...]
    signatures: tuple[bytes, ...]


class Receipt(NamedTuple):
    raw: bytes
    kind: int
    reason: int
    operation: int
    account: bytes
    sequence: int
    previous_hash: bytes
    time: int
    transaction_id: bytes
    counterparty: bytes
    nonce: int
    amount: int
    fee: int
    outbox_index: int
    reference: bytes
    voided: Ranges
    payment_key: bytes
    imported_nonce: int

    @property
    def content(self) -> Content:
        """The content of the transaction that produced this receipt of its sender."""
        return Content(self.operation, self.counterparty, self.amount, self.reference)


class ReceiptProof(NamedTuple):
    certified: CertifiedHeader
    ancestor: Header | None
    history: list[bytes]
    indexes: list[int]
    receipts: list[Receipt]
    proof: list[bytes]


class Account(NamedTuple):
    address: bytes
    balance: int
    highest_nonce: int
    unused: Ranges
    entry_count: int
    entry_hash: bytes
    key_count: int
    key_hash: bytes
    hash: bytes


class AccountView(NamedTuple):
    certified: CertifiedHeader
    history: list[bytes]
    leaf_index: int
    address_hash: bytes
    next_hash: bytes
    account: Account | None
    account_hash: bytes
    proof: list[bytes]


class PaymentRequest(NamedTuple):
    hash: bytes
    payee: bytes
    amount: int
    payment_reference: bytes
    expires_at: int


class StallProof(NamedTuple):
    epoch: int
    height: int
    signatures: list[tuple[int, int, bytes]]  # The member index, the time and the signature.


class SingleMessage(NamedTuple):
    """A message of POST /v1/transfer or /v1/credits."""
    element_index: int
    receipt_proof: bytes
    peer_committee: Any
    refusal: tuple[int, bytes, int] | None
    tariff: Any
    stall: StallProof | None


class Channel(NamedTuple):
    raw: bytes
    outbox: Tree
    acknowledged: int
    sent_amount: int
    inbox: Tree
    received_amount: int
    peer_epoch: int
    peer_document_hash: bytes


@dataclass(frozen=True)
class StakeDocument:
    shard: int
    epoch: int
    previous_hash: bytes
    ends_at: int
    protocol_version: int
    members: tuple[tuple[bytes, int], ...]
    directory_hash: bytes

    def __post_init__(self) -> None:
        stakes = dict(self.members)
        require(stakes and len(stakes) == len(self.members) and 0 < min(stakes.values())
                and sum(stakes.values()) < 2**63, f"stake document of epoch {self.epoch} has invalid members")

    @cached_property
    def hash(self) -> bytes:
        return compute_hash(encode_tag("SD") + self.shard.to_bytes(2) + encode_varint(self.epoch) + self.previous_hash
                            + self.ends_at.to_bytes(8) + encode_varint(self.protocol_version)
                            + encode_list([key + encode_varint(stake) for key, stake in self.members])
                            + self.directory_hash)

    def has_quorum(self, keys: Iterable[bytes]) -> bool:
        stakes = dict(self.members)
        return 3 * sum(stakes.get(key, 0) for key in set(keys)) > 2 * sum(stakes.values())


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.offset = data, 0

    def read_fixed(self, length: int = 32) -> bytes:
        start, self.offset = self.offset, self.offset + length
        if self.offset > len(self.data):
            raise ProofError(f"encoding of {len(self.data)} bytes is truncated")
        return self.data[start:self.offset]

    def read_integer(self, length: int = 8) -> int:
        return int.from_bytes(self.read_fixed(length))

    def read_varint(self) -> int:
        value = 0
        for shift in range(0, 70, 7):
            byte = self.read_fixed(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require((byte or not shift) and value < 2**64, "varint is not canonical")
                return value
        raise ProofError("varint exceeds 10 bytes")

    def read_tag(self, name: str) -> int:
        """Consume the tag and return its offset."""
        if self.read_fixed(4) != encode_tag(name):
            raise ProofError(f"expected tag {name} at offset {self.offset - 4}")
        return self.offset - 4

    def read_versioned_tag(self, name: str) -> tuple[int, bool]:
        """Consume a tag of version 1 or 2. Return its offset, and whether it is of version 2."""
        tag = self.read_fixed(4)
        require(tag in (encode_tag(name), encode_tag(name, 2)), f"expected tag {name} at offset {self.offset - 4}")
        return self.offset - 4, tag[3] == 2

    def read_payment_key(self) -> bytes:
        payment_key = self.read_fixed(16)
        require(any(payment_key), "payment key is zero")
        return payment_key

    def read_bytes(self) -> bytes:
        return self.read_fixed(self.read_varint())

    def read_list(self, read_element: Callable[[], T]) -> list[T]:
        return [read_element() for _ in range(self.read_varint())]

    def read_option(self, read_value: Callable[[], T]) -> T | None:
        flag = self.read_integer(1)
        require(flag < 2, f"option flag is {flag}")
        return read_value() if flag else None

    def read_proof(self) -> list[bytes]:
        return self.read_list(self.read_fixed)

    def read_tree(self) -> Tree:
        return Tree(self.read_varint(), self.read_fixed())

    def read_member(self) -> tuple[bytes, int]:
        return self.read_fixed(), self.read_varint()

    def read_ranges(self) -> Ranges:
        ranges, last = [], 0
        for _ in range(self.read_varint()):
            first = last + 1 + self.read_varint()
            last = first + self.read_varint()
            ranges.append((first, last))
        return tuple(ranges)

    def read_transfer(self) -> Transfer:
        _, is_version_2 = self.read_versioned_tag("TX")
        _, kind = self.read_fixed(16), self.read_integer(1)
        sender, _, recipient = self.read_fixed(22), self.read_fixed(), self.read_fixed(22)
        read_number = self.read_varint if is_version_2 else self.read_integer
        amount, nonce, valid_until, reference = read_number(), read_number(), self.read_integer(), self.read_bytes()
        max_fee = self.read_varint() if is_version_2 else 2**64
        key_fields = self.read_option(lambda: (self.read_payment_key(), self.read_varint())) if is_version_2 else None
        self.read_fixed(64)
        return Transfer(compute_hash(self.data), sender, Content(kind, recipient, amount, reference), nonce,
                        valid_until, max_fee, *(key_fields or (b"", 0)))

    def read_header(self) -> Header:
        start = self.read_tag("HE")
        fields = (self.read_fixed(16), self.read_integer(2), self.read_varint(), self.read_varint(),
                  self.read_fixed(), self.read_integer(), self.read_fixed(), self.read_tree(), self.read_tree(),
                  self.read_tree(), self.read_tree(), self.read_tree(), self.read_fixed(), self.read_fixed())
        return Header(self.data[start:self.offset], *fields)

    def read_certified_header(self) -> CertifiedHeader:
        header, start = self.read_header(), self.read_tag("VO")
        scope = (self.read_fixed(16), self.read_integer(2), self.read_varint())
        view, kind, _, header_hash = self.read_varint(), self.read_integer(1), self.read_varint(), self.read_fixed()
        vote, bitmap = self.data[start:self.offset], self.read_bytes()
        require(bitmap and bitmap[-1], "signer bitmap is empty or ends with a zero byte")
        signers = tuple(index for index in range(8 * len(bitmap)) if bitmap[index // 8] >> index % 8 & 1)
        signatures = tuple(self.read_list(lambda: self.read_fixed(64)))
        return CertifiedHeader(header, vote, scope, view, kind, header_hash, signers, signatures)

    def read_receipt(self) -> Receipt:
        start, is_version_2 = self.read_versioned_tag("RE")
        kind, reason, operation = self.read_fixed(3)
        fields = (self.read_fixed(22), self.read_varint(), self.read_fixed(), self.read_integer(), self.read_fixed(),
                  self.read_fixed(22), self.read_varint(), self.read_varint(), self.read_varint(), self.read_varint(),
                  self.read_bytes(), self.read_ranges())
        key_fields = (self.read_payment_key(), self.read_varint()) if is_version_2 else (b"", 0)
        return Receipt(self.data[start:self.offset], kind, reason, operation, *fields, *key_fields)

    def read_receipt_proof(self) -> ReceiptProof:
        certified, ancestor = self.read_certified_header(), self.read_option(self.read_header)
        return ReceiptProof(certified, ancestor, self.read_proof() if ancestor else [],
                            self.read_list(self.read_varint), self.read_list(self.read_receipt), self.read_proof())

    def read_account(self) -> Account:
        start, tag, address = self.offset, self.read_fixed(4), self.read_fixed(22)
        require(tag in [encode_tag("AC", version) for version in (1, 2, 3)], f"expected tag AC at offset {start}")
        is_version_2 = tag[3] == 2
        self.read_option(self.read_fixed)
        self.read_option(self.read_fixed)
        balance, highest_nonce = self.read_integer(), self.read_varint()
        prefix, unused = self.data[start:self.offset], self.read_ranges()
        suffix_start, entry_count, entry_hash = self.offset, self.read_varint(), self.read_fixed()
        key_count, key_hash = (self.read_varint(), self.read_fixed()) if tag[3] >= 2 else (0, ZERO_HASH)
        if tag[3] == 3:  # Controls: the quorum, daily_limit, day, spent, order_count and is_frozen.
            self.read_varint(), self.read_list(self.read_fixed), [self.read_varint() for _ in range(5)]
        require(key_count or not is_version_2, "account of version 2 has a key_count of 0")
        groups = [compute_hash(encode_tag("NG") + encode_ranges(list(group)))
                  for _, group in itertools.groupby(unused, lambda bounds: bounds[1] // 1024)]
        unused_hash = b"\1" + compute_hash(encode_tag("NU") + encode_list(groups)) if groups else b"\0"
        return Account(address, balance, highest_nonce, unused, entry_count, entry_hash, key_count, key_hash,
                       compute_hash(prefix + unused_hash + self.data[suffix_start:self.offset]))

    def read_account_view(self) -> AccountView:
        self.read_tag("AV")
        certified, history, index = self.read_certified_header(), self.read_proof(), self.read_varint()
        self.read_tag("AL")
        address_hash, next_hash, account = self.read_fixed(), self.read_fixed(), self.read_option(self.read_account)
        return AccountView(certified, history, index, address_hash, next_hash, account,
                           account.hash if account else self.read_fixed(), self.read_proof())

    def read_peer_committee(self) -> tuple[CertifiedHeader, Channel, list[bytes], StakeDocument]:
        self.read_tag("PC")
        certified, start = self.read_certified_header(), self.read_tag("CH")
        fields = (self.read_tree(), self.read_varint(), self.read_integer(), self.read_tree(), self.read_integer(),
                  self.read_varint(), self.read_fixed())
        channel, proof = Channel(self.data[start:self.offset], *fields), self.read_proof()
        self.read_tag("SD")
        return certified, channel, proof, StakeDocument(
            self.read_integer(2), self.read_varint(), self.read_fixed(), self.read_integer(), self.read_varint(),
            tuple(self.read_list(self.read_member)), self.read_fixed())

    def read_tariff_proof(self) -> tuple[CertifiedHeader, bytes, int, list[bytes]]:
        """Return the header, the encoding of the tariff, its fee, and the leaf proof."""
        certified, start = self.read_certified_header(), self.read_tag("TF")
        fee, _, _ = self.read_varint(), self.read_bytes(), self.read_integer(1)
        return certified, self.data[start:self.offset], fee, self.read_proof()

    def read_stall_proof(self) -> StallProof:
        return StallProof(self.read_varint(), self.read_varint(),
                          self.read_list(lambda: (self.read_varint(), self.read_integer(), self.read_fixed(64))))

    def read_single_message(self) -> SingleMessage:
        return SingleMessage(self.read_varint(), self.read_bytes(), self.read_option(self.read_peer_committee),
                             self.read_option(lambda: (self.read_varint(), self.read_bytes(), self.read_varint())),
                             self.read_option(self.read_tariff_proof), self.read_option(self.read_stall_proof))

    def read_document_delta(self, base: StakeDocument, epoch: int, previous_hash: bytes) -> StakeDocument:
        def read_member_delta() -> tuple[bytes, int]:
            number = self.read_varint()
            require(number <= len(base.members), f"base_number {number} exceeds the base's member count")
            return base.members[number - 1] if number else self.read_member()

        return StakeDocument(base.shard, epoch, previous_hash, self.read_integer(), self.read_varint(),
                             tuple(self.read_list(read_member_delta)),
                             self.read_option(self.read_fixed) or base.directory_hash)


def decode(data: bytes, read_value: Callable[[Reader], T]) -> T:
    reader = Reader(data)
    value = read_value(reader)
    require(reader.offset == len(data), f"encoding has {len(data) - reader.offset} trailing bytes")
    return value


def parse_request(link: str) -> PaymentRequest:
    text = link.removeprefix("nalora:")
    reader = Reader(base64.b32decode(text + "=" * (-len(text) % 8), casefold=True))
    reader.read_tag("RQ")
    _, payee, amount, reference = reader.read_fixed(16), reader.read_fixed(22), reader.read_varint(), reader.read_bytes()
    _, expires_at, request_hash = reader.read_integer(), reader.read_integer(), compute_hash(reader.data[:-64])
    return PaymentRequest(request_hash, payee, amount, (reference + b" req:" + base64.b32encode(request_hash)[:20].lower()).lstrip(),
                          expires_at)


def compute_root(size: int, leaves: Sequence[tuple[int, bytes]], proof: Sequence[bytes] = ()) -> bytes:
    """Return the root that the (index, hash) leaves and the proof imply for a tree of size leaves."""
    indexes = [-1, *(index for index, _ in leaves), size]
    require(all(low < high for low, high in itertools.pairwise(indexes)), "leaf indexes do not ascend below size")
    remaining_leaves, remaining_proof = list(reversed(leaves)), list(reversed(proof))

    def compute_subtree(begin: int, end: int) -> bytes:
        if not remaining_leaves or remaining_leaves[-1][0] >= end:
            require(remaining_proof, "Merkle proof is too short")
            return remaining_proof.pop()
        if end - begin == 1:
            return remaining_leaves.pop()[1]
        middle = begin + (1 << (end - begin - 1).bit_length() - 1)
        return compute_hash(compute_subtree(begin, middle) + compute_subtree(middle, end))

    root = compute_subtree(0, size) if size else ZERO_HASH
    require(not remaining_proof, "Merkle proof has unused hashes")
    return root


def verify_leaves(name: str, tree: Tree, leaves: Sequence[tuple[int, bytes]], proof: Sequence[bytes]) -> None:
    require(leaves and compute_root(tree.size, leaves, proof) == tree.root, f"proof does not match the {name} root")


def parse_genesis(genesis: dict[str, Any]) -> tuple[bytes, list[StakeDocument]]:
    """Return the network id and each shard's document of epoch 0, from the content of genesis.json."""
    duration, union = genesis["parameters"]["epoch_duration_us"], genesis["union"]
    shards, documents = [], []
    for index, shard in enumerate(genesis["shards"]):
        validators = [(parse_address(v["owner"]), bytes.fromhex(v["consensus_key"]), bytes.fromhex(v["node_key"]),
                       int(v["stake"])) for v in shard["validators"]]
        shards.append(parse_address(shard["union_account"])
                      + encode_list([b"".join(v[:3]) + v[3].to_bytes(8) for v in validators])
                      + bytes.fromhex(shard["allocations_hash"]) + int(shard["supply"]).to_bytes(8))
        documents.append(StakeDocument(index, 0, ZERO_HASH, genesis["time_us"] + duration, 1,
                                       tuple((v[1], v[3]) for v in validators),
                                       compute_hash(encode_tag("DI") + encode_list([v[2] for v in validators]))))
    currency, recent_keys = genesis.get("currency", {}), genesis.get("recent_keys", 0)
    extension = (encode_bytes(currency.get("code", "").encode()) + bytes([currency.get("decimals", 0)])
                 + encode_varint(recent_keys) if currency or recent_keys or genesis.get("can_freeze") else b"")
    encoding = (encode_tag("GE", 3 if genesis.get("can_freeze") else 2 if extension else 1)
                + encode_bytes(genesis["name"].encode()) + genesis["time_us"].to_bytes(8)
                + int(genesis["parameters"]["fee"]).to_bytes(8) + duration.to_bytes(8)
                + encode_varint(union["threshold"]) + encode_list([bytes.fromhex(key) for key in union["keys"]])
                + encode_list(shards) + extension)
    return compute_hash(encoding)[:16], documents


@lru_cache(maxsize=None)
def is_signature_valid(key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


@lru_cache(maxsize=None)
def verify_certified_header(network: bytes, document: StakeDocument, certified: CertifiedHeader) -> list[bytes]:
    """Verify a finalization under the trusted document, and return the signers' keys."""
    header = certified.header
    require(certified.kind == FINALIZE, f"vote kind is {certified.kind}, expected finalize")
    require(certified.header_hash == compute_hash(header.raw), "vote names another header")
    require(certified.vote_scope == (header.network, header.shard, header.epoch)
            == (network, document.shard, document.epoch), "vote names another network, shard or epoch")
    require(certified.signers[-1] < len(document.members) and len(certified.signers) == len(certified.signatures),
            "signers do not match the members or the signatures")
    keys = [document.members[index][0] for index in certified.signers]
    require(document.has_quorum(keys), "signers hold at most 2/3 of the stake")
    require(all(is_signature_valid(key, signature, certified.vote)
                for key, signature in zip(keys, certified.signatures)), "certificate has an invalid signature")
    require((header.next_document_hash != ZERO_HASH) == (header.time >= document.ends_at),
            "closing flag contradicts ends_at")
    return keys


def verify_stall_proof(network: bytes, document: StakeDocument, proof: StallProof) -> None:
    """Verify the signers and the stake of a stall proof. The caller checks its times."""
    indexes = [index for index, _, _ in proof.signatures]
    require(indexes and indexes == sorted(set(indexes)) and indexes[-1] < len(document.members),
            "stall proof has invalid member indexes")
    prefix = (encode_tag("SL") + network + document.shard.to_bytes(2) + encode_varint(proof.epoch)
              + encode_varint(proof.height))
    require(all(is_signature_valid(document.members[index][0], signature, prefix + time.to_bytes(8))
                for index, time, signature in proof.signatures), "stall proof has an invalid signature")
    require(3 * sum(document.members[index][1] for index in indexes) >= sum(stake for _, stake in document.members),
            "stall proof has less than 1/3 of the stake")


def encode_approvals(message: bytes, signers: Sequence[Wallet]) -> bytes:
    return message + encode_list([signer.key + signer.private_key.sign(message) for signer in signers])


def encode_action(network: bytes, shard: int, nonce: int, valid_until: int, kind: str, account: bytes,
                  amount: int, reference: bytes) -> bytes:
    """Return a resolution with only an action, without its approvals."""
    return (encode_tag("UR", 3) + network + shard.to_bytes(2) + encode_varint(nonce) + valid_until.to_bytes(8)
            + bytes(7) + encode_bytes(kind.encode()) + account + encode_varint(amount) + encode_bytes(reference))


def encode_version_resolution(network: bytes, shard: int, nonce: int, valid_until: int, protocol_version: int) -> bytes:
    """Return a resolution with only a protocol version, without its approvals."""
    return (encode_tag("UR") + network + shard.to_bytes(2) + encode_varint(nonce) + valid_until.to_bytes(8) + bytes(4)
            + encode_varint(protocol_version))


def encode_order(network: bytes, account: bytes, nonce: int, valid_until: int, content: Content) -> bytes:
    """Return an order without its approvals."""
    return (encode_tag("OR") + network + account + encode_varint(nonce) + valid_until.to_bytes(8)
            + bytes([content.kind]) + content.recipient + encode_varint(content.amount)
            + encode_bytes(content.reference))


def verify_chain(network: bytes, trusted: StakeDocument, data: bytes,
                 is_strict: bool) -> list[tuple[CertifiedHeader, StakeDocument]]:
    """Return the closing header and the next document of each step of the chain."""
    def read_step(reader: Reader) -> tuple[CertifiedHeader, StakeDocument]:
        nonlocal trusted
        signing, skipped = trusted, reader.read_option(reader.read_varint)
        if skipped is not None:
            require(skipped and not is_strict, f"hop of {skipped} epochs is not allowed")
            signing = reader.read_document_delta(trusted, trusted.epoch + skipped, reader.read_fixed())
        proof, closing = reader.read_proof() if skipped else [], reader.read_certified_header()
        keys = verify_certified_header(network, signing, closing)
        if skipped:
            verify_leaves("documents", closing.header.documents,
                          [(trusted.epoch, trusted.hash), (signing.epoch, signing.hash)], proof)
            require(trusted.has_quorum(keys), "hop signers hold at most 2/3 of the trusted document's stake")
        trusted = reader.read_document_delta(signing, signing.epoch + 1, signing.hash)
        require(trusted.hash == closing.header.next_document_hash and trusted.ends_at > closing.header.time,
                "next document does not match the closing header")
        return closing, trusted

    def read_steps(reader: Reader) -> list[tuple[CertifiedHeader, StakeDocument]]:
        reader.read_tag("DC")
        return reader.read_list(lambda: read_step(reader))

    return decode(data, read_steps)


@lru_cache(maxsize=None)
def verify_receipts(data: bytes) -> ReceiptProof:
    """Verify the Merkle proofs of a ReceiptProof. The caller verifies its certified header."""
    proof = decode(data, Reader.read_receipt_proof)
    header = proof.ancestor or proof.certified.header
    if proof.ancestor:
        verify_leaves("history", proof.certified.header.history, [(header.height, compute_hash(header.raw))],
                      proof.history)
    require(len(proof.indexes) == len(proof.receipts), "index count differs from receipt count")
    require(all(get_shard(r.account) == header.shard for r in proof.receipts), "receipt is of another shard")
    verify_leaves("receipts", header.receipts,
                  [(index, compute_hash(r.raw)) for index, r in zip(proof.indexes, proof.receipts)], proof.proof)
    return proof


def compute_account_leaf(view: AccountView) -> bytes:
    return compute_hash(compute_hash(encode_tag("AL") + view.address_hash + view.next_hash) + view.account_hash)


def verify_account(data: bytes, address: bytes) -> AccountView:
    """Verify the presence or absence proof of an AccountView. The caller verifies its header and history."""
    view, address_hash = decode(data, Reader.read_account_view), compute_hash(address)
    require(view.certified.header.shard == get_shard(address), "account view is of another shard")
    verify_leaves("accounts", view.certified.header.accounts, [(view.leaf_index, compute_account_leaf(view))],
                  view.proof)
    if view.account:
        require(view.account.address == address and view.address_hash == address_hash, "proof is of another address")
    else:
        require(view.address_hash < address_hash and (view.next_hash == ZERO_HASH or view.next_hash > address_hash),
                "absence proof does not enclose the address")
    return view
