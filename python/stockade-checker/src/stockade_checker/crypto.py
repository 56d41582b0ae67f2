"""Domain-separated hashes, Merkle trees and Ed25519 verification under ZIP 215.

libsodium accepts a subset of the signatures that ZIP 215 accepts. The cofactored equation, which is about 50 times
slower in Python, therefore decides only the signatures that libsodium rejects.
"""

from collections.abc import Sequence
from hashlib import sha256, sha512

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

DIGEST_BYTES = 32
FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
BASE_POINT_ENCODING = bytes([0x58] + [0x66] * 31)

# Projective coordinates (X, Y, Z).
Point = tuple[int, int, int]


class VerificationError(ValueError):
    """A value violates a rule of docs/protocol.md."""


def encode_domain(domain: str) -> bytes:
    return bytes([len(domain)]) + domain.encode()


NODE_PREFIX = encode_domain("stockade/node")


def compute_hash(domain: str, content: bytes) -> bytes:
    return sha256(encode_domain(domain) + content).digest()


def build_signed_bytes(domain: str, signing_id: bytes, statement: bytes) -> bytes:
    return encode_domain(domain) + b"\x01\x00" + signing_id + statement


def compute_tree_root(leaves: Sequence[bytes]) -> bytes:
    nodes = list(leaves) or [bytes(DIGEST_BYTES)]
    while len(nodes) > 1:
        parents = [sha256(NODE_PREFIX + nodes[i] + nodes[i + 1]).digest() for i in range(0, len(nodes) - 1, 2)]
        nodes = parents + nodes[2 * len(parents) :]
    return nodes[0]


def compute_path_root(message_id: bytes, leaf_index: int, leaf_count: int, path: Sequence[bytes]) -> bytes:
    if not 0 <= leaf_index < leaf_count:
        raise VerificationError(f"leaf_index {leaf_index} is outside a block of leaf_count {leaf_count}")
    node, index, width, used_count = message_id, leaf_index, leaf_count, 0
    while width > 1:
        if index ^ 1 < width:
            if used_count == len(path):
                raise VerificationError(f"path of {len(path)} nodes is too short for leaf_count {leaf_count}")
            children = path[used_count] + node if index % 2 else node + path[used_count]
            node = sha256(NODE_PREFIX + children).digest()
            used_count += 1
        index, width = index // 2, (width + 1) // 2
    if used_count != len(path):
        raise VerificationError(f"path of {len(path)} nodes is too long for leaf_count {leaf_count}")
    return node


def decode_point(encoding: bytes) -> Point | None:
    """Decode a point, also from a non-canonical encoding. Return None if it is not on the curve."""
    number = int.from_bytes(encoding, "little")
    y = number % 2**255 % FIELD_PRIME
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    x = pow(x_squared, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    if x * x % FIELD_PRIME != x_squared:
        x = x * pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME) % FIELD_PRIME
    if x * x % FIELD_PRIME != x_squared:
        return None
    return (x if x % 2 == number >> 255 else -x % FIELD_PRIME), y, 1


def add_points(left: Point, right: Point) -> Point:
    """Apply the complete addition law of the twisted Edwards curve."""
    (x1, y1, z1), (x2, y2, z2) = left, right
    zz, xx, yy = z1 * z2 % FIELD_PRIME, x1 * x2 % FIELD_PRIME, y1 * y2 % FIELD_PRIME
    product = CURVE_D * xx * yy % FIELD_PRIME
    difference, total = zz * zz - product, zz * zz + product
    return (
        zz * difference * (x1 * y2 + y1 * x2) % FIELD_PRIME,
        zz * total * (yy + xx) % FIELD_PRIME,
        difference * total % FIELD_PRIME,
    )


def multiply_point(scalar: int, point: Point) -> Point:
    result = (0, 1, 1)
    for bit in bin(scalar)[2:]:
        result = add_points(result, result)
        if bit == "1":
            result = add_points(result, point)
    return result


def is_valid_public_key(encoding: bytes) -> bool:
    """Return whether the key is a curve point of large order. Anybody can sign for a point of small order."""
    point = decode_point(encoding)
    return point is not None and multiply_point(8, point)[0] != 0


def satisfies_cofactored_equation(public_key: bytes, signed_bytes: bytes, signature: bytes) -> bool:
    base, key, commitment = map(decode_point, (BASE_POINT_ENCODING, public_key, signature[:32]))
    scalar = int.from_bytes(signature[32:], "little")
    if base is None or key is None or commitment is None or scalar >= GROUP_ORDER:
        return False
    challenge = int.from_bytes(sha512(signature[:32] + public_key + signed_bytes).digest(), "little") % GROUP_ORDER
    x1, y1, z1 = multiply_point(8 * scalar, base)
    x2, y2, z2 = multiply_point(8, add_points(commitment, multiply_point(challenge, key)))
    return (x1 * z2 - x2 * z1) % FIELD_PRIME == 0 and (y1 * z2 - y2 * z1) % FIELD_PRIME == 0


def is_valid_signature(public_key: bytes, signed_bytes: bytes, signature: bytes) -> bool:
    if len(public_key) != 32 or len(signature) != 64:
        return False
    try:
        crypto_sign_open(signature + signed_bytes, public_key)
    except BadSignatureError:
        return satisfies_cofactored_equation(public_key, signed_bytes, signature)
    return True
